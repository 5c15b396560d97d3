//! What the certificate of each role may request and learn.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::time::{Duration, Instant};

use pagestage_client::{ClientConfig, ClientError, LogAppender, Route, StoreClient};
use pagestage_cluster::{CertificateAuthority, LocalCluster};
use pagestage_proto::admin::{AdminRequest, AdminResponse};
use pagestage_proto::bulk::{BulkRequest, BulkResult, CreditRequest, RelayedPut};
use pagestage_proto::*;
use pagestage_transport::{Channel, Connection, Refusal, Role, TransportError};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::harness::TestCluster;

const DATABASE: DatabaseId = DatabaseId(0);
const NODE: StoreNodeId = StoreNodeId(0);
const TIMEOUT: Duration = Duration::from_secs(60);

const WRITER: Role = Role::Writer(DATABASE);
const OTHER_WRITER: Role = Role::Writer(DatabaseId(1));
const STORE: Role = Role::Store(StoreNodeId(1));
const ALL_ROLES: [Role; 6] = [
    Role::Monitor,
    Role::Reader,
    OTHER_WRITER,
    WRITER,
    Role::Admin,
    STORE,
];
const CLIENTS: &[Role] = &[Role::Reader, OTHER_WRITER, WRITER, Role::Admin, STORE];
const PROVISIONAL_READERS: &[Role] = &[Role::Reader, WRITER, Role::Admin, STORE];
const OPERATORS: &[Role] = &[Role::Admin, STORE];

fn start_cluster(store_node_count: usize) -> TestCluster {
    TestCluster::start_with(|options| {
        (options.store_node_count, options.compute_node_count) = (store_node_count, 0);
        options.tls = true;
        options.store_overrides = toml::toml! {
            database.retention = "0s"
            database.extent_page_count = 8
        };
    })
}

fn create_client(cluster: &LocalCluster, role: Role) -> StoreClient {
    let config = cluster.load_client_config().unwrap();
    let directory = cluster.get_authority_directory();
    let authority = CertificateAuthority::open_or_create(&directory, config.cluster_id).unwrap();
    let tls = Some(authority.issue_certificate(role, None, &directory).unwrap());
    StoreClient::new(&ClientConfig { tls, ..config }).unwrap()
}

/// Returns `None` if the role may not open `channel`.
fn open_channel(
    cluster: &LocalCluster,
    client: &StoreClient,
    channel: Channel,
) -> Option<Connection> {
    let address = cluster.get_store_address(0).to_string();
    match (client.connector()).connect(NODE, &address, channel, Instant::now() + TIMEOUT) {
        Err(TransportError::Refused(Refusal::ChannelDenied { .. })) => None,
        result => Some(result.unwrap()),
    }
}

/// Asserts that each request passes the permission checks for exactly its roles.
fn check_permissions<T: DeserializeOwned>(
    cluster: &LocalCluster,
    channel: Channel,
    cases: &[(impl Serialize + Debug, &[Role])],
    get_error: impl Fn(T) -> Option<StoreError>,
) {
    for role in ALL_ROLES {
        let client = create_client(cluster, role);
        for (request, expected_roles) in cases {
            let is_allowed =
                open_channel(cluster, &client, channel).is_some_and(|mut connection| {
                    let deadline = Instant::now() + TIMEOUT;
                    connection.send(request, deadline).unwrap();
                    let error = get_error(connection.receive(deadline).unwrap());
                    !matches!(error, Some(StoreError::PermissionDenied { .. }))
                });
            assert_eq!(
                is_allowed,
                expected_roles.contains(&role),
                "{role}: {request:?}"
            );
        }
    }
}

