//! A node at its limits of connections and threads (R17).

use std::thread;

use pagestage_client::StoreClient;
use pagestage_proto::{BlockNumber, Fork, PAGE_SIZE, PageRange, ReadPoint, RelationId};
use pagestage_store::testing::TestCluster;

use crate::harness::*;

const BLOCK_COUNT: u32 = 16;

fn verify_page(client: &mut StoreClient, relation: RelationId, at: ReadPoint, block: u32) {
    let range = PageRange {
        database: DATABASE,
        relation,
        fork: Fork::MAIN,
        first_block: BlockNumber(block % BLOCK_COUNT),
        block_count: 1,
    };
    let mut page = vec![0; PAGE_SIZE];
    client.read_pages(range, at, &mut page).unwrap();
    assert!(page == build_page(DATABASE, block % BLOCK_COUNT));
}

#[test]
fn idle_clients_above_max_connections_block_no_read_and_reconnect() {
    let cluster = TestCluster::start_with_config(1, |config| config.max_connections = 32);
    let mut writer = Writer::attach(&cluster, DATABASE);
    writer.append_pages(BLOCK_COUNT);
    assert!(!cluster.get_node(0).get_status().connections.is_full);

    let mut clients = Vec::from_iter((0..100).map(|_| create_client(&cluster)));
    for round in 0..3 {
        for client in &mut clients {
            verify_page(client, writer.relation, ReadPoint::Latest, round);
        }
        writer.append_pages(1);
    }
    let status = cluster.get_node(0).get_status().connections;
    assert!(status.is_full && status.open_count <= 32, "{status:?}");
    assert!(status.replaced_count >= 3 * (100 - 32), "{status:?}");
}

#[test]
fn reads_and_writes_at_both_limits_survive_restarts() {
    let mut cluster = TestCluster::start_with_config(3, |config| {
        config.max_connections = 32;
        config.max_request_threads = 2;
    });
    let mut writer = Writer::attach(&cluster, DATABASE);
    let (lsn, relation) = (writer.append_pages(BLOCK_COUNT), writer.relation);
    wait_for_full_replication(&cluster, &[0, 1, 2]);
    let mut clients = Vec::from_iter((0..120).map(|_| create_client(&cluster)));
    for node in 0..3 {
        thread::scope(|scope| {
            for clients in clients.chunks_mut(15) {
                scope.spawn(move || {
                    for block in 0..10 {
                        let at = [ReadPoint::Latest, ReadPoint::At(lsn)][block as usize % 2];
                        (clients.iter_mut())
                            .for_each(|client| verify_page(client, relation, at, block));
                    }
                });
            }
            cluster.stop_node(node);
            writer.append_pages(1);
            cluster.start_node(node);
            wait_for_full_replication(&cluster, &[0, 1, 2]);
        });
    }
    writer.verify_replicas(0..3);
}
