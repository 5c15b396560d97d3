//! The local page cache, as SQL sees it.

mod rebuilds;

use super::*;

fn get_statistic(session: &mut Session, name: &str) -> Result<i64> {
    session.query_value(&format!(
        "SELECT value FROM pagestage_statistics WHERE name = '{name}'"
    ))
}

#[test]
fn rebuilt_index_is_read_without_the_store_and_the_wal_is_not_cached() -> Result<()> {
    let (testbed, mut session) = start_with_items("pagestage.page_cache_size = 1GB")?;
    session.run_statement("CREATE INDEX items_name ON items (name)")?;
    session.run_statement("REINDEX INDEX CONCURRENTLY items_name")?;
    session.run_statement("CHECKPOINT")?;
    let [hit_count, miss_count] =
        ["page_cache_hits", "page_cache_misses"].map(|name| get_statistic(&mut session, name));
    session.run_statement("SELECT bt_index_check('items_name')")?;
    assert!(get_statistic(&mut session, "page_cache_hits")? > hit_count?);
    assert_eq!(
        get_statistic(&mut session, "page_cache_misses")?,
        miss_count?
    );

    // Neither the old index nor the hidden relations take space.
    wait_until(
        &mut session,
        "(SELECT value FROM pagestage_statistics WHERE name = 'page_cache_bytes')
         <= pg_total_relation_size('items')",
    )?;
    testbed.check_consistency()?;
    assert!(get_statistic(&mut session, "page_cache_errors")? > 0);
    Ok(())
}

#[test]
fn clean_restart_keeps_the_cache_and_a_crash_or_an_older_copy_yields_no_old_row() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("pagestage.page_cache_size = 1GB")?;
    session.run_script("CREATE INDEX items_name ON items (name); SELECT count(*) FROM items")?;
    testbed.server.stop_and_keep_cache()?;
    let older_copy = copy_server(&testbed, "older")?;
    testbed.server.start()?;
    let mut session = testbed.connect()?;
    session.run_statement("SELECT bt_index_check('items_name', true)")?;
    let miss_count = session.get_statistic("page_cache_misses")?;
    ensure!(
        miss_count == 0,
        "{miss_count}: {}",
        testbed.server.read_log_tail()
    );
    assert!(session.get_statistic("page_cache_hits")? > 500);

    session.run_script("DELETE FROM items WHERE id % 2 = 0; CHECKPOINT")?;
    testbed.server.kill()?;
    let directory = testbed
        .server
        .get_data_directory()
        .join("pagestage/page-cache");
    std::fs::remove_dir_all(&directory)?;
    std::fs::rename(
        older_copy.get_data_directory().join("pagestage/page-cache"),
        directory,
    )?;
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("items")?, ITEM_COUNT / 2);
    testbed.check_consistency()
}