/// Asserts that `requests` has every variant of its type, whose names serde lists in an error.
fn assert_all_variants<'a, T: DeserializeOwned + Debug + 'a>(
    requests: impl Iterator<Item = &'a T>,
) {
    let error = serde_json::from_str::<T>(r#""""#).unwrap_err().to_string();
    let mut missing_names = BTreeSet::from_iter(error.split('`').skip(3).step_by(2));
    assert!(missing_names.len() > 2, "{error}");
    for request in requests {
        let text = format!("{request:?}");
        missing_names.remove(text.split([' ', '(']).next().unwrap());
    }
    assert_eq!(
        missing_names,
        BTreeSet::new(),
        "these requests have no case"
    );
}

#[test]
#[rustfmt::skip]
fn each_request_is_allowed_for_exactly_its_roles() {
    let cluster = start_cluster(3);
    create_client(&cluster, WRITER).attach_writer(DATABASE, WriterId(1), false).unwrap();
    // The requests name an epoch, a build and a node that do not exist, so they change nothing.
    let (database, epoch, lsn, absent_node) = (DATABASE, Epoch(9), Lsn(0), StoreNodeId(9));
    let writer_epoch = WriterEpoch { database, epoch, token: 0 };
    let build = BuildId { database, generation: Generation::new(Epoch(1), 9) };
    let relation = RelationId { number: RelationNumber(7), generation: build.generation };
    let (fork, first_block, block_count, digest) = (Fork::MAIN, BlockNumber(0), 1, Digest(0));
    let extent = ExtentId { build, sequence: 0 };
    let lease = ReaderLease { database, id: ReaderLeaseId(1), lsn };
    let terms = ReaderLeaseTerms { id: lease.id, lsn: None, name: "test".into(), timeout_ms: 1 };
    let manifest = Manifest::default();
    let backlog = Backlog { database, epoch, last_lsn: lsn, page_count: 0, dropped_relations: Vec::new(), has_abort: false };

    let admin_cases = [
        (AdminRequest::GetNodeStatus, CLIENTS),
        (AdminRequest::GetCurrentClusterMap, CLIENTS),
        (AdminRequest::AddNode(StoreAddress { id: absent_node, address: String::new() }), OPERATORS),
        (AdminRequest::DrainNode(absent_node), OPERATORS),
        (AdminRequest::RemoveNode(absent_node), OPERATORS),
        (AdminRequest::OverrideQuarantine, OPERATORS),
        (AdminRequest::BootstrapCluster, OPERATORS),
    ];
    assert_all_variants(admin_cases.iter().map(|(request, _)| request));
    let mut cases = vec![
        (Request::GetClusterMap, CLIENTS),
        (Request::Attach { database, writer: WriterId(2), token: 0, force: false, expected_epoch: epoch }, &[WRITER]),
        (Request::GetEpoch { database }, &[WRITER]),
        (Request::Heartbeat { writer: writer_epoch, builds: Vec::new() }, &[WRITER]),
        (Request::ReleaseReadLease(writer_epoch), &[WRITER]),
        (Request::PrepareBuild { build, manifest }, &[WRITER]),
        (Request::AdmitBacklog(backlog), &[WRITER]),
        (Request::RecordBuildHistories { database, histories: Vec::new() }, &[WRITER]),
        (Request::ControlBuild { build, control: BuildControl::Abort }, &[WRITER, Role::Admin, STORE]),
        (Request::TakeOverLeadership { database, unreachable_leader: absent_node }, CLIENTS),
        (Request::ReadExtent { extent, digest, first_block, block_count }, CLIENTS),
        (Request::ListExtents { database, relation, fork, block: first_block }, CLIENTS),
        (Request::FindGeneration { database, relation }, CLIENTS),
        (Request::GetBuildStatus { build }, CLIENTS),
        (Request::ListBuilds { database }, CLIENTS),
        (Request::SetReadPacing(true), CLIENTS),
        (Request::WaitForLsn { database, after: lsn, timeout_ms: 0 }, CLIENTS),
        (Request::AcquireReaderLease { database, terms }, CLIENTS),
        (Request::RenewReaderLease(lease), CLIENTS),
        (Request::ReleaseReaderLease(lease), CLIENTS),
    ];
    cases.extend(admin_cases.map(|(request, roles)| (Request::Admin(request), roles)));
    for (at, roles) in [
        (ReadPoint::Latest, CLIENTS),
        (ReadPoint::At(lsn), CLIENTS),
        (ReadPoint::ProvisionalAt(lsn), PROVISIONAL_READERS),
        (ReadPoint::Writer { epoch: Epoch(1), min_lsn: lsn }, PROVISIONAL_READERS),
    ] {
        cases.extend([
            (Request::ReadPages { range: PageRange { database, relation, fork, first_block, block_count }, at }, roles),
            (Request::LookupRelation { database, number: relation.number, at }, roles),
            (Request::ListRelations { database, after: None, at }, roles),
        ]);
    }
    assert_all_variants(cases.iter().map(|(request, _)| request));
    check_permissions(&cluster, Channel::Foreground, &cases, ResponseResult::err);

    let append = AppendRequest { writer: writer_epoch, start: LogPosition::from_attach(writer_epoch, lsn), records: vec![Record::DropRelation { relation }] };
    check_permissions(&cluster, Channel::Log, &[(append, &[WRITER])], AppendResponse::err);

    let credit = CreditRequest { build, byte_count: 4096, priority: 1 };
    let rewrite = BuildId { database, generation: Generation::new(Epoch(0), 1) };
    let descriptor = ExtentDescriptor { id: extent, fork, first_block, block_count, digest, stored_bytes: 4096, holders: Vec::new() };
    let put = RelayedPut { sequence: 0, source: None, recipient_count: 0, verify_pages: false };
    let cases: [(_, &[Role]); _] = [
        (BulkRequest::AcquireLogCredit(credit), &[WRITER]),
        (BulkRequest::AcquireExtentCredit(credit), &[WRITER]),
        (BulkRequest::AcquireExtentCredit(CreditRequest { build: rewrite, ..credit }), &[STORE]),
        // Without a granted credit, these are invalid for every role.
        (BulkRequest::PutExtent { verify_pages: false }, &[OTHER_WRITER, WRITER, STORE]),
        (BulkRequest::PutRelayedExtent(put), &[OTHER_WRITER, WRITER, STORE]),
        (BulkRequest::ListExtents(build), &[WRITER, STORE]),
        (BulkRequest::GetNodeState, &[STORE]),
        (BulkRequest::GetExtent(extent), &[STORE]),
        (BulkRequest::CopyExtent(descriptor), &[STORE]),
        (BulkRequest::GetDispositions(Vec::new()), &[STORE]),
        (BulkRequest::GetManifest(build), &[STORE]),
        (BulkRequest::TakeRetainedExtent(extent), &[STORE]),
        (BulkRequest::ReleaseExtents(build, Vec::new()), &[STORE]),
        (BulkRequest::DiscardExtents(build, Vec::new()), &[WRITER]),
        (BulkRequest::DiscardExtents(rewrite, Vec::new()), &[]),
    ];
    assert_all_variants(cases.iter().map(|(request, _)| request));
    check_permissions(&cluster, Channel::Bulk, &cases, BulkResult::err);

    for role in ALL_ROLES {
        let connection = open_channel(&cluster, &create_client(&cluster, role), Channel::Peer);
        assert_eq!(connection.is_some(), role == STORE, "{role}");
    }
}

fn list_extents(client: &mut StoreClient, relation: RelationId) -> Vec<ExtentDescriptor> {
    let request = Request::ListExtents {
        database: DATABASE,
        relation,
        fork: Fork::MAIN,
        block: BlockNumber(0),
    };
    match client.send_request(Route::Leader(DATABASE), &request) {
        Ok(Response::Extents(extents)) => extents,
        result => panic!("{result:?}"),
    }
}

#[test]
fn writer_of_another_database_reads_only_the_extents_of_public_relations() {
    const PAGE_COUNT: u32 = 240;
    // With five nodes, a replica refers the reader to other holders for some extents.
    let cluster = start_cluster(5);
    let mut writer = create_client(&cluster, WRITER);
    let (writer_epoch, last_lsn) = writer.attach_writer(DATABASE, WriterId(1), false).unwrap();
    let mut appender = LogAppender::new(&writer, writer_epoch, last_lsn);
    let page = Vec::from_iter((0..PAGE_SIZE).map(|_| rand::random::<u8>()));
    let [public, provisional] =
        [(1, Visibility::Public), (2, Visibility::Provisional)].map(|(counter, visibility)| {
            let relation = RelationId {
                number: RelationNumber(counter.into()),
                generation: Generation::new(writer_epoch.epoch, counter),
            };
            let fork = Fork::MAIN;
            let records = vec![
                Record::CreateRelation {
                    relation,
                    visibility,
                },
                Record::ExtendFork {
                    relation,
                    fork,
                    block_count: PAGE_COUNT,
                },
                Record::WritePages {
                    relation,
                    fork,
                    first_block: BlockNumber(0),
                    images: vec![PageImage::new(page.clone().into()); PAGE_COUNT as usize],
                },
            ];
            appender.append_records(records, TIMEOUT).unwrap();
            pagestage_store::testing::wait_until(|| {
                match list_extents(&mut writer, relation).len() {
                    count if count == PAGE_COUNT as usize / 8 => Ok(relation),
                    count => Err(count),
                }
            })
        });

    let mut other_writer = create_client(&cluster, OTHER_WRITER);
    let mut output = vec![0; PAGE_COUNT as usize * PAGE_SIZE];
    let mut read_relation = |relation| {
        let range = PageRange {
            database: DATABASE,
            relation,
            fork: Fork::MAIN,
            first_block: BlockNumber(0),
            block_count: PAGE_COUNT,
        };
        other_writer.read_pages(range, ReadPoint::Latest, &mut output)
    };
    read_relation(provisional).unwrap_err();
    read_relation(public).unwrap();
    assert!(output == page.repeat(PAGE_COUNT as usize));
    assert_ne!(list_extents(&mut other_writer, public), []);
    assert_eq!(list_extents(&mut other_writer, provisional), []);

    // An extent's id is a pair of counters, so it is no secret.
    let extent = list_extents(&mut writer, provisional).remove(0);
    let read_extent = |client: &mut StoreClient, digest| {
        let request = Request::ReadExtent {
            extent: extent.id,
            digest,
            first_block: extent.first_block,
            block_count: 1,
        };
        client.send_request(Route::Nodes(&extent.holders), &request)
    };
    read_extent(&mut writer, extent.digest).unwrap();
    let error = read_extent(&mut other_writer, Digest(0)).unwrap_err();
    assert!(
        matches!(error, ClientError::Store(StoreError::ExtentNotFound(_))),
        "{error}"
    );
}

#[test]
fn only_an_operator_can_end_a_reader_lease_that_it_finds_in_the_status() {
    let cluster = start_cluster(3);
    create_client(&cluster, WRITER)
        .attach_writer(DATABASE, WriterId(1), false)
        .unwrap();
    let mut holder = create_client(&cluster, Role::Reader);
    let lease =
        (holder.acquire_reader_lease(DATABASE, None, "test", Duration::from_hours(1))).unwrap();
    for role in [Role::Reader, OTHER_WRITER, WRITER, Role::Admin] {
        let mut client = create_client(&cluster, role);
        let leader = client.find_leader(DATABASE).unwrap();
        let response =
            client.send_admin_request(Route::Nodes(&[leader]), AdminRequest::GetNodeStatus);
        let Ok(AdminResponse::NodeStatus(status)) = response else {
            panic!("{response:?}");
        };
        client
            .release_reader_lease(status.reader_leases[0].lease)
            .unwrap();
        let result = holder.renew_reader_lease(lease);
        assert_eq!(result.is_err(), role == Role::Admin, "{role}: {result:?}");
    }
}
