//! A base backup and the WAL archive restore every commit on an unpatched server (W6, W7).

mod barman;
mod forks;

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use pagestage_fault::Action;
use pagestage_postgres_harness::{DATABASE, TIMEOUT};
use pagestage_proto::ReadPoint;

use super::restores::renew_base_copy;
use super::*;

const COST_MESSAGE: &str = "each index build also copies its index to the WAL";

/// A directory that an `archive_command` fills. It refuses every file that it already has.
struct Archive {
    directory: PathBuf,
    outage_path: PathBuf,
}

impl Archive {
    /// Makes the testbed's server archive to `directory` from its next start on.
    fn create(testbed: &Testbed, directory: PathBuf) -> Result<Self> {
        fs::create_dir_all(&directory)?;
        let outage_path = testbed.directory.get_path().join("archive-outage");
        testbed.server.append_settings(&format!(
            "archive_mode = on
             archive_command = 'test ! -f {} -a ! -f {1}/%f && cp %p {1}/%f.tmp && mv {1}/%f.tmp {1}/%f'",
            outage_path.display(),
            directory.display()
        ))?;
        Ok(Self {
            directory,
            outage_path,
        })
    }

    fn begin_outage(&self) -> Result<()> {
        Ok(fs::write(&self.outage_path, "")?)
    }

    fn end_outage(&self) -> Result<()> {
        Ok(fs::remove_file(&self.outage_path)?)
    }
}

fn start_with_archive(settings: &str) -> Result<(Testbed, Archive)> {
    let (mut testbed, _) = start_with_items(settings)?;
    let archive = Archive::create(&testbed, testbed.directory.get_path().join("archive"))?;
    testbed.server.stop()?;
    testbed.server.start()?;
    Ok((testbed, archive))
}

/// Completes the current WAL segment, and returns its name.
fn switch_segment(session: &mut Session) -> Result<String> {
    session.run_statement("SELECT pg_logical_emit_message(true, '', '')")?;
    session.query_value("SELECT pg_walfile_name(pg_switch_wal() - 1)")
}

/// Completes the current segment, and waits until it and all earlier ones are archived.
fn wait_for_archiver(session: &mut Session) -> Result<()> {
    let name = switch_segment(session)?;
    wait_until(
        session,
        &format!("(last_archived_wal >= '{name}') IS TRUE FROM pg_stat_archiver"),
    )
}

/// Returns the checksums of the segments in `directory` whose names are in `first..=last`.
fn hash_segments(directory: &Path, first: &str, last: &str) -> Result<BTreeMap<String, String>> {
    let mut command = std::process::Command::new("sh");
    let output = run_command(command.args(["-c", "cksum 0*"]).current_dir(directory))?;
    let entries = output.lines().filter_map(|line| line.rsplit_once(' '));
    Ok(
        (entries.filter(|(_, name)| name.len() == 24 && (first..=last).contains(name)))
            .map(|(checksum, name)| (name.to_owned(), checksum.to_owned()))
            .collect(),
    )
}

fn count_wal_relations(testbed: &Testbed) -> Result<usize> {
    let mut client = testbed.cluster.create_client()?;
    let point = ReadPoint::ProvisionalAt(client.get_latest_lsn(DATABASE)?);
    let (_, relations) = client.list_relations(DATABASE, point)?;
    let numbers = relations.iter().map(|info| info.relation.number.0);
    Ok(numbers
        .filter(|number| (1 << 31..1 << 32).contains(number))
        .count())
}

/// Leaves more segments unarchived than the successor fetches at once, and behind the base copy.
/// Returns their checksums.
fn write_unarchived_segments(
    testbed: &Testbed,
    archive: &Archive,
) -> Result<BTreeMap<String, String>> {
    let mut session = testbed.connect()?;
    wait_for_archiver(&mut session)?;
    archive.begin_outage()?;
    let names = Result::<Vec<_>>::from_iter((0..14).map(|_| switch_segment(&mut session)))?;
    renew_base_copy(&mut session)?;
    let last = switch_segment(&mut session)?;
    // This commit waits until the store has the last segment.
    session.run_statement("DELETE FROM items WHERE id = 1")?;
    let wal_directory = testbed.server.get_data_directory().join("pg_wal");
    let segments = hash_segments(&wal_directory, &names[0], &last)?;
    assert_eq!(segments.len(), 21);
    Ok(segments)
}

