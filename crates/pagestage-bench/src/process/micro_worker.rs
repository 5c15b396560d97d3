//! A worker process of the micro benchmark.

use std::fs::File;
use std::hint::black_box;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Result, ensure};
use pagestage::Persistence;
use pagestage_proto::{BlockNumber, BuildId, Fork, PAGE_SIZE, Page};
use rand::RngExt;
use serde::{Deserialize, Serialize};

use super::{receive_from_parent, send_to_parent};
use crate::clock::{Timestamp, read_thread_cpu_time, sleep_until};
use crate::plan::NodePlan;
use crate::random::create_rng;

/// The contents of every page. Neither hashing nor copying depends on the bytes.
pub static PAGE: Page = [0x5a; PAGE_SIZE];
const OPERATIONS_PER_CLOCK_READ: u64 = 64;

/// The build that a worker joins.
#[derive(Debug, Serialize, Deserialize)]
pub struct WorkerTask {
    pub node: NodePlan,
    pub build: BuildId,
    pub page_count: u32,
    pub segment_pages: u32,
}

impl WorkerTask {
    pub fn count_segments(&self) -> u32 {
        self.page_count.div_ceil(self.segment_pages)
    }
}

#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub enum Operation {
    StagedWrite,
    BareWrite,
    StagedRead,
    BareRead,
    CacheHit,
}

/// A request to repeat one operation from `start` to `end`.
#[derive(Debug, Serialize, Deserialize)]
pub struct Round {
    pub operation: Operation,
    pub seed: u64,
    pub start: Timestamp,
    pub end: Timestamp,
}

/// A worker's reply to a [`Round`].
#[derive(Debug, Serialize, Deserialize)]
pub struct RoundResult {
    pub operation_count: u64,
    pub cpu_time: Duration,
    pub end: Timestamp,
}

pub fn get_bare_path(node_directory: &Path, segment: u32) -> PathBuf {
    node_directory.join(format!("bare-segment-{segment}"))
}

/// Runs rounds until the parent kills this process.
pub fn run_worker(task: &WorkerTask) -> Result<()> {
    let attachment = task.node.attach()?;
    let storage = attachment.storage();
    let worker = storage.join_build(task.build)?;
    let relation = worker.relation();
    let open_segment = |segment| {
        File::options()
            .read(true)
            .write(true)
            .open(get_bare_path(&task.node.directory, segment))
    };
    let files = (0..task.count_segments())
        .map(open_segment)
        .collect::<Result<Vec<_>, _>>()?;
    let get_file = |block: u32| &files[(block / task.segment_pages) as usize];
    let get_offset = |block: u32| u64::from(block % task.segment_pages) * PAGE_SIZE as u64;
    send_to_parent(&())?;

    let mut page = PAGE;
    loop {
        let round: Round = receive_from_parent()?;
        let result = repeat_operation(&round, task.page_count, |block| {
            match round.operation {
                Operation::StagedWrite => {
                    storage.write(relation, Fork::MAIN, BlockNumber(block), &[&page])?
                }
                Operation::BareWrite => get_file(block).write_all_at(&page, get_offset(block))?,
                Operation::StagedRead => {
                    storage.read(relation, Fork::MAIN, BlockNumber(block), &mut [&mut page])?
                }
                Operation::BareRead => {
                    get_file(block).read_exact_at(&mut page, get_offset(block))?
                }
                Operation::CacheHit => {
                    black_box(storage.get_persistence(black_box(relation))?);
                }
            }
            Ok(())
        })?;
        ensure!(
            page == PAGE,
            "{:?} returned wrong page contents",
            round.operation
        );
        // Writes to an aborted build are discarded, and would be measured as fast.
        ensure!(
            storage.get_persistence(relation)? == Persistence::Building,
            "build {} has ended",
            task.build
        );
        send_to_parent(&result)?;
    }
}

fn repeat_operation(
    round: &Round,
    page_count: u32,
    mut operation: impl FnMut(u32) -> Result<()>,
) -> Result<RoundResult> {
    let mut rng = create_rng([round.seed]);
    sleep_until(round.start);
    let initial_cpu_time = read_thread_cpu_time();
    let mut operation_count = 0;
    loop {
        for _ in 0..OPERATIONS_PER_CLOCK_READ {
            operation(rng.random_range(0..page_count))?;
        }
        operation_count += OPERATIONS_PER_CLOCK_READ;
        let end = Timestamp::now();
        if end >= round.end {
            return Ok(RoundResult {
                operation_count,
                cpu_time: read_thread_cpu_time() - initial_cpu_time,
                end,
            });
        }
    }
}
