//! A former primary becomes a standby in its own data directory (S13).

use super::*;
use crate::restores::base_copies::create_local_tablespace;

const SETTINGS: &str = "max_prepared_transactions = 2";
const LOCAL_TABLE: &str =
    "CREATE TABLE notes (id int PRIMARY KEY USING INDEX TABLESPACE pg_default)
    TABLESPACE pg_default; INSERT INTO notes VALUES (1)";

fn create_signal_file(server: &Server) -> Result<()> {
    let path = server.get_data_directory().join("standby.signal");
    Ok(fs::write(path, "")?)
}

fn list_notes(session: &mut Session) -> Result<Vec<i32>> {
    session.query_column("SELECT id FROM notes ORDER BY id")
}

/// Kills the primary after a commit that only its own WAL and local files have.
fn crash_with_unstored_commit(testbed: &mut Testbed, session: &mut Session) -> Result<()> {
    session.run_script("INSERT INTO notes VALUES (2); SET synchronous_commit = local")?;
    testbed.begin_outage()?;
    session.run_statement("INSERT INTO notes VALUES (-1)")?;
    testbed.server.kill()?;
    Ok(testbed.cluster.up()?)
}

#[test]
fn servers_exchange_their_roles_twice() -> Result<()> {
    let (mut testbed, mut session) = start_with_items(SETTINGS)?;
    session.run_script(&format!(
        "{LOCAL_TABLE}; CREATE UNLOGGED TABLE scratch AS SELECT 1;
         SELECT pg_create_physical_replication_slot('stream', true)"
    ))?;
    let mut other = testbed.start_standby("other", "")?;
    let (mut primary, mut standby) = (&mut testbed.server, &mut other);
    for round in 2..=3 {
        primary.connect()?.run_script(&format!(
            "CREATE INDEX ON items (name); BEGIN; INSERT INTO notes VALUES ({round});
             PREPARE TRANSACTION 'note'"
        ))?;
        primary.stop()?;
        standby.promote()?;
        std::mem::swap(&mut primary, &mut standby);
        let mut session = primary.connect()?;
        session.run_script(
            "COMMIT PREPARED 'note'; UPDATE items SET name = md5(name) WHERE id < 999",
        )?;
        if round == 2 {
            // The base copy then has the other server's tablespace location.
            renew_base_copy(&mut session)?;
        }
        create_signal_file(standby)?;
        standby.start()?;
        let mut standby_session = assert_same_items(standby, &mut session)?;
        assert_eq!(list_notes(&mut standby_session)?, Vec::from_iter(1..=round));
        assert_eq!(standby_session.count_rows("pg_replication_slots")?, 0);
        assert_eq!(session.count_rows("scratch")?, 0);
    }
    testbed.server.kill_and_restart()?;
    testbed.check_consistency()?;
    other.stop()?;
    renew_base_copy(&mut testbed.connect()?)?;
    testbed.destroy_and_restore()?;
    assert_eq!(list_notes(&mut testbed.connect()?)?, [1, 2, 3]);
    Ok(())
}

#[test]
fn unstored_commit_is_kept_while_no_other_server_has_taken_over() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    session.run_script(LOCAL_TABLE)?;
    crash_with_unstored_commit(&mut testbed, &mut session)?;
    create_signal_file(&testbed.server)?;
    assert_fails_with(testbed.server.start(), "has changes that the store lacks");
    fs::remove_file(testbed.server.get_data_directory().join("standby.signal"))?;
    testbed.server.start()?;
    assert_eq!(list_notes(&mut testbed.connect()?)?, [-1, 1, 2]);

    // A clean shutdown leaves nothing that only this server has.
    testbed.server.stop()?;
    create_signal_file(&testbed.server)?;
    testbed.server.start()?;
    testbed.server.promote()?;
    assert_eq!(list_notes(&mut testbed.connect()?)?, [-1, 1, 2]);
    testbed.check_consistency()
}

