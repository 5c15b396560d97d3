//! Duplicate, invalid and abandoned requests.

use std::time::{Duration, Instant};

use bytesize::ByteSize;
use pagestage_proto::bulk::{BulkRequest, BulkResponse, BulkResult, CreditRequest, RelayedPut};
use pagestage_proto::extent_format::{Codec, EXTENT_FORMAT_VERSION, ExtentEncoder};
use pagestage_proto::*;
use pagestage_transport::{Connection, Role};

use super::cluster::*;
use crate::database::BuildExtents;

fn encode_extent(build: BuildId, seed: u64) -> Vec<u8> {
    encode_extent_with_id(ExtentId { build, sequence: 0 }, seed)
}

pub fn encode_extent_with_id(id: ExtentId, seed: u64) -> Vec<u8> {
    let mut encoder = ExtentEncoder::new(Codec::Zstd);
    let mut writer = encoder.begin_extent(id, Fork::MAIN, 1..2);
    let page = GeneratedPages(seed).generate_page(1);
    writer.push_page(&page, hash_page(&page));
    writer.finish().1.to_vec()
}

fn send_request(
    connection: &mut Connection,
    request: &BulkRequest,
    mut payload: &[u8],
) -> BulkResult {
    let deadline = Instant::now() + TEST_TIMEOUT;
    connection.send(request, deadline).unwrap();
    connection.send_raw(&mut payload, deadline).unwrap();
    loop {
        match connection.receive(deadline).unwrap() {
            Ok(BulkResponse::InProgress) => {}
            result => return result,
        }
    }
}

fn request_credit(connection: &mut Connection, byte_count: u32) -> BulkResult {
    let request = CreditRequest {
        build: BUILD,
        byte_count,
        priority: 1,
    };
    send_request(connection, &BulkRequest::AcquireExtentCredit(request), &[])
}

fn put_extent(connection: &mut Connection, extent: &[u8]) -> BulkResult {
    assert_eq!(
        request_credit(connection, extent.len() as u32)?,
        BulkResponse::CreditGranted {
            has_foreground_load: false
        }
    );
    send_request(
        connection,
        &BulkRequest::PutExtent {
            verify_pages: false,
        },
        extent,
    )
}

#[test]
fn duplicate_is_stored_once_and_invalid_extents_are_refused() {
    let cluster = TestCluster::start(1);
    let connection = &mut cluster.connect(0);
    let extent = encode_extent(BUILD, 0);
    assert_eq!(put_extent(connection, &extent), Ok(BulkResponse::Done));
    assert_eq!(put_extent(connection, &extent), Ok(BulkResponse::Done));

    let mut damaged_extent = extent.clone();
    damaged_extent[200] ^= 1;
    for corrupt_extent in [&damaged_extent[..], &extent[..4096], &[]] {
        let result = put_extent(connection, corrupt_extent);
        assert!(matches!(result, Err(StoreError::Corrupt { .. })));
    }
    let results = [
        put_extent(connection, &encode_extent(BUILD, 1)),
        put_extent(connection, &encode_extent("1-0-1".parse().unwrap(), 0)),
        request_credit(connection, u32::MAX),
        send_request(
            connection,
            &BulkRequest::PutExtent { verify_pages: true },
            &[],
        ),
    ];
    for result in results {
        assert!(matches!(result, Err(StoreError::InvalidRequest { .. })));
    }
    let written_bytes = cluster.get_store(0).node.metrics.written_bytes.get();
    assert_eq!(written_bytes, extent.len() as u64);
}

#[test]
fn extent_of_an_unknown_version_is_refused_and_not_reported_as_damaged() {
    const VERSION_OFFSET: usize = 8;
    let cluster = TestCluster::start(1);
    let (mut extent, version) = (encode_extent(BUILD, 0), EXTENT_FORMAT_VERSION + 1);
    let fields = [version, !version].map(u32::to_le_bytes).concat();
    extent[VERSION_OFFSET..][..fields.len()].copy_from_slice(&fields);
    let result = put_extent(&mut cluster.connect(0), &extent);
    let expected = format!("extent format version {version} is unknown");
    assert!(
        matches!(&result, Err(StoreError::InvalidRequest { detail }) if detail.contains(&expected)),
        "{result:?}"
    );
}