/// Checks that the testbed's server archives `expected` before its own segments, and then lets the
/// store reclaim them.
fn check_successor(
    testbed: &Testbed,
    archive: &Archive,
    expected: &BTreeMap<String, String>,
) -> Result<()> {
    let mut session = testbed.connect()?;
    let own_path = archive.directory.join(switch_segment(&mut session)?);
    retry_until_ok(|| Ok(fs::metadata(&own_path)?))
        .with_context(|| testbed.server.read_log_tail())?;
    let [first, last] = [expected.keys().next(), expected.keys().last()].map(Option::unwrap);
    assert_eq!(&hash_segments(&archive.directory, first, last)?, expected);
    let failure_count: i64 = session.query_value("SELECT failed_count FROM pg_stat_archiver")?;
    assert_eq!(failure_count, 0, "{}", testbed.server.read_log_tail());
    renew_base_copy(&mut session)?;
    wait_for_archiver(&mut session)?;
    renew_base_copy(&mut session)?;
    retry_until_ok(|| {
        let relation_count = count_wal_relations(testbed)?;
        ensure!(relation_count <= 3, "relation_count={relation_count}");
        Ok(())
    })
}

#[test]
fn restored_server_archives_the_segments_behind_its_base_copy() -> Result<()> {
    let (mut testbed, archive) = start_with_archive("")?;
    let expected = write_unarchived_segments(&testbed, &archive)?;
    // The first successor cannot archive either, and replaces the base copy.
    testbed.destroy_and_restore()?;
    renew_base_copy(&mut testbed.connect()?)?;
    testbed.server.kill()?;
    archive.end_outage()?;
    testbed.replace_files()?;
    testbed.server.start()?;
    check_successor(&testbed, &archive, &expected)
}

#[test]
fn promoted_standby_archives_the_segments_that_it_has_removed() -> Result<()> {
    let (mut testbed, archive) = start_with_archive("")?;
    let standby = testbed.start_standby("standby", "")?;
    let expected = write_unarchived_segments(&testbed, &archive)?;
    let mut reader = standby.wait_for_replay(&mut testbed.connect()?)?;
    reader.run_statement("CHECKPOINT")?;
    let first_name = expected.keys().next().context("no segment")?;
    assert_eq!(
        reader.count_rows(&format!("pg_ls_waldir() WHERE name = '{first_name}'"))?,
        0
    );
    testbed.server.kill()?;
    archive.end_outage()?;
    standby.promote()?;
    testbed.server = standby;
    check_successor(&testbed, &archive, &expected)
}

#[test]
fn store_keeps_no_wal_for_a_server_that_has_stopped_archiving() -> Result<()> {
    let (mut testbed, archive) = start_with_archive("")?;
    write_unarchived_segments(&testbed, &archive)?;
    assert!(count_wal_relations(&testbed)? > 4);
    testbed.server.stop()?;
    testbed.server.append_settings("archive_mode = off")?;
    testbed.server.start()?;
    assert!(count_wal_relations(&testbed)? <= 2);
    assert_eq!(testbed.server.read_log().matches(COST_MESSAGE).count(), 1);
    Ok(())
}

#[test]
fn store_keeps_only_the_oldest_unarchived_wal_and_the_server_reports_all() -> Result<()> {
    // No other test listens on this loopback address, so the port stays free.
    let address = std::net::TcpListener::bind("127.0.0.39:0")?.local_addr()?;
    let (testbed, archive) = start_with_archive(&format!(
        "pagestage.max_unarchived_wal_size = 32MB\npagestage.monitoring_address = '{address}'"
    ))?;
    let expected = write_unarchived_segments(&testbed, &archive)?;
    // Two relations can have the oldest segments, and two those since the base copy.
    retry_until_ok(|| {
        let relation_count = count_wal_relations(&testbed)?;
        ensure!(relation_count <= 4, "relation_count={relation_count}");
        ensure!(
            testbed
                .server
                .read_log()
                .contains("exceeds pagestage.max_unarchived_wal_size")
        );
        Ok(())
    })?;
    let mut session = testbed.connect()?;
    let statistic = session.get_statistic("unarchived_wal_bytes")?;
    let metrics = pagestage_cluster::fetch_metrics(address)?;
    let metric =
        (metrics.lines()).find_map(|line| line.strip_prefix("pagestage_unarchived_wal_bytes "));
    for byte_count in [statistic, metric.context("no metric")?.parse()?] {
        assert_eq!(byte_count >> 24, expected.len() as i64);
    }
    archive.end_outage()?;
    wait_for_archiver(&mut session)?;
    let [first, last] = [expected.keys().next(), expected.keys().last()].map(Option::unwrap);
    assert_eq!(hash_segments(&archive.directory, first, last)?, expected);
    wait_until(
        &mut session,
        "(SELECT value < 16e6 FROM pagestage_statistics WHERE name = 'unarchived_wal_bytes')",
    )
}

