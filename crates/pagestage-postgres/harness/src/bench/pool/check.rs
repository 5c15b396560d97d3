//! Compares each partition's index with its rows.

use anyhow::{Context, Result, ensure};

use super::table::{Partition, Table};
use crate::bench::rebuild::MIN_RECALL;
use crate::{Server, Session};

/// The rows of each partition that are looked up by their own keys.
const POINT_LOOKUP_COUNT: i64 = 5000;
const VECTOR_LOOKUP_COUNT: i64 = 20;
const NEIGHBOR_COUNT: usize = 10;
const SUMS: &str = "ARRAY[count(*), sum(id), sum(hashint4(id)), sum(update_count)]";

/// Checks every `shard_count`-th partition, from `shard_index` on.
pub(super) fn check_table(
    server: &Server,
    table: &Table,
    job_count: usize,
    (shard_index, shard_count): (usize, usize),
) -> Result<()> {
    let partitions = table.list_partitions().into_iter();
    let partitions = Vec::from_iter(partitions.skip(shard_index).step_by(shard_count));
    let check = |session: &mut Session, partition: &Partition| {
        let sums = sum_rows(session, partition)?;
        match table.dimension_count {
            0 => check_points(session, partition, &sums, job_count.min(partitions.len())),
            _ => check_vectors(session, partition),
        }
        .with_context(|| format!("the check of {} failed", partition.name))?;
        Ok(sums[3])
    };
    let update_counts =
        Table::run_on_partitions(server, &partitions, ("checked", job_count), check)?;
    let update_count: i64 = update_counts.iter().sum();
    let expected: i64 = (server.connect()?).query_value(&format!(
        "SELECT update_count FROM definitions WHERE name = '{}'",
        table.name
    ))?;
    println!("These rows have {update_count} of the table's {expected} acknowledged updates.");
    ensure!(
        shard_count > 1 || update_count == expected,
        "{} has {update_count} updates, expected {expected}",
        table.name
    );
    Ok(())
}

/// Returns [`SUMS`] from a sequential scan, which must find each loaded row.
fn sum_rows(session: &mut Session, partition: &Partition) -> Result<Vec<i64>> {
    let Partition { name, ids } = partition;
    let sums: Vec<i64> = session
        .query_without_index(&format!("SELECT {SUMS} FROM {name}"))?
        .remove(0);
    let row_count = partition.count_rows();
    let expected = [
        row_count,
        (i64::from(*ids.start()) + i64::from(*ids.end())) * row_count / 2,
    ];
    ensure!(
        sums[..2] == expected,
        "{name} has the row count and id sum {:?}, expected {expected:?}",
        &sums[..2]
    );
    Ok(sums)
}

/// Returns a query for the rows of `row_count` evenly spaced ids, without a scan of the table.
fn format_sample(partition: &Partition, row_count: i64) -> String {
    format!(
        "SELECT id, key FROM {} WHERE id = ANY (ARRAY(SELECT generate_series({}, {}, {})))",
        partition.name,
        partition.ids.start(),
        partition.ids.end(),
        (partition.count_rows() / row_count).max(1)
    )
}

fn check_points(
    session: &mut Session,
    partition: &Partition,
    expected: &[i64],
    job_count: usize,
) -> Result<()> {
    let (name, index) = (&partition.name, format!("{}_key", partition.name));
    // An index scan returns a duplicate entry twice, but reads the table in random order. A bitmap scan
    // reads it once, and merges duplicates.
    let fits_buffers: bool = session.query_value(&format!(
        "SELECT pg_total_relation_size('{name}') * {job_count} < pg_size_bytes(current_setting('shared_buffers'))"
    ))?;
    session.run_script(&match fits_buffers {
        true => format!(
            "SELECT pg_prewarm('{name}'), pg_prewarm('{index}'); SET enable_bitmapscan = off"
        ),
        false => format!(
            "SELECT pg_prewarm('{index}'); SET enable_indexscan = off; SET work_mem = '1GB'"
        ),
    })?;
    if !fits_buffers {
        println!(
            "{name} exceeds its share of shared_buffers, so a duplicate entry would go unnoticed."
        );
    }
    let query =
        format!("SELECT {SUMS} FROM {name} WHERE key && ST_MakeEnvelope(-360, -360, 360, 360)");
    let actual: Vec<i64> = session.query_with_index(&index, &query)?.remove(0);
    session.run_script("RESET ALL")?;
    ensure!(
        actual == expected,
        "{SUMS} is {actual:?} through {index}, expected {expected:?}"
    );

    // The addition keeps the planner from using the index of the ids.
    let query = format!(
        "SELECT id FROM ({}) AS sample WHERE 1 <> (SELECT count(*) FROM {name} AS other
         WHERE other.key && sample.key AND other.id + 0 = sample.id)",
        format_sample(partition, POINT_LOOKUP_COUNT)
    );
    let ids: Vec<i32> = session.query_with_index(&index, &query)?;
    ensure!(
        ids.is_empty(),
        "{index} does not return the rows {ids:?} once for their keys"
    );
    Ok(())
}

fn check_vectors(session: &mut Session, partition: &Partition) -> Result<()> {
    let name = &partition.name;
    let sample = format_sample(partition, VECTOR_LOOKUP_COUNT);
    let keys: Vec<String> = session.query_column(&format!("SELECT key::text FROM ({sample})"))?;
    let mut found_count = 0;
    session.run_statement("SET hnsw.ef_search = 200")?;
    for key in &keys {
        let query =
            format!("SELECT id FROM {name} ORDER BY key <-> '{key}' LIMIT {NEIGHBOR_COUNT}");
        let expected: Vec<i32> = session.query_without_index(&query)?;
        let actual: Vec<i32> = session.query_with_index(&format!("{name}_key"), &query)?;
        found_count += expected.iter().filter(|id| actual.contains(id)).count();
    }
    let recall = found_count as f64 / (keys.len() * NEIGHBOR_COUNT) as f64;
    ensure!(
        recall >= MIN_RECALL,
        "recall {recall} is below {MIN_RECALL}"
    );
    Ok(())
}
