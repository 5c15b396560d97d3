//! What the certificate of each role may request and learn.

use std::collections::BTreeSet;
use std::fmt::Debug;
use std::time::{Duration, Instant};

use pagestage_client::{ClientConfig, ClientError, LogAppender, Route, StoreClient};
use pagestage_cluster::{CertificateAuthority, LocalCluster, load_client_config};
use pagestage_proto::admin::{AdminRequest, AdminResponse};
use pagestage_proto::bulk::{BulkRequest, BulkResult, CreditRequest, RelayedPut};
use pagestage_proto::*;
use pagestage_transport::{Channel, Connection, Identity, Refusal, Role, TransportError};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::harness::{TestCluster, generate_pages, run_command};

const DATABASE: DatabaseId = DatabaseId(0);
const NODE: StoreNodeId = StoreNodeId(0);
const TIMEOUT: Duration = Duration::from_secs(60);

const OTHER_DATABASE: DatabaseId = DatabaseId(1);
const WRITER: Role = Role::Writer(DATABASE);
const OTHER_WRITER: Role = Role::Writer(OTHER_DATABASE);
const STANDBY: Role = Role::Standby(DATABASE);
const BUILDER: Role = Role::Builder(DATABASE);
const OTHER_BUILDER: Role = Role::Builder(OTHER_DATABASE);
const DATABASE_READER: Role = Role::DatabaseReader(DATABASE);
const STORE: Role = Role::Store(StoreNodeId(1));
/// Each of the lists below is a prefix of this one.
const ALL_ROLES: [Role; 12] = [
    STORE,
    WRITER,
    Role::Admin,
    STANDBY,
    BUILDER,
    DATABASE_READER,
    Role::Reader,
    OTHER_WRITER,
    Role::Standby(OTHER_DATABASE),
    OTHER_BUILDER,
    Role::DatabaseReader(OTHER_DATABASE),
    Role::Monitor,
];
const CLIENTS: &[Role] = ALL_ROLES.split_at(11).0;
const READERS: &[Role] = ALL_ROLES.split_at(7).0;
const PROVISIONAL_READERS: &[Role] = ALL_ROLES.split_at(5).0;
const PRIVATE_READERS: &[Role] = ALL_ROLES.split_at(2).0;

const OPERATORS: &[Role] = &[Role::Admin, STORE];

pub fn start_cluster(store_node_count: usize) -> TestCluster {
    TestCluster::start_with(|options| {
        (options.store_node_count, options.compute_node_count) = (store_node_count, 0);
        options.tls = true;
        options.store_overrides = toml::toml! {
            database.retention = "0s"
            database.extent_page_count = 8
        };
    })
}