#[test]
fn lower_limit_keeps_the_segments_that_only_the_store_has() -> Result<()> {
    let (mut testbed, archive) = start_with_archive("")?;
    let expected = write_unarchived_segments(&testbed, &archive)?;
    testbed.server.kill()?;
    testbed.replace_files()?;
    (testbed.server).append_settings("pagestage.max_unarchived_wal_size = 0")?;
    testbed.server.start()?;
    renew_base_copy(&mut testbed.connect()?)?;
    archive.end_outage()?;
    wait_for_archiver(&mut testbed.connect()?)?;
    let [first, last] = [expected.keys().next(), expected.keys().last()].map(Option::unwrap);
    retry_until_ok(|| {
        ensure!(hash_segments(&archive.directory, first, last)? == expected);
        Ok(())
    })
}

#[test]
fn copy_of_an_index_keeps_pace_with_the_store_and_the_rate_cap() -> Result<()> {
    let (testbed, _archive) = start_with_archive("")?;
    let mut session = testbed.connect()?;
    let statement = "CREATE INDEX wide ON items (name, repeat(name, 6))";
    let wal_start = session.get_wal_position()?;
    let pause = testbed.arm_point("postgres.backup.pages_logged", Action::Pause)?;
    let build = BackgroundScript::start(&testbed, statement)?;
    pause.wait_for_hit(TIMEOUT)?;
    let shipper_pause = testbed.arm_point("postgres.wal.read", Action::Pause)?;
    drop(pause);
    let condition = format!("pid = {}", build.pid);
    super::outages::wait_for_event(&mut session, &condition, "SyncRep")?;
    let logged_bytes = session.get_wal_position()? - wal_start;
    assert!(logged_bytes < 3 << 20, "logged_bytes={logged_bytes}");
    drop(shipper_pause);
    build.join()?;

    let index_bytes: i64 = session.query_value("SELECT pg_relation_size('wide')")?;
    assert!(index_bytes > 12 << 20, "index_bytes={index_bytes}");
    session.run_script(
        "ALTER SYSTEM SET pagestage.publish_rate_cap = '4MB'; SELECT pg_reload_conf()",
    )?;
    wait_until(
        &mut session,
        "current_setting('pagestage.publish_rate_cap') = '4MB'",
    )?;
    let pause = testbed.arm_point("postgres.backup.pages_logged", Action::Pause)?;
    let build = BackgroundScript::start(&testbed, "REINDEX INDEX wide")?;
    pause.wait_for_hit(TIMEOUT)?;
    let start_time = Instant::now();
    drop(pause);
    build.join()?;
    assert!(start_time.elapsed() > Duration::from_millis(2500));
    Ok(())
}

#[test]
fn builds_copy_their_indexes_while_a_stream_without_a_slot_can_continue() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    session.run_statement("CREATE INDEX items_name ON items (name)")?;
    let is_index_copied = |session: &mut Session| -> Result<bool> {
        let wal_start = session.get_wal_position()?;
        session.run_statement("REINDEX INDEX items_name")?;
        let index_bytes: i64 = session.query_value("SELECT pg_relation_size('items_name')")?;
        Ok(session.get_wal_position()? - wal_start > index_bytes / 2)
    };
    assert!(!is_index_copied(&mut session)?);
    let stream = Server::new(testbed.directory.get_path().join("stream"))?;
    let mut command = testbed.server.create_client_command("pg_receivewal");
    command.args(["--no-loop", "--directory"]);
    let mut receiver = command.arg(stream.get_directory()).spawn()?;
    let condition = "EXISTS (SELECT FROM pg_stat_replication WHERE state = 'streaming')";
    wait_until(&mut session, condition)?;
    assert!(is_index_copied(&mut session)?);
    receiver.kill()?;
    receiver.wait()?;
    wait_until(&mut session, "NOT EXISTS (SELECT FROM pg_stat_replication)")?;
    assert!(is_index_copied(&mut session)?);
    // This checkpoint removes the segment with which the stream would continue.
    super::restores::make_base_copy_due(&mut session)?;
    assert!(!is_index_copied(&mut session)?);
    Ok(())
}
