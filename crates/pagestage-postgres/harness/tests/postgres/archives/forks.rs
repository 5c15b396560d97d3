//! An override of the quarantine never leads to two histories on one timeline of an archive (W11).

use pagestage_postgres_harness::create_command;

use super::*;
use crate::backups::prepare_backup;
use crate::restores::base_copies::wait_for_log_text;
use crate::restores::lost_writes::{lose_recent_writes, override_without_loss, stop_third_node};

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
