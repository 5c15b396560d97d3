//! A node's catalog activity: creating and dropping relations, and sweeping the persistence cache.

use std::thread;
use std::time::Duration;

use anyhow::Result;
use pagestage::{Persistence, RelationKind};
use pagestage_buffer::BufferPool;
use pagestage_proto::Fork;

use super::query::{sleep_unless_stopped, wait_for_load};
use crate::clock::Timestamp;
use crate::model::{LoadState, Model, PageVersions, Promise};
use crate::parallel::join_thread;

/// Runs until the load stops.
pub fn run_churn(model: &Model, node: usize) -> Result<()> {
    let relations = &model.plan.workload.relations;
    let churn_interval = Duration::try_from_secs_f64(relations.churn_rate.recip()).ok();
    wait_for_load(model);
    thread::scope(|scope| {
        let sweeper =
            scope.spawn(|| repeat_action(model, node, relations.sweep_interval, sweep_tables));
        repeat_action(model, node, churn_interval, create_and_drop_relation)
            .and(join_thread(sweeper))
    })
}

type Action = fn(model: &Model, node: usize, pool: &BufferPool, sequence: u64) -> Result<()>;

fn repeat_action(
    model: &Model,
    node: usize,
    interval: Option<Duration>,
    action: Action,
) -> Result<()> {
    let Some(interval) = interval else {
        return Ok(());
    };
    let attachment = model.plan.nodes[node].attach()?;
    let mut deadline = Timestamp::now();
    let mut sequence = 0;
    while model.get_load_state() != LoadState::Stopped && sleep_unless_stopped(model, deadline) {
        action(model, node, attachment.pool(), sequence)?;
        deadline = Timestamp::now().max(deadline + interval);
        sequence += 1;
    }
    Ok(())
}

fn create_and_drop_relation(
    model: &Model,
    node: usize,
    pool: &BufferPool,
    sequence: u64,
) -> Result<()> {
    let kind = [RelationKind::Permanent, RelationKind::LocalOnly][sequence as usize % 2];
    let relation_id = pool
        .storage()
        .create(model.plan.get_churn_number(sequence), kind)?;
    pool.storage().zero_extend(relation_id, Fork::MAIN, 1)?;
    let versions = [PageVersions::default()];
    let relation = model.track_table(node, relation_id, &versions);
    // The first update checks that the page is zeros and not that of the number's last generation.
    relation.update_page(pool, 0)?;
    pool.flush_page(relation.get_page_id(0))?;
    Ok(pool.drop_relation(relation_id)?)
}

fn sweep_tables(model: &Model, node: usize, pool: &BufferPool, _sequence: u64) -> Result<()> {
    for (tables, expected) in [
        (model.plan.get_permanent_tables(), Persistence::Permanent),
        (model.plan.get_local_only_tables(), Persistence::LocalOnly),
    ] {
        for table in tables.map(|table| model.get_table(node, table)) {
            let actual = pool.storage().get_persistence(table.id)?;
            if actual != expected {
                table.record_violation(
                    Promise::P5,
                    format!("the persistence is {actual:?}, expected {expected:?}"),
                );
            }
        }
    }
    Ok(())
}
