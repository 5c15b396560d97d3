//! The replicated part of reader leases (R12). A lease holds the horizon back, and carries a report (S10).

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use imbl::OrdMap;
use pagestage_proto::{
    Fork, Lsn, MAX_READER_LEASES, PAGE_SIZE, ReaderLease, ReaderLeaseId, ReaderLeaseStatus,
    ReaderLeaseTerms, Record, RelationId, StoreError,
};
use serde::{Deserialize, Serialize};

use super::command::{CommandResult, Reply};
use super::state::State;

/// The resolution of [`ReaderLeaseStatus::history_bytes`].
const PAGES_PER_SAMPLE: u64 = 128;

/// A change of the leases.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum ReaderLeaseCommand {
    /// Adds a lease unless it exists.
    Acquire(ReaderLeaseTerms),
    /// Moves leases to later LSNs, and removes others. An unknown one is ignored.
    Update {
        advanced: Vec<(ReaderLeaseId, Lsn)>,
        removed: Vec<ReaderLeaseId>,
    },
    /// Replaces the reports of leases. An unknown one is ignored.
    Report(Vec<(ReaderLeaseId, Bytes)>),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
struct StoredLease {
    lsn: Lsn,
    name: Arc<String>,
    timeout_ms: u32,
    /// [`super::format`] stores it after the catalog.
    #[serde(skip)]
    report: Option<Bytes>,
}

#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub(super) struct ReaderLeases {
    #[serde(deserialize_with = "super::map_format::deserialize_map")]
    leases: OrdMap<ReaderLeaseId, StoredLease>,
    /// The pages that all records together have written, truncated or dropped.
    changed_page_count: u64,
    /// Its value after the records at some LSNs, from the horizon on.
    #[serde(deserialize_with = "super::map_format::deserialize_map")]
    samples: OrdMap<Lsn, u64>,
}

impl ReaderLeases {
    fn count_history_bytes(&self, lsn: Lsn) -> u64 {
        let older_page_count = self.samples.get_prev(&lsn).map_or(0, |(_, count)| *count);
        (self.changed_page_count.saturating_sub(older_page_count)).saturating_mul(PAGE_SIZE as u64)
    }
}

impl State {
    pub fn apply_lease_command(&mut self, command: ReaderLeaseCommand) -> CommandResult {
        match command {
            ReaderLeaseCommand::Acquire(terms) => self.acquire_lease(terms).map(Reply::Leased),
            ReaderLeaseCommand::Update { advanced, removed } => {
                let leases = &mut self.reader_leases.leases;
                for (id, lsn) in advanced {
                    if let Some(lease) = leases.get_mut(&id) {
                        lease.lsn = lsn.min(self.last_lsn).max(lease.lsn);
                    }
                }
                for id in removed {
                    leases.remove(&id);
                }
                Ok(Reply::Done)
            }
            ReaderLeaseCommand::Report(reports) => {
                self.set_reader_reports(reports);
                Ok(Reply::Done)
            }
        }
    }

    pub fn set_reader_reports(&mut self, reports: Vec<(ReaderLeaseId, Bytes)>) {
        for (id, payload) in reports {
            if let Some(lease) = self.reader_leases.leases.get_mut(&id) {
                // A slice would keep the whole log entry in memory.
                lease.report = Some(Bytes::copy_from_slice(&payload));
            }
        }
    }

    pub fn list_reader_reports(&self) -> Vec<(ReaderLeaseId, Bytes)> {
        (self.reader_leases.leases.iter())
            .filter_map(|(&id, lease)| Some((id, lease.report.clone()?)))
            .collect()
    }

    /// Returns the logged report of a lease.
    pub fn get_reader_report(&self, id: ReaderLeaseId) -> Option<Bytes> {
        self.reader_leases.leases.get(&id)?.report.clone()
    }

