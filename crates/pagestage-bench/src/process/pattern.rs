//! One process's part of a build's write pattern.

use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::Duration;

use pagestage::Result;
use pagestage_buffer::BufferPool;
use pagestage_proto::{BlockNumber, Fork, PAGE_SIZE, Page};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use crate::model::{IndexGeneration, IndexStage, Model, TrackedRelation};
use crate::random::{SeededRng, create_rng, round_randomly, sample_rank};
use crate::workload::{BuildSpec, Phase};

/// Pages per bulk append and per read of the source table.
const BATCH_PAGES: u32 = 32;
/// How often a process at the barrier between two phases checks that its peers are alive.
const PEER_CHECK_INTERVAL: Duration = Duration::from_millis(200);

/// Identifies one process's part of one build attempt.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub struct Assignment {
    pub index_id: usize,
    pub cycle: u32,
    /// 0 for the builder, and from 1 for its workers.
    pub process_index: u32,
    /// All processes stop once this block has been allocated.
    pub cancel_at_block: Option<u32>,
}

/// Writes the phases of a [`BuildSpec`] to the index's building generation.
pub struct PatternWriter<'a> {
    pool: &'a BufferPool,
    spec: &'a BuildSpec,
    assignment: Assignment,
    generation: &'a IndexGeneration,
    index: TrackedRelation<'a>,
    source_table: TrackedRelation<'a>,
    next_source_block: u32,
    /// Source pages that the pages added so far require, and that have not been read yet.
    pending_scan_pages: f64,
    rng: SeededRng,
    pages: Vec<Page>,
}

impl<'a> PatternWriter<'a> {
    pub fn new(model: &'a Model, pool: &'a BufferPool, assignment: Assignment) -> Self {
        let Assignment {
            index_id,
            cycle,
            process_index,
            ..
        } = assignment;
        let index = &model.plan.indexes[index_id];
        let generation = model.indexes[index_id]
            .find_generation(IndexStage::Building)
            .expect("the builder has started the build");
        let source_table = model.get_table(index.node, 0);
        let mut rng = create_rng([
            model.plan.workload.run.seed,
            index_id as u64,
            cycle.into(),
            process_index.into(),
            1,
        ]);
        Self {
            pool,
            spec: &index.spec,
            assignment,
            generation,
            index: generation.get_relation(model),
            source_table,
            next_source_block: rng.random_range(0..source_table.get_page_count()),
            pending_scan_pages: 0.0,
            rng,
            pages: vec![[0; PAGE_SIZE]; BATCH_PAGES as usize],
        }
    }

    /// Runs all phases, each to completion in all processes before the next one starts.
    /// `check_peers` is called periodically while this process waits for the others.
    pub fn write_phases(
        &mut self,
        mut check_peers: impl FnMut() -> anyhow::Result<()>,
    ) -> anyhow::Result<()> {
        let state = &self.generation.state;
        let process_count = self.spec.workers + 1;
        let page_counts = divide_pages(&self.spec.phases, self.index.get_page_count());
        for (phase_index, (&phase, page_count)) in
            self.spec.phases.iter().zip(page_counts).enumerate()
        {
            let own_page_count = (page_count + self.assignment.process_index) / process_count;
            self.write_phase(phase, own_page_count)?;

            state.completed_phases.fetch_add(1, SeqCst);
            state.changed.notify_all();
            let expected_count = (phase_index as u32 + 1) * process_count;
            while !state.changed.wait_until(PEER_CHECK_INTERVAL, || {
                state.completed_phases.load(SeqCst) >= expected_count
            }) {
                check_peers()?;
            }
        }
        Ok(())
    }

    fn count_allocated_pages(&self) -> u32 {
        self.generation.state.allocated_pages.load(SeqCst)
    }

    fn is_cancelled(&self) -> bool {
        self.assignment
            .cancel_at_block
            .is_some_and(|block| self.count_allocated_pages() > block)
    }

