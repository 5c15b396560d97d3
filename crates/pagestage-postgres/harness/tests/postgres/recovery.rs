//! Redo on top of pages that are not in the WAL.

use pagestage_fault::{Action, Rule};
use pagestage_postgres_harness::TIMEOUT;
use pagestage_postgres_harness::kill_run::{KillOptions, check_server_log, run_kills};

use super::*;

#[test]
fn redo_of_a_truncation_keeps_an_index_rebuilt_in_the_same_storage() -> Result<()> {
    let mut testbed = Testbed::start("")?;
    for (table, row_count) in [("emptied", 0), ("refilled", 5000)] {
        testbed.connect()?.run_script(&format!(
            "BEGIN; CREATE TABLE {table} (id int, name text); {};
             CREATE INDEX {table}_name ON {table} (name); TRUNCATE {table}; {}; COMMIT",
            format_insert(table, 1, ITEM_COUNT),
            format_insert(table, 1, row_count),
        ))?;
        testbed.server.kill_and_restart()?;
        assert_eq!(
            testbed.connect()?.compare_scans(
                &format!("{table}_name"),
                &format!("{table} WHERE name > ''")
            )? as i64,
            row_count
        );
    }
    testbed.check_consistency()
}

#[test]
fn inserts_after_a_build_in_the_same_transaction_survive_a_crash() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("shared_buffers = 64MB")?;
    session.run_script(&format!(
        "BEGIN; CREATE INDEX items_name ON items (name); {}; COMMIT",
        format_insert("items", -999, 0)
    ))?;
    testbed.server.kill_and_restart()?;
    assert_eq!(
        testbed
            .connect()?
            .compare_scans("items_name", "items WHERE name > ''")? as i64,
        ITEM_COUNT + 1000
    );
    testbed.check_consistency()
}

#[test]
fn redo_writes_to_relations_that_the_store_has_already_dropped() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    session.run_script("CREATE INDEX ON items (name); CHECKPOINT; UPDATE items SET name = reverse(name) WHERE id % 50 = 0; DROP TABLE items")?;
    testbed.check_consistency()?;
    testbed.server.kill_and_restart()?;
    assert!(testbed.list_visible_relations()?.is_empty());
    testbed.check_consistency()
}

#[test]
fn recovery_waits_for_an_unavailable_store() -> Result<()> {
    let (mut testbed, mut session) =
        start_with_items("full_page_writes = off\nshared_buffers = 64MB")?;
    session.run_script("CHECKPOINT; DELETE FROM items WHERE id % 2 = 0")?;
    testbed.server.kill()?;
    let pause = testbed.arm_point("manager.read.state_read", Action::Pause)?;
    testbed.cluster.kill_all_nodes()?;
    // The wait must outlast the timeout of a request.
    let path = testbed.cluster.get_directory().join("client.toml");
    let client_config = std::fs::read_to_string(&path)?;
    std::fs::write(&path, format!("timeout = '1s'\n{client_config}"))?;
    testbed.server.spawn_postmaster()?;
    retry_until_ok(|| {
        testbed
            .server
            .read_log()
            .find("pagestage: waiting for the page store")
            .context("recovery does not wait")
    })?;
    assert!(testbed.connect().is_err());
    assert_eq!(pause.count_hits(), 0);
    std::fs::write(&path, client_config)?;
    // A second outage begins at the first read.
    testbed.cluster.up()?;
    pause.wait_for_hit(TIMEOUT)?;
    testbed.cluster.kill_all_nodes()?;
    drop(pause);
    testbed.cluster.up()?;
    testbed.server.wait_until_ready()?;
    assert_eq!(testbed.connect()?.count_rows("items")?, ITEM_COUNT / 2);
    testbed.check_consistency()
}

#[test]
fn extended_pages_that_were_never_written_read_as_zeros() -> Result<()> {
    let (mut testbed, mut session) =
        start_with_items("shared_buffers = 64MB\nwal_buffers = 16MB\nwal_writer_delay = 10s")?;
    session.run_statement("CHECKPOINT")?;
    let old_size: i64 = session.query_value("SELECT pg_relation_size('items')")?;
    // The store learns the new size, but neither the pages nor their WAL records leave memory.
    session.run_script(&format!("BEGIN; {}", format_insert("items", 1, 2000)))?;
    testbed.check_store_matches_catalog()?;
    testbed.server.kill_and_restart()?;
    let mut session = testbed.connect()?;
    assert!(session.query_value::<i64>("SELECT pg_relation_size('items')")? > old_size);
    assert_eq!(session.count_rows("items")?, ITEM_COUNT);
    testbed.check_consistency()
}

#[test]
fn seeded_kills_lose_nothing() -> Result<()> {
    run_kills(&KillOptions {
        kills: 20,
        seed: 1,
        builders: false,
    })
}

