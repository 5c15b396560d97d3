//! A data directory that is behind the store catches up, or is refused without an effect (W5).

use std::fs;

use pagestage_fault::Action;
use pagestage_postgres_harness::{DATABASE, TIMEOUT, create_command};

use super::*;

#[test]
fn copy_of_the_last_run_catches_up_and_the_original_is_refused() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("checkpoint_timeout = 1d")?;
    session.run_script(
        "CREATE TABLE dropped AS SELECT 1; CHECKPOINT; BEGIN; DELETE FROM items WHERE id % 3 = 1",
    )?;
    let mut copy = copy_server(&testbed, "copy")?;
    // The store receives hint bits, evicted pages, a drop and a build that the copy's WAL lacks.
    session.run_script(
        "COMMIT; SELECT count(*) FROM items; DELETE FROM items WHERE id % 3 = 0; DROP TABLE dropped;
         CREATE INDEX items_name ON items (name); CREATE TABLE local TABLESPACE pg_default AS TABLE items",
    )?;
    testbed.server.kill()?;
    std::mem::swap(&mut testbed.server, &mut copy);
    testbed.server.start()?;
    let mut session = testbed.connect()?;
    assert_eq!(
        session.compare_scans("items_name", "items WHERE name > ''")? as i64,
        ITEM_COUNT / 3
    );
    assert_eq!(session.count_rows("local")?, ITEM_COUNT / 3);

    assert_fails_with(copy.start(), "from different points in time");
    session.run_statement("DELETE FROM items WHERE id = 2")?;
    assert_eq!(testbed.server.count_resets(), 0);
    testbed.check_consistency()
}

#[test]
fn copy_catches_up_across_switched_segments_and_wal_relations() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("checkpoint_timeout = 1d")?;
    session.run_script("CHECKPOINT; SELECT pg_switch_wal()")?;
    let mut copy = copy_server(&testbed, "copy")?;
    // A WAL relation has four segments. The last scans write hint bits after a switch.
    for id in 1..=5 {
        session.run_script(&format!(
            "DELETE FROM items WHERE id % 10 = {id}; SELECT pg_switch_wal()"
        ))?;
    }
    session.run_script("SELECT count(*) FROM items; SELECT count(*) FROM items")?;
    testbed.server.kill()?;
    std::mem::swap(&mut testbed.server, &mut copy);
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("items")?, ITEM_COUNT / 2);
    testbed.check_consistency()
}

#[test]
fn copy_that_lacks_commits_does_not_disturb_the_running_server() -> Result<()> {
    let (testbed, mut session) = start_with_items("shared_buffers = 64MB")?;
    session.run_statement("CHECKPOINT")?;
    let mut copy = copy_server(&testbed, "copy")?;
    fs::remove_file(copy.get_data_directory().join("postmaster.pid"))?;
    session.run_statement("DELETE FROM items WHERE id = 1")?;
    assert_fails_with(copy.start(), "already has a writer with a live lease");
    session.run_statement("DELETE FROM items WHERE id = 2")?;
    assert_eq!(testbed.server.count_resets(), 0);
    testbed.check_consistency()
}

#[test]
fn copy_from_before_the_retained_wal_is_refused_and_changes_nothing() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    session.run_statement("CHECKPOINT")?;
    let mut copy = copy_server(&testbed, "copy")?;
    restores::renew_base_copy(&mut session)?;
    testbed.server.kill()?;
    let mut client = testbed.cluster.create_client()?;
    let control_path = copy.get_data_directory().join("global/pg_control");
    let control_file = fs::read(&control_path)?;
    for _ in 0..2 {
        fs::write(copy.get_directory().join("log"), "")?;
        assert_fails_with(copy.start(), "is an outdated copy");
    }
    assert_eq!(fs::read(&control_path)?, control_file);
    // The first start has taken two epochs, and the refused one none.
    let (epoch, min_lsn) = (pagestage_proto::Epoch(2), client.get_latest_lsn(DATABASE)?);
    assert_eq!(client.get_epoch(DATABASE)?, epoch);
    client.list_relations(
        DATABASE,
        pagestage_proto::ReadPoint::Writer { epoch, min_lsn },
    )?;
    testbed.server.start()?;
    testbed.check_consistency()
}

