//! Lets a drop or an abort through a full store, together with the pages ahead of it (R5).
//!
//! A log is acknowledged as a prefix, so no record can overtake refused pages. The writer instead
//! describes its backlog, and the leader spends a part of `min_free_space` on those pages.

use std::collections::HashMap;
use std::time::Instant;

use pagestage_proto::admin::GroupId;
use pagestage_proto::{
    AppendRequest, Backlog, DatabaseId, Epoch, Lsn, PAGE_SIZE, ReadPoint, StoreError,
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::Service;
use crate::consensus::NodeReport;

/// `min_free_space` divided by this bounds the admitted pages. Each is written to the log and to an
/// image file, and the rest of the space must still hold the records that reclaim the drop.
const BUDGET_DIVISOR: u64 = 4;

/// The same for backlogs that free less than they take: those of small drops, and those that a drop
/// waits for. Their budget is separate, so that they cannot block a drop that frees more.
const UNCOVERED_BUDGET_DIVISOR: u64 = 8;

/// The budget that a backlog is charged to.
#[derive(Clone, Copy)]
enum Budget {
    /// It has an abort, or drops at least as many pages as it writes.
    Covered,
    Uncovered,
}

/// What a full store has admitted of one database's log.
#[derive(Debug, Default, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Admission {
    end: (Epoch, Lsn),
    /// All that the database was granted since it ran out of space, by [`Budget`].
    total_bytes: [u64; 2],
}

/// The admitted backlogs of this node's databases that are still low on space.
#[derive(Default)]
pub(crate) struct AdmittedBacklogs(Mutex<HashMap<DatabaseId, Admission>>);

impl AdmittedBacklogs {
    /// Returns the LSN up to which the pages of the writer of `request` are admitted.
    pub(super) fn get_last_lsn(&self, request: &AppendRequest) -> Lsn {
        match self
            .0
            .lock()
            .get(&request.writer.database)
            .map(|admission| admission.end)
        {
            Some((epoch, lsn)) if epoch == request.writer.epoch => lsn,
            _ => Lsn(0),
        }
    }

    pub(crate) fn get_admissions(&self) -> HashMap<DatabaseId, Admission> {
        self.0.lock().clone()
    }

    fn add_backlog(
        &self,
        backlog: &Backlog,
        budget: Budget,
        min_free_bytes: u64,
    ) -> Result<(), StoreError> {
        let budget_bytes = min_free_bytes
            / match budget {
                Budget::Covered => BUDGET_DIVISOR,
                Budget::Uncovered => UNCOVERED_BUDGET_DIVISOR,
            };
        let mut admissions = self.0.lock();
        let used_bytes: u64 = admissions
            .values()
            .map(|other| other.total_bytes[budget as usize])
            .sum();
        let admission = admissions.entry(backlog.database).or_default();
        let size_bytes = backlog.page_count.saturating_mul(PAGE_SIZE as u64);
        if (backlog.epoch, backlog.last_lsn) > admission.end {
            if size_bytes > budget_bytes.saturating_sub(used_bytes) {
                return Err(StoreError::StoreFull);
            }
            admission.end = (backlog.epoch, backlog.last_lsn);
            admission.total_bytes[budget as usize] += size_bytes;
        }
        Ok(())
    }
}

impl Service {
    pub(super) fn admit_backlog(
        &self,
        backlog: &Backlog,
        deadline: Instant,
    ) -> Result<(), StoreError> {
        let replica = self.groups.route_request(backlog.database, deadline)?;
        replica.group.wait_for_read_barrier(deadline)?;
        let at = ReadPoint::Writer {
            epoch: backlog.epoch,
            min_lsn: Lsn(0),
        };
        let view = replica.open_view(at, deadline)?;
        let mut freed_page_count = 0;
        for relation in &backlog.dropped_relations {
            let info = view.lookup_relation(relation.number)?;
            if let Some(info) = info.filter(|info| info.relation == *relation) {
                freed_page_count += info
                    .fork_sizes
                    .into_iter()
                    .flatten()
                    .map(u64::from)
                    .sum::<u64>();
            }
        }
        let budget = match freed_page_count >= backlog.page_count || backlog.has_abort {
            true => Budget::Covered,
            false => Budget::Uncovered,
        };
        let min_free_bytes = self.groups.config.replication.min_free_space.as_u64();
        self.backlogs.add_backlog(backlog, budget, min_free_bytes)
    }

    /// Copies the admissions of the databases that the sender of `report` leads. Their pages take
    /// this node's space too, so it must not grant the budgets again as the next leader.
    pub(super) fn copy_admissions(&self, report: &NodeReport) {
        for leader in &report.led_groups {
            if let GroupId::Database(database) = leader.group
                && let admission = report.admissions.get(&database)
                && (admission.is_some() || self.backlogs.0.lock().contains_key(&database))
                && let Some(replica) = self.groups.get_database(database)
                && replica.group.check_leadership().is_err()
            {
                let mut admissions = self.backlogs.0.lock();
                match admission {
                    Some(admission) => admissions.insert(database, *admission),
                    None => admissions.remove(&database),
                };
            }
        }
    }

    /// Returns the budget of the databases that have space again.
    pub(crate) fn expire_backlogs(&self) {
        (self.backlogs.0.lock()).retain(|database, _| self.is_low_on_space(*database));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn all_databases_share_the_budget_and_a_repeated_request_is_free() {
        let backlogs = AdmittedBacklogs::default();
        let is_admitted = |budget, (database, last_lsn, page_count)| {
            let backlog = Backlog {
                database: DatabaseId(database),
                epoch: Epoch(1),
                last_lsn: Lsn(last_lsn),
                page_count,
                dropped_relations: Vec::new(),
                has_abort: true,
            };
            backlogs
                .add_backlog(&backlog, budget, 40 * PAGE_SIZE as u64)
                .is_ok()
        };
        // The exhaustion of this budget leaves the other one whole.
        let requests = [(0, 1, 6), (0, 1, 3), (1, 1, 3), (1, 1, 2), (0, 2, 1)];
        assert_eq!(
            requests.map(|request| is_admitted(Budget::Uncovered, request)),
            [false, true, false, true, false]
        );
        let requests = [(0, 5, 6), (0, 5, 6), (1, 5, 5), (0, 9, 4), (1, 5, 1)];
        assert_eq!(
            requests.map(|request| is_admitted(Budget::Covered, request)),
            [true, true, false, true, false]
        );
    }
}
