//! Decodes the images of an append once, before the leader proposes it (W20).

use std::num::NonZero;
use std::sync::LazyLock;
use std::thread;

use pagestage_proto::{AppendRequest, Record};
use rayon::prelude::*;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::database::{Command, is_decodable};

const MAX_THREAD_COUNT: usize = 8;

/// Images that a thread decodes at a time. They take longer than waking that thread.
const IMAGES_PER_TASK: usize = 8;

/// It starts with the first large append, and is `None` if its threads could not start.
static THREAD_POOL: LazyLock<Option<ThreadPool>> = LazyLock::new(|| {
    let cpu_count = thread::available_parallelism().map_or(1, NonZero::get);
    ThreadPoolBuilder::new()
        .num_threads(cpu_count.min(MAX_THREAD_COUNT))
        .thread_name(|_| "append-verify".into())
        .build()
        .ok()
});

/// Returns the command for `request`. With a bad image it is one that each replica checks in full,
/// so that all of them reject the same record and end the epoch (R1).
pub(super) fn build_append_command(request: AppendRequest) -> Command {
    let images = Vec::from_iter(request.records.iter().flat_map(Record::iter_images));
    let is_valid = if images.len() > 2 * IMAGES_PER_TASK
        && let Some(pool) = &*THREAD_POOL
    {
        let tasks = images.into_par_iter().with_min_len(IMAGES_PER_TASK);
        pool.install(|| tasks.all(is_decodable))
    } else {
        images.into_iter().all(is_decodable)
    };
    match is_valid {
        true => Command::VerifiedAppend(request),
        false => Command::Append(request),
    }
}
