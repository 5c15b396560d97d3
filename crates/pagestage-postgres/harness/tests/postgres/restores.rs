//! `pagestage postgres restore` recreates a server from the store alone (P6, W3, W5).

pub mod base_copies;
mod damaged_files;
mod lost_disks;
mod lost_state_files;
pub mod lost_writes;
pub mod occupied_directories;
mod older_disks;
mod outdated_files;
mod outdated_status_logs;
mod outdated_visibility_maps;
mod replaced_files;
mod restored_settings;
mod start_checks;
mod tablespace_links;

use std::fs;

use pagestage_client::Route;
use pagestage_fault::Action;
use pagestage_postgres_harness::{DATABASE, TIMEOUT};
use pagestage_proto::{BlockNumber, Fork, ReadPoint, Request, Response};

use super::*;

/// Writes more WAL than the server has local files, and takes a checkpoint.
pub fn make_base_copy_due(session: &mut Session) -> Result<()> {
    for _ in 0..6 {
        session
            .run_script("SELECT pg_logical_emit_message(true, '', ''); SELECT pg_switch_wal()")?;
    }
    session.run_statement("CHECKPOINT")
}

pub fn wait_for_base_copy(session: &mut Session) -> Result<()> {
    wait_until(
        session,
        "(SELECT value < 16e6 FROM pagestage_statistics WHERE name = 'restore_wal_bytes')",
    )
}

pub fn renew_base_copy(session: &mut Session) -> Result<()> {
    make_base_copy_due(session)?;
    wait_for_base_copy(session)
}

#[test]
fn restore_keeps_commits_prepared_transactions_and_settings() -> Result<()> {
    let (mut testbed, mut session) = start_with_items(
        "wal_level = minimal\nmax_wal_senders = 0\nfull_page_writes = off\nwal_skip_threshold = 0",
    )?;
    let include_directory = testbed.server.get_data_directory().join("conf.d");
    fs::create_dir(&include_directory)?;
    fs::write(include_directory.join("memory.conf"), "temp_buffers = 77MB")?;
    testbed.server.append_settings("include_dir = 'conf.d'")?;
    session.run_script(
        "ALTER SYSTEM SET work_mem = '7MB';
         CREATE INDEX items_name ON items (name);
         CREATE TABLE local TABLESPACE pg_default AS TABLE items;
         CREATE UNLOGGED TABLE scratch AS TABLE items;
         BEGIN; CREATE TABLE prepared AS SELECT 1; PREPARE TRANSACTION 'pending'",
    )?;
    // The first restore follows a new base copy, and the others replay earlier runs.
    renew_base_copy(&mut session)?;
    for round in 1..=3 {
        testbed.connect()?.run_script(&format!(
            "DELETE FROM items WHERE id % 6 = {round}; REINDEX INDEX CONCURRENTLY items_name;
             DELETE FROM local WHERE id % 6 = {round}; VACUUM FULL local;
             BEGIN; CREATE TABLE uncommitted AS TABLE local; CREATE INDEX ON uncommitted (name)"
        ))?;
        testbed.destroy_and_restore()?;
        let mut session = testbed.connect()?;
        let expected = ITEM_COUNT / 6 * (6 - round);
        assert_eq!(
            session.compare_scans("items_name", "items WHERE name > ''")? as i64,
            expected
        );
        assert_eq!(session.count_rows("local")?, expected);
        assert_eq!(session.count_rows("scratch")?, 0);
        assert_eq!(session.query_value::<String>("SHOW work_mem")?, "7MB");
        assert_eq!(session.query_value::<String>("SHOW temp_buffers")?, "77MB");
    }
    let mut session = testbed.connect()?;
    session.run_script("COMMIT PREPARED 'pending'; DROP TABLE scratch")?;
    assert_eq!(session.count_rows("prepared")?, 1);
    testbed.check_consistency()
}

