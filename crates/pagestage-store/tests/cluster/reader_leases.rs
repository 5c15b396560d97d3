//! Reader leases (R12), and waits for the log to grow.

use std::time::Duration;

use bytesize::ByteSize;
use pagestage_client::{ClientError, LogAppender, Route};
use pagestage_proto::{
    BlockNumber, DatabaseId, Fork, Lsn, MAX_READER_REPORT_BYTES, PAGE_SIZE, PageImage, ReadPoint,
    ReaderLease, ReaderLeaseStatus, Record, Request, Response, StoreError, StoreNodeId, WriterId,
};
use pagestage_store::StoreConfig;
use pagestage_store::testing::{TestCluster, wait_until};

use crate::harness::{
    DATABASE, TIMEOUT, Writer, create_client, get_refusal, use_small_log, wait_for_full_replication,
};

const LEASE_TIMEOUT: Duration = Duration::from_hours(1);

fn use_no_retention(config: &mut StoreConfig) {
    use_small_log(config);
    config.database.retention = Duration::ZERO;
    config.database.image_file_size = ByteSize::kib(64);
}

fn acquire_lease(writer: &mut Writer, timeout: Duration) -> ReaderLease {
    (writer.client)
        .acquire_reader_lease(DATABASE, None, "test", timeout)
        .unwrap()
}

fn overwrite_pages(writer: &mut Writer, page_count: usize) -> Lsn {
    let record = Record::WritePages {
        relation: writer.relation,
        fork: Fork::MAIN,
        first_block: BlockNumber(0),
        images: vec![PageImage::new(vec![1; PAGE_SIZE].into()); page_count],
    };
    writer
        .appender
        .append_records(vec![record], TIMEOUT)
        .unwrap()
}

/// Waits until the horizon of `node` is exactly `expected`.
fn wait_for_horizon(writer: &mut Writer, node: u32, expected: Lsn) {
    let request = Request::ListRelations {
        database: DATABASE,
        after: None,
        at: ReadPoint::At(Lsn(0)),
    };
    wait_until(|| {
        match (writer.client).send_request(Route::Nodes(&[StoreNodeId(node)]), &request) {
            Err(ClientError::Store(StoreError::HistoryReclaimed { horizon_lsn, .. }))
                if horizon_lsn == expected =>
            {
                Ok(())
            }
            result => Err(format!("{result:?}")),
        }
    });
}

fn list_leases(cluster: &TestCluster) -> Vec<ReaderLeaseStatus> {
    cluster.get_node(0).get_status().reader_leases
}

#[track_caller]
fn assert_expired(writer: &mut Writer, lease: ReaderLease) {
    let ReaderLease { database, id, .. } = lease;
    assert_eq!(
        get_refusal(writer.client.renew_reader_lease(lease)),
        StoreError::ReaderLeaseExpired { database, id }
    );
    let error = get_refusal(writer.read_page(0, 0));
    assert!(
        matches!(error, StoreError::HistoryReclaimed { .. }),
        "{error}"
    );
}

#[test]
fn a_lease_keeps_a_dropped_relation_across_restarts_and_on_a_new_disk() {
    let mut cluster = TestCluster::start_with_config(3, use_no_retention);
    let mut writer = Writer::attach(&cluster, DATABASE);
    let leased_lsn = writer.append_pages(40);
    let expected_page = writer.read_page(0, 7).unwrap();
    let mut lease = acquire_lease(&mut writer, LEASE_TIMEOUT);
    assert_eq!(lease.lsn, leased_lsn);
    let overwrite_lsn = overwrite_pages(&mut writer, 200);
    let drop = Record::DropRelation {
        relation: writer.relation,
    };
    let drop_lsn = writer.appender.append_records(vec![drop], TIMEOUT).unwrap();

    (0..3).for_each(|node| cluster.stop_node(node));
    std::fs::remove_dir_all(&cluster.get_config_mut(0).data_directory).unwrap();
    (0..3).for_each(|node| cluster.start_node(node));
    wait_for_full_replication(&cluster, &[0, 1, 2]);
    assert_eq!(writer.client.renew_reader_lease(lease).unwrap(), leased_lsn);
    for node in 0..3 {
        wait_for_horizon(&mut writer, node, leased_lsn);
        assert!(writer.read_page(node, 7).unwrap() == expected_page);
    }

    lease.lsn = overwrite_lsn;
    writer.client.renew_reader_lease(lease).unwrap();
    wait_for_horizon(&mut writer, 1, overwrite_lsn);
    lease.lsn = leased_lsn;
    assert_eq!(
        writer.client.renew_reader_lease(lease).unwrap(),
        overwrite_lsn
    );
    writer.client.release_reader_lease(lease).unwrap();
    wait_for_horizon(&mut writer, 0, drop_lsn);
    assert_expired(&mut writer, lease);
}

