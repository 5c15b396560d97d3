//! Indexes far larger than the shared buffers, built under 64 pgbench clients.

use pagestage_postgres_harness::Pgbench;
use pagestage_postgres_harness::dataset::{self, IndexKind};

use super::*;

const SHARED_BUFFER_BYTES: i64 = 4 << 20;
/// Both index types are randomized, so two builds differ slightly in recall.
const RECALL_TOLERANCE: f64 = 0.05;

fn start_traffic(place_count: u32, embedding_count: u32) -> Result<(Testbed, Session, Pgbench)> {
    let mut testbed = Testbed::create(&format!(
        "shared_buffers = {SHARED_BUFFER_BYTES}B\npagestage.segment_size = 1MB"
    ))?;
    testbed.start_server()?;
    let mut session = testbed.connect()?;
    dataset::create_tables(
        &mut session,
        place_count,
        embedding_count,
        dataset::DEFAULT_DIMENSION_COUNT,
        dataset::DEFAULT_SEED,
    )?;
    Pgbench::create_tables(&testbed.server, 2)?;
    let pgbench = Pgbench::start(&testbed.server, 100)?;
    Ok((testbed, session, pgbench))
}

fn create_large_index(session: &mut Session, index: IndexKind) -> Result<()> {
    let index_bytes = index.create_index(session)?.index_bytes;
    assert!(
        index_bytes > 4 * SHARED_BUFFER_BYTES,
        "{index:?} has only {index_bytes} bytes"
    );
    Ok(())
}

#[test]
fn exact_indexes_agree_with_sequential_scans() -> Result<()> {
    let (testbed, mut session, pgbench) = start_traffic(600_000, 1)?;
    for index in [
        IndexKind::GistSorted,
        IndexKind::GistBuffered,
        IndexKind::Spgist,
        IndexKind::Gin,
        IndexKind::Btree,
    ] {
        create_large_index(&mut session, index)?;
        index.compare_with_table(&mut session)?;
        // The B-tree stays for amcheck.
        if index != IndexKind::Btree {
            index.drop_index(&mut session)?;
        }
    }
    let transaction_count = pgbench.stop()?.count_transactions();
    assert!(transaction_count > 0);
    assert!(session.query_value::<bool>(
        "SELECT (SELECT sum(abalance) FROM pgbench_accounts) = sum(delta) FROM pgbench_history"
    )?);
    testbed.check_consistency()
}

#[test]
fn approximate_indexes_match_the_recall_of_local_storage() -> Result<()> {
    let (testbed, mut session, pgbench) = start_traffic(1, 32_000)?;
    let queries = dataset::prepare_neighbor_queries(&mut session)?;
    for index in [IndexKind::Hnsw, IndexKind::Ivfflat] {
        let mut measure_recall = |tablespace| {
            session.run_statement(&format!("SET default_tablespace = {tablespace}"))?;
            create_large_index(&mut session, index)?;
            let recall = index.measure_recall(&mut session, &queries)?;
            index.drop_index(&mut session).map(|()| recall)
        };
        let (actual, expected) = (measure_recall("pagestage")?, measure_recall("pg_default")?);
        assert!(
            expected > 0.8 && actual >= expected - RECALL_TOLERANCE,
            "{index:?}: recall {actual}, expected {expected}"
        );
    }
    assert!(pgbench.stop()?.count_transactions() > 0);
    testbed.check_consistency()
}
