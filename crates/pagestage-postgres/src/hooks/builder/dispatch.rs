//! Chooses where a session builds an index, and retries a job that fails (B3, B4, B8).

use std::time::Duration;

use pagestage_builder::{BuildResult, Choice, Failure, Selector, is_data_error};
use pagestage_pgdata::RunId;
use pagestage_proto::{BuilderStatus, Generation};
use pgrx::pg_sys::panic::pgrx_extern_c_guard as run_guarded;
use pgrx::pg_sys::{ErrorData, IndexBuildResult, IndexInfo, Relation};
use pgrx::prelude::*;

use super::job::{self, Job, JobError};
use super::{messages, specification};
use crate::error::{Error, OrRaise, Result};
use crate::hooks::catch_up::{self, Stage};
use crate::hooks::{build, views, warming};
use crate::shared::settings::{self, BuildLocation};
use crate::shared::{node, relation};
use crate::storage::unfinished;

const POOL_CHECK_INTERVAL: Duration = Duration::from_millis(100);

unsafe extern "C-unwind" {
    /// Unlike that in `pg_sys`, this declaration lets the constraint name and the context pass.
    fn ThrowErrorData(data: *mut ErrorData);
}

#[derive(Clone, Copy)]
enum Outcome {
    Published(BuildResult),
    BuildLocally,
    /// The table's rows have caused this error on the builder.
    Failed(*mut ErrorData),
}

/// Returns null if the caller must build the index. Otherwise the index is published.
///
/// # Safety
///
/// The arguments must be those of `ambuild`. Errors `longjmp` past the caller.
pub unsafe fn build_on_builder(
    table: Relation,
    index: Relation,
    info: *mut IndexInfo,
) -> *mut IndexBuildResult {
    // SAFETY: the caller's guarantee.
    unsafe {
        match run_guarded(|| dispatch_build(table, index, info).or_raise()) {
            Outcome::BuildLocally => std::ptr::null_mut(),
            Outcome::Failed(error) => {
                ThrowErrorData(error);
                unreachable!("an error does not return")
            }
            Outcome::Published(result) => {
                unfinished::discard_stale_buffers(index);
                run_guarded(|| warming::warm_remote_build(index).or_raise());
                catch_up::run_rounds(table, index, Stage::Published);
                run_guarded(|| {
                    let mut boxed_result = PgBox::<IndexBuildResult>::alloc0();
                    boxed_result.heap_tuples = result.table_row_count;
                    boxed_result.index_tuples = result.index_entry_count;
                    boxed_result.into_pg()
                })
            }
        }
    }
}

unsafe fn dispatch_build(
    table: Relation,
    index: Relation,
    info: *mut IndexInfo,
) -> Result<Outcome> {
    // SAFETY: the arguments are those of `ambuild`. A concurrent build has pushed one snapshot, and
    // needs any one again afterwards. After an error, the abort empties the stack.
    unsafe {
        let location = settings::BUILD_LOCATION.get();
        let min_block_count = settings::MIN_BUILDER_TABLE_BLOCKS
            .get()
            .unsigned_abs()
            .into();
        if location == BuildLocation::Local
            || !specification::is_eligible(table, index, info)
            || location == BuildLocation::Auto
                && relation::count_table_blocks(table) < min_block_count
        {
            return Ok(Outcome::BuildLocally);
        }
        let mut selector = Selector::new(location == BuildLocation::Builder);
        pg_sys::PopActiveSnapshot();
        let outcome = loop {
            // The store's history gets no aborted build for an index that is built locally.
            if selector.choose_builder(&list_builders()?, 0) == Choice::BuildLocally {
                break Outcome::BuildLocally;
            }
            if let Some(outcome) = run_attempt(table, index, &mut selector)? {
                break outcome;
            }
        };
        if matches!(outcome, Outcome::BuildLocally)
            && location == BuildLocation::Builder
            && !settings::BUILDER_FALLBACK.get()
        {
            return Err(Error::FallbackDisabled);
        }
        pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot());
        Ok(outcome)
    }
}

