//! Operations that miss every cache do not wait for the store once per page.

use super::*;

/// Table pages with the 7 rows of about 1 kB that [`start_with_table`] puts on each.
const PAGE_COUNT: i64 = 12_000;
const ROW_COUNT: i64 = 7 * PAGE_COUNT;

fn start_with_table() -> Result<(Testbed, Session)> {
    let testbed = Testbed::start(
        "autovacuum = off\nshared_buffers = 8MB\nmax_connections = 10\npagestage.page_cache_size = 0
         full_page_writes = off
         max_parallel_workers_per_gather = 0\nmax_parallel_maintenance_workers = 0",
    )?;
    let mut session = testbed.connect()?;
    session.run_script(&format!(
        "CREATE EXTENSION vector;
         CREATE TABLE items AS
         SELECT id, md5(id::text) AS name, point(random(), random()) AS location,
                ARRAY[id, 1]::vector(2) AS embedding, repeat('x', 1000) AS filler
         FROM generate_series(1, {ROW_COUNT}) AS id;
         VACUUM ANALYZE items"
    ))?;
    Ok((testbed, session))
}

/// Runs `script`, which must read at least 300 pages from the store, and four in five prefetched. A
/// prefetch that overtakes the write of its page is void, which happens more often on a busy machine.
/// Without the prefetches of one pass of `VACUUM`, a third of its reads wait.
fn check_prefetched(session: &mut Session, script: &str) -> Result<()> {
    let count_reads = |session: &mut Session| -> Result<_> {
        let page_count = session.get_statistic("remote_page_reads")?;
        Ok((page_count, session.get_statistic("unprefetched_reads")?))
    };
    session.run_statement("CHECKPOINT")?;
    let before = count_reads(session)?;
    session.run_script(script)?;
    let after = count_reads(session)?;
    let (page_count, wait_count) = (after.0 - before.0, after.1 - before.1);
    ensure!(
        page_count >= 300 && wait_count <= page_count / 5,
        "{wait_count} reads of {page_count} pages were not prefetched in: {script}"
    );
    Ok(())
}

#[test]
fn sampling_and_vacuum_prefetch_scattered_pages() -> Result<()> {
    let (mut testbed, mut session) = start_with_table()?;
    check_prefetched(
        &mut session,
        "SET default_statistics_target = 3; ANALYZE items",
    )?;
    // Its 10,000 sampled blocks are almost half of what the build reads.
    check_prefetched(
        &mut session,
        "CREATE INDEX ON items USING ivfflat (embedding) WITH (lists = 2)",
    )?;
    // One page in 36 is enough for VACUUM to skip those between them. A table with an index takes
    // a second pass, and this few buffers do not keep the pages for it.
    session.run_script("DELETE FROM items WHERE id % 252 = 0")?;
    testbed.server.stop()?;
    testbed.server.start()?;
    let mut session = testbed.connect()?;
    check_prefetched(
        &mut session,
        "VACUUM (INDEX_CLEANUP on, BUFFER_USAGE_LIMIT '128kB') items",
    )?;
    assert_eq!(session.count_rows("items")?, ROW_COUNT - ROW_COUNT / 252);
    testbed.check_consistency()
}

#[test]
fn index_scans_prefetch_table_pages() -> Result<()> {
    let (_testbed, mut session) = start_with_table()?;
    let in_box = "location <@ box '(0, 0), (0.25, 0.25)'";
    for (definition, condition) in [
        ("(name)", "name < '1'"),
        ("(name)", "name < '1' ORDER BY name DESC"),
        ("USING gist (location)", in_box),
        ("USING spgist (location)", in_box),
    ] {
        let query = format!("SELECT id FROM items WHERE {condition}");
        let mut expected: Vec<i32> = session.query_without_index(&query)?;
        session.run_script(&format!(
            "CREATE INDEX scanned ON items {definition};
             SET enable_seqscan = off; SET enable_bitmapscan = off; SET enable_sort = off"
        ))?;
        check_prefetched(&mut session, &query)?;
        let mut actual: Vec<i32> = session.query_with_index("scanned", &query)?;
        actual.sort_unstable();
        expected.sort_unstable();
        assert_eq!(actual, expected);
        session.run_script("DROP INDEX scanned; RESET ALL")?;
    }
    Ok(())
}

#[test]
fn scans_of_a_table_and_its_toast_table_interleave() -> Result<()> {
    let (_testbed, mut session) = start_with_table()?;
    session.run_script(
        "CREATE TABLE wide (filler text STORAGE PLAIN, body text STORAGE EXTERNAL);
         INSERT INTO wide SELECT filler, repeat(name, 200) FROM items LIMIT 6000; VACUUM wide",
    )?;
    check_prefetched(&mut session, "SELECT max(md5(body)) FROM wide")
}

#[test]
fn redo_prefetches_pages_without_an_image() -> Result<()> {
    let (mut testbed, mut session) = start_with_table()?;
    session.run_script("CHECKPOINT; DELETE FROM items WHERE id % 70 = 0")?;
    testbed.server.kill_and_restart()?;
    let mut session = testbed.connect()?;
    let wait_count = session.get_statistic("unprefetched_reads")?;
    assert!(session.get_statistic("remote_page_reads")? >= ROW_COUNT / 70);
    assert!(wait_count < ROW_COUNT / 700, "{wait_count}");
    assert_eq!(session.count_rows("items")?, ROW_COUNT - ROW_COUNT / 70);
    Ok(())
}

#[test]
fn hint_bits_dirty_no_page_while_the_log_has_a_backlog() -> Result<()> {
    let (testbed, mut session) = start_with_items("shared_buffers = 64MB")?;
    let is_dirtied_by_scan = |session: &mut Session, table: &str| -> Result<bool> {
        let plan: Vec<String> =
            session.query_column(&format!("EXPLAIN (ANALYZE, BUFFERS) TABLE {table}"))?;
        Ok(plan[1].contains("dirtied"))
    };
    for table in ["first", "second"] {
        session.run_script(&format!(
            "CREATE TABLE {table} (LIKE items); {}; CHECKPOINT",
            format_insert(table, 1, 1000)
        ))?;
    }
    assert!(is_dirtied_by_scan(&mut session, "first")?);

    testbed.begin_outage()?;
    // Each new page is a record in the node's log.
    session.run_script(&format!(
        "SET synchronous_commit = local; {}",
        format_insert("first", 1, ITEM_COUNT)
    ))?;
    assert!(!is_dirtied_by_scan(&mut session, "second")?);
    testbed.cluster.up()?;
    assert_eq!(session.count_rows("second")?, 1000);
    Ok(())
}