#[test]
fn interrupted_rejoin_discards_the_commit_that_the_successor_lacks() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    session.run_script(LOCAL_TABLE)?;
    let mut successor = testbed.start_standby("successor", "")?;
    crash_with_unstored_commit(&mut testbed, &mut session)?;
    successor.promote()?;
    let mut session = successor.connect()?;
    session.run_statement("INSERT INTO notes VALUES (3)")?;
    create_signal_file(&testbed.server)?;
    for step in ["rejoin_started", "files_removed", "refreshed"] {
        let pause = testbed.arm_point(&format!("postgres.standby.{step}"), Action::Pause)?;
        testbed.server.spawn_postmaster()?;
        pause.wait_for_hit(TIMEOUT)?;
        testbed.server.kill()?;
    }
    testbed.server.start()?;
    let mut standby_session = assert_same_items(&testbed.server, &mut session)?;
    assert_eq!(list_notes(&mut standby_session)?, [1, 2, 3]);
    successor.stop()?;
    testbed.server.promote()?;
    testbed.server.kill_and_restart()?;
    assert_eq!(list_notes(&mut testbed.connect()?)?, [1, 2, 3]);
    testbed.check_consistency()
}

#[test]
fn rejoin_keeps_a_location_that_the_successor_has_taken() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let [store, disk] =
        ["tablespace", "disk"].map(|name| testbed.server.get_directory().join(name));
    fs::create_dir(&disk)?;
    session.run_statement(&format!(
        "CREATE TABLESPACE disk LOCATION '{}'",
        disk.display()
    ))?;
    session.run_statement("CREATE TABLE local TABLESPACE disk AS TABLE items")?;
    renew_base_copy(&mut session)?;
    testbed.server.kill()?;
    [store, disk].iter().try_for_each(fs::remove_dir_all)?;
    let mut successor = Server::new(testbed.directory.get_path().join("successor"))?;
    run_command(&mut testbed.create_restore_command(&successor))?;
    successor.start()?;
    (successor.connect()?).run_script("DELETE FROM local WHERE id = 1; CHECKPOINT")?;
    successor.stop()?;

    create_signal_file(&testbed.server)?;
    let result = testbed.server.start();
    successor.start()?;
    assert_eq!(successor.connect()?.count_rows("local")?, ITEM_COUNT - 1);
    assert_fails_with(result, "is not from the last checkpoint");
    Ok(())
}

#[test]
fn refresh_keeps_a_location_that_another_server_has_taken() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let disk = testbed.server.get_directory().join("disk");
    fs::create_dir(&disk)?;
    session.run_statement(&format!(
        "CREATE TABLESPACE disk LOCATION '{}'",
        disk.display()
    ))?;
    session.run_statement("CREATE TABLE local TABLESPACE disk AS TABLE items")?;
    renew_base_copy(&mut session)?;
    let mut standby = testbed.start_standby("standby", "")?;
    standby.stop()?;
    testbed.server.stop()?;
    let mut successor = Server::new(testbed.directory.get_path().join("successor"))?;
    let mut command = testbed.create_restore_command(&successor);
    for link in fs::read_dir(testbed.server.get_data_directory().join("pg_tblspc"))? {
        let link = link?;
        let location = standby.get_directory().join(link.file_name());
        fs::remove_dir_all(&location)?;
        command.arg(format!(
            "--tablespace-mapping={}={}",
            fs::read_link(link.path())?.display(),
            location.display()
        ));
    }
    run_command(&mut command)?;
    successor.start()?;
    (successor.connect()?).run_script("DELETE FROM local WHERE id = 1; CHECKPOINT")?;
    successor.stop()?;

    let result = standby.start();
    successor.start()?;
    assert_eq!(successor.connect()?.count_rows("local")?, ITEM_COUNT - 1);
    assert_fails_with(result, "has the stamp of another server");
    Ok(())
}

