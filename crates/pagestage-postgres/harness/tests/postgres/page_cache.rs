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
