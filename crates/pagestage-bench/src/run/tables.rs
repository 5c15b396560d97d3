//! Creates a node's tables before the run, and drops all of the run's relations after it.

use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, bail};
use pagestage::{RelationKind, StorageManager};
use pagestage_proto::{BlockNumber, Fork, PAGE_SIZE, RelationId};

use crate::model::Model;
use crate::plan::Plan;

const BATCH_PAGES: u32 = 128;
/// How long paced deletion may take before a remaining file counts as leaked.
pub const DELETION_TIMEOUT: Duration = Duration::from_secs(300);

fn list_run_relations(plan: &Plan, storage: &StorageManager) -> Result<Vec<RelationId>> {
    let relations = storage
        .list_relations()?
        .into_iter()
        .map(|descriptor| descriptor.relation);
    Ok(relations
        .filter(|relation| plan.get_number_range().contains(&relation.number))
        .collect())
}

/// Fails if the run would collide with, and later drop, a relation that it did not create.
pub fn check_numbers_unused(plan: &Plan, node: usize) -> Result<()> {
    let attachment = plan.nodes[node].attach()?;
    if let Some(relation) = list_run_relations(plan, attachment.storage())?.first() {
        let range = plan.get_number_range();
        bail!(
            "database {} has relation {}, in the run's number range {}..{}; change relations.first_number or pass --drop-existing",
            attachment.database(),
            relation.number,
            range.start,
            range.end
        );
    }
    Ok(())
}

pub fn create_tables(model: &Model, node: usize) -> Result<()> {
    let plan = &model.plan;
    let attachment = plan.nodes[node].attach()?;
    let storage = attachment.storage();
    let mut pages = vec![[0; PAGE_SIZE]; BATCH_PAGES as usize];
    for (table_index, table) in plan.tables.iter().enumerate() {
        let kind = if plan.get_permanent_tables().contains(&table_index) {
            RelationKind::Permanent
        } else {
            RelationKind::LocalOnly
        };
        let relation = storage.create(plan.get_table_number(table_index), kind)?;
        model.register_table(node, table_index, relation.generation);
        if !table.is_populated {
            storage.zero_extend(relation, Fork::MAIN, table.page_count)?;
            continue;
        }
        for first_block in (0..table.page_count).step_by(BATCH_PAGES as usize) {
            let batch = &mut pages[..BATCH_PAGES.min(table.page_count - first_block) as usize];
            let batch = model
                .get_table(node, table_index)
                .generate_new_pages(first_block, batch);
            storage.extend(relation, Fork::MAIN, BlockNumber(first_block), &batch)?;
        }
    }
    storage.flush_log()?;
    Ok(())
}

/// Drops the node's relations in the run's number range, and waits until their files are deleted.
pub fn drop_relations(plan: &Plan, node: usize) -> Result<()> {
    let attachment = plan.nodes[node].attach()?;
    let storage = attachment.storage();
    for relation in list_run_relations(plan, storage)? {
        storage.drop_relation(relation)?;
    }
    storage.flush_log()?;

    let deadline = Instant::now() + DELETION_TIMEOUT;
    while storage.get_statistics().pending_deletions > 0 && Instant::now() < deadline {
        thread::sleep(Duration::from_millis(10));
    }
    Ok(())
}
