//! Copies, hints and commit timestamps agree with the WAL that a standby or a recovery replays.

use nix::sys::signal::Signal;
use pagestage_postgres_harness::send_signal;

use crate::outages::wait_for_event;
use crate::unstored_wal::{LOCAL_TABLE, start_waiting};
use crate::*;

#[test]
fn standby_has_the_visibility_map_of_a_copied_database() -> Result<()> {
    let testbed = Testbed::start("autovacuum = off\nshared_buffers = 64MB")?;
    let mut primary = testbed.connect()?;
    primary.run_statement("CREATE DATABASE source TABLESPACE pagestage")?;
    testbed.server.connect_to("source")?.run_script(
        "CREATE EXTENSION pg_visibility; CREATE TABLE items AS SELECT generate_series(1, 10000) AS id;
         VACUUM items; CHECKPOINT",
    )?;
    let standby = testbed.start_standby("standby", "")?;
    primary.run_statement("CREATE DATABASE copied TEMPLATE source")?;
    standby.wait_for_replay(&mut primary)?;
    let visible_pages = "pg_visibility_map('items') WHERE all_visible";
    let expected_count = (testbed.server.connect_to("copied")?).count_rows(visible_pages)?;
    assert!(expected_count > 0);
    assert_eq!(
        standby.connect_to("copied")?.count_rows(visible_pages)?,
        expected_count
    );
    Ok(())
}

#[test]
fn index_keeps_the_row_of_a_lost_asynchronous_deletion() -> Result<()> {
    // Either change gives the table page an LSN after the deletion's commit.
    for page_change in [
        "BEGIN; DELETE FROM items WHERE id = 2",
        "VACUUM (INDEX_CLEANUP off, TRUNCATE off) items",
    ] {
        let mut testbed = Testbed::start(
            "autovacuum = off\nshared_buffers = 64MB\nbgwriter_lru_maxpages = 0\nwal_writer_delay = 10s",
        )?;
        let mut session = testbed.connect()?;
        session.run_script(
            "CREATE EXTENSION IF NOT EXISTS pg_buffercache; CREATE TABLE items (id int PRIMARY KEY);
             INSERT INTO items SELECT generate_series(1, 100); VACUUM FREEZE items;
             DELETE FROM items WHERE id = 100; CHECKPOINT; SET synchronous_commit = off",
        )?;
        let mut other = testbed.connect()?;
        send_signal(testbed.server.find_process("walwriter")?, Signal::SIGSTOP)?;
        session.run_statement("DELETE FROM items WHERE id = 1")?;
        other.run_script(&format!("SET synchronous_commit = off; {page_change}"))?;
        let query = "SELECT id FROM items WHERE id = 1";
        assert!((session.query_with_index::<i32>("items_pkey", query)?).is_empty());
        wait_until(
            &mut session,
            "coalesce(bool_and(pg_buffercache_evict(bufferid)), true) FROM pg_buffercache
             WHERE relfilenode = pg_relation_filenode('items_pkey')",
        )?;
        testbed.server.kill_and_restart()?;

        let mut session = testbed.connect()?;
        assert_eq!(session.query_without_index::<i32>(query)?, [1]);
        assert_eq!(
            session.query_with_index::<i32>("items_pkey", query)?,
            [1],
            "{page_change}"
        );
    }
    Ok(())
}

#[test]
fn copied_sequence_repeats_no_value_after_a_promotion() -> Result<()> {
    let testbed = Testbed::start("")?;
    let mut primary = testbed.connect()?;
    primary.run_statement("CREATE DATABASE source TABLESPACE pagestage")?;
    (testbed.server.connect_to("source")?)
        .run_script("CREATE SEQUENCE inherited; SELECT nextval('inherited')")?;
    let standby = testbed.start_standby("standby", "")?;
    primary.run_statement("CREATE DATABASE copied TEMPLATE source")?;
    let mut session = testbed.server.connect_to("copied")?;
    session.run_script(
        "CREATE UNLOGGED SEQUENCE logged; CREATE SEQUENCE narrowed MAXVALUE 1000000;
         SELECT nextval('logged'), nextval('narrowed');
         ALTER SEQUENCE logged SET LOGGED; ALTER SEQUENCE narrowed AS integer",
    )?;
    let query =
        "SELECT nextval(name) FROM unnest('{inherited, logged, narrowed}'::regclass[]) AS name";
    assert_eq!(session.query_column::<i64>(query)?, [2, 2, 2]);
    standby.promote()?;
    let values: Vec<i64> = standby.connect_to("copied")?.query_column(query)?;
    assert!(values.iter().all(|value| *value > 2), "{values:?}");
    Ok(())
}

#[test]
fn commit_has_no_timestamp_until_the_store_has_it() -> Result<()> {
    let testbed = Testbed::start("autovacuum = off\ntrack_commit_timestamp = on")?;
    let mut session = testbed.connect()?;
    session.run_statement(LOCAL_TABLE)?;
    testbed.begin_outage()?;
    let commit = start_waiting(&testbed, &mut session, "INSERT INTO local VALUES (1)")?;
    let xid: String = session.query_value(&format!(
        "SELECT backend_xid::text FROM pg_stat_activity WHERE pid = {}",
        commit.pid
    ))?;
    let timestamp_count = format!(
        "SELECT num_nonnulls(pg_xact_commit_timestamp('{xid}'), (pg_xact_commit_timestamp_origin('{xid}')).timestamp)"
    );
    assert_eq!(session.query_value::<i32>(&timestamp_count)?, 0);
    let reader = BackgroundScript::start(&testbed, "SELECT pg_last_committed_xact()")?;
    wait_for_event(
        &mut session,
        &format!("pid = {}", reader.pid),
        "transactionid",
    )?;

    testbed.cluster.up()?;
    commit.join()?;
    reader.join()?;
    assert_eq!(session.query_value::<i32>(&timestamp_count)?, 2);
    Ok(())
}
