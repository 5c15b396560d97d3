//! Recorded calls of a process that is attached to a compute node, and the roles other than builds.

use std::ops::Range;

use pagestage::{Persistence, RelationDescriptor, RelationKind, Result};
use pagestage_buffer::{BufferPool, PageId, Snapshot};
use pagestage_compute::Attachment;
use pagestage_proto::{BlockNumber, Fork, PAGE_SIZE, Page, ReadPoint, RelationId, RelationNumber};
use rand::RngExt;
use rand::rngs::StdRng;
use rand::seq::IndexedRandom;

use super::reader::{StoreReader, choose_range};
use super::{ClientTask, list_owned_numbers, list_relation_numbers};
use crate::history::page::{generate_pages, identify_pages};
use crate::history::{Blocks, Operation, Output, get_timestamp};

/// Size from which a relation is truncated instead of extended.
const MAX_TABLE_PAGES: u32 = 24;
/// Most pages in one call.
pub(super) const BATCH_PAGES: u32 = 6;
/// The fork that never enters the buffer pool. In an index, the late writer changes it.
pub(super) const DIRECT_FORK: Fork = Fork(1);
/// Reads of the cache reader in one iteration.
const CACHE_READ_COUNT: usize = 8;

pub(super) struct Session<'a> {
    pub node: Attachment,
    pub store: StoreReader,
    pub rng: StdRng,
    pub task: &'a ClientTask,
}

fn get_page_id(blocks: &Blocks, block: u32) -> PageId {
    PageId::new(blocks.relation, blocks.fork, BlockNumber(block))
}

fn read_past_pool(pool: &BufferPool, blocks: &Blocks) -> Result<Vec<Page>> {
    let mut pages = vec![[0; PAGE_SIZE]; blocks.range.len()];
    let first_block = BlockNumber(blocks.range.start);
    let mut outputs = Vec::from_iter(&mut pages);
    (pool.storage()).read(blocks.relation, blocks.fork, first_block, &mut outputs)?;
    Ok(pages)
}