    fn write_phase(&mut self, phase: Phase, page_count: u32) -> Result<()> {
        match phase {
            _ if self.is_cancelled() => Ok(()),
            Phase::Append { bulk: true, .. } => self.append_batches(page_count),
            Phase::Append { bulk: false, .. } => self.add_pages(page_count, |writer, block| {
                writer.index.initialize_page(writer.pool, block)
            }),
            Phase::SparseFill { density, .. } => self.add_pages(page_count, |writer, block| {
                if writer.rng.random_bool(density) {
                    writer.index.initialize_page(writer.pool, block)?;
                }
                Ok(())
            }),
            Phase::Insert {
                updates_per_page,
                reads_per_page,
                skew,
                ..
            } => self.add_pages(page_count, |writer, new_block| {
                writer.index.initialize_page(writer.pool, new_block)?;
                for _ in 0..round_randomly(&mut writer.rng, reads_per_page) {
                    let block = writer.select_written_block(new_block, skew);
                    writer
                        .index
                        .read_pages(writer.pool, block, &mut writer.pages[..1])?;
                }
                for _ in 0..round_randomly(&mut writer.rng, updates_per_page) {
                    let block = writer.select_written_block(new_block, skew);
                    writer.index.update_page(writer.pool, block)?;
                }
                Ok(())
            }),
            Phase::Rewrite { passes } => {
                let blocks = (self.assignment.process_index..self.count_allocated_pages())
                    .step_by(self.spec.workers as usize + 1);
                (0..passes)
                    .flat_map(|_| blocks.clone())
                    .try_for_each(|block| self.index.update_page(self.pool, block))
            }
            Phase::Idle { duration } => {
                thread::sleep(duration);
                Ok(())
            }
        }
    }

    /// Extends the index by one zero page at a time, and calls `write_page` with each new block.
    fn add_pages(
        &mut self,
        page_count: u32,
        write_page: impl Fn(&mut Self, u32) -> Result<()>,
    ) -> Result<()> {
        for _ in 0..page_count {
            if self.is_cancelled() {
                break;
            }
            self.scan_source_table(1)?;
            let block = self
                .pool
                .storage()
                .allocate_blocks(self.index.id, Fork::MAIN, 1)?;
            self.generation.state.allocated_pages.fetch_add(1, SeqCst);
            write_page(self, block.0)?;
        }
        Ok(())
    }

    fn append_batches(&mut self, mut remaining_pages: u32) -> Result<()> {
        while remaining_pages > 0 && !self.is_cancelled() {
            let page_count = remaining_pages.min(BATCH_PAGES);
            remaining_pages -= page_count;
            self.scan_source_table(page_count)?;
            let first_block = self
                .generation
                .state
                .allocated_pages
                .fetch_add(page_count, SeqCst);
            let pages = self
                .index
                .generate_new_pages(first_block, &mut self.pages[..page_count as usize]);
            self.pool.storage().extend(
                self.index.id,
                Fork::MAIN,
                BlockNumber(first_block),
                &pages,
            )?;
        }
        Ok(())
    }

    /// Selects a block up to `new_block`. Low blocks are the frequent ones, like a tree's root.
    fn select_written_block(&mut self, new_block: u32, skew: f64) -> u32 {
        let block = sample_rank(&mut self.rng, new_block + 1, skew);
        // Another process may be about to initialize an unwritten block.
        if self.index.versions[block as usize].get_completed() == 0 {
            new_block
        } else {
            block
        }
    }

    /// Reads the source pages for `added_pages` index pages, wrapping at the end of the table.
    fn scan_source_table(&mut self, added_pages: u32) -> Result<()> {
        self.pending_scan_pages += self.spec.scan_pages_per_page * f64::from(added_pages);
        let table_pages = self.source_table.get_page_count();
        while self.pending_scan_pages > 0.0 {
            let page_count = BATCH_PAGES.min(table_pages - self.next_source_block);
            self.source_table.read_pages(
                self.pool,
                self.next_source_block,
                &mut self.pages[..page_count as usize],
            )?;
            self.next_source_block = (self.next_source_block + page_count) % table_pages;
            self.pending_scan_pages -= f64::from(page_count);
        }
        Ok(())
    }
}

/// Returns the pages that each phase adds. They sum to `page_count`.
fn divide_pages(phases: &[Phase], page_count: u32) -> Vec<u32> {
    let fraction_sum: f64 = phases.iter().map(Phase::get_fraction).sum();
    let (mut cumulative_fraction, mut previous_end) = (0.0, 0);
    let count_phase_pages = |phase: &Phase| {
        cumulative_fraction += phase.get_fraction();
        let end = (cumulative_fraction / fraction_sum * f64::from(page_count)).round() as u32;
        end - std::mem::replace(&mut previous_end, end)
    };
    phases.iter().map(count_phase_pages).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn phase_page_counts_sum_to_the_index_size() {
        let third = Phase::Append {
            fraction: 0.333_333_1,
            bulk: false,
        };
        let phases = [third, Phase::Rewrite { passes: 1 }, third, third];
        assert_eq!(divide_pages(&phases, 10), [3, 0, 4, 3]);
        assert_eq!(divide_pages(&phases, 1 << 30).iter().sum::<u32>(), 1 << 30);
    }
}
