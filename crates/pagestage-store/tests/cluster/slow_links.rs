//! Links with a low bandwidth or a long round trip.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use pagestage_proto::*;
use pagestage_store::testing::TestCluster;

use crate::harness::*;

/// These pages take 6.4 s on the link of [`start_throttled_cluster`].
const PAGE_COUNT: usize = 64;

/// Forwards at most `chunk_bytes` per `delay` in each direction of each connection. Returns the
/// proxy's address and its count of forwarded bytes.
fn start_proxy(
    destination: SocketAddr,
    chunk_bytes: usize,
    delay: Duration,
) -> (String, Arc<AtomicUsize>) {
    let listener = TcpListener::bind((destination.ip(), 0)).unwrap();
    let address = listener.local_addr().unwrap().to_string();
    let forwarded_bytes = Arc::new(AtomicUsize::new(0));
    let counter = forwarded_bytes.clone();
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(destination) else {
                continue;
            };
            let clones = (server.try_clone().unwrap(), client.try_clone().unwrap());
            for (mut input, mut output) in [(client, server), clones] {
                let counter = counter.clone();
                thread::spawn(move || {
                    let mut buffer = vec![0; chunk_bytes];
                    while let Ok(byte_count @ 1..) = input.read(&mut buffer) {
                        thread::sleep(delay);
                        counter.fetch_add(byte_count, Ordering::SeqCst);
                        if output.write_all(&buffer[..byte_count]).is_err() {
                            break;
                        }
                    }
                    let _ = output.shutdown(Shutdown::Both);
                });
            }
        }
    });
    (address, forwarded_bytes)
}

/// Returns a cluster of one node whose address in the cluster map is that of a slow proxy.
fn start_throttled_cluster() -> (TestCluster, Arc<AtomicUsize>) {
    let mut cluster = TestCluster::start(1);
    cluster.stop_node(0);
    let config = cluster.get_config_mut(0);
    let (address, forwarded_bytes) =
        start_proxy(config.listen_address, PAGE_SIZE, Duration::from_millis(100));
    config.members[0].address = address;
    config.data_directory.set_extension("throttled");
    cluster.start_node(0);
    cluster.get_node(0).request_bootstrap();
    cluster.wait_until_ready();
    (cluster, forwarded_bytes)
}

/// Returns incompressible pages, and the record that writes them.
fn build_random_write(relation: RelationId) -> (Vec<u8>, Record) {
    let pages = Vec::from_iter(rand::random_iter::<u8>().take(PAGE_COUNT * PAGE_SIZE));
    let images = (pages.chunks(PAGE_SIZE)).map(|page| PageImage::new(page.to_vec().into()));
    let record = Record::WritePages {
        relation,
        fork: Fork::MAIN,
        first_block: BlockNumber(0),
        images: images.collect(),
    };
    (pages, record)
}

#[test]
fn transfers_that_outlast_their_silence_timeouts_complete() {
    let (cluster, forwarded_bytes) = start_throttled_cluster();
    let mut writer = Writer::attach(&cluster, DATABASE);
    let (expected, record) = build_random_write(writer.relation);
    let at = ReadPoint::At(writer.append_records(vec![record]));
    assert!(forwarded_bytes.swap(0, Ordering::SeqCst) > expected.len());

    // A response that is still arriving is not requested again.
    let mut client = writer.client.clone();
    client.set_timeout(Some(Duration::from_secs(5)));
    let range = PageRange {
        database: DATABASE,
        relation: writer.relation,
        fork: Fork::MAIN,
        first_block: BlockNumber(0),
        block_count: PAGE_COUNT as u32,
    };
    let mut pages = vec![0; expected.len()];
    client
        .read_from_replica(StoreNodeId(0), range, at, &mut pages)
        .unwrap();
    assert!(pages == expected);
    let byte_count = forwarded_bytes.load(Ordering::SeqCst);
    assert!(
        (pages.len()..pages.len() * 5 / 4).contains(&byte_count),
        "{byte_count}"
    );
}

#[test]
fn a_founder_with_a_long_round_trip_creates_its_replica() {
    let mut cluster = TestCluster::start(3);
    cluster.stop_node(2);
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(1);
    for node in [0, 1] {
        let destination = cluster.get_node(node).local_address();
        cluster.get_config_mut(2).members[node].address =
            start_proxy(destination, 1 << 20, Duration::from_millis(210)).0;
    }
    cluster.start_node(2);
    wait_for_replica(&cluster, 2, GROUP, |replica| {
        replica.applied_index >= writer.count_records()
    });
}
