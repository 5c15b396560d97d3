//! Compares the store with the model, through store clients that use no compute node.

use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use anyhow::Result;
use pagestage_client::{ClientError, StoreClient};
use pagestage_proto::{
    BlockNumber, BuildId, BuildOutcome, Fork, Lsn, MAX_READ_BLOCKS, PAGE_SIZE, PageRange,
    ReadPoint, RelationId,
};

use super::target::Target;
use crate::model::{IndexStage, Model, PageVersions, Promise, TrackedRelation};
use crate::parallel::{count_cores, map_in_threads};
use crate::plan::IndexPlan;

/// A small relation costs one round trip and little CPU, so few cores still need many threads.
const MIN_THREAD_COUNT: usize = 16;

/// The state of a relation to compare.
#[derive(Debug, Clone, Copy)]
pub enum Expectation {
    /// What the builder wrote, read at its commit LSN (P1).
    Committed(Lsn),
    /// The last acknowledged write of each page, or a concurrent one (P5).
    Latest,
}

fn verify_blocks(
    client: &mut StoreClient,
    relation: TrackedRelation<'_>,
    expectation: Expectation,
    blocks: Range<u32>,
    buffer: &mut [u8],
) -> Result<()> {
    let (promise, read_point) = match expectation {
        Expectation::Committed(lsn) => (Promise::P1, ReadPoint::At(lsn)),
        Expectation::Latest => (Promise::P5, ReadPoint::Latest),
    };
    let range = PageRange {
        database: relation.database,
        relation: relation.id,
        fork: Fork::MAIN,
        first_block: BlockNumber(blocks.start),
        block_count: blocks.len() as u32,
    };
    let buffer = &mut buffer[..blocks.len() * PAGE_SIZE];
    let versions = &relation.versions[blocks.start as usize..][..blocks.len()];
    let durable_versions: Vec<_> = versions.iter().map(PageVersions::get_durable).collect();
    match client.read_pages(range, read_point, buffer) {
        Err(ClientError::Store(error)) => {
            relation.record_violation(promise, format!("cannot read blocks {blocks:?}: {error}"));
            return Ok(());
        }
        result => result?,
    };
    for (offset, page) in buffer.as_chunks().0.iter().enumerate() {
        let versions = &versions[offset];
        let valid_versions = match expectation {
            Expectation::Committed(_) => versions.get_committed()..=versions.get_committed(),
            Expectation::Latest => durable_versions[offset]..=versions.get_started(),
        };
        relation.check_page(promise, blocks.start + offset as u32, valid_versions, page);
    }
    Ok(())
}

/// Reads and checks every page of `relations`. Returns the number of pages.
pub fn verify_relations(
    target: &Target,
    relations: &[(TrackedRelation<'_>, Expectation)],
    yields_to_queries: bool,
) -> Result<u64> {
    let mut batches = Vec::new();
    for entry in relations {
        let page_count = entry.0.get_page_count();
        let first_blocks = (0..page_count).step_by(MAX_READ_BLOCKS as usize);
        batches.extend(
            first_blocks.map(|first| (entry, first..page_count.min(first + MAX_READ_BLOCKS))),
        );
    }
    let next_batch = AtomicUsize::new(0);
    let thread_count = count_cores().max(MIN_THREAD_COUNT).min(batches.len());
    let page_counts = map_in_threads(0..thread_count, |_| {
        let mut client = target.connect()?;
        if yields_to_queries {
            client.enable_read_pacing();
        }
        let mut buffer = vec![0; MAX_READ_BLOCKS as usize * PAGE_SIZE];
        let mut page_count = 0;
        while let Some(((relation, expectation), blocks)) =
            batches.get(next_batch.fetch_add(1, Relaxed))
        {
            verify_blocks(
                &mut client,
                *relation,
                *expectation,
                blocks.clone(),
                &mut buffer,
            )?;
            page_count += blocks.len() as u64;
        }
        Ok(page_count)
    })?;
    Ok(page_counts.iter().sum())
}

/// Checks that a lookup by number finds the index's new generation, and reads its last page.
pub fn check_commit(model: &Model, client: &mut StoreClient, index: &IndexPlan) -> Result<()> {
    let generation = model.indexes[index.id]
        .find_generation(IndexStage::Live)
        .expect("the builder has recorded the commit");
    let relation = generation.get_relation(model);
    let page_count = relation.get_page_count();
    let (_, info) =
        client.lookup_relation(relation.database, relation.id.number, ReadPoint::Latest)?;
    if !info
        .is_some_and(|info| info.relation == relation.id && info.fork_sizes[0] == Some(page_count))
    {
        relation.record_violation(
            Promise::P1,
            format!("committed with {page_count} pages, and the store has {info:?}"),
        );
    }
    let expectation = Expectation::Committed(generation.get_commit_lsn());
    verify_blocks(
        client,
        relation,
        expectation,
        page_count - 1..page_count,
        &mut [0; PAGE_SIZE],
    )
}

/// Checks that `aborted` is not visible, and that the generation it was to replace still is (F5).
pub fn check_abort(
    model: &Model,
    client: &mut StoreClient,
    index: &IndexPlan,
    aborted: RelationId,
) -> Result<()> {
    let database = model.plan.nodes[index.node].database;
    let live = model.indexes[index.id].find_generation(IndexStage::Live);
    let expected = live
        .map(|live| live.get_relation(model).id)
        .filter(|live| live.number == aborted.number);
    let (_, info) = client.lookup_relation(database, aborted.number, ReadPoint::Latest)?;
    let build = BuildId {
        database,
        generation: aborted.generation,
    };
    if info.map(|info| info.relation) != expected {
        model.record_violation(
            Promise::P2,
            format!(
                "after the abort of build {build} the store has {info:?}, expected {expected:?}"
            ),
        );
    }
    // The begin and abort records may still be in transit, so any other answer is valid.
    if let Ok(BuildOutcome::Committed { .. }) =
        client.get_build_status(build).map(|status| status.outcome)
    {
        model.record_violation(
            Promise::P2,
            format!("aborted build {build} is committed in the store"),
        );
    }
    Ok(())
}