/// Inverts the stored WAL byte at `position`, and leaves the control page with its run identifier.
fn invert_stored_wal_byte(testbed: &Testbed, position: u64) -> Result<()> {
    use pagestage_proto::*;
    let mut client = testbed.cluster.create_client()?;
    let (writer, last_lsn) = client.attach_writer(DATABASE, WriterId(1), true)?;
    let (number, first_block) = pagestage_pgdata::layout::locate_wal(position);
    let at = ReadPoint::ProvisionalAt(last_lsn);
    let (_, info) = client.lookup_relation(DATABASE, number, at)?;
    let (relation, fork) = (info.expect("the store has the WAL").relation, Fork::MAIN);
    let range = PageRange {
        database: DATABASE,
        relation,
        fork,
        first_block,
        block_count: 1,
    };
    let mut page = vec![0; PAGE_SIZE];
    client.read_pages(range, at, &mut page)?;
    page[position as usize % PAGE_SIZE] ^= 0xff;
    let images = vec![PageImage::new(page.into())];
    let record = Record::WritePages {
        relation,
        fork,
        first_block,
        images,
    };
    pagestage_client::LogAppender::new(&client, writer, last_lsn)
        .append_records(vec![record], TIMEOUT)?;
    Ok(())
}

/// Such a directory is that of a machine that was cloned with its memory, and has lost to its clone.
#[test]
fn directory_whose_wal_differs_from_the_store_in_the_same_run_is_refused() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("checkpoint_timeout = 1d")?;
    session.run_script("CHECKPOINT; DELETE FROM items WHERE id > 1000")?;
    let position: i64 =
        session.query_value("SELECT (pg_current_wal_flush_lsn() - '0/1')::bigint")?;
    // Only padding follows in this segment.
    session.run_script("SELECT pg_switch_wal()")?;
    testbed.server.kill()?;
    invert_stored_wal_byte(&testbed, position as u64)?;
    let epoch = testbed.cluster.create_client()?.get_epoch(DATABASE)?;
    assert_fails_with(
        testbed.server.start(),
        "differs from that of store database",
    );
    assert_eq!(testbed.cluster.create_client()?.get_epoch(DATABASE)?, epoch);

    invert_stored_wal_byte(&testbed, position as u64)?;
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("items")?, 1000);
    testbed.check_consistency()
}

#[test]
fn lost_wal_directory_is_refused_and_a_restore_has_all_commits() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    session.run_script("CHECKPOINT; DELETE FROM items WHERE id > 1000")?;
    testbed.server.kill()?;
    let directory = testbed.server.get_data_directory().join("pg_wal");
    fs::remove_dir_all(&directory)?;
    fs::create_dir(&directory)?;
    assert_fails_with(testbed.server.start(), "lacks the checkpoint record");
    testbed.replace_files()?;
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("items")?, 1000);
    testbed.check_consistency()
}

/// Runs `script` during a store outage, and kills the server. With `is_redone`, a start then
/// replays that WAL, and is killed before it ships any. An older `pg_wal` must be refused, and the
/// current one accepted.
fn check_older_wal_disk(script: &str, is_redone: bool) -> Result<()> {
    let mut testbed = Testbed::start("autovacuum = off\nbgwriter_lru_maxpages = 0")?;
    let mut session = testbed.connect()?;
    session.run_script(&format!(
        "CREATE TABLE local (id int, name text) TABLESPACE pg_default; {};
         CREATE TABLE small TABLESPACE pg_default AS SELECT 1 AS id;
         CREATE TABLE empty_tail TABLESPACE pg_default AS SELECT 1 AS id; DELETE FROM empty_tail;
         VACUUM (FREEZE, TRUNCATE false); CHECKPOINT;
         SELECT pg_logical_emit_message(true, '', ''); SET synchronous_commit = local",
        format_insert("local", 1, ITEM_COUNT)
    ))?;
    testbed.begin_outage()?;
    let current = testbed.server.get_data_directory().join("pg_wal");
    let [older, unmounted] =
        ["older", "unmounted"].map(|name| testbed.directory.get_path().join(name));
    run_command(
        std::process::Command::new("cp")
            .arg("-a")
            .args([&current, &older]),
    )?;
    session.run_script(script)?;
    testbed.server.kill()?;
    testbed.cluster.up()?;
    if is_redone {
        let shipper_pause = testbed.arm_point("postgres.wal.read", Action::Pause)?;
        let pause = testbed.arm_point("postgres.checkpoint.buffers_written", Action::Pause)?;
        testbed.server.spawn_postmaster()?;
        pause.wait_for_hit(TIMEOUT)?;
        shipper_pause.wait_for_hit(TIMEOUT)?;
        testbed.server.kill()?;
    }
    fs::rename(&current, &unmounted)?;
    fs::rename(&older, &current)?;
    assert_fails_with(testbed.server.start(), "the local files depend on the WAL");
    fs::remove_dir_all(&current)?;
    fs::rename(&unmounted, &current)?;
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("local")?, ITEM_COUNT);
    Ok(())
}

