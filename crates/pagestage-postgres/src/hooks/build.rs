//! Stages index builds, keeps their pages out of the WAL, and publishes them.
//!
//! The server has already created the index's storage when the build starts. The build replaces
//! that empty generation (F5), which remains after an abort: a failed concurrent build leaves an
//! invalid index whose storage must exist.

use std::ffi::{CStr, c_void};

use pagestage::{Build, BuildOptions, BuildReport, Persistence, PublishMode};
use pagestage_proto::{MAX_BUILD_NAME_BYTES, PAGE_SIZE, RelationNumber, Visibility};
use pagestage_sizing::{Demand, Estimate};
use pgrx::pg_sys::{Datum, IndexBuildResult, IndexInfo, RelFileLocator, Relation};
use pgrx::prelude::*;

use crate::error::{Error, OrRaise, Result};
use crate::hooks::build_admission::{self, AdmittedBuild};
use crate::hooks::builder::dispatch;
use crate::hooks::catch_up::{self, Stage};
use crate::hooks::{abort_watch, service, warming};
use crate::shared::build_table::SlotGuard;
use crate::shared::interrupt::{BuildEvent, WaitEvent};
use crate::shared::participant::{BuilderGuard, is_participant};
use crate::shared::{node, relation, settings};
use crate::storage::{tablespace, transaction, unfinished, unpatched_redo};
use crate::wal::record::{self, Publication};

/// A build of this process. A resource owner holds it, so that any abort releases it.
pub(super) struct StagedBuild {
    number: RelationNumber,
    /// `None` once `finish` has consumed it.
    build: Option<Build>,
    owner: pg_sys::ResourceOwner,
    _builder: BuilderGuard,
    slot: SlotGuard<'static>,
}

impl StagedBuild {
    /// Returns the build for its publish or its abort.
    fn take_build(&mut self) -> Option<Build> {
        self.slot.mark_ending();
        if let Some(build) = &self.build {
            abort_watch::stop_watching(build);
        }
        self.build.take()
    }

    pub(super) fn get_build(&self) -> &Build {
        self.build.as_ref().expect("the build has not finished")
    }
}

struct ResourceKind(pg_sys::ResourceOwnerDesc);

// SAFETY: its only data pointer refers to a string literal.
unsafe impl Sync for ResourceKind {}

static RESOURCE_KIND: ResourceKind = ResourceKind(pg_sys::ResourceOwnerDesc {
    name: c"pagestage build".as_ptr(),
    // After buffer pins, which would block the discard, and before the lock on the index.
    release_phase: pg_sys::ResourceReleasePhase::RESOURCE_RELEASE_BEFORE_LOCKS,
    release_priority: u32::MAX,
    ReleaseResource: Some(abort_build),
    DebugPrint: None,
});

static mut PREVIOUS_BUILD_HOOK: pg_sys::ambuild_function = None;

pub fn install_hooks() {
    // SAFETY: hooks are installed while the postmaster loads the library.
    unsafe {
        PREVIOUS_BUILD_HOOK = pg_sys::ambuild_hook;
        pg_sys::ambuild_hook = Some(build_index);
        pg_sys::skip_wal_hook = Some(should_skip_wal);
    }
    catch_up::install_hooks();
}

/// Has no `pg_guard`, which would strip the constraint name and the context from the access
/// method's errors. They `longjmp` past this frame, so it holds no value with a destructor.
unsafe extern "C-unwind" fn build_index(
    table: Relation,
    index: Relation,
    info: *mut IndexInfo,
) -> *mut IndexBuildResult {
    // SAFETY: the arguments are those of `ambuild`, which every index access method has.
    unsafe {
        let run_build = PREVIOUS_BUILD_HOOK
            .or_else(|| super::build_function::select_build_function(table, index, info))
            .unwrap_unchecked();
        let build_pages = || {
            let result = run_build(table, index, info);
            unfinished::discard_stale_buffers(index);
            result
        };
        if is_small_build(table, index) {
            let result = build_pages();
            flush_index(index);
            return result;
        }
        let result = dispatch::build_on_builder(table, index, info);
        if !result.is_null() {
            return result;
        }
        let locator = (*index).rd_locator;
        if !can_stage(locator) {
            return build_pages();
        }
        let demand = build_admission::estimate_demand(table, index, info);
        let staged = begin_build(index, locator, settings::get_publish_mode(), demand);
        if staged.is_null() {
            return build_pages();
        }
        let result = abort_watch::run_watched((*staged).get_build(), || {
            let result = build_pages();
            catch_up::run_rounds(table, index, Stage::Staged);
            result
        });
        finish_build(staged, index);
        catch_up::run_rounds(table, index, Stage::Published);
        result
    }
}

/// Returns whether the table is so small that WAL costs less than a publish (journal/postgres-misses.md).
#[pg_guard]
unsafe extern "C-unwind" fn is_small_build(table: Relation, index: Relation) -> bool {
    // SAFETY: both relations are open.
    unsafe {
        let is_logged = (*(*index).rd_rel).relpersistence as u8 == pg_sys::RELPERSISTENCE_PERMANENT;
        is_logged
            && tablespace::is_owned((*index).rd_locator.spcOid)
            && relation::count_table_blocks(table)
                < settings::MIN_STAGED_TABLE_BLOCKS
                    .get()
                    .unsigned_abs()
                    .into()
    }
}

