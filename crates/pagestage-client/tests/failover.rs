//! The client against scripted store nodes that stall, corrupt, redirect and disconnect.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant};

use pagestage_client::{ClientConfig, ClientError, LogAppender, StoreClient};
use pagestage_fault::choose_loopback_address;
use pagestage_proto::*;
use pagestage_transport::{Channel, Connection, Server, ServerConfig};
use parking_lot::Mutex;

const DATABASE: DatabaseId = DatabaseId(0);
const WRITER: WriterEpoch = WriterEpoch {
    database: DATABASE,
    epoch: Epoch(1),
    token: 1,
};
const RELATION: RelationId = RelationId {
    number: RelationNumber(1),
    generation: Generation(1),
};
const AT: ReadPoint = ReadPoint::At(Lsn(5));
const TIMEOUT: Duration = Duration::from_secs(60);

fn bind_node(cluster: ClusterId, node: StoreNodeId, listen_address: SocketAddr) -> Server {
    let config = ServerConfig {
        cluster,
        node,
        listen_address,
        tls: None,
        max_connections: 64,
        reserved_connections: 0,
        max_request_threads: 16,
    };
    Server::bind(config).unwrap()
}

/// Stops `server`, and starts a node of another cluster at its address.
fn replace_with_foreign_node(server: Server) -> Server {
    let address = server.local_address();
    drop(server);
    let mut server = bind_node(ClusterId(2), StoreNodeId(0), address);
    server.start(|_, _| {}).unwrap();
    server
}

fn start_nodes(
    handler: impl Fn(u32, Channel, Connection) + Send + Sync + 'static,
) -> (Vec<Server>, StoreClient) {
    let handler = Arc::new(handler);
    let listen_address = (choose_loopback_address(), 0).into();
    let start_node = |id| {
        let mut server = bind_node(ClusterId(1), id, listen_address);
        let handler = handler.clone();
        server
            .start(move |connection, peer| handler(id.0, peer.channel, connection))
            .unwrap();
        let address = server.local_address().to_string();
        (server, StoreAddress { id, address })
    };
    let (servers, addresses) = (0..3).map(StoreNodeId).map(start_node).unzip();
    (
        servers,
        StoreClient::new(&ClientConfig::new(ClusterId(1), addresses)).unwrap(),
    )
}

fn serve_requests(mut connection: Connection, answer: impl Fn(Request) -> ResponseResult) {
    while let Ok(request) = connection.receive(Instant::now() + TIMEOUT) {
        let response = match request {
            Request::GetClusterMap => Ok(Response::ClusterMap(ClusterMap::default())),
            request => answer(request),
        };
        connection.enqueue(&response).unwrap();
    }
}

fn ignore_requests(mut connection: Connection) {
    while connection
        .receive::<Request>(Instant::now() + TIMEOUT)
        .is_ok()
    {}
}

fn create_images(first_block: BlockNumber, block_count: u32) -> impl Iterator<Item = PageImage> {
    (first_block.0..first_block.0 + block_count)
        .map(|block| PageImage::new(block.to_le_bytes().repeat(PAGE_SIZE / 4).into()))
}

fn answer_read(request: Request) -> ResponseResult {
    let Request::ReadPages { range, .. } = request else {
        panic!("unexpected {request:?}")
    };
    Ok(Response::Pages {
        lsn: Lsn(5),
        runs: create_images(range.first_block, range.block_count)
            .map(PageRun::Image)
            .collect(),
    })
}

fn answer_corrupt_read(_: Request) -> ResponseResult {
    let image = PageImage {
        hash: PageHash(1),
        data: vec![9; PAGE_SIZE].into(),
    };
    Ok(Response::Pages {
        lsn: Lsn(5),
        runs: vec![PageRun::Image(image)],
    })
}

fn create_extent() -> ExtentDescriptor {
    ExtentDescriptor {
        id: ExtentId {
            build: BuildId {
                database: DATABASE,
                generation: RELATION.generation,
            },
            sequence: 0,
        },
        fork: Fork::MAIN,
        first_block: BlockNumber(0),
        block_count: 512,
        digest: Digest(0),
        stored_bytes: 0,
        holders: vec![StoreNodeId(1), StoreNodeId(2)],
    }
}