/// Waits until the store has rewritten extents of each relation of 1 MiB or more,
/// and returns their number.
fn wait_for_rewrites(testbed: &Testbed) -> Result<usize> {
    let mut client = testbed.cluster.create_client()?;
    retry_until_ok(|| {
        let at = ReadPoint::ProvisionalAt(client.get_latest_lsn(DATABASE)?);
        let (_, mut relations) = client.list_relations(DATABASE, at)?;
        relations.retain(|info| info.fork_sizes[0] >= Some(128));
        for info in &relations {
            let request = Request::ListExtents {
                database: DATABASE,
                relation: info.relation,
                fork: Fork::MAIN,
                block: BlockNumber(0),
            };
            let response = client.send_request(Route::Leader(DATABASE), &request)?;
            let is_rewritten = matches!(&response, Response::Extents(extents)
                if extents.iter().any(|extent| extent.id.build.generation.is_rewrite()));
            ensure!(is_rewritten, "{info:?} has no rewritten extent");
        }
        Ok(relations.len())
    })
}

#[test]
fn restore_reads_tables_indexes_wal_and_base_copy_from_rewritten_extents() -> Result<()> {
    let store_settings = "database = { retention = '1s', extent_page_count = 16 }";
    let mut testbed = Testbed::create_with_store("shared_buffers = 2MB", false, store_settings)?;
    testbed.start_server()?;
    testbed.connect()?.run_script(&format!(
        "CREATE TABLE items (id int, name text); {}; CREATE INDEX items_name ON items (name);
         DELETE FROM items WHERE id % 3 = 0 OR id > 30000; VACUUM items; CHECKPOINT; {}",
        format_insert("items", 1, ITEM_COUNT),
        format_insert("items", 1, ITEM_COUNT)
    ))?;
    assert!(wait_for_rewrites(&testbed)? >= 4);
    testbed.destroy_and_restore()?;
    let row_count = (testbed.connect()?).compare_scans("items_name", "items WHERE name > ''")?;
    assert_eq!(row_count as i64, 20_000 + ITEM_COUNT);
    testbed.check_consistency()
}

#[test]
fn restore_fences_the_running_server_and_maps_tablespaces() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let root = testbed.directory.get_path().to_owned();
    let mut locations = [
        testbed.server.get_directory().join("tablespace"),
        root.join("later"),
    ];
    // Only the first tablespace is in the base copy.
    renew_base_copy(&mut session)?;
    fs::create_dir(&locations[1])?;
    session.run_script(&format!(
        "CREATE TABLESPACE later LOCATION '{}'; CREATE TABLE local TABLESPACE later AS TABLE items",
        locations[1].display()
    ))?;

    let refused = Server::new(root.join("refused"))?;
    assert_fails_with(
        run_command(&mut testbed.create_restore_command(&refused)),
        "--tablespace-mapping",
    );
    assert_eq!(fs::read_dir(refused.get_data_directory())?.count(), 0);
    assert_fails_with(
        run_command(&mut testbed.create_restore_command(&testbed.server)),
        "is not empty",
    );
    session.run_statement("DELETE FROM local WHERE id > 10")?;

    for (name, mapped_count) in [("partly", 1), ("first", 2), ("second", 2)] {
        let mut server = Server::new(root.join(name))?;
        let mut command = testbed.create_restore_command(&server);
        let new_locations = ["store", "local"].map(|name| server.get_directory().join(name));
        for (old, new) in locations.iter().zip(&new_locations).take(mapped_count) {
            command.arg(format!(
                "--tablespace-mapping={}={}",
                old.display(),
                new.display()
            ));
        }
        if mapped_count == 1 {
            assert_fails_with(run_command(&mut command), "--tablespace-mapping");
            session.run_statement("UPDATE local SET id = id")?;
            continue;
        }
        run_command(&mut command)?;
        assert!(session.run_statement("DELETE FROM local").is_err());
        // The fenced server resets, and its start is refused.
        retry_until_ok(|| {
            testbed
                .server
                .read_log()
                .find("from different points in time")
                .context("not refused")
        })?;
        server.start()?;
        (testbed.server, locations) = (server, new_locations);
        session = testbed.connect()?;
        assert_eq!(session.count_rows("local")?, 10);
        let location: String = session.query_value(
            "SELECT pg_tablespace_location(oid) FROM pg_tablespace WHERE spcname = 'later'",
        )?;
        assert_eq!(std::path::Path::new(&location), locations[1]);
    }
    testbed.check_consistency()
}