/// Returns whether a build can replace the relation `locator`.
#[pg_guard]
unsafe extern "C-unwind" fn can_stage(locator: RelFileLocator) -> bool {
    let number = relation::get_number(locator);
    // Redo of a truncation would empty an index that is rebuilt in the same storage without WAL.
    // Such an index belongs to an empty table, so logging it costs a page or two.
    if !tablespace::is_owned(locator.spcOid)
        || !settings::STAGING.get()
        || transaction::has_truncated(number)
    {
        return false;
    }
    let existing = node::get_manager()
        .and_then(|manager| relation::resolve_number(&manager, number))
        .or_raise();
    existing.persistence == Persistence::Permanent && existing.fork_sizes[0] == Some(0)
}

/// Lets other nodes read the whole index once it is exposed, as after a publish (P1).
#[pg_guard]
unsafe extern "C-unwind" fn flush_index(index: Relation) {
    // SAFETY: `index` is open.
    unsafe { pg_sys::FlushRelationBuffers(index) };
}

/// Stages the copy of an index from another tablespace to `locator`.
#[pg_guard]
pub unsafe extern "C-unwind" fn begin_index_copy(
    index: Relation,
    locator: RelFileLocator,
) -> *mut c_void {
    // SAFETY: forwards the server's arguments.
    unsafe {
        if !can_stage(locator) {
            return std::ptr::null_mut();
        }
        let fork = pg_sys::ForkNumber::MAIN_FORKNUM;
        let block_count = pg_sys::RelationGetNumberOfBlocksInFork(index, fork);
        let demand = Demand {
            index: Estimate::exact(u64::from(block_count) * PAGE_SIZE as u64),
            ..Demand::default()
        };
        begin_build(index, locator, settings::get_publish_mode(), demand).cast()
    }
}

pub unsafe extern "C-unwind" fn finish_index_copy(staged: *mut c_void) {
    // SAFETY: `staged` is from `begin_index_copy`. The copy uses no buffers.
    unsafe { finish_build(staged.cast(), std::ptr::null_mut()) };
}

/// Begins a build that has no local pages, because a builder uploads them (B4).
pub(super) unsafe fn begin_remote_build(index: Relation) -> *mut StagedBuild {
    // SAFETY: `index` is open.
    unsafe {
        let locator = (*index).rd_locator;
        match can_stage(locator) {
            true => begin_build(index, locator, PublishMode::Streamed, Demand::default()),
            false => std::ptr::null_mut(),
        }
    }
}

/// Aborts and frees `staged`, while its transaction continues.
pub(super) unsafe fn cancel_build(staged: *mut StagedBuild) {
    // SAFETY: `staged` is from `begin_build`, and its owner no longer releases it.
    unsafe {
        pg_sys::ResourceOwnerForget((*staged).owner, staged.into(), &RESOURCE_KIND.0);
        abort_build(staged.into());
    }
}

/// Waits for a slot and for `demand`. Returns null if the build of `index` in `locator`, for which
/// [`can_stage`] is true, must be logged instead.
#[pg_guard]
#[allow(improper_ctypes_definitions, reason = "only Rust calls it")]
unsafe extern "C-unwind" fn begin_build(
    index: Relation,
    locator: RelFileLocator,
    publish_mode: PublishMode,
    demand: Demand,
) -> *mut StagedBuild {
    // SAFETY: `index` is open, and a transaction has a resource owner. The owner has room for the
    // entry, because `stage_index` keeps no resource.
    unsafe {
        crate::storage::space::admit_extension(0).or_raise();
        let schema = pg_sys::get_namespace_name((*(*index).rd_rel).relnamespace);
        let name =
            pg_sys::quote_qualified_identifier(schema, (*(*index).rd_rel).relname.data.as_ptr());
        let mut name = relation::decode_name(CStr::from_ptr(name));
        if name.len() > MAX_BUILD_NAME_BYTES {
            // Without its schema, a name fits even if each byte needs an escape.
            let unqualified = pg_sys::quote_identifier((*(*index).rd_rel).relname.data.as_ptr());
            name = relation::decode_name(CStr::from_ptr(unqualified));
        }
        let owner = pg_sys::CurrentResourceOwner;
        pg_sys::ResourceOwnerEnlarge(owner);
        let Some(staged) =
            stage_index(locator, (*index).rd_id, &name, demand, owner, publish_mode).or_raise()
        else {
            return std::ptr::null_mut();
        };
        let staged = Box::into_raw(Box::new(staged));
        pg_sys::ResourceOwnerRemember(owner, staged.into(), &RESOURCE_KIND.0);
        pagestage_fault::hit("postgres.build.staged");
        staged
    }
}

