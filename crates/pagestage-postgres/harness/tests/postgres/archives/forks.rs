//! A store that has lost WAL does not lead to two histories on one timeline of an archive (W11).

use pagestage_postgres_harness::create_command;

use super::*;
use crate::backups::prepare_backup;
use crate::restores::base_copies::wait_for_log_text;
use crate::restores::lost_writes::{
    back_up_store_disks, lose_recent_writes, override_without_loss, restore_store_disks,
    stop_third_node,
};

const REFUSAL: &str = "timeline 1 is neither archived nor streamed";

/// Archives a commit, kills the server, and makes the store lose that commit. Returns its segment.
fn lose_archived_commit(testbed: &mut Testbed) -> Result<String> {
    let mut session = testbed.connect()?;
    stop_third_node(testbed, &mut session)?;
    session.run_statement("DELETE FROM items WHERE id > 10")?;
    let name = session.query_value("SELECT pg_walfile_name(pg_current_wal_lsn())")?;
    wait_for_archiver(&mut session)?;
    testbed.server.kill()?;
    lose_recent_writes(testbed)?;
    Ok(name)
}

/// Like Barman's, this command accepts a segment whatever the archive has.
fn format_lenient_command(directory: &Path) -> String {
    format!("archive_command = 'cp %p {}/%f'", directory.display())
}

fn check_stream_refusal(server: &Server) -> Result<()> {
    let directory = tempfile::tempdir_in(server.get_directory())?;
    let mut command = server.create_client_command("pg_receivewal");
    command.args(["--no-loop", "--directory"]);
    assert_fails_with(run_command(command.arg(directory.path())), REFUSAL);
    Ok(())
}

fn confirm_timeline(server: &Server) -> Result<()> {
    let path = (server.get_data_directory()).join("pagestage/continue-timeline");
    fs::write(&path, "")?;
    retry_until_ok(|| {
        (!path.exists())
            .then_some(())
            .context("the file is not removed")
    })
}

fn back_up_server(testbed: &Testbed) -> Result<String> {
    let directory = testbed.directory.get_path().join("backup");
    let mut command = testbed.server.create_client_command("pg_basebackup");
    command.args(["--checkpoint=fast", "--no-sync", "--format=tar", "--pgdata"]);
    let output = run_command(command.arg(&directory))?;
    fs::remove_dir_all(directory)?;
    Ok(output)
}

#[test]
fn restore_after_an_override_passes_on_wal_only_on_a_new_timeline() -> Result<()> {
    let (mut testbed, archive) = start_with_archive("checkpoint_timeout = 1d")?;
    let (mut old_backup, mut command) = prepare_backup(&testbed, &testbed.server, "old")?;
    run_command(&mut command)?;
    let lost_name = lose_archived_commit(&mut testbed)?;
    testbed.replace_files()?;
    testbed
        .server
        .append_settings(&format_lenient_command(&archive.directory))?;
    let hash_old_timeline = || hash_segments(&archive.directory, "00000001", "00000002");
    let expected = hash_old_timeline()?;
    assert!(expected.contains_key(&lost_name));
    testbed.server.start()?;
    for _ in 0..2 {
        let mut session = testbed.connect()?;
        assert_eq!(session.count_rows("items")?, ITEM_COUNT);
        switch_segment(&mut session)?;
        // A shutdown waits for the archiver.
        testbed.server.stop()?;
        assert_eq!(hash_old_timeline()?, expected);
        testbed.server.start()?;
    }
    wait_for_log_text(&testbed.server, "pg_resetwal -l 000000020000000000000000")?;
    check_stream_refusal(&testbed.server)?;
    back_up_server(&testbed)?;

    testbed.server.stop()?;
    let mut command = create_command("pg_resetwal");
    command.args(["-l", "000000020000000000000000"]);
    run_command(command.arg(testbed.server.get_data_directory()))?;
    testbed.server.start()?;
    back_up_server(&testbed)?;
    let standby = testbed.start_standby("standby", "")?;
    wait_for_archiver(&mut testbed.connect()?)?;
    standby.promote()?;
    testbed.server = standby;
    wait_for_archiver(&mut testbed.connect()?)?;
    assert!(archive.directory.join("00000002.history").exists());
    assert_eq!(hash_old_timeline()?, expected);
    testbed.check_consistency()?;

    fs::write(old_backup.get_data_directory().join("recovery.signal"), "")?;
    old_backup.append_settings(&format!(
        "archive_mode = off\nhot_standby = off\nrestore_command = 'cp {}/%f %p'",
        archive.directory.display()
    ))?;
    assert_fails_with(old_backup.start(), "timeline 2 is not a child");
    old_backup.append_settings("recovery_target_timeline = current")?;
    old_backup.start()?;
    assert_eq!(old_backup.connect()?.count_rows("items")?, 10);
    Ok(())
}

