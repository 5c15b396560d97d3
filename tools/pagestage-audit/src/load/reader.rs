//! Recorded reads from the store.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::{Duration, Instant};

use pagestage::{Error, Result};
use pagestage_client::{ClientError, Route, StoreClient};
use pagestage_proto::{
    BlockNumber, BuildId, BuildOutcome, DatabaseId, Fork, Lsn, MAX_READ_BLOCKS, PAGE_SIZE,
    PageRange, ReadPoint, ReaderLease, RelationId, RelationInfo, RelationNumber, Request, Response,
    StoreError, StoreNodeId,
};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};

use super::list_relation_numbers;
use crate::history::page::identify_pages;
use crate::history::{Blocks, Operation, Output, Recorder};

/// Reads that a [`RandomReader`] remembers in order to repeat them.
const REMEMBERED_READ_COUNT: usize = 256;

/// The time between two advances of a lease, and its timeout. It exceeds the short retention of a fault run.
const LEASE_DURATION: Duration = Duration::from_secs(2);

/// Returns a non-empty range of at most `max_length` blocks below `block_count`.
pub(super) fn choose_range(rng: &mut StdRng, block_count: u32, max_length: u32) -> Range<u32> {
    let start = rng.random_range(0..block_count);
    start..block_count.min(start + rng.random_range(1..=max_length))
}

/// Unlike `Error::from`, keeps every field of the store's answer.
fn convert_error(error: ClientError) -> Error {
    match error {
        ClientError::Store(error) => Error::Store(error),
        error => Error::StoreUnavailable {
            detail: error.to_string(),
        },
    }
}

/// A store client that records its calls.
pub struct StoreReader {
    pub client: StoreClient,
    pub recorder: Recorder,
}

impl StoreReader {
    pub(super) fn choose_relation(
        &mut self,
        rng: &mut StdRng,
    ) -> Result<(DatabaseId, RelationNumber)> {
        let map = self.client.get_cluster_map()?;
        let database = map.placements.into_keys().choose(rng);
        let number = list_relation_numbers().choose(rng).copied();
        database.zip(number).ok_or_else(|| Error::StoreUnavailable {
            detail: "the cluster map has no database".into(),
        })
    }

    pub fn list_replicas(&mut self, database: DatabaseId) -> Result<Vec<StoreNodeId>> {
        Ok(self
            .client
            .get_cluster_map()?
            .placements
            .remove(&database)
            .unwrap_or_default())
    }

    pub fn lookup_relation(
        &mut self,
        database: DatabaseId,
        number: RelationNumber,
        at: ReadPoint,
        replica: Option<StoreNodeId>,
    ) -> Result<(Lsn, Option<RelationInfo>)> {
        let mut lookup = || match replica {
            None => self.client.lookup_relation(database, number, at),
            Some(replica) => match self.client.send_request(
                Route::Nodes(&[replica]),
                &Request::LookupRelation {
                    database,
                    number,
                    at,
                },
            )? {
                Response::Relation { lsn, info } => Ok((lsn, info)),
                _ => Err(ClientError::UnexpectedResponse),
            },
        };
        self.recorder.record_call(
            database,
            Operation::Lookup(number, at, replica),
            || lookup().map_err(convert_error),
            |&(lsn, info)| Output::Relation(lsn, info),
        )
    }

    fn read_pages(
        &mut self,
        database: DatabaseId,
        blocks: &Blocks,
        at: ReadPoint,
        replica: Option<StoreNodeId>,
    ) -> Result<()> {
        let range = PageRange {
            database,
            relation: blocks.relation,
            fork: blocks.fork,
            first_block: BlockNumber(blocks.range.start),
            block_count: blocks.range.len() as u32,
        };
        let read = || {
            // Not zeros, so that a page which the client leaves unfilled is invalid.
            let mut pages = vec![[0xff; PAGE_SIZE]; blocks.range.len()];
            let lsn = match replica {
                None => self.client.read_pages(range, at, pages.as_flattened_mut()),
                Some(replica) => {
                    self.client
                        .read_from_replica(replica, range, at, pages.as_flattened_mut())
                }
            };
            Ok((lsn.map_err(convert_error)?, pages))
        };
        self.recorder
            .record_call(
                database,
                Operation::Read(blocks.clone(), at, replica),
                read,
                |(lsn, pages)| Output::Pages(*lsn, identify_pages(database, blocks, pages)),
            )
            .map(drop)
    }