fn stage_index(
    locator: RelFileLocator,
    index_oid: pg_sys::Oid,
    index_name: &str,
    demand: Demand,
    owner: pg_sys::ResourceOwner,
    publish_mode: PublishMode,
) -> Result<Option<StagedBuild>> {
    let number = relation::get_number(locator);
    let manager = node::get_manager()?;
    let options = BuildOptions {
        replace: true,
        visibility: Visibility::Provisional,
        publish_mode: Some(publish_mode),
        ..BuildOptions::default()
    };
    catch_up::release_files();
    let Some(AdmittedBuild { build, slot }) =
        build_admission::admit_build(&manager, number, index_name, options, demand)?
    else {
        return Ok(None);
    };
    build.set_name(index_name)?;
    let generation = build.relation().generation;
    slot.set_build(number, generation, manager.get_last_lsn()?, index_oid);
    Ok(Some(StagedBuild {
        number,
        build: Some(build),
        owner,
        _builder: BuilderGuard::new(),
        slot,
    }))
}

/// Returns when the index is durable in the store. Only then can WAL records refer to its pages.
#[pg_guard]
pub(super) unsafe extern "C-unwind" fn finish_build(staged: *mut StagedBuild, index: Relation) {
    pagestage_fault::hit("postgres.build.pages_written");
    // SAFETY: `staged` is from `begin_build`. It is freed here on success, and by the resource
    // owner after an error. `index` is open, or null if no buffer has its pages.
    let report = unsafe {
        let warming = (index.as_mut())
            .and_then(|index| warming::plan_adoption(index, (*staged).get_build()).or_raise());
        let event_number = BuildEvent::Publish.get_number();
        let build = (*staged).take_build().expect("a build finishes once");
        let mut event = Some(WaitEvent::report(event_number));
        let flush_buffers = move |_| {
            if !index.is_null() {
                event.take();
                pg_sys::FlushRelationBuffers(index);
                event = Some(WaitEvent::report(event_number));
            }
            Ok(())
        };
        let has_log = !index.is_null() && catch_up::has_log((*index).rd_id);
        let result = match has_log || warming.is_some() {
            true => (build.finish_and_retain(flush_buffers))
                .map(|(report, files)| (report, Some(files))),
            false => build.finish(flush_buffers).map(|report| (report, None)),
        };
        let (report, files) = result.map_err(explain_finish_error).or_raise();
        pg_sys::ResourceOwnerForget((*staged).owner, staged.into(), &RESOURCE_KIND.0);
        drop(Box::from_raw(staged));
        log_publication(&report).or_raise();
        if let Some(warming) = warming {
            warming::warm_index(index, report.relation, warming).or_raise();
        }
        if let Some(files) = files.filter(|_| has_log) {
            catch_up::retain_files((*index).rd_id, files);
        }
        report
    };
    debug1!(
        "pagestage: build {} published {} pages in {:?}",
        report.build_id,
        report.page_count,
        report.publish_time
    );
    pagestage_fault::hit("postgres.build.published");
}

/// Tells standbys where the pages are (W4). No record about them precedes this one.
fn log_publication(report: &BuildReport) -> Result<()> {
    let descriptor = relation::resolve_number(&node::get_manager()?, report.relation.number)?;
    let needs_pages = record::log_publication(Publication {
        relation: report.relation,
        commit_lsn: report.commit_lsn,
        fork_sizes: descriptor.fork_sizes,
    });
    if needs_pages {
        unpatched_redo::log_published_pages(&descriptor)?;
    }
    Ok(())
}

/// Replaces an unknown commit outcome by its cause, a cancel request or a stopped node. The
/// outcome does not matter: the build is provisional, and the error aborts its transaction.
fn explain_finish_error(error: pagestage::Error) -> Error {
    if matches!(error, pagestage::Error::CommitOutcomeUnknown { .. })
        && let Err(cause) = node::get_manager().and_then(|manager| Ok(manager.check_health()?))
    {
        return cause;
    }
    error.into()
}

#[pg_guard]
unsafe extern "C-unwind" fn abort_build(staged: Datum) {
    // SAFETY: the resource owner passes the pointer from `begin_build`, once.
    let mut staged = unsafe { Box::from_raw(staged.cast_mut_ptr::<StagedBuild>()) };
    if let Some(build) = staged.take_build() {
        build
            .abort()
            .or_warn("The next server start removes the staged files.");
    }
    // Once the table entry is gone, an eviction would write to the empty generation (F4).
    // If the postmaster dies during the discard, a normal exit would abort the transaction again.
    // SAFETY: the callback ignores its argument, and is the newest one when it is cancelled.
    unsafe {
        let callback: pg_sys::pg_on_exit_callback = Some(service::reset_server_on_failure);
        pg_sys::before_shmem_exit(callback, 0.into());
        relation::discard_buffers(&[staged.number]);
        pg_sys::cancel_before_shmem_exit(callback, 0.into());
    }
}

/// Called for every block of every WAL record, in a critical section. It cannot panic.
unsafe extern "C-unwind" fn should_skip_wal(locator: *const RelFileLocator) -> bool {
    // SAFETY: the server passes a valid locator.
    let locator = unsafe { *locator };
    tablespace::is_owned(locator.spcOid) && is_participant(relation::get_number(locator))
}