/// Begins a build, and offers it to builders until one accepts. Returns `None` if that job fails.
unsafe fn run_attempt(
    table: Relation,
    index: Relation,
    selector: &mut Selector,
) -> Result<Option<Outcome>> {
    // SAFETY: both relations are open. `staged` is used until it is finished or cancelled.
    unsafe {
        let staged = build::begin_remote_build(index);
        let Some(build) = staged.as_ref().map(build::StagedBuild::get_build) else {
            return Ok(Some(Outcome::BuildLocally));
        };
        pg_sys::PushActiveSnapshot(pg_sys::GetTransactionSnapshot());
        let mut specification = specification::describe_job(table, index, build.id());
        pg_sys::PopActiveSnapshot();
        // The store must also have the build's begin record before it accepts an assignment.
        specification.wal_position = job::store_wal_marker()?;
        node::get_manager()?.flush_log()?;

        // A restored store can use a build's ID again, while a builder still has that build's job (B6).
        let mut assignment = RunId::generate().0 as u32 >> 1;
        let outcome = loop {
            let builders = list_builders()?;
            let seed = create_seed(build.id().generation, assignment);
            let builder = match selector.choose_builder(&builders, seed) {
                Choice::Builder(builder) => builder,
                Choice::BuildLocally => break Some(Outcome::BuildLocally),
                Choice::Refuse => return Err(Error::NoCompatibleBuilder),
                Choice::Wait => {
                    job::wait_for_builder(build, POOL_CHECK_INTERVAL)?;
                    continue;
                }
            };
            assignment += 1;
            match Job::new(build, builder, assignment).run(&specification) {
                Ok(result) => {
                    build::finish_build(staged, std::ptr::null_mut());
                    let (index, builder) = (&specification.index_name, &builder.name);
                    log!("pagestage: builder {builder:?} has built index {index:?}");
                    return Ok(Some(Outcome::Published(result)));
                }
                Err(JobError::Primary(error)) => return Err(error),
                Err(JobError::Busy) => {
                    selector.record_busy(builder.key);
                    assignment += 1;
                    job::withdraw_offer(build, assignment)?;
                }
                Err(JobError::Builder(failure)) => {
                    break record_failure(selector, builder, &specification.index_name, failure);
                }
            }
        };
        build::cancel_build(staged);
        catch_up::remote::reset_coverage((*index).rd_id, None);
        Ok(outcome)
    }
}

/// Returns `None` if the session must retry.
fn record_failure(
    selector: &mut Selector,
    builder: &BuilderStatus,
    index_name: &str,
    failure: Failure,
) -> Option<Outcome> {
    let (verb, cause) = match failure {
        Failure::Server(error) if is_data_error(error.sql_state) => {
            // SAFETY: all zeros is a valid value, which the memory context keeps until the abort.
            let mut data = unsafe { PgBox::<ErrorData>::alloc0() };
            *data = messages::convert_to_error_data(&error, pg_sys::PGERROR);
            return Some(Outcome::Failed(data.into_pg()));
        }
        Failure::VersionMismatch(difference) => {
            selector.record_mismatch(builder.key);
            ("is refused for", difference)
        }
        Failure::Server(error) => {
            selector.record_failure(builder.key);
            ("has not built", error.get_text().into_owned())
        }
        Failure::Builder(cause) => {
            selector.record_failure(builder.key);
            ("has not built", cause)
        }
    };
    let text = format!(
        "pagestage: builder {:?} {verb} index {index_name:?}: {cause}",
        builder.name
    );
    warning!("{}", views::encode_name(&text));
    None
}

/// Sessions that begin their builds at once get different seeds.
fn create_seed(generation: Generation, assignment: u32) -> u64 {
    generation.0.wrapping_add(assignment.into())
}

/// Outlasts an outage of the store, as a local build does.
fn list_builders() -> Result<Vec<BuilderStatus>> {
    loop {
        job::prepare_wait();
        match node::get_manager()?.list_builders() {
            Err(pagestage::Error::StoreUnavailable { .. }) => {}
            result => return Ok(result?),
        }
    }
}