fn create_range(first_block: u32, block_count: u32) -> PageRange {
    PageRange {
        database: DATABASE,
        relation: RELATION,
        fork: Fork::MAIN,
        first_block: BlockNumber(first_block),
        block_count,
    }
}

fn check_read(
    client: &mut StoreClient,
    first_block: u32,
    block_count: u32,
) -> Result<(), ClientError> {
    let mut output = vec![0; block_count as usize * PAGE_SIZE];
    client.read_pages(create_range(first_block, block_count), AT, &mut output)?;
    assert!(
        output
            .chunks(PAGE_SIZE)
            .eq(create_images(BlockNumber(first_block), block_count).map(|image| image.data))
    );
    Ok(())
}

#[test]
fn read_skips_a_silent_node_and_a_corrupt_copy() {
    let (_servers, mut client) = start_nodes(|node, _, connection| match node {
        0 => ignore_requests(connection),
        1 => serve_requests(connection, answer_corrupt_read),
        _ => serve_requests(connection, answer_read),
    });
    check_read(&mut client, 3, 1).unwrap();
    check_read(&mut client, 7, 4 * MAX_READ_BLOCKS + 1).unwrap();
}

#[test]
fn read_returns_the_lowest_lsn_of_its_responses() {
    // The first range is read page by page after a corrupt response. The second has two parts.
    const CORRUPT_BLOCK_COUNT: u32 = 3;
    let (_servers, mut client) = start_nodes(|_, _, connection| {
        serve_requests(connection, |request| match request {
            Request::ReadPages { range, .. } if range.block_count == CORRUPT_BLOCK_COUNT => {
                answer_corrupt_read(request)
            }
            Request::ReadPages { range, .. } => Ok(Response::Pages {
                lsn: Lsn(if range.first_block.0 == 0 { 5 } else { 9 }),
                runs: create_images(range.first_block, range.block_count)
                    .map(PageRun::Image)
                    .collect(),
            }),
            _ => panic!("unexpected {request:?}"),
        })
    });
    let at = ReadPoint::Writer {
        epoch: Epoch(1),
        min_lsn: Lsn(5),
    };
    for block_count in [CORRUPT_BLOCK_COUNT, MAX_READ_BLOCKS + 1] {
        let mut output = vec![0; block_count as usize * PAGE_SIZE];
        let result = client.read_pages(create_range(0, block_count), at, &mut output);
        assert_eq!(result.unwrap(), Lsn(5), "{block_count} blocks");
    }
}

#[test]
fn read_decompresses_pages_and_skips_a_wrong_page_with_a_valid_checksum() {
    let (_servers, mut client) = start_nodes(|node, _, connection| {
        serve_requests(connection, |request| {
            let mut response = match node {
                2 => answer_read(request)?,
                _ => answer_corrupt_read(request)?,
            };
            if let Response::Pages { runs, .. } = &mut response
                && let Some(PageRun::Image(image)) = runs.last_mut()
            {
                image.compress(&mut PageCompressor::new(Codec::Zstd));
                assert!(image.data.len() < PAGE_SIZE && image.is_intact());
            }
            Ok(response)
        })
    });
    check_read(&mut client, 3, 1).unwrap();
    check_read(&mut client, 7, 4).unwrap();
}

#[test]
fn late_response_is_not_taken_for_a_later_request() {
    let (release, released) = crossbeam_channel::unbounded::<()>();
    let (mut servers, mut client) = start_nodes(move |node, _, connection| {
        if node == 0 {
            released.recv().unwrap_err();
        }
        serve_requests(connection, answer_read);
    });
    check_read(&mut client, 1, 1).unwrap();
    drop(release);
    servers.truncate(1);
    check_read(&mut client, 2, 1).unwrap();
}

