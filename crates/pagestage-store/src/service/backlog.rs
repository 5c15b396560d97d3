//! Lets a drop or an abort through a full store, together with the pages ahead of it (R5).
//!
//! A log is acknowledged as a prefix, so no record can overtake refused pages. The writer instead
//! describes its backlog, and the leader spends a part of `min_free_space` on those pages.

use std::collections::HashMap;
use std::time::Instant;

use pagestage_proto::{
    AppendRequest, Backlog, DatabaseId, Epoch, Lsn, PAGE_SIZE, ReadPoint, StoreError,
};
use parking_lot::Mutex;

use super::Service;

/// `min_free_space` divided by this bounds the admitted pages. Each is written to the log and to an
/// image file, and the rest of the space must still hold the records that reclaim the drop.
const BUDGET_DIVISOR: u64 = 4;

#[derive(Default, Clone, Copy)]
struct Admission {
    end: (Epoch, Lsn),
    /// All that the database was granted since it ran out of space.
    total_bytes: u64,
}

/// The backlogs that this node admitted, for the databases that are still low on space.
#[derive(Default)]
pub(crate) struct AdmittedBacklogs(Mutex<HashMap<DatabaseId, Admission>>);

impl AdmittedBacklogs {
    /// Returns the LSN up to which the pages of the writer of `request` are admitted.
    pub(super) fn get_last_lsn(&self, request: &AppendRequest) -> Lsn {
        match self
            .0
            .lock()
            .get(&request.database)
            .map(|admission| admission.end)
        {
            Some((epoch, lsn)) if epoch == request.epoch => lsn,
            _ => Lsn(0),
        }
    }

    fn add_backlog(&self, backlog: &Backlog, budget_bytes: u64) -> Result<(), StoreError> {
        let mut admissions = self.0.lock();
        let used_bytes: u64 = admissions.values().map(|other| other.total_bytes).sum();
        let admission = admissions.entry(backlog.database).or_default();
        let size_bytes = backlog.page_count.saturating_mul(PAGE_SIZE as u64);
        if (backlog.epoch, backlog.last_lsn) > admission.end {
            if size_bytes > budget_bytes - used_bytes {
                return Err(StoreError::StoreFull);
            }
            admission.end = (backlog.epoch, backlog.last_lsn);
            admission.total_bytes += size_bytes;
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
        // Routine drops of small relations must not use up the budget before the one that helps.
        if freed_page_count < backlog.page_count && !backlog.has_abort {
            return Err(StoreError::StoreFull);
        }
        let budget_bytes = self.groups.config.replication.min_free_space.as_u64() / BUDGET_DIVISOR;
        self.backlogs.add_backlog(backlog, budget_bytes)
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
        let is_admitted = |(database, last_lsn, page_count)| {
            let backlog = Backlog {
                database: DatabaseId(database),
                epoch: Epoch(1),
                last_lsn: Lsn(last_lsn),
                page_count,
                dropped_relations: Vec::new(),
                has_abort: true,
            };
            backlogs
                .add_backlog(&backlog, 10 * PAGE_SIZE as u64)
                .is_ok()
        };
        let requests = [(0, 5, 6), (0, 5, 6), (1, 5, 5), (0, 9, 4), (1, 5, 1)];
        assert_eq!(requests.map(is_admitted), [true, true, false, true, false]);
    }
}