pub fn create_client(cluster: &LocalCluster, role: Role) -> StoreClient {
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

    let admin_cases = [
        (AdminRequest::GetNodeStatus, CLIENTS),
        (AdminRequest::GetCurrentClusterMap, CLIENTS),
        (AdminRequest::AddNode(StoreAddress { id: absent_node, address: String::new() }), OPERATORS),
        (AdminRequest::DrainNode(absent_node), OPERATORS),
        (AdminRequest::RemoveNode(absent_node), OPERATORS),
        (AdminRequest::OverrideQuarantine, OPERATORS),
        (AdminRequest::BootstrapCluster, OPERATORS),
        (AdminRequest::SetExtraVoters(false), OPERATORS),
    ];
    assert_all_variants(admin_cases.iter().map(|(request, _)| request));
    let mut cases = vec![
        (Request::GetClusterMap, CLIENTS),
        (Request::Attach { database, writer: WriterId(2), token: 0, force: false, expected_epoch: epoch }, &[WRITER]),
        (Request::GetEpoch { database }, &[WRITER]),
        (Request::Heartbeat { writer: writer_epoch, builds: Vec::new() }, &[WRITER]),
        (Request::ReleaseReadLease(writer_epoch), &[WRITER]),
        (Request::PrepareBuild { build, manifest }, &[WRITER]),
        (Request::ReserveSpace { writer: writer_epoch, reserved_bytes: 0 }, &[WRITER]),
        (Request::SetQuota { database, quota_bytes: None }, OPERATORS),
        (Request::RecordBuildHistories { database, histories: Vec::new() }, &[WRITER]),
        (Request::ControlBuild { build, control: BuildControl::Abort }, &[WRITER, Role::Admin, STORE]),
        (Request::TakeOverLeadership { database, unreachable_leader: absent_node }, READERS),
        (Request::ReadExtent { extent, digest, first_block, block_count }, READERS),
        (Request::ListExtents { database, relation, fork, block: first_block }, READERS),
        (Request::FindGeneration { database, relation }, READERS),
        (Request::GetBuildStatus { build }, READERS),
        (Request::ListBuilds { database }, READERS),
        (Request::SetReadPacing(true), CLIENTS),
        (Request::WaitForLsn { database, history: None, after: lsn, timeout_ms: 0 }, READERS),
        (Request::GetHistory { database }, READERS),
        (Request::ListIncarnations { database }, READERS),
        (Request::GetDatabaseStatus { database }, READERS),
        (Request::DropDatabase { database: DatabaseId(9), expected_epoch: epoch }, OPERATORS),
        (Request::IdentifyLog { database }, PRIVATE_READERS),
        (Request::ListChanges { database, after: lsn, last: lsn, cursor: None }, PRIVATE_READERS),
        (Request::ReadWrittenPages { database, pages: Vec::new() }, PRIVATE_READERS),
        (Request::ListLastChanges { range: PageRange { database, relation, fork, first_block, block_count }, lsn }, PRIVATE_READERS),
        (Request::SkipLsns { writer: writer_epoch, last_lsn: lsn }, &[WRITER]),
        (Request::AcquireReaderLease { database, terms }, READERS),
        (Request::RenewReaderLease(lease), READERS),
        (Request::ReleaseReaderLease(lease), READERS),
        (Request::RenewWithReport { lease, payload: Default::default() }, PROVISIONAL_READERS),
        (Request::ListReaderReports { database }, PROVISIONAL_READERS),
    ];
    cases.extend(admin_cases.map(|(request, roles)| (Request::Admin(request), roles)));
    let (key, generation) = (BuilderKey(1), build.generation);
    let job = JobId { build: generation, assignment: 0 };
    let poll = BuilderPoll { key, name: "test".into(), slot_count: 0, foreign_job_count: 0, known_jobs: Vec::new() };
    let job_cases: [(_, &[Role]); _] = [
        (JobRequest::ListBuilders, &[WRITER, Role::Admin, STORE]),
        (JobRequest::Poll { poll, timeout_ms: 0 }, &[BUILDER]),
        (JobRequest::UpdateAsWriter { job, key, update: JobUpdate::default() }, &[WRITER]),
        (JobRequest::UpdateAsBuilder { job, key, update: JobUpdate::default() }, &[BUILDER]),
        (JobRequest::CheckAssignment { build: generation, key }, &[STORE]),
    ];
    assert_all_variants(job_cases.iter().map(|(request, _)| request));
    cases.extend(job_cases.map(|(request, roles)| (Request::Job(database, request), roles)));
    let private_relation = RelationId { number: PRIVATE_RELATION_NUMBERS.start, ..relation };
    for (at, roles, private_roles) in [
        (ReadPoint::Latest, READERS, READERS),
        (ReadPoint::At(lsn), READERS, READERS),
        (ReadPoint::ProvisionalAt(lsn), PROVISIONAL_READERS, PRIVATE_READERS),
        (ReadPoint::Writer { epoch: Epoch(1), min_lsn: lsn }, PROVISIONAL_READERS, PRIVATE_READERS),
    ] {
        cases.extend([
            (Request::ReadPages { range: PageRange { database, relation: private_relation, fork, first_block, block_count }, at }, private_roles),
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
        (BulkRequest::AcquireBuilderCredit(credit, key), &[BUILDER]),
        // Without a granted credit, these are invalid for every role.
        (BulkRequest::PutExtent { verify_pages: false }, &[OTHER_WRITER, WRITER, STORE, BUILDER, OTHER_BUILDER]),
        (BulkRequest::PutRelayedExtent(put), &[OTHER_WRITER, WRITER, STORE, BUILDER, OTHER_BUILDER]),
        (BulkRequest::ListExtents(build), &[WRITER, STORE]),
        (BulkRequest::GetNodeState, &[STORE]),
        (BulkRequest::GetExtent(extent), &[STORE]),
        (BulkRequest::CopyExtent(descriptor), &[STORE]),
        (BulkRequest::GetDispositions(Vec::new()), &[STORE]),
        (BulkRequest::GetInventoryDigests(vec![build]), &[STORE]),
        (BulkRequest::GetManifest(build, Default::default()), &[STORE]),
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
fn extents_are_readable_only_with_the_permission_of_their_relation() {
    const PAGE_COUNT: u32 = 240;
    // With five nodes, a replica refers the reader to other holders for some extents.
    let cluster = start_cluster(5);
    let mut writer = create_client(&cluster, WRITER);
    let (writer_epoch, last_lsn) = writer.attach_writer(DATABASE, WriterId(1), false).unwrap();
    let mut appender = LogAppender::new(&writer, writer_epoch, last_lsn);
    let page = Vec::from_iter((0..PAGE_SIZE).map(|_| rand::random::<u8>()));
    let [public, provisional, private] = [
        (1, RelationNumber(1), Visibility::Public),
        (2, RelationNumber(2), Visibility::Provisional),
        (3, PRIVATE_RELATION_NUMBERS.start, Visibility::Provisional),
    ]
    .map(|(counter, number, visibility)| {
        let relation = RelationId {
            number,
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
        pagestage_store::testing::wait_until(|| match list_extents(&mut writer, relation).len() {
            count if count == PAGE_COUNT as usize / 8 => Ok(relation),
            count => Err(count),
        })
    });

    let mut reader = create_client(&cluster, Role::Reader);
    let mut output = vec![0; PAGE_COUNT as usize * PAGE_SIZE];
    let mut read_relation = |relation| {
        let range = PageRange {
            database: DATABASE,
            relation,
            fork: Fork::MAIN,
            first_block: BlockNumber(0),
            block_count: PAGE_COUNT,
        };
        reader.read_pages(range, ReadPoint::Latest, &mut output)
    };
    read_relation(provisional).unwrap_err();
    read_relation(public).unwrap();
    assert!(output == page.repeat(PAGE_COUNT as usize));
    assert_ne!(list_extents(&mut reader, public), []);
    assert_eq!(list_extents(&mut reader, provisional), []);
    let mut standby = create_client(&cluster, STANDBY);
    assert_ne!(list_extents(&mut standby, provisional), []);
    assert_eq!(list_extents(&mut standby, private), []);
    // The store identifies a relation by its number too, so another number is no way around the rule.
    let renumbered = RelationId {
        number: provisional.number,
        ..private
    };
    assert_eq!(list_extents(&mut standby, renumbered), []);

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
    let error = read_extent(&mut reader, Digest(0)).unwrap_err();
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
    for role in [Role::Reader, STANDBY, WRITER, Role::Admin] {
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

#[test]
fn writer_reads_another_database_only_with_an_added_role() {
    let cluster =
        TestCluster::start_with(|options| (options.tls, options.compute_node_count) = (true, 2));
    let pages = generate_pages(1, 5);
    cluster.import_pages(7, &pages);
    let issue_certificate = |roles| {
        cluster.run_command(&format!(
            "cluster issue-certificate --dir . --roles {roles} --output client"
        ))
    };
    let export = "relation export --cluster client --database 0 --relation 7 --output output";
    let count_relations = || {
        cluster.run_json("relation list --cluster client")["relations"]
            .as_array()
            .unwrap()
            .len()
    };

    issue_certificate("writer-1").assert_success();
    (cluster.run_command(export)).assert_error(1, "role writer-1 may not read database 0");
    assert_eq!(count_relations(), 0);
    issue_certificate("writer-1,local").assert_error(2, "none of the roles");
    issue_certificate("writer-1,reader-0").assert_success();
    cluster.run_json(export);
    assert!(cluster.read_file("output") == pages);
    assert_eq!(count_relations(), 1);
    (cluster.run_command("postgres restore --cluster client --database 0 --standby --pgdata data"))
        .assert_error(1, "may not read the provisional relations of database 0");
}

#[test]
fn renewal_keeps_an_added_role() {
    let directory = tempfile::tempdir().unwrap();
    let read_certificate = |name| {
        let path = directory.path().join("site").join(name);
        pagestage_transport::TlsCredentials::load(&load_client_config(path).unwrap().tls.unwrap())
            .unwrap()
            .get_certificates()
            .remove(0)
    };
    let init = "cluster init --dir site --store-hosts 127.0.0.1,127.0.0.2,127.0.0.3 --compute-hosts 127.0.0.4";
    let issue =
        "cluster issue-certificate --dir site --roles writer-0,reader-5 --output site/compute-0";
    for arguments in [init, issue] {
        run_command(directory.path(), arguments).assert_success();
    }
    let old_certificate = read_certificate("compute-0");
    run_command(directory.path(), &format!("{init} --renew-certificates")).assert_success();
    assert_ne!(read_certificate("compute-0"), old_certificate);
    for (name, expected) in [
        ("compute-0", "writer-0+reader-5"),
        ("standby-0", "standby-0"),
    ] {
        let identity = Identity::from_certificate(&read_certificate(name)).unwrap();
        assert_eq!(identity.to_string(), expected);
    }
}