#[test]
fn read_fails_when_every_copy_is_corrupt() {
    let (_servers, mut client) =
        start_nodes(|_, _, connection| serve_requests(connection, answer_corrupt_read));
    assert!(matches!(
        check_read(&mut client, 0, 1),
        Err(ClientError::Store(StoreError::Corrupt { .. }))
    ));
}

#[test]
fn latest_read_fails_over_from_a_leader_whose_disk_stays_unreadable() {
    let (_servers, mut client) = start_nodes(|node, _, connection| {
        serve_requests(connection, |request| match (node, &request) {
            (0, Request::ReadPages { .. }) => Err(StoreError::ReadFailed {
                detail: "EIO".into(),
            }),
            (0, _) => Ok(Response::Relation {
                lsn: Lsn(5),
                info: None,
            }),
            (
                _,
                Request::ReadPages {
                    at: ReadPoint::At(_),
                    ..
                },
            ) => answer_read(request),
            _ => Err(StoreError::NotLeader {
                leader: Some(StoreNodeId(0)),
            }),
        })
    });
    for block_count in [1, 3] {
        let mut output = vec![0; block_count as usize * PAGE_SIZE];
        let result =
            client.read_pages(create_range(0, block_count), ReadPoint::Latest, &mut output);
        assert_eq!(result.unwrap(), Lsn(5));
    }
}

#[test]
fn wait_ends_on_timeout_or_interrupt() {
    let (_servers, mut client) = start_nodes(|_, _, connection| ignore_requests(connection));
    client.set_timeout(Some(Duration::from_millis(50)));
    assert!(matches!(
        check_read(&mut client, 0, 1),
        Err(ClientError::Timeout { .. })
    ));
    client.set_timeout(None);
    client.set_interrupt_check(|| true);
    assert!(matches!(
        check_read(&mut client, 0, 1),
        Err(ClientError::Interrupted)
    ));
}

#[test]
fn prefetched_pages_are_claimed_in_any_order() {
    let (_servers, mut client) =
        start_nodes(|_, _, connection| serve_requests(connection, answer_read));
    for block in 0..200 {
        client.prefetch_pages(create_range(block, 1), AT);
    }
    for block in (0..200).rev() {
        check_read(&mut client, block, 1).unwrap();
    }
}

#[test]
fn prefetches_go_to_other_replicas_only_while_the_first_has_a_backlog() {
    let (release, released) = crossbeam_channel::unbounded::<()>();
    let (report_request, requests) = crossbeam_channel::unbounded();
    let (_servers, mut client) = start_nodes(move |node, _, connection| {
        released.recv().unwrap_err();
        serve_requests(connection, |request| {
            if let Request::ReadPages { range, .. } = request {
                report_request.send((range.first_block.0, node)).unwrap();
            }
            answer_read(request)
        })
    });
    for block in 0..30 {
        client.prefetch_pages(create_range(block, 1), AT);
    }
    drop(release);
    let mut requests = Vec::from_iter(requests.iter().take(30));
    requests.sort_unstable();
    assert_eq!(requests[..2], [(0, 0), (1, 0)]);
    for node in 0..3 {
        let request_count = requests.iter().filter(|request| request.1 == node).count();
        assert!((9..=11).contains(&request_count), "{requests:?}");
    }
    (0..30).for_each(|block| check_read(&mut client, block, 1).unwrap());
}

#[test]
fn read_follows_an_extent_to_a_holder_that_has_it() {
    let extent = create_extent();
    let (_servers, mut client) = start_nodes(move |node, _, connection| {
        serve_requests(connection, |request| match request {
            Request::ReadPages { range, .. } => {
                let run = PageRun::InExtent {
                    extent: extent.clone(),
                    block_count: range.block_count,
                };
                Ok(Response::Pages {
                    lsn: Lsn(5),
                    runs: vec![run],
                })
            }
            Request::ReadExtent {
                first_block,
                block_count,
                ..
            } if node == 2 => Ok(Response::ExtentPages(
                create_images(first_block, block_count).collect(),
            )),
            _ => Err(StoreError::ExtentNotFound(extent.id)),
        });
    });
    check_read(&mut client, 10, 300).unwrap();
    check_read(&mut client, 4, 1).unwrap();
}