#[test]
fn wal_that_ends_inside_a_record_or_a_switched_segment_is_accepted() -> Result<()> {
    // An eviction that waits for log space flushes all WAL, so the log must hold the whole test's.
    // A flush by the background writer can include WAL that was inserted during its wait for a lock.
    let (mut testbed, _) =
        start_with_items("pagestage.log_capacity = 256MB\nbgwriter_lru_maxpages = 0")?;
    let flush_position = "SELECT (pg_current_wal_flush_lsn() - '0/0')::bigint";
    for is_inside_record in [false, true] {
        let mut session = testbed.connect()?;
        let wal_writer = testbed.server.find_process("walwriter")?;
        // With empty catalog caches, a query could prune a catalog's page, whose eviction flushes.
        session.run_script(&format!("{flush_position}; SELECT count(*) FROM items"))?;
        let mut record_end = 0_i64;
        session.run_script("BEGIN; DELETE FROM items; ROLLBACK; SELECT pg_switch_wal()")?;
        if is_inside_record {
            // Only the end of a segment flushes a part of the record.
            wait_until(
                &mut session,
                "EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'WalWriterMain')",
            )?;
            pagestage_postgres_harness::send_signal(wal_writer, nix::sys::signal::SIGSTOP)?;
            record_end = session.query_value(
                "SELECT (pg_logical_emit_message(false, '', repeat('x', 20000000)) - '0/0')::bigint",
            )?;
        }
        // The first scan evicts pages with new hint bits, and the second waits until they are durable.
        session.run_script("SELECT count(*) FROM items; SELECT count(*) FROM items")?;
        if is_inside_record {
            let position: i64 = session.query_value(flush_position)?;
            assert!(
                (record_end - 20_000_000..record_end).contains(&position),
                "flush position {position}, record end {record_end}"
            );
        }
        testbed.server.kill_and_restart()?;
        assert_eq!(testbed.connect()?.count_rows("items")?, ITEM_COUNT);
    }
    Ok(())
}

#[test]
fn postmaster_death_during_the_abort_of_a_build_does_not_abort_twice() -> Result<()> {
    let (mut testbed, mut session) =
        start_with_items("shared_buffers = 64MB\nbgwriter_lru_maxpages = 0")?;
    let build_pause = testbed.arm_point("postgres.build.pages_written", Action::Pause)?;
    let build = BackgroundScript::start(&testbed, "CREATE INDEX ON items USING spgist (name)")?;
    build_pause.wait_for_hit(TIMEOUT)?;
    let write_pause = testbed.arm_point("manager.write.file_written", Action::Pause)?;
    let _checkpoint = BackgroundScript::start(&testbed, "CHECKPOINT")?;
    write_pause.wait_for_hit(TIMEOUT)?;
    session.run_statement(&format!("SELECT pg_cancel_backend({})", build.pid))?;
    drop(build_pause);
    // The abort has ended the transaction, and waits for the checkpointer's write.
    wait_until(
        &mut session,
        "EXISTS (SELECT FROM pg_stat_activity WHERE wait_event = 'BufferIo' AND backend_xid IS NULL)",
    )?;
    let resumer = thread::spawn(move || {
        let result = build.join();
        drop(write_pause);
        result
    });
    testbed.server.kill_postmaster()?;
    assert!(resumer.join().expect("the thread does not panic").is_err());
    let log = testbed.server.read_log();
    assert!(!log.contains("while in ABORT state"), "{log}");
    testbed.server.start()?;
    testbed.check_consistency()
}

#[test]
fn log_check_permits_an_orphaned_worker_only_while_the_node_is_stopped() {
    let stop = "[1] ERROR:  pagestage: the compute node has stopped: its service process died\n";
    let start = "INFO pagestage::service: the compute node admits processes\n";
    let worker_error = "[2] ERROR:  could not map dynamic shared memory segment\n";
    check_server_log(&[stop, worker_error, start].concat()).unwrap();
    check_server_log(worker_error).unwrap_err();
    check_server_log(&[stop, start, worker_error].concat()).unwrap_err();
    check_server_log(&[stop, "[2] ERROR:  invalid page in block 1"].concat()).unwrap_err();
}

#[test]
fn start_does_its_scans_once_for_all_relations_of_a_transaction() -> Result<()> {
    let mut testbed = Testbed::start("max_prepared_transactions = 1")?;
    let create_tables = |prefix: &str| -> String {
        (0..20)
            .map(|index| format!("CREATE TABLE {prefix}_{index} (id int);"))
            .collect()
    };
    testbed.connect()?.run_script(&format!(
        "BEGIN; {} PREPARE TRANSACTION 'tables'",
        create_tables("prepared")
    ))?;
    let mut session = testbed.connect()?;
    session.run_script(&format!("BEGIN; {}", create_tables("crashed")))?;
    testbed.connect()?.run_statement("CHECKPOINT")?;
    testbed.server.kill()?;
    // Each point triggers only if it is reached more often than once per transaction, or once.
    let controller = testbed.server.enable_faults()?;
    let arm_point = |name, skip_count| {
        controller.arm_point(
            name,
            Rule::once(Action::Trigger).with_skip_count(skip_count),
        )
    };
    let state_file_reads = arm_point("postgres.resolve.prepared_checked", 2)?;
    let buffer_scans = arm_point("postgres.buffers.discarded", 1)?;
    testbed.server.start()?;
    assert_eq!(
        (state_file_reads.count_hits(), buffer_scans.count_hits()),
        (0, 0)
    );
    testbed
        .connect()?
        .run_statement("COMMIT PREPARED 'tables'")?;
    testbed.check_consistency()
}