#[test]
fn new_base_copy_reclaims_the_wal_and_the_old_copy() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    let mut client = testbed.cluster.create_client()?;
    for _ in 0..3 {
        renew_base_copy(&mut session)?;
        let lsn = client.get_latest_lsn(DATABASE)?;
        let (_, relations) = client.list_relations(DATABASE, ReadPoint::ProvisionalAt(lsn))?;
        // The table, the control page, two archives, and the WAL since the checkpoint.
        assert_eq!(relations.len(), 5, "{relations:?}");
    }
    Ok(())
}

#[test]
fn server_can_be_lost_in_each_step_of_a_base_copy() -> Result<()> {
    let (mut testbed, _) = start_with_items("")?;
    for (index, step) in (1..).zip(["started", "written", "control_written"]) {
        let mut session = testbed.connect()?;
        let pause = testbed.arm_point(&format!("postgres.base_copy.{step}"), Action::Pause)?;
        make_base_copy_due(&mut session)?;
        pause.wait_for_hit(TIMEOUT)?;
        session.run_statement(&format!("DELETE FROM items WHERE id = {index}"))?;
        testbed.destroy_and_restore()?;
        assert_eq!(testbed.connect()?.count_rows("items")?, ITEM_COUNT - index);
    }
    testbed.check_consistency()
}

#[test]
fn transaction_that_is_prepared_during_a_base_copy_is_restored() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let pause = testbed.arm_point("postgres.base_copy.started", Action::Pause)?;
    make_base_copy_due(&mut session)?;
    pause.wait_for_hit(TIMEOUT)?;
    // The state file is of a later transaction ID than any that the copy's checkpoint knows.
    session.run_script(
        "SELECT pg_current_xact_id(); BEGIN; DELETE FROM items WHERE id > 10;
         PREPARE TRANSACTION 'late'; CHECKPOINT",
    )?;
    drop(pause);
    wait_for_base_copy(&mut session)?;
    testbed.destroy_and_restore()?;
    let mut session = testbed.connect()?;
    session.run_statement("COMMIT PREPARED 'late'")?;
    assert_eq!(session.count_rows("items")?, 10);
    Ok(())
}

#[test]
fn base_copy_that_overlaps_a_database_move_is_discarded() -> Result<()> {
    let mut testbed = Testbed::start("allow_in_place_tablespaces = on")?;
    let mut session = testbed.connect()?;
    session.run_script("CREATE TABLESPACE other LOCATION ''; CREATE DATABASE moved")?;
    (testbed.server.connect_to("moved")?).run_statement("CREATE TABLE kept AS SELECT 1")?;
    let pause = testbed.arm_point("postgres.base_copy.started", Action::Pause)?;
    make_base_copy_due(&mut session)?;
    pause.wait_for_hit(TIMEOUT)?;
    session.run_statement("ALTER DATABASE moved SET TABLESPACE other")?;
    drop(pause);
    wait_for_base_copy(&mut session)?;
    testbed.destroy_and_restore()?;
    assert_eq!(testbed.server.connect_to("moved")?.count_rows("kept")?, 1);
    Ok(())
}

#[test]
fn configuration_outside_the_data_directory_is_restored_into_it() -> Result<()> {
    let (mut testbed, _) = start_with_items("")?;
    testbed.server.stop()?;
    let (directory, hba_path) = (
        testbed.server.get_data_directory(),
        testbed.directory.get_path().join("rules"),
    );
    fs::remove_file(directory.join("pg_hba.conf"))?;
    fs::write(&hba_path, "local all postgres trust")?;
    testbed.server.append_settings(&format!(
        "hba_file = '{}'\ndata_directory = '{}'",
        hba_path.display(),
        directory.display()
    ))?;
    testbed.server.start()?;
    testbed.server.kill()?;
    fs::remove_file(hba_path)?;
    fs::remove_dir_all(testbed.server.get_directory())?;
    testbed.server = Server::new(testbed.directory.get_path().join("it's new"))?;
    run_command(&mut testbed.create_restore_command(&testbed.server))?;
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("pg_hba_file_rules")?, 1);
    testbed.check_consistency()
}

#[test]
fn database_without_a_server_cannot_be_restored() -> Result<()> {
    let testbed = Testbed::create("")?;
    let server = Server::new(testbed.directory.get_path().join("restored"))?;
    assert_fails_with(
        run_command(&mut testbed.create_restore_command(&server)),
        "has no base copy",
    );
    assert!(!server.get_data_directory().exists());
    Ok(())
}