#[test]
fn listed_extent_is_requested_before_the_replica_answers_and_logged_pages_win() {
    const LOGGED_BLOCK: u32 = 601;
    let mut extents = [create_extent(), create_extent()];
    (extents[1].id.sequence, extents[1].first_block) = (1, BlockNumber(512));
    let (holder_read, holder_reads) = crossbeam_channel::unbounded();
    let unclaimed_reads = holder_reads.clone();
    let (_servers, mut client) = start_nodes(move |node, _, connection| {
        serve_requests(connection, |request| match request {
            Request::ListExtents { .. } => Ok(Response::Extents(extents.to_vec())),
            Request::ReadPages { range, .. } if node == 0 => {
                if range.first_block.0 >= 512 {
                    assert_eq!(holder_reads.recv_timeout(TIMEOUT), Ok(range.block_count));
                }
                let images = create_images(range.first_block, range.block_count);
                let to_run = |(block, image)| match block {
                    LOGGED_BLOCK => PageRun::Image(image),
                    _ => PageRun::InExtent {
                        extent: extents[block as usize / 512].clone(),
                        block_count: 1,
                    },
                };
                let runs = (range.first_block.0..).zip(images).map(to_run).collect();
                Ok(Response::Pages { lsn: Lsn(5), runs })
            }
            Request::ReadExtent {
                first_block,
                block_count,
                ..
            } => {
                if first_block.0 >= 512 {
                    holder_read.send(block_count).unwrap();
                }
                let images = (first_block.0..).zip(create_images(first_block, block_count));
                let to_old_image = |(block, image)| match block {
                    LOGGED_BLOCK => PageImage::new(vec![9; PAGE_SIZE].into()),
                    _ => image,
                };
                Ok(Response::ExtentPages(images.map(to_old_image).collect()))
            }
            _ => Err(StoreError::NotLeader {
                leader: Some(StoreNodeId(0)),
            }),
        });
    });
    // The replica answers in order, so the listing has arrived when the second read returns.
    check_read(&mut client, 0, 1).unwrap();
    check_read(&mut client, 1, 1).unwrap();
    check_read(&mut client, 600, 3).unwrap();
    assert!(unclaimed_reads.is_empty());
    check_read(&mut client, LOGGED_BLOCK, 1).unwrap();
}

#[test]
fn reclaimed_extent_named_by_a_lagging_replica_is_reported_as_reclaimed_history() {
    let expected_error = StoreError::HistoryReclaimed {
        lsn: Lsn(5),
        horizon_lsn: Lsn(9),
    };
    let (extent, leader_error) = (create_extent(), expected_error.clone());
    let (_servers, mut client) = start_nodes(move |node, _, connection| {
        serve_requests(connection, |request| match (request, node) {
            (Request::ReadPages { .. }, 2) => Err(leader_error.clone()),
            (Request::ReadPages { range, .. }, _) => Ok(Response::Pages {
                lsn: Lsn(5),
                runs: vec![PageRun::InExtent {
                    extent: extent.clone(),
                    block_count: range.block_count,
                }],
            }),
            (Request::LookupRelation { .. }, 2) => Ok(Response::Relation {
                lsn: Lsn(9),
                info: None,
            }),
            (Request::LookupRelation { .. }, _) => Err(StoreError::NotLeader {
                leader: Some(StoreNodeId(2)),
            }),
            _ => Err(StoreError::ExtentNotFound(extent.id)),
        });
    });
    let result = check_read(&mut client, 4, 1);
    assert!(
        matches!(&result, Err(ClientError::Store(error)) if *error == expected_error),
        "{result:?}"
    );
}