#[test]
fn primary_that_has_the_lost_wal_continues_the_archive_once_that_is_confirmed() -> Result<()> {
    let (mut testbed, _archive) = start_with_archive("checkpoint_timeout = 1d")?;
    lose_archived_commit(&mut testbed)?;
    testbed.server.start()?;
    check_stream_refusal(&testbed.server)?;
    confirm_timeline(&testbed.server)?;
    let mut session = testbed.connect()?;
    assert_eq!(session.count_rows("items")?, 10);
    wait_for_archiver(&mut session)?;
    testbed.server.clear_log()?;
    testbed.destroy_and_restore()?;
    wait_for_archiver(&mut testbed.connect()?)?;
    assert!(!testbed.server.read_log().contains(REFUSAL));
    Ok(())
}

/// Lets a successor archive a segment while the primary is paused or killed, and makes the store lose
/// that successor's whole run.
fn check_lost_successor(is_paused: bool) -> Result<()> {
    let (mut testbed, archive) = start_with_archive("checkpoint_timeout = 1d")?;
    let mut session = testbed.connect()?;
    let mut standby = testbed.start_standby("standby", "")?;
    testbed
        .server
        .append_settings(&format_lenient_command(&archive.directory))?;
    session.run_statement("SELECT pg_reload_conf()")?;
    wait_for_archiver(&mut session)?;
    stop_third_node(&testbed, &mut session)?;
    match is_paused {
        true => testbed.server.pause()?,
        false => testbed.server.kill()?,
    }
    standby.promote()?;
    let mut successor_session = standby.connect()?;
    successor_session.run_statement("DELETE FROM items WHERE id > 10")?;
    wait_for_archiver(&mut successor_session)?;
    standby.kill()?;
    lose_recent_writes(&testbed)?;
    let hash_timeline = || hash_segments(&archive.directory, "00000001", "00000002");
    let expected = hash_timeline()?;
    match is_paused {
        true => testbed.server.resume()?,
        false => testbed.server.start()?,
    }
    retry_until_ok(|| switch_segment(&mut testbed.connect()?))?;
    assert_eq!(testbed.connect()?.count_rows("items")?, ITEM_COUNT);
    // A shutdown waits for the archiver.
    testbed.server.stop()?;
    assert_eq!(hash_timeline()?, expected);
    wait_for_log_text(&testbed.server, REFUSAL)
}

#[test]
fn restarted_primary_keeps_the_segments_of_its_lost_successor() -> Result<()> {
    check_lost_successor(false)
}

#[test]
fn resumed_primary_keeps_the_segments_of_its_lost_successor() -> Result<()> {
    check_lost_successor(true)
}

#[test]
fn standby_passes_on_wal_only_while_its_primary_may() -> Result<()> {
    let (testbed, _archive) = start_with_archive("")?;
    let directory = testbed.directory.get_path().join("standby-archive");
    fs::create_dir(&directory)?;
    let settings = format!(
        "archive_mode = always\n{}",
        format_lenient_command(&directory)
    );
    let mut standby = testbed.start_standby("standby", &settings)?;
    // A restartpoint offers the segments before it to the archiver.
    let offer_segment = |standby: &Server| -> Result<PathBuf> {
        let mut session = testbed.connect()?;
        let name = switch_segment(&mut session)?;
        session.run_statement("CHECKPOINT")?;
        (standby.wait_for_replay(&mut session)?).run_statement("CHECKPOINT")?;
        Ok(directory.join(name))
    };
    let path = offer_segment(&standby)?;
    retry_until_ok(|| Ok(fs::metadata(&path)?))?;
    override_without_loss(&testbed)?;
    wait_for_log_text(&testbed.server, REFUSAL)?;
    let path = retry_until_ok(|| offer_segment(&standby))?;
    for _ in 0..2 {
        check_stream_refusal(&standby)?;
        // A shutdown waits for the archiver.
        standby.stop()?;
        assert!(!path.exists());
        standby.start()?;
    }
    confirm_timeline(&testbed.server)?;
    retry_until_ok(|| Ok(fs::metadata(offer_segment(&standby).map(|_| &path)?)?))?;
    Ok(())
}

/// Archives a commit, kills the server, and returns the store to its disks from before that commit.
/// Each later server archives with the lenient command.
fn lose_archived_commit_with_disks(testbed: &mut Testbed, archive: &Archive) -> Result<()> {
    testbed.server.stop()?;
    back_up_store_disks(testbed)?;
    testbed.server.start()?;
    let mut session = testbed.connect()?;
    session.run_statement("DELETE FROM items WHERE id > 10")?;
    wait_for_archiver(&mut session)?;
    testbed.server.kill()?;
    restore_store_disks(testbed)?;
    testbed.replace_files()?;
    (testbed.server).append_settings(&format_lenient_command(&archive.directory))
}

/// Completes a segment, and checks that a shutdown, which waits for the archiver, changes no segment.
fn check_archive_is_unchanged(server: &mut Server, archive: &Archive) -> Result<()> {
    let hash_timeline = || hash_segments(&archive.directory, "00000001", "00000002");
    let expected = hash_timeline()?;
    switch_segment(&mut server.connect()?)?;
    server.stop()?;
    ensure!(
        hash_timeline()? == expected,
        "the archive has two histories"
    );
    Ok(())
}