#[test]
fn a_report_outlasts_its_leader_and_ends_with_its_lease() {
    let mut cluster = TestCluster::start_with_config(3, use_no_retention);
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(1);
    let [mut lease, _unreported] = [(); 2].map(|()| acquire_lease(&mut writer, LEASE_TIMEOUT));
    let list_payloads = |writer: &mut Writer| -> Vec<_> {
        let reports = writer.client.list_reader_reports(DATABASE).unwrap();
        reports.into_iter().map(|report| report.payload).collect()
    };
    assert!(list_payloads(&mut writer).is_empty());
    let oversized = vec![0; MAX_READER_REPORT_BYTES + 1].into();
    let error = get_refusal(writer.client.renew_with_report(lease, oversized));
    assert!(matches!(error, StoreError::InvalidRequest { .. }));

    // The leader logs a report no later than one round after an advance that came with it.
    for _ in 0..2 {
        lease.lsn = overwrite_pages(&mut writer, 200);
        wait_until(|| {
            (writer.client.renew_with_report(lease, "horizon".into())).unwrap();
            let is_logged = (list_leases(&cluster).iter()).any(|status| status.lease == lease);
            is_logged.then_some(()).ok_or(format!("{lease:?}"))
        });
    }
    (0..3).for_each(|node| cluster.stop_node(node));
    std::fs::remove_dir_all(&cluster.get_config_mut(0).data_directory).unwrap();
    (0..3).for_each(|node| cluster.start_node(node));
    writer.client.renew_reader_lease(lease).unwrap();
    assert_eq!(list_payloads(&mut writer), ["horizon"]);
    writer.client.release_reader_lease(lease).unwrap();
    assert!(list_payloads(&mut writer).is_empty());

    wait_until(|| {
        let lease = acquire_lease(&mut writer, Duration::from_secs(1));
        let result = writer.client.renew_with_report(lease, "silent".into());
        result.map(drop).map_err(|error| error.to_string())
    });
    wait_until(|| match list_payloads(&mut writer)[..] {
        [] => Ok(()),
        ref payloads => Err(format!("{payloads:?}")),
    });
}

#[test]
fn a_lease_expires_when_its_reader_is_silent() {
    let cluster = TestCluster::start_with_config(1, use_no_retention);
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(1);
    let lease = acquire_lease(&mut writer, Duration::from_millis(100));
    let last_lsn = overwrite_pages(&mut writer, 1);
    wait_for_horizon(&mut writer, 0, last_lsn);
    assert_expired(&mut writer, lease);
    assert_eq!(list_leases(&cluster), []);
}

#[test]
fn a_lease_expires_above_its_limit_and_a_newer_one_stays() {
    let cluster = TestCluster::start_with_config(1, |config| {
        use_no_retention(config);
        config.database.reader_lease_limit = ByteSize(700 * PAGE_SIZE as u64);
    });
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(1);
    let old_lease = acquire_lease(&mut writer, LEASE_TIMEOUT);
    overwrite_pages(&mut writer, 383);
    let new_lease = acquire_lease(&mut writer, LEASE_TIMEOUT);
    wait_for_horizon(&mut writer, 0, old_lease.lsn);

    let drop = Record::DropRelation {
        relation: writer.relation,
    };
    writer.appender.append_records(vec![drop], TIMEOUT).unwrap();
    wait_for_horizon(&mut writer, 0, new_lease.lsn);
    assert_expired(&mut writer, old_lease);
    let expected = ReaderLeaseStatus {
        lease: new_lease,
        name: "test".into(),
        history_bytes: 383 * PAGE_SIZE as u64,
    };
    assert_eq!(list_leases(&cluster), [expected]);
}

#[test]
fn a_full_store_ends_a_lease_that_keeps_history() {
    let mut cluster = TestCluster::start_with_config(1, use_no_retention);
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(1);
    let lease = acquire_lease(&mut writer, LEASE_TIMEOUT);
    let last_lsn = overwrite_pages(&mut writer, 1);
    cluster.stop_node(0);
    cluster.get_config_mut(0).replication.min_free_space = ByteSize::pib(1);
    cluster.start_node(0);
    wait_for_horizon(&mut writer, 0, last_lsn);
    assert_expired(&mut writer, lease);
}