#[test]
fn appender_resends_unacknowledged_batches_to_the_new_leader() {
    let leader = AtomicU32::new(0);
    let received = Arc::new(Mutex::new(Vec::new()));
    let log = received.clone();
    let (_servers, client) = start_nodes(move |node, channel, mut connection| {
        if channel == Channel::Foreground {
            return serve_requests(connection, |_| match leader.load(SeqCst) {
                leader if leader == node => Ok(Response::Relation {
                    lsn: Lsn(0),
                    info: None,
                }),
                leader => Err(StoreError::NotLeader {
                    leader: Some(StoreNodeId(leader)),
                }),
            });
        }
        while let Ok(request) = connection.receive::<AppendRequest>(Instant::now() + TIMEOUT) {
            let log_end = request.start.add_records(&request.records);
            log.lock().push((node, log_end.lsn.0));
            if (node, log_end.lsn) == (0, Lsn(12)) {
                return leader.store(2, SeqCst);
            }
            connection.enqueue::<AppendResponse>(&Ok(log_end)).unwrap();
        }
    });
    let records = vec![Record::DropRelation { relation: RELATION }];
    let mut appender = LogAppender::new(&client, WRITER, Lsn(10));
    assert_eq!(
        appender.append_records(records.clone(), TIMEOUT).unwrap(),
        Lsn(11)
    );
    appender.submit_records(records.clone());
    assert_eq!(appender.append_records(records, TIMEOUT).unwrap(), Lsn(13));
    assert_eq!(*received.lock(), [(0, 11), (0, 12), (2, 12), (2, 13)]);
    assert_eq!(appender.get_in_flight_bytes(), 0);
}

#[test]
fn appender_outlives_a_leader_that_refuses_new_connections() {
    let leader = AtomicU32::new(0);
    let (_servers, mut client) = start_nodes(move |node, channel, mut connection| {
        if channel == Channel::Foreground {
            return serve_requests(connection, |request| match (request, leader.load(SeqCst)) {
                (Request::TakeOverLeadership { .. }, _) => {
                    let _ = leader.compare_exchange(0, node, SeqCst, SeqCst);
                    Ok(Response::Done)
                }
                (_, leader) if leader == node => Ok(Response::Relation {
                    lsn: Lsn(0),
                    info: None,
                }),
                (_, leader) => Err(StoreError::NotLeader {
                    leader: Some(StoreNodeId(leader)),
                }),
            });
        }
        while let Ok(request) = connection.receive::<AppendRequest>(Instant::now() + TIMEOUT) {
            let log_end = request.start.add_records(&request.records);
            (connection.enqueue::<AppendResponse>(&Ok(log_end))).unwrap();
        }
    });
    // The first connection to node 0 is the appender's lookup. Node 1 refuses the later ones.
    let mut map = client.poll_cluster_map().clone();
    let addresses = [0, 1].map(|index| map.members[index].address.clone());
    let resolved_count = AtomicU32::new(0);
    map.members[0].address = "store-0:1".to_owned();
    map.version += 1;
    client.update_cluster_map(&map);
    client.set_name_resolver(SequenceResolver(addresses, resolved_count));
    let mut appender = LogAppender::new(&client, WRITER, Lsn(10));
    let records = vec![Record::DropRelation { relation: RELATION }];
    assert_eq!(appender.append_records(records, TIMEOUT).unwrap(), Lsn(11));
    assert_ne!(appender.get_leader(), Some(StoreNodeId(0)));
}

/// Resolves any name to the first address once, and to the second from then on.
#[derive(Debug)]
struct SequenceResolver([String; 2], AtomicU32);

impl pagestage_transport::NameResolver for SequenceResolver {
    fn resolve_address(&self, _: &str) -> std::io::Result<std::net::SocketAddr> {
        let index = self.1.swap(1, SeqCst) as usize;
        Ok(self.0[index].parse().unwrap())
    }
}

#[test]
fn client_announces_each_change_of_read_pacing_once() {
    let changes = Arc::new(Mutex::new(Vec::new()));
    let recorded_changes = changes.clone();
    let (_servers, mut client) = start_nodes(move |node, _, connection| {
        serve_requests(connection, |request| match request {
            Request::SetReadPacing(is_paced) if node == 1 => {
                recorded_changes.lock().push(is_paced);
                Ok(Response::Done)
            }
            request if node == 1 => answer_read(request),
            request => answer_corrupt_read(request),
        })
    });
    for is_paced in [false, true, true, false, false] {
        client.set_read_pacing(is_paced);
        check_read(&mut client, 0, 256).unwrap();
    }
    assert_eq!(*changes.lock(), [true, false]);
}

