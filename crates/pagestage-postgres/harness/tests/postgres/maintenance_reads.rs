//! The reads of maintenance commands are background work of the store, and those of queries are not (I1).

use pagestage_cluster::{Node, fetch_metrics};

use super::*;

const PAGE_COUNT: i64 = 3000;

fn count_background_pages(testbed: &Testbed) -> Result<i64> {
    let mut page_count = 0;
    for index in 0..3 {
        let address = testbed.cluster.get_monitoring_address(Node::Store(index));
        for line in fetch_metrics(address)?.lines() {
            if let Some(value) = line.strip_prefix("pagestage_store_background_read_pages_total ") {
                page_count += value.parse::<i64>()?;
            }
        }
    }
    Ok(page_count)
}

#[test]
fn only_maintenance_reads_are_background_work() -> Result<()> {
    let testbed = Testbed::start(
        "autovacuum = off\nshared_buffers = 2MB\npagestage.page_cache_size = 0
         min_parallel_table_scan_size = 0\nmaintenance_work_mem = 256MB",
    )?;
    let mut session = testbed.connect()?;
    session.run_script(&format!(
        "CREATE TABLE items WITH (fillfactor = 10) AS
         SELECT id, repeat('x', 500) AS filler FROM generate_series(1, {PAGE_COUNT}) AS id"
    ))?;
    session.run_statement("VACUUM (FREEZE) items")?;
    session.run_statement("CHECKPOINT")?;
    let query = "SELECT count(*) FROM items";
    for (statement, is_maintenance) in [
        (query, false),
        ("VACUUM (DISABLE_PAGE_SKIPPING) items", true),
        ("ANALYZE items", true),
        ("CREATE INDEX CONCURRENTLY ON items (id) WHERE id < 0", true),
        // Its parallel workers join no staged build.
        (
            "CREATE INDEX ON items (id) TABLESPACE pg_default WHERE id < 0",
            true,
        ),
        (query, false),
    ] {
        let read_count = session.get_statistic("remote_page_reads")?;
        let background_count = count_background_pages(&testbed)?;
        session.run_script(statement)?;
        let read_count = session.get_statistic("remote_page_reads")? - read_count;
        let background_count = count_background_pages(&testbed)? - background_count;
        // The store may still be serving unused prefetches of the previous statement.
        let is_expected = match is_maintenance {
            true => background_count >= read_count * 9 / 10,
            false => background_count <= read_count / 10,
        };
        ensure!(
            read_count >= PAGE_COUNT / 2 && is_expected,
            "{background_count} of {read_count} pages were background work in: {statement}"
        );
    }
    Ok(())
}