    fn acquire_lease(&mut self, terms: ReaderLeaseTerms) -> Result<Lsn, StoreError> {
        let (horizon_lsn, last_lsn) = (self.horizon_lsn, self.last_lsn);
        let lsn = terms.lsn.unwrap_or(last_lsn);
        self.check_lsn(lsn)?;
        let leases = &mut self.reader_leases.leases;
        match leases.get(&terms.id) {
            Some(lease) => Ok(lease.lsn),
            None if lsn < horizon_lsn => Err(StoreError::HistoryReclaimed { lsn, horizon_lsn }),
            None if leases.len() >= MAX_READER_LEASES => Err(StoreError::InvalidRequest {
                detail: format!(
                    "database {} has its limit of {MAX_READER_LEASES} reader leases",
                    self.database
                ),
            }),
            None => {
                let (name, timeout_ms) = (Arc::new(terms.name), terms.timeout_ms);
                leases.insert(
                    terms.id,
                    StoredLease {
                        lsn,
                        name,
                        timeout_ms,
                        report: None,
                    },
                );
                Ok(lsn)
            }
        }
    }

    /// Returns the highest horizon that the log and the leases permit.
    pub fn get_horizon_limit(&self) -> Lsn {
        let leased_lsns = self.reader_leases.leases.values().map(|lease| lease.lsn);
        leased_lsns.fold(self.last_lsn, Lsn::min)
    }

    /// Moves the horizon towards `lsn`. A lease may have been logged since the leader chose it.
    pub fn advance_horizon(&mut self, lsn: Lsn) {
        self.horizon_lsn = lsn.min(self.get_horizon_limit()).max(self.horizon_lsn);
        let samples = &mut self.reader_leases.samples;
        while let [&first_lsn, &second_lsn] = Vec::from_iter(samples.keys().take(2))[..]
            && second_lsn <= self.horizon_lsn
        {
            samples.remove(&first_lsn);
        }
    }

    /// Counts the pages that a lease keeps at most because of `record`, which has just taken `lsn`.
    pub fn count_changed_pages(&mut self, lsn: Lsn, record: &Record) {
        let page_count = match *record {
            Record::WritePages { ref images, .. } => images.len() as u64,
            Record::TruncateFork { relation, .. } | Record::DropRelation { relation } => {
                self.count_removed_pages(relation, lsn)
            }
            Record::CommitBuild {
                relation,
                replaces: Some(generation),
                ..
            } => self.count_removed_pages(
                RelationId {
                    generation,
                    ..relation
                },
                lsn,
            ),
            _ => return,
        };
        let leases = &mut self.reader_leases;
        let previous_count = leases.changed_page_count;
        leases.changed_page_count = previous_count.saturating_add(page_count);
        if leases.changed_page_count / PAGES_PER_SAMPLE > previous_count / PAGES_PER_SAMPLE {
            leases.samples.insert(lsn, leases.changed_page_count);
        }
    }

    fn count_removed_pages(&self, id: RelationId, lsn: Lsn) -> u64 {
        let count_pages = |lsn| -> u64 {
            let relation = self
                .get_relation(id)
                .filter(|relation| !relation.is_dropped_at(lsn));
            let sizes = Fork::ALL.map(|fork| relation?.get_fork_size(fork, lsn));
            sizes.into_iter().flatten().map(u64::from).sum()
        };
        count_pages(Lsn(lsn.0 - 1)).saturating_sub(count_pages(lsn))
    }

    /// Returns the logged LSN of a lease.
    pub fn get_leased_lsn(&self, id: ReaderLeaseId) -> Option<Lsn> {
        Some(self.reader_leases.leases.get(&id)?.lsn)
    }

    /// Returns each lease with its timeout.
    pub fn list_reader_leases(&self) -> Vec<(ReaderLeaseStatus, Duration)> {
        let describe_lease = |(&id, lease): (_, &StoredLease)| {
            let (database, lsn) = (self.database, lease.lsn);
            let status = ReaderLeaseStatus {
                lease: ReaderLease { database, id, lsn },
                name: lease.name.to_string(),
                history_bytes: self.reader_leases.count_history_bytes(lsn),
            };
            (status, Duration::from_millis(lease.timeout_ms.into()))
        };
        self.reader_leases
            .leases
            .iter()
            .map(describe_lease)
            .collect()
    }
}