#[test]
fn restore_from_older_store_disks_passes_on_no_wal() -> Result<()> {
    let (mut testbed, archive) = start_with_archive("checkpoint_timeout = 1d")?;
    lose_archived_commit_with_disks(&mut testbed, &archive)?;
    // The refusal outlasts a restart, and applies to a standby and after its promotion.
    for _ in 0..2 {
        testbed.server.start()?;
        assert_eq!(testbed.connect()?.count_rows("items")?, ITEM_COUNT);
        check_archive_is_unchanged(&mut testbed.server, &archive)?;
    }
    wait_for_log_text(&testbed.server, "because the store has restarted")?;
    testbed.server.start()?;
    check_stream_refusal(&testbed.server)?;
    let mut standby = testbed.start_standby("standby", "")?;
    check_stream_refusal(&standby)?;
    standby.promote()?;
    check_archive_is_unchanged(&mut standby, &archive)
}

#[test]
fn failover_after_a_restart_of_the_store_continues_the_archive_once_that_is_confirmed() -> Result<()>
{
    let (mut testbed, _archive) = start_with_archive("")?;
    let standby = testbed.start_standby("standby", "")?;
    testbed.server.kill()?;
    back_up_store_disks(&testbed)?;
    testbed.replace_files()?;
    testbed.server.start()?;
    check_stream_refusal(&testbed.server)?;
    // The standby has run throughout.
    standby.wait_for_replay(&mut testbed.connect()?)?;
    check_stream_refusal(&standby)?;
    confirm_timeline(&testbed.server)?;
    wait_for_archiver(&mut testbed.connect()?)
}

/// The refusal of a standby refers to the primary's log.
#[test]
fn primary_without_an_archive_logs_how_to_confirm_its_timeline() -> Result<()> {
    let (mut testbed, _) = start_with_items("")?;
    testbed.server.kill()?;
    back_up_store_disks(&testbed)?;
    testbed.replace_files()?;
    testbed.server.start()?;
    let standby = testbed.start_standby("standby", "")?;
    check_stream_refusal(&standby)?;
    let log = testbed.server.read_log();
    ensure!(
        log.contains("because the store has restarted"),
        "the primary's log lacks the cause of the refusal"
    );
    Ok(())
}

#[test]
fn restart_of_the_store_stops_no_archive_if_the_primary_reaches_it_again() -> Result<()> {
    let (mut testbed, _archive) = start_with_archive("checkpoint_timeout = 1d")?;
    let mut session = testbed.connect()?;
    wait_for_archiver(&mut session)?;
    let mut older_copy = copy_server(&testbed, "copy")?;
    session.run_statement("DELETE FROM items WHERE id = 1")?;
    testbed.server.kill()?;
    back_up_store_disks(&testbed)?;
    // As after power loss and a reboot, the directory has another location and lacks the last WAL.
    older_copy.start()?;
    testbed.server = older_copy;
    wait_for_archiver(&mut testbed.connect()?)?;

    // A running primary records the new voters, and a failover then outlasts the restart of one.
    let read_incarnations = |testbed: &Testbed| -> Result<_> {
        let mut client = testbed.cluster.create_client()?;
        let lsn = client.get_latest_lsn(DATABASE)?;
        let owner = pagestage_pgdata::read_timeline_owner(&mut client, DATABASE, lsn)?;
        let recorded = owner.context("the timeline has no owner")?.incarnations;
        Ok((recorded, client.list_incarnations(DATABASE)?))
    };
    let nodes = testbed.cluster.list_store_nodes();
    testbed.cluster.kill_all_nodes()?;
    testbed.cluster.start_nodes(&nodes)?;
    retry_until_ok(|| {
        let (recorded, current) = read_incarnations(&testbed)?;
        ensure!(recorded == current && !current.contains(&None));
        Ok(())
    })?;
    testbed.server.kill()?;
    testbed.cluster.kill_node(nodes[0])?;
    testbed.cluster.start_node(nodes[0])?;
    testbed.replace_files()?;
    testbed.server.start()?;
    wait_for_archiver(&mut testbed.connect()?)
}

/// A known issue: see `journal/bugs/restored-store-forked-wal-archive.md`.
#[test]
#[should_panic(expected = "the archive has two histories")]
fn known_issue_former_primary_forks_the_archive_after_a_restore_of_all_disks() {
    let fork_archive = || -> Result<()> {
        let (mut testbed, archive) = start_with_archive("checkpoint_timeout = 1d")?;
        let mut standby = testbed.start_standby("standby", "")?;
        testbed.server.kill()?;
        back_up_store_disks(&testbed)?;
        standby.promote()?;
        confirm_timeline(&standby)?;
        wait_for_archiver(&mut standby.connect()?)?;
        standby.kill()?;
        restore_store_disks(&testbed)?;
        (testbed.server).append_settings(&format_lenient_command(&archive.directory))?;
        testbed.server.start()?;
        check_archive_is_unchanged(&mut testbed.server, &archive)
    };
    fork_archive().unwrap();
}
