//! Seeded sequences of restarts, disk rollbacks and drains under write load.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;

use pagestage_proto::admin::AdminRequest;
use pagestage_proto::{DatabaseId, StoreNodeId};
use pagestage_store::testing::{TestCluster, wait_until};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::harness::*;

const NODES: [usize; 4] = [0, 1, 2, 3];
const DATABASE_COUNT: u32 = 3;
const FAULT_COUNT: usize = 12;
/// Linearizable reads after each append. They also limit the volume of data.
const READS_PER_APPEND: usize = 50;

#[derive(Debug, Clone, Copy)]
enum Fault {
    Restart,
    GracefulRestart,
    EmptyDisk,
    OldDisk,
    RestartAllWithOldDisk,
    Drain,
}

const FAULTS: [Fault; 6] = [
    Fault::Restart,
    Fault::GracefulRestart,
    Fault::EmptyDisk,
    Fault::OldDisk,
    Fault::RestartAllWithOldDisk,
    Fault::Drain,
];

/// Exchanges a stopped node's directory with the one from its previous rollback, if any.
fn roll_back_disk(cluster: &mut TestCluster, node: usize) {
    let current = cluster.get_config_mut(node).data_directory.clone();
    let (previous, temporary) = (
        current.with_extension("previous"),
        current.with_extension("temporary"),
    );
    fs::create_dir_all(&previous).unwrap();
    for (source, destination) in [
        (&current, &temporary),
        (&previous, &current),
        (&temporary, &previous),
    ] {
        fs::rename(source, destination).unwrap();
    }
}

fn inject_fault(cluster: &mut TestCluster, fault: Fault, node: usize) {
    match fault {
        Fault::Restart => cluster.stop_node(node),
        Fault::GracefulRestart => cluster.take_node(node).shutdown(),
        Fault::EmptyDisk => {
            cluster.stop_node(node);
            fs::remove_dir_all(&cluster.get_config_mut(node).data_directory).unwrap();
        }
        Fault::OldDisk => {
            cluster.stop_node(node);
            roll_back_disk(cluster, node);
        }
        Fault::RestartAllWithOldDisk => {
            NODES.into_iter().for_each(|node| cluster.stop_node(node));
            roll_back_disk(cluster, node);
            return NODES.into_iter().for_each(|node| cluster.start_node(node));
        }
        Fault::Drain => {
            send_admin_request(
                cluster,
                0,
                AdminRequest::DrainNode(StoreNodeId(node as u32)),
            )
            .unwrap();
            wait_until(|| {
                let statuses = Vec::from(NODES.map(|node| cluster.get_node(node).get_status()));
                if statuses[node].is_drained {
                    Ok(())
                } else {
                    Err(statuses)
                }
            });
            send_admin_request(
                cluster,
                0,
                AdminRequest::AddNode(cluster.list_addresses().swap_remove(node)),
            )
            .unwrap();
            return;
        }
    }
    cluster.start_node(node);
}

#[test]
fn acknowledged_pages_survive_random_faults() {
    let seed = std::env::var("PAGESTAGE_TEST_SEED").map_or(1, |seed| seed.parse().unwrap());
    let mut cluster = TestCluster::start_with_config(NODES.len(), use_small_log);
    let mut writers: Vec<_> = (0..DATABASE_COUNT)
        .map(|index| Writer::attach(&cluster, DatabaseId(index)))
        .collect();
    let is_finished = AtomicBool::new(false);
    thread::scope(|scope| {
        for writer in &mut writers {
            scope.spawn(|| {
                while !is_finished.load(Ordering::Relaxed) {
                    let acknowledged_lsn = writer.append_pages(2);
                    for _ in 0..READS_PER_APPEND {
                        assert_eq!(
                            writer.client.get_latest_lsn(writer.database).unwrap(),
                            acknowledged_lsn
                        );
                    }
                }
            });
        }
        let injector = scope.spawn(|| {
            let mut random = StdRng::seed_from_u64(seed);
            for _ in 0..FAULT_COUNT {
                wait_for_full_replication(&cluster, &NODES);
                let (fault, node) = (
                    FAULTS[random.random_range(..FAULTS.len())],
                    random.random_range(..NODES.len()),
                );
                println!("seed {seed}: {fault:?} on node {node}");
                inject_fault(&mut cluster, fault, node);
            }
        });
        let result = injector.join();
        is_finished.store(true, Ordering::Relaxed);
        result.unwrap();
    });

    // Draining one node leaves only one possible placement, so no replica moves during the check.
    send_admin_request(&cluster, 0, AdminRequest::DrainNode(StoreNodeId(3))).unwrap();
    wait_for_full_replication(&cluster, &NODES[..3]);
    writers
        .iter_mut()
        .for_each(|writer| writer.verify_replicas(0..3));
}