impl Session<'_> {
    pub fn record_call<T>(
        &self,
        operation: Operation,
        call: impl FnOnce(&BufferPool) -> Result<T>,
        describe: impl FnOnce(&T) -> Output,
    ) -> Result<T> {
        self.store.recorder.record_call(
            self.node.database(),
            operation,
            || call(self.node.pool()),
            describe,
        )
    }

    pub fn record_action<T>(
        &self,
        operation: Operation,
        call: impl FnOnce(&BufferPool) -> Result<T>,
    ) -> Result<T> {
        self.record_call(operation, call, |_| Output::Done)
    }

    pub fn choose_owned_number(&mut self) -> RelationNumber {
        *list_owned_numbers(self.task.client_index)
            .choose(&mut self.rng)
            .expect("an owner has relation numbers")
    }

    pub fn lookup_relation(&self, number: RelationNumber) -> Result<Option<RelationDescriptor>> {
        self.record_call(
            Operation::LookupLocal(number),
            |pool| pool.storage().lookup_relation(number),
            |found| Output::LocalRelation(*found),
        )
    }

    pub fn extend_fork(&self, blocks: &Blocks) -> Result<()> {
        self.record_action(Operation::Extend(blocks.clone()), |pool| {
            pool.storage()
                .zero_extend(blocks.relation, blocks.fork, blocks.range.end)
        })
    }

    fn truncate_fork(&self, blocks: &Blocks) -> Result<()> {
        self.record_action(Operation::Truncate(blocks.clone()), |pool| {
            pool.truncate_fork(blocks.relation, blocks.fork, blocks.range.start)
        })
    }

    pub fn write_pages(&self, blocks: &Blocks) -> Result<()> {
        let version = get_timestamp();
        let pages = generate_pages(self.node.database(), blocks, version);
        self.record_action(Operation::Write(blocks.clone(), version), |pool| {
            let mut pages = blocks.range.clone().zip(&pages);
            pages.try_for_each(|(block, page)| pool.write_page(get_page_id(blocks, block), page))
        })
    }

    pub fn write_pages_directly(&self, blocks: &Blocks) -> Result<()> {
        let version = get_timestamp();
        let pages = generate_pages(self.node.database(), blocks, version);
        self.record_action(Operation::WriteDirect(blocks.clone(), version), |pool| {
            pool.storage().write(
                blocks.relation,
                blocks.fork,
                BlockNumber(blocks.range.start),
                &Vec::from_iter(&pages),
            )
        })
    }

    pub fn read_pages(&self, blocks: &Blocks) -> Result<()> {
        let mut pages = vec![[0; PAGE_SIZE]; blocks.range.len()];
        self.record_call(
            Operation::ReadLocal(blocks.clone()),
            |pool| {
                pool.read_pages(get_page_id(blocks, blocks.range.start), &mut pages)
                    .map(|()| pages)
            },
            |pages| Output::LocalPages(identify_pages(self.node.database(), blocks, pages)),
        )
        .map(drop)
    }

    /// `operation` is the record of the call.
    fn read_pages_directly(&self, blocks: &Blocks, operation: Operation) -> Result<()> {
        self.record_call(
            operation,
            |pool| read_past_pool(pool, blocks),
            |pages| Output::LocalPages(identify_pages(self.node.database(), blocks, pages)),
        )
        .map(drop)
    }

    /// Runs an extension, a truncation, or a direct read or write.
    pub fn run_operation(&self, operation: &Operation) -> Result<()> {
        match operation {
            Operation::Extend(blocks) => self.extend_fork(blocks),
            Operation::Truncate(blocks) => self.truncate_fork(blocks),
            Operation::WriteDirect(blocks, _) => self.write_pages_directly(blocks),
            Operation::ReadDirect(blocks) => self.read_pages_directly(blocks, operation.clone()),
            _ => unreachable!("{operation:?} is not a call on blocks"),
        }
    }

    /// Fills the page cache with pages of any permanent relation.
    pub fn read_through_cache(&mut self) -> Result<()> {
        let numbers = list_relation_numbers();
        for _ in 0..CACHE_READ_COUNT {
            let number = *numbers
                .choose(&mut self.rng)
                .expect("the load has relations");
            let fork = if self.rng.random() {
                DIRECT_FORK
            } else {
                Fork::MAIN
            };
            let found = self.node.storage().lookup_relation(number)?;
            if let Some(found) = found.filter(|found| found.persistence == Persistence::Permanent)
                && let Some(block_count @ 1..) = found.fork_sizes[usize::from(fork.0)]
            {
                let range = choose_range(&mut self.rng, block_count, BATCH_PAGES);
                let blocks = Blocks::new(found.relation, fork, range);
                // The main fork's latest writes may be in the pool, so its owner checks these fills.
                let _ = match fork {
                    DIRECT_FORK => self.run_operation(&Operation::ReadDirect(blocks)),
                    _ => read_past_pool(self.node.pool(), &blocks).map(drop),
                };
            }
        }
        Ok(())
    }

    pub fn flush_relation(&self, relation: RelationId) -> Result<()> {
        self.record_call(
            Operation::Flush(relation),
            |pool| {
                pool.flush_relation(relation)
                    .and_then(|()| pool.storage().flush_log())
            },
            |lsn| Output::Durable(*lsn),
        )
        .map(drop)
    }

    pub fn drop_relation(&self, relation: RelationId) -> Result<()> {
        self.record_action(Operation::Drop(relation), |pool| {
            pool.drop_relation(relation)
        })
    }

    /// Runs a few random writes, reads, extensions and truncations.
    pub fn modify_fork(
        &mut self,
        relation: RelationId,
        fork: Fork,
        mut block_count: u32,
    ) -> Result<()> {
        let select_blocks = |range: Range<u32>| Blocks::new(relation, fork, range);
        for _ in 0..self.rng.random_range(1..=4) {
            let choice = self.rng.random_range(0..10);
            let step = self.rng.random_range(1..=BATCH_PAGES);
            if block_count == 0 || (choice < 2 && block_count < MAX_TABLE_PAGES) {
                self.extend_fork(&select_blocks(block_count..block_count + step))?;
                block_count += step;
            } else if choice < 3 {
                let remaining_count = block_count.saturating_sub(step);
                self.truncate_fork(&select_blocks(remaining_count..block_count))?;
                block_count = remaining_count;
            } else {
                let blocks = select_blocks(choose_range(&mut self.rng, block_count, BATCH_PAGES));
                match (fork, choice) {
                    (DIRECT_FORK, ..6) => {
                        self.read_pages_directly(&blocks, Operation::ReadLocal(blocks.clone()))?
                    }
                    (DIRECT_FORK, _) => self.write_pages_directly(&blocks)?,
                    (_, ..6) => self.read_pages(&blocks)?,
                    _ => self.write_pages(&blocks)?,
                }
            }
        }
        Ok(())
    }

    /// Creates, modifies or drops one of the client's relations.
    fn update_relation(&mut self, kind: RelationKind) -> Result<RelationId> {
        let number = self.choose_owned_number();
        let (relation, fork_sizes) = match self.lookup_relation(number)? {
            Some(found) if self.rng.random_ratio(1, 20) => {
                return self.drop_relation(found.relation).map(|()| found.relation);
            }
            Some(found) => (found.relation, found.fork_sizes),
            None => {
                let create = |pool: &BufferPool| pool.storage().create(number, kind);
                (
                    self.record_call(Operation::Create(number, kind), create, |relation| {
                        Output::Created(*relation)
                    })?,
                    Default::default(),
                )
            }
        };
        self.modify_fork(relation, Fork::MAIN, fork_sizes[0].unwrap_or(0))?;
        if kind == RelationKind::Permanent {
            let block_count = fork_sizes[usize::from(DIRECT_FORK.0)].unwrap_or(0);
            self.modify_fork(relation, DIRECT_FORK, block_count)?;
        }
        Ok(relation)
    }

    pub fn update_table(&mut self, is_last: bool) -> Result<()> {
        let relation = self.update_relation(RelationKind::Permanent)?;
        if is_last || self.rng.random_ratio(2, 3) {
            self.flush_relation(relation)?;
            // Directly after an acknowledgement, a stale leader is most likely to be detected.
            self.store.lookup_relation(
                self.node.database(),
                relation.number,
                ReadPoint::Latest,
                None,
            )?;
        }
        Ok(())
    }

    pub fn update_local_relation(&mut self, is_last: bool) -> Result<()> {
        let result = self.update_relation(RelationKind::LocalOnly);
        // A failed relation stays unreadable, and the load must leave the staging directory empty.
        if is_last || result.is_err() {
            for number in list_owned_numbers(self.task.client_index) {
                if let Some(found) = self.lookup_relation(number)? {
                    self.drop_relation(found.relation)?;
                }
            }
        }
        result.map(drop)
    }

    /// Evicts half of the pool explicitly, and more of it by reading any database into it.
    pub fn evict_pages(&mut self) -> Result<()> {
        let parity = self.rng.random_range(0..2);
        self.record_action(Operation::Evict, |pool| {
            pool.evict_pages(|page| page.block.0 % 2 == parity)
        })?;
        let (database, number) = self.store.choose_relation(&mut self.rng)?;
        let (lsn, found) = self
            .store
            .lookup_relation(database, number, ReadPoint::Latest, None)?;
        let Some((relation, Some(block_count @ 1..))) =
            found.map(|info| (info.relation, info.fork_sizes[0]))
        else {
            return Ok(());
        };
        let blocks = Blocks::new(
            relation,
            Fork::MAIN,
            choose_range(&mut self.rng, block_count, BATCH_PAGES),
        );
        let mut pages = vec![[0; PAGE_SIZE]; blocks.range.len()];
        let first_page = get_page_id(&blocks, blocks.range.start);
        self.store
            .recorder
            .record_call(
                database,
                Operation::Read(blocks.clone(), ReadPoint::At(lsn), None),
                || {
                    self.node
                        .pool()
                        .read_remote_pages(Snapshot { database, lsn }, first_page, &mut pages)
                        .map(|()| pages)
                },
                |pages| Output::Pages(lsn, identify_pages(database, &blocks, pages)),
            )
            .map(drop)
    }
}