#[test]
fn relay_from_a_dead_unknown_or_exhausted_source_fails_and_keeps_the_credit() {
    let mut cluster = TestCluster::start(4);
    cluster.stop_node(3);
    let extent = encode_extent(BUILD, 0);
    let put_copy = |index, source: Option<u32>, recipient_count| {
        let create_request = |source| {
            BulkRequest::PutRelayedExtent(RelayedPut {
                sequence: 0,
                source,
                recipient_count,
                verify_pages: true,
            })
        };
        let connection = &mut cluster.connect(index);
        request_credit(connection, extent.len() as u32).unwrap();
        let mut result = Ok(BulkResponse::RelayFailed);
        if source.is_some() {
            result = send_request(connection, &create_request(source.map(StoreNodeId)), &[]);
        }
        let is_relayed = result != Ok(BulkResponse::RelayFailed);
        if !is_relayed {
            result = send_request(connection, &create_request(None), &extent);
        }
        let is_retained = recipient_count > 0;
        assert_eq!(result, Ok(BulkResponse::Received { is_retained }));
        let result: BulkResult = connection.receive(Instant::now() + TEST_TIMEOUT).unwrap();
        assert_eq!(result, Ok(BulkResponse::Done));
        assert_eq!(
            cluster.get_store(index).get_stored_bytes(),
            extent.len() as u64
        );
        is_relayed
    };
    put_copy(0, None, 1);
    assert!(put_copy(1, Some(0), 0));
    for source in [0, 1, 3, 9] {
        assert!(!put_copy(2, Some(source), 0), "source {source}");
    }
}

#[test]
fn extents_in_flight_count_against_the_quota() {
    let cluster = TestCluster::start_with_config(1, |config| config.quota = Some(ByteSize(1)));
    let uploads = [0, 1, 2, 3].map(|sequence| {
        let id = ExtentId {
            build: BUILD,
            sequence,
        };
        let (mut connection, extent) = (cluster.connect(0), encode_extent_with_id(id, 0));
        request_credit(&mut connection, extent.len() as u32).unwrap();
        (connection, extent)
    });
    let request = &BulkRequest::PutExtent { verify_pages: true };
    let results = std::thread::scope(|scope| {
        uploads
            .map(|(mut connection, extent)| {
                scope.spawn(move || send_request(&mut connection, request, &extent))
            })
            .map(|thread| thread.join().unwrap())
    });
    let count_results = |expected| results.iter().filter(|result| **result == expected).count();
    assert_eq!(count_results(Ok(BulkResponse::Done)), 1, "{results:?}");
    assert_eq!(count_results(Err(StoreError::StoreFull)), 3, "{results:?}");
}

#[test]
fn late_extent_of_an_ended_build_is_refused() {
    let cluster = TestCluster::start(1);
    cluster
        .log
        .lock()
        .builds
        .insert(BUILD, BuildExtents::Reclaimable);
    let result = put_extent(&mut cluster.connect(0), &encode_extent(BUILD, 0));
    assert_eq!(result, Err(StoreError::BuildEnded(BUILD)));
}

#[test]
fn end_of_a_build_in_an_unconfirmed_history_is_no_final_refusal() {
    let cluster = TestCluster::start(1);
    (cluster.log.lock().builds).insert(BUILD, BuildExtents::Reclaimable);
    cluster.log.lock().is_history_lost = true;
    let result = put_extent(&mut cluster.connect(0), &encode_extent(BUILD, 0));
    assert!(
        result.as_ref().is_err_and(StoreError::is_retryable),
        "{result:?}"
    );
}

#[test]
fn writer_is_limited_to_uploads_of_its_database() {
    let cluster = TestCluster::start(1);
    let extent = encode_extent(BUILD, 0);
    *cluster.role.lock() = Role::Writer(DatabaseId(1));
    let result = put_extent(&mut cluster.connect(0), &extent);
    assert!(matches!(result, Err(StoreError::PermissionDenied { .. })));

    *cluster.role.lock() = Role::Writer(BUILD.database);
    let uploader = cluster.upload_pages(8);
    assert_eq!(uploader.find_lost_ranges(&[]), []);
    let request = BulkRequest::CopyExtent(uploader.get_extents().remove(0));
    let result = send_request(&mut cluster.connect(0), &request, &[]);
    assert!(matches!(result, Err(StoreError::PermissionDenied { .. })));
}

#[test]
fn unused_credit_expires_and_frees_its_slot() {
    let cluster = TestCluster::start_with_config(1, |config| {
        config.max_extents_in_flight = 1;
        config.credit_timeout = Duration::from_millis(500);
    });
    let mut idle_connection = cluster.connect(0);
    assert_eq!(
        request_credit(&mut idle_connection, 4096),
        Ok(BulkResponse::CreditGranted {
            has_foreground_load: false
        })
    );
    assert!(cluster.has_copies(&cluster.upload_pages(64).get_extents(), 1));
    assert_ne!(cluster.get_store(0).node.metrics.expired_credits.get(), 0);
}