#[test]
fn older_wal_disk_is_refused_after_a_page_write() -> Result<()> {
    check_older_wal_disk("BEGIN; DELETE FROM local", false)
}

#[test]
fn older_wal_disk_is_refused_after_a_drop() -> Result<()> {
    check_older_wal_disk("DROP TABLE small", false)
}

#[test]
fn older_wal_disk_is_refused_after_a_truncation() -> Result<()> {
    check_older_wal_disk("VACUUM empty_tail", false)
}

#[test]
fn older_wal_disk_is_refused_after_redo() -> Result<()> {
    check_older_wal_disk("DELETE FROM small", true)
}

#[test]
fn older_wal_disk_catches_up_if_the_store_has_the_wal() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    session.run_script("CREATE TABLE local TABLESPACE pg_default AS TABLE items; CHECKPOINT")?;
    let copy = copy_server(&testbed, "copy")?;
    session.run_statement("DELETE FROM local WHERE id > 10")?;
    testbed.server.kill()?;
    let directory = testbed.server.get_data_directory().join("pg_wal");
    fs::remove_dir_all(&directory)?;
    fs::rename(copy.get_data_directory().join("pg_wal"), directory)?;
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("local")?, 10);
    testbed.check_consistency()
}

#[test]
fn local_commits_of_an_outage_survive_a_kill_in_each_step_of_the_start() -> Result<()> {
    let mut testbed = Testbed::start("synchronous_commit = local\nshared_buffers = 64MB")?;
    let points = [
        "postgres.startup.attached",
        "postgres.startup.file_written",
        "postgres.startup.control_written",
        "postgres.wal.read",
        "postgres.checkpoint.buffers_written",
    ];
    for (index, point) in points.into_iter().enumerate() {
        let mut session = testbed.connect()?;
        testbed.begin_outage()?;
        // Neither the relation's creation nor its WAL reaches the store.
        let script =
            format!("BEGIN; CREATE TABLE table{index} AS SELECT 1; PREPARE TRANSACTION 'local'");
        session.run_script(&script)?;
        testbed.server.kill()?;
        testbed.cluster.up()?;
        let pause = testbed.arm_point(point, Action::Pause)?;
        testbed.server.spawn_postmaster()?;
        pause.wait_for_hit(TIMEOUT)?;
        testbed.server.kill()?;
        drop(pause);
        testbed.server.start()?;
        testbed
            .connect()?
            .run_script("SET synchronous_commit = on; COMMIT PREPARED 'local'")?;
    }
    testbed.destroy_and_restore()?;
    for index in 0..points.len() {
        assert_eq!(testbed.connect()?.count_rows(&format!("table{index}"))?, 1);
    }
    testbed.check_consistency()
}

#[test]
fn full_catalog_stops_neither_the_wal_nor_drops() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("pagestage.max_relations = 5")?;
    let error = session.expect_error("CREATE TABLE refused ()")?;
    assert_eq!(*error.code(), SqlState::CONFIGURATION_LIMIT_EXCEEDED);
    restores::renew_base_copy(&mut session)?;
    session.run_statement("DELETE FROM items WHERE id > 10")?;
    testbed.destroy_and_restore()?;
    let mut session = testbed.connect()?;
    assert_eq!(session.count_rows("items")?, 10);
    session.run_statement("DROP TABLE items")?;
    testbed.check_consistency()
}

#[test]
fn changes_without_the_extension_lead_to_a_new_base_copy() -> Result<()> {
    let (mut testbed, _) = start_with_items("")?;
    testbed.server.stop()?;
    let directory = testbed.server.get_data_directory();
    let mut reset = create_command("pg_resetwal");
    run_command(
        reset
            .args([
                "--wal-segsize=128",
                "--next-wal-file=00000001000000030000001F",
            ])
            .arg(&directory),
    )?;
    testbed.server.append_settings("min_wal_size = 256MB")?;
    testbed.server.start()?;
    testbed
        .connect()?
        .run_script("SELECT pg_switch_wal(); DELETE FROM items WHERE id > 10")?;
    testbed.destroy_and_restore()?;
    assert_eq!(testbed.connect()?.count_rows("items")?, 10);

    testbed.server.stop()?;
    let statement = "CREATE TABLE offline TABLESPACE pg_default AS SELECT 1";
    restores::base_copies::run_single_user(&testbed.server, statement)?;
    testbed.server.start()?;
    testbed.destroy_and_restore()?;
    assert_eq!(testbed.connect()?.count_rows("offline")?, 1);
    testbed.check_consistency()
}