#[test]
fn copy_of_a_primary_rejoins_only_after_the_removal_of_the_original() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    session.run_statement("CREATE UNLOGGED TABLE scratch AS SELECT 1")?;
    testbed.server.stop()?;
    // Its link to the store's tablespace leads to the original's directory.
    let mut copy = copy_server(&testbed, "copy")?;
    testbed.server.start()?;
    create_signal_file(&copy)?;
    assert_fails_with(copy.start(), "also belongs to the data directory");
    testbed.server.stop()?;
    testbed.server.start()?;
    assert_eq!(testbed.connect()?.count_rows("scratch")?, 1);

    testbed.server.stop()?;
    let mut moved = copy_server(&testbed, "moved")?;
    fs::remove_dir_all(testbed.server.get_data_directory())?;
    create_signal_file(&moved)?;
    moved.start()?;
    assert_eq!(moved.connect()?.count_rows("items")?, ITEM_COUNT);
    Ok(())
}

#[test]
fn original_does_not_empty_the_tablespace_of_its_promoted_copy() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let disk = testbed.server.get_directory().join("disk");
    create_local_tablespace(&testbed, &mut session, &disk)?;
    renew_base_copy(&mut session)?;
    let mut standby = testbed.start_standby("standby", "")?;
    standby.stop()?;
    testbed.server.stop()?;
    let mut copy = Server::new(testbed.directory.get_path().join("copy"))?;
    let directories = [standby.get_data_directory(), copy.get_data_directory()];
    run_command(std::process::Command::new("cp").arg("-a").args(directories))?;
    copy.start()?;
    copy.promote()?;
    (copy.connect()?).run_script("DELETE FROM local WHERE id = 1; CHECKPOINT")?;
    copy.stop()?;

    let result = standby.start();
    copy.start()?;
    assert_eq!(copy.connect()?.count_rows("local")?, ITEM_COUNT - 1);
    assert_fails_with(result, "has the stamp of another server");
    Ok(())
}

#[test]
fn original_of_a_running_primary_does_not_rejoin() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("checkpoint_timeout = 1d")?;
    let disk = testbed.server.get_directory().join("disk");
    create_local_tablespace(&testbed, &mut session, &disk)?;
    session.run_statement("CREATE UNLOGGED TABLE scratch TABLESPACE disk AS SELECT 1")?;
    testbed.server.stop()?;
    let mut copy = copy_server(&testbed, "copy")?;
    copy.start()?;

    // The copy has not completed a checkpoint, which would change the stamps.
    create_signal_file(&testbed.server)?;
    let result = testbed.server.start();
    assert_eq!(copy.connect()?.count_rows("scratch")?, 1);
    assert_fails_with(result, "is not from the last checkpoint");
    Ok(())
}

#[test]
fn directory_without_a_run_does_not_become_a_standby() -> Result<()> {
    let mut testbed = Testbed::create("")?;
    create_signal_file(&testbed.server)?;
    assert_fails_with(testbed.server.start(), "is not that of a standby");
    Ok(())
}

#[test]
fn readiness_follows_the_role() -> Result<()> {
    // No other test listens on this loopback address, so the ports stay free.
    let listeners = [(); 2].map(|()| std::net::TcpListener::bind("127.0.0.48:0"));
    let addresses = listeners.map(|listener| listener.and_then(|listener| listener.local_addr()));
    let [first_address, second_address] = addresses.map(Result::unwrap);
    let format_setting = |address| format!("pagestage.monitoring_address = '{address}'");
    let wait_for_role = |address, expected: [bool; 2]| {
        retry_until_ok(|| {
            let actual = ["/ready/primary", "/ready/standby"]
                .map(|path| pagestage_cluster::fetch_body(address, path).is_ok());
            ensure!(actual == expected, "{address} answers {actual:?}");
            Ok(())
        })
    };
    let mut testbed = Testbed::start(&format_setting(first_address))?;
    let standby = testbed.start_standby("standby", &format_setting(second_address))?;
    wait_for_role(first_address, [true, false])?;
    wait_for_role(second_address, [false, true])?;

    standby.promote()?;
    // The promotion has waited until the former primary could no longer answer.
    assert!(pagestage_cluster::fetch_body(first_address, "/ready/primary").is_err());
    wait_for_role(second_address, [true, false])?;
    testbed.server.wait_for_refusal()?;
    create_signal_file(&testbed.server)?;
    testbed.server.start()?;
    wait_for_role(first_address, [false, true])
}
