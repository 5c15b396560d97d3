//! Starts a staged build once it has a slot and its space, or refuses it before any work (A1 to A4).

mod budgets;
mod estimate;
mod waits;

use bytesize::ByteSize;
use pagestage::{Build, BuildOptions, StorageManager};
use pagestage_proto::RelationNumber;
use pagestage_sizing::{Decision, Demand, Limit, Shortage, plan_admission};
use pgrx::prelude::*;

pub use self::estimate::estimate_demand;
use self::waits::{Obstacle, Waiter};
use crate::error::{Error, Result};
use crate::shared::build_table::SlotGuard;
use crate::shared::interrupt::BuildEvent;
use crate::shared::node;
use crate::wal::admission;

/// With the store's tablespace, it identifies the lock that orders the reservations of sort files.
const LOCK_SUBOBJECT_ID: u16 = 1;

pub struct AdmittedBuild {
    pub build: Build,
    pub slot: SlotGuard<'static>,
}

struct Candidate<'a> {
    manager: &'a StorageManager,
    number: RelationNumber,
    index_name: &'a str,
    options: BuildOptions,
    demand: Demand,
    /// Lowered if the storage manager, which accounts for each directory, refuses a reservation.
    max_declared_bytes: u64,
    has_warned: bool,
}

/// Returns `None` if the wait would be a deadlock, so the build must be logged (A4).
pub fn admit_build(
    manager: &StorageManager,
    number: RelationNumber,
    index_name: &str,
    options: BuildOptions,
    demand: Demand,
) -> Result<Option<AdmittedBuild>> {
    let mut candidate = Candidate {
        manager,
        number,
        index_name,
        options,
        demand,
        max_declared_bytes: u64::MAX,
        has_warned: false,
    };
    let mut waiter = Waiter::new();
    loop {
        admission::wait_for_headroom(manager)?;
        let has_sort_files = demand.sort.expected_bytes > 0;
        // The service knows nothing of sort files, so two builds could reserve the same space.
        let result = match has_sort_files {
            true => run_with_admission_lock(|| candidate.try_begin()),
            false => candidate.try_begin(),
        };
        match result? {
            Ok(admitted) => return Ok(Some(admitted)),
            Err(obstacle) if waiter.is_deadlocked(&obstacle) => {
                log!(
                    "pagestage: index {index_name} is built without staging, because the builds \
                     that it would wait for are waiting for this session"
                );
                return Ok(None);
            }
            Err(obstacle) => waiter.sleep(&obstacle),
        }
    }
}

fn run_with_admission_lock<T>(operation: impl FnOnce() -> T) -> T {
    let (class, object) = (
        pg_sys::TableSpaceRelationId,
        node::get_node().get_tablespace(),
    );
    let mode = pg_sys::ExclusiveLock as pg_sys::LOCKMODE;
    // SAFETY: a transaction is in progress, and its abort releases the lock.
    unsafe { pg_sys::LockSharedObject(class, object, LOCK_SUBOBJECT_ID, mode) };
    let result = operation();
    // SAFETY: this process holds the lock.
    unsafe { pg_sys::UnlockSharedObject(class, object, LOCK_SUBOBJECT_ID, mode) };
    result
}

impl Candidate<'_> {
    fn try_begin(&mut self) -> Result<Result<AdmittedBuild, Obstacle>> {
        let table = &node::get_node().builds;
        let (budgets, space_holders) = budgets::measure_budgets(self.manager)?;
        let await_slot = || Obstacle {
            event: BuildEvent::Slot,
            holder_pids: table.list_builders(),
        };
        let await_space = || {
            let holder_pids = [table.list_builders().as_slice(), &space_holders].concat();
            (!holder_pids.is_empty()).then_some(Obstacle {
                event: BuildEvent::Space,
                holder_pids,
            })
        };
        let (index_bytes, sort_bytes) = match plan_admission(self.demand, budgets) {
            Decision::Refuse(shortage) => {
                let message = self
                    .describe_shortage(shortage, "needs at least", |estimate| estimate.min_bytes);
                return Err(Error::BuildTooLarge(message));
            }
            Decision::Admit {
                index_bytes,
                sort_bytes,
                must_wait,
                shortage,
            } => {
                shortage.inspect(|shortage| self.warn_once(*shortage));
                if must_wait && let Some(obstacle) = await_space() {
                    return Ok(Err(obstacle));
                }
                (index_bytes, sort_bytes)
            }
        };
        loop {
            let Some(slot) = table.claim_slot(std::process::id(), sort_bytes) else {
                return Ok(Err(await_slot()));
            };
            self.options.declared_bytes = index_bytes.min(self.max_declared_bytes);
            let error = match self.manager.begin_build(self.number, self.options) {
                Ok(build) => return Ok(Ok(AdmittedBuild { build, slot })),
                Err(error) => error,
            };
            drop(slot);
            match error {
                pagestage::Error::TooManyBuilds { .. } => return Ok(Err(await_slot())),
                pagestage::Error::QuotaExceeded { .. } | pagestage::Error::StagingFull { .. } => {
                    match await_space() {
                        Some(obstacle) => return Ok(Err(obstacle)),
                        None if self.options.declared_bytes == 0 => return Err(error.into()),
                        None => self.max_declared_bytes = self.options.declared_bytes / 8 * 7,
                    }
                }
                error => return Err(error.into()),
            }
        }
    }

    fn warn_once(&mut self, shortage: Shortage) {
        if !std::mem::replace(&mut self.has_warned, true) {
            let message =
                self.describe_shortage(shortage, "may need", |estimate| estimate.expected_bytes);
            warning!("pagestage: {message}");
        }
    }

    fn describe_shortage(
        &self,
        shortage: Shortage,
        verb: &str,
        get_bytes: fn(pagestage_sizing::Estimate) -> u64,
    ) -> String {
        let Demand { index, sort } = shortage.demand;
        let [index_size, sort_size, max_size] =
            [get_bytes(index), get_bytes(sort), shortage.max_bytes].map(ByteSize);
        let detail = match shortage.limit {
            Limit::Quota => format!("{index_size}, and pagestage.staging_quota leaves {max_size}"),
            Limit::StagingDisks => format!(
                "{index_size} for its pages and {sort_size} for sort files, and the disks of \
                 pagestage.staging_directories have {max_size} above pagestage.staging_min_free_space"
            ),
            Limit::SortDisks => format!(
                "{sort_size} for sort files, and the disks of temp_tablespaces have {max_size}"
            ),
        };
        format!("index {} {verb} {detail}", self.index_name)
    }
}