    /// Looks `number` up and reads all of its pages. Returns the result of the lookup.
    pub fn read_relation(
        &mut self,
        database: DatabaseId,
        number: RelationNumber,
        at: ReadPoint,
        replica: Option<StoreNodeId>,
    ) -> Result<(Lsn, Option<RelationInfo>)> {
        let (lsn, found) = self.lookup_relation(database, number, at, replica)?;
        if let Some(info) = found {
            for (fork, block_count) in Fork::ALL.into_iter().zip(info.fork_sizes) {
                let block_count = block_count.unwrap_or(0);
                for start in (0..block_count).step_by(MAX_READ_BLOCKS as usize) {
                    let range = start..block_count.min(start + MAX_READ_BLOCKS);
                    self.read_pages(
                        database,
                        &Blocks::new(info.relation, fork, range),
                        at,
                        replica,
                    )?;
                }
            }
        }
        Ok((lsn, found))
    }

    /// Requests a page of a build by its generation, without a lookup. Its absence is not an error.
    pub fn probe_build(&mut self, database: DatabaseId, relation: RelationId) -> Result<()> {
        match self.read_pages(
            database,
            &Blocks::new(relation, Fork::MAIN, 0..1),
            ReadPoint::Latest,
            None,
        ) {
            Err(Error::Store(StoreError::RelationNotFound { .. })) => Ok(()),
            result => result,
        }
    }

    pub fn get_build_outcome(
        &mut self,
        database: DatabaseId,
        relation: RelationId,
    ) -> Result<BuildOutcome> {
        let build = BuildId {
            database,
            generation: relation.generation,
        };
        self.recorder.record_call(
            database,
            Operation::GetBuildStatus(relation),
            || {
                self.client
                    .get_build_status(build)
                    .map(|status| status.outcome)
                    .map_err(convert_error)
            },
            |outcome| Output::Outcome(*outcome),
        )
    }
}

/// Reads at the latest LSN, and at or near LSNs that it has read at before.
#[derive(Default)]
pub(super) struct RandomReader {
    earlier_reads: VecDeque<(DatabaseId, RelationNumber, Lsn)>,
    /// With the time at which it took its LSN.
    lease: Option<(ReaderLease, Instant)>,
}

impl RandomReader {
    pub fn read_random_relation(
        &mut self,
        store: &mut StoreReader,
        rng: &mut StdRng,
    ) -> Result<()> {
        if rng.random_ratio(1, 4) {
            return self.read_under_lease(store, rng);
        }
        let (database, number, at) = match self.earlier_reads.iter().choose(rng) {
            Some(&(database, number, lsn)) if rng.random() => {
                let distance = if rng.random() {
                    0
                } else {
                    rng.random_range(1..20)
                };
                (
                    database,
                    number,
                    ReadPoint::At(Lsn(lsn.0.saturating_sub(distance))),
                )
            }
            _ => {
                let (database, number) = store.choose_relation(rng)?;
                (database, number, ReadPoint::Latest)
            }
        };
        // A follower refuses the latest state until the timeout, so that combination is rare.
        let replica = if rng.random_ratio(if at == ReadPoint::Latest { 1 } else { 15 }, 20) {
            store.list_replicas(database)?.choose(rng).copied()
        } else {
            None
        };
        let (lsn, _) = store.read_relation(database, number, at, replica)?;
        if at == ReadPoint::Latest {
            self.earlier_reads.push_front((database, number, lsn));
            self.earlier_reads.truncate(REMEMBERED_READ_COUNT);
        }
        Ok(())
    }

    /// Reads from any replica at the LSN of a lease, and then renews or advances the lease (R12).
    fn read_under_lease(&mut self, store: &mut StoreReader, rng: &mut StdRng) -> Result<()> {
        let (database, number) = store.choose_relation(rng)?;
        let (lease, lsn_time) = match &mut self.lease {
            Some(held) => held,
            // The other databases reclaim their history without a lease.
            None if database.0 % 2 == 1 => return Ok(()),
            empty => {
                let lease = (store.client).acquire_reader_lease(
                    database,
                    None,
                    "fault load",
                    LEASE_DURATION,
                )?;
                empty.insert((lease, Instant::now()))
            }
        };
        let replica = store.list_replicas(lease.database)?.choose(rng).copied();
        let read_result =
            store.read_relation(lease.database, number, ReadPoint::At(lease.lsn), replica);
        if read_result.is_ok() && lsn_time.elapsed() >= LEASE_DURATION {
            (lease.lsn, *lsn_time) = (store.client.get_latest_lsn(lease.database)?, Instant::now());
        }
        let renewal = store.recorder.record_call(
            lease.database,
            Operation::RenewLease(lease.lsn),
            || (store.client.renew_reader_lease(*lease)).map_err(convert_error),
            |_| Output::Done,
        );
        if let Err(Error::Store(StoreError::ReaderLeaseExpired { .. })) = renewal {
            self.lease = None;
        }
        renewal.and(read_result).map(drop)
    }
}