/// Only node 2, the leader, knows that the extent has left `former_holders`.
fn start_nodes_with_moved_extent(former_holders: &[u32]) -> (Vec<Server>, StoreClient) {
    const LEADER: u32 = 2;
    let extent = ExtentDescriptor {
        holders: former_holders.iter().copied().map(StoreNodeId).collect(),
        ..create_extent()
    };
    start_nodes(move |node, _, connection| {
        serve_requests(connection, |request| match (request, node) {
            (request @ Request::ReadPages { .. }, LEADER) => answer_read(request),
            (Request::ReadPages { range, .. }, _) => Ok(Response::Pages {
                lsn: Lsn(5),
                runs: vec![PageRun::InExtent {
                    extent: extent.clone(),
                    block_count: range.block_count,
                }],
            }),
            (Request::LookupRelation { .. }, LEADER) => Ok(Response::Relation {
                lsn: Lsn(9),
                info: None,
            }),
            (Request::LookupRelation { .. }, _) => Err(StoreError::NotLeader {
                leader: Some(StoreNodeId(LEADER)),
            }),
            _ => Err(StoreError::ExtentNotFound(extent.id)),
        });
    })
}

#[test]
fn stopped_former_holder_named_by_a_lagging_replica_does_not_fail_the_read() {
    let (mut servers, mut client) = start_nodes_with_moved_extent(&[0, 1]);
    servers.remove(1);
    check_read(&mut client, 4, 1).unwrap();
}

#[test]
fn foreign_node_at_the_address_of_a_former_holder_does_not_fail_the_read() {
    for former_holders in [&[0, 1][..], &[1]] {
        let (mut servers, mut client) = start_nodes_with_moved_extent(former_holders);
        let _foreign_node = replace_with_foreign_node(servers.remove(1));
        check_read(&mut client, 4, 1).unwrap();
    }
}

#[test]
fn leader_is_asked_again_after_a_foreign_node_has_left_its_address() {
    let (redirect_sender, redirects) = crossbeam_channel::unbounded();
    let (mut servers, mut client) = start_nodes(move |_, _, connection| {
        serve_requests(connection, |_| {
            let _ = redirect_sender.send(());
            Err(StoreError::NotLeader {
                leader: Some(StoreNodeId(0)),
            })
        });
    });
    let foreign_node = replace_with_foreign_node(servers.remove(0));
    client.set_timeout(Some(TIMEOUT));
    let reader = thread::spawn(move || check_read(&mut client, 0, 1));
    // These redirects take several retry delays, so the client has met the foreign node.
    assert_eq!(redirects.iter().take(100).count(), 100);
    let address = foreign_node.local_address();
    drop(foreign_node);
    let mut leader = bind_node(ClusterId(1), StoreNodeId(0), address);
    (leader.start(|connection, _| serve_requests(connection, answer_read))).unwrap();
    reader.join().unwrap().unwrap();
}

#[test]
fn request_fails_without_a_timeout_if_every_node_is_foreign() {
    let (servers, mut client) = start_nodes(|_, _, connection| ignore_requests(connection));
    let _foreign_nodes = Vec::from_iter(servers.into_iter().map(replace_with_foreign_node));
    client.set_timeout(Some(TIMEOUT));
    let result = check_read(&mut client, 0, 1);
    assert!(
        matches!(result, Err(ClientError::Transport { .. })),
        "{result:?}"
    );
}