#[test]
fn a_full_store_keeps_a_lease_after_a_change_of_the_writer() {
    let mut cluster = TestCluster::start_with_config(1, use_no_retention);
    let mut writer = Writer::attach(&cluster, DATABASE);
    let mut client = create_client(&cluster);
    client.reserve_space(writer.writer_epoch, 1).unwrap();
    cluster.stop_node(0);
    cluster.get_config_mut(0).replication.min_free_space = ByteSize::pib(1);
    cluster.start_node(0);
    // The horizon moves only in a round of maintenance, which also observes the epoch.
    let last_lsn = writer.append_pages(1);
    wait_for_horizon(&mut writer, 0, last_lsn);
    client.release_read_lease(writer.writer_epoch).unwrap();
    let (writer_epoch, attach_lsn) = client.attach_writer(DATABASE, WriterId(2), true).unwrap();
    writer.appender = LogAppender::new(&client, writer_epoch, attach_lsn);

    overwrite_pages(&mut writer, 1);
    let mut lease = acquire_lease(&mut writer, LEASE_TIMEOUT);
    for _ in 0..4 {
        let next_lsn = overwrite_pages(&mut writer, 1);
        overwrite_pages(&mut writer, 1);
        lease.lsn = next_lsn;
        client.renew_reader_lease(lease).unwrap();
        wait_for_horizon(&mut writer, 0, next_lsn);
    }
}

#[test]
fn invalid_lease_requests_are_refused() {
    let cluster = TestCluster::start_with_config(1, use_no_retention);
    let mut writer = Writer::attach(&cluster, DATABASE);
    let last_lsn = writer.append_pages(1);
    let first_lsn = writer.attach_lsn.next();
    wait_for_horizon(&mut writer, 0, last_lsn);
    let mut acquire = |database, lsn, name: &str, timeout| {
        get_refusal(
            writer
                .client
                .acquire_reader_lease(database, lsn, name, timeout),
        )
    };
    let (lsn, horizon_lsn) = (last_lsn.next(), last_lsn);
    let future_error = StoreError::LsnInFuture { lsn, last_lsn };
    assert_eq!(acquire(DATABASE, Some(lsn), "", TIMEOUT), future_error);
    assert_eq!(
        acquire(DATABASE, Some(first_lsn), "", TIMEOUT),
        StoreError::HistoryReclaimed {
            lsn: first_lsn,
            horizon_lsn
        }
    );
    assert_eq!(
        acquire(DatabaseId(9), None, "", TIMEOUT),
        StoreError::DatabaseNotFound(DatabaseId(9))
    );
    for (name, timeout) in [
        ("", Duration::ZERO),
        ("", Duration::MAX),
        ("\n", TIMEOUT),
        (&"x".repeat(129), TIMEOUT),
    ] {
        let error = acquire(DATABASE, None, name, timeout);
        assert!(
            matches!(error, StoreError::InvalidRequest { .. }),
            "{error}"
        );
    }
    let lease = ReaderLease {
        lsn,
        ..acquire_lease(&mut writer, TIMEOUT)
    };
    assert_eq!(
        get_refusal(writer.client.renew_reader_lease(lease)),
        future_error
    );
}

#[test]
fn a_wait_ends_with_the_next_record_on_any_replica_or_with_its_timeout() {
    let cluster = TestCluster::start(3);
    let mut writer = Writer::attach(&cluster, DATABASE);
    let (after, mut reader) = (writer.append_pages(1), create_client(&cluster));
    assert_eq!(
        reader
            .wait_for_lsn(DATABASE, after, Duration::from_millis(250))
            .unwrap(),
        after
    );
    let waiter = std::thread::spawn(move || reader.wait_for_lsn(DATABASE, after, TIMEOUT));
    let last_lsn = writer.append_pages(1);
    assert_eq!(waiter.join().unwrap().unwrap(), last_lsn);

    let request = Request::WaitForLsn {
        history: None,
        database: DATABASE,
        after,
        timeout_ms: u32::MAX,
    };
    for node in [0, 1, 2].map(StoreNodeId) {
        let response = writer.client.send_request(Route::Nodes(&[node]), &request);
        assert_eq!(response.unwrap(), Response::Lsn(last_lsn));
    }
}
