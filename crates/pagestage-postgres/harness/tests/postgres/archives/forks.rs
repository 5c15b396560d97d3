//! An override of the quarantine never leads to two histories on one timeline of an archive (W11).

use pagestage_postgres_harness::create_command;

use super::*;
use crate::backups::prepare_backup;
use crate::restores::base_copies::wait_for_log_text;
use crate::restores::lost_writes::{lose_recent_writes, stop_third_node};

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
    // Like Barman's, this command accepts a segment whatever the archive has.
    let command = format!(
        "archive_command = 'cp %p {}/%f'",
        archive.directory.display()
    );
    testbed.server.append_settings(&command)?;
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
    let stream = Server::new(testbed.directory.get_path().join("stream"))?;
    let mut command = testbed.server.create_client_command("pg_receivewal");
    command
        .args(["--no-loop", "--directory"])
        .arg(stream.get_directory());
    assert_fails_with(run_command(&mut command), REFUSAL);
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
fn primary_that_has_the_lost_wal_continues_the_archive_and_so_does_its_successor() -> Result<()> {
    let (mut testbed, _archive) = start_with_archive("checkpoint_timeout = 1d")?;
    lose_archived_commit(&mut testbed)?;
    testbed.server.start()?;
    let mut session = testbed.connect()?;
    assert_eq!(session.count_rows("items")?, 10);
    wait_for_archiver(&mut session)?;
    testbed.destroy_and_restore()?;
    wait_for_archiver(&mut testbed.connect()?)?;
    assert!(!testbed.server.read_log().contains(REFUSAL));
    Ok(())
}