#[test]
fn connection_to_a_replaced_machine_that_knows_no_leader_is_reopened() {
    let connection_count = AtomicU32::new(0);
    let (_servers, mut client) = start_nodes(move |node, _, connection| {
        let is_replaced = node == 0 && connection_count.fetch_add(1, SeqCst) == 0;
        serve_requests(connection, |request| match node {
            0 if !is_replaced => answer_read(request),
            _ => Err(StoreError::NotLeader {
                leader: (node != 0).then_some(StoreNodeId(0)),
            }),
        });
    });
    check_read(&mut client, 0, 1).unwrap();
}

#[test]
fn read_asks_another_replica_while_a_slow_response_is_arriving() {
    const BLOCK_COUNT: u32 = 64;
    let (servers, _) = start_nodes(|_, _, connection| serve_requests(connection, answer_read));
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (slow_address, destination) = (listener.local_addr().unwrap(), servers[0].local_address());
    let forwarded_bytes = Arc::new(AtomicU32::new(0));
    let counter = forwarded_bytes.clone();
    // Node 0's response takes more than 32 s, without a pause that would start a hedge.
    thread::spawn(move || -> io::Result<()> {
        let (mut client, mut server) = (listener.accept()?.0, TcpStream::connect(destination)?);
        client.set_nodelay(true)?;
        let (mut input, mut output) = (client.try_clone()?, server.try_clone()?);
        thread::spawn(move || io::copy(&mut input, &mut output));
        let mut buffer = [0; 16];
        while let byte_count @ 1.. = server.read(&mut buffer)? {
            counter.fetch_add(byte_count as u32, SeqCst);
            client.write_all(&buffer[..byte_count])?;
            thread::sleep(Duration::from_millis(1));
        }
        Ok(())
    });
    let addresses =
        [(0, slow_address), (1, servers[1].local_address())].map(|(id, address)| StoreAddress {
            id: StoreNodeId(id),
            address: address.to_string(),
        });
    let mut client = StoreClient::new(&ClientConfig::new(ClusterId(1), addresses.into())).unwrap();
    check_read(&mut client, 0, BLOCK_COUNT).unwrap();
    let byte_count = forwarded_bytes.load(SeqCst);
    assert!(byte_count < BLOCK_COUNT * PAGE_SIZE as u32, "{byte_count}");
}

#[test]
fn redirects_to_a_node_before_and_after_another_leader_cause_no_takeover() {
    let (has_restarted, takeover_count) = (
        Arc::new(AtomicBool::new(false)),
        Arc::new(AtomicU32::new(0)),
    );
    let (restart_flag, takeovers) = (has_restarted.clone(), takeover_count.clone());
    let lookup_count = AtomicU32::new(0);
    // Node 2 leads and dies, node 1 replaces it, and node 2 leads again after its restart.
    let (_servers, mut client) = start_nodes(move |node, _, connection| {
        if node == 2 && !restart_flag.load(SeqCst) {
            return;
        }
        serve_requests(connection, |request| {
            if let Request::TakeOverLeadership { .. } = request {
                takeovers.fetch_add(1, SeqCst);
                return Ok(Response::Done);
            }
            let is_first_lookup = lookup_count.fetch_add(1, SeqCst) == 0;
            let leader = if is_first_lookup || restart_flag.load(SeqCst) {
                2
            } else {
                1
            };
            if node == leader {
                return Ok(Response::Relation {
                    lsn: Lsn(0),
                    info: None,
                });
            }
            Err(StoreError::NotLeader {
                leader: Some(StoreNodeId(leader)),
            })
        });
    });
    client.set_leader_hint(DATABASE, StoreNodeId(1));
    assert_eq!(client.find_leader(DATABASE).unwrap(), StoreNodeId(1));
    // This exceeds the client's takeover delay.
    thread::sleep(Duration::from_millis(2100));
    has_restarted.store(true, SeqCst);
    assert_eq!(client.find_leader(DATABASE).unwrap(), StoreNodeId(2));
    // Node 1 answers in order, so it has then received any request for a takeover.
    let route = pagestage_client::Route::Nodes(&[StoreNodeId(1)]);
    client.send_request(route, &Request::GetClusterMap).unwrap();
    assert_eq!(takeover_count.load(SeqCst), 0);
}
