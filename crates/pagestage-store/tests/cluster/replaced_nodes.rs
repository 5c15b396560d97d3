//! Two processes with one node id, and connections that lead nowhere.

use std::io::{Read, Write};
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread;
use std::time::Duration;

use pagestage_client::{ClientError, Route};
use pagestage_proto::admin::{AdminRequest, GroupId, ReplicaRole};
use pagestage_proto::{DatabaseId, Epoch, Request, StoreNodeId, WriterId};
use pagestage_store::testing::{TestCluster, wait_until};
use pagestage_store::{StoreConfig, StoreNode};

use crate::harness::*;

/// Forwards connections to a node.
struct Proxy {
    address: SocketAddr,
    /// Connections that were accepted at a lower value stay open and discard all data.
    generation: Arc<AtomicUsize>,
}

impl Proxy {
    /// Forwards each connection after `connect_delay`.
    fn start(destination: SocketAddr, connect_delay: Duration) -> Self {
        let listener = TcpListener::bind((destination.ip(), 0)).unwrap();
        let proxy = Self {
            address: listener.local_addr().unwrap(),
            generation: Arc::default(),
        };
        let generation = proxy.generation.clone();
        thread::spawn(move || {
            for client in listener.incoming().flatten() {
                if let Ok(server) = TcpStream::connect(destination) {
                    let clones = (server.try_clone().unwrap(), client.try_clone().unwrap());
                    for (input, output) in [(client, server), clones] {
                        let generation = generation.clone();
                        thread::spawn(move || {
                            thread::sleep(connect_delay);
                            forward_stream(input, output, &generation)
                        });
                    }
                }
            }
        });
        proxy
    }

    fn freeze_connections(&self) {
        self.generation.fetch_add(1, Ordering::SeqCst);
    }
}

fn forward_stream(mut input: TcpStream, mut output: TcpStream, generation: &AtomicUsize) {
    let first_generation = generation.load(Ordering::SeqCst);
    let is_frozen = || generation.load(Ordering::SeqCst) != first_generation;
    let mut buffer = vec![0; 1 << 16];
    while let Ok(byte_count @ 1..) = input.read(&mut buffer) {
        if !is_frozen() && output.write_all(&buffer[..byte_count]).is_err() {
            break;
        }
    }
    if !is_frozen() {
        let _ = output.shutdown(Shutdown::Both);
    }
}

/// Returns a cluster whose nodes 0 and 2 connect to node 1 through the proxy.
fn start_proxied_cluster() -> (TestCluster, Proxy) {
    let mut cluster = TestCluster::start(3);
    let proxy = Proxy::start(cluster.get_node(1).local_address(), Duration::ZERO);
    for node in [0, 2] {
        cluster.stop_node(node);
        cluster.get_config_mut(node).members[1].address = proxy.address.to_string();
        cluster.start_node(node);
        cluster.wait_until_ready();
    }
    (cluster, proxy)
}

#[test]
fn the_replacement_of_a_frozen_node_receives_messages() {
    let (mut cluster, proxy) = start_proxied_cluster();
    proxy.freeze_connections();
    cluster.stop_node(1);
    cluster.start_node(1);
    cluster.wait_until_ready();
}

#[test]
fn connections_that_deliver_nothing_are_reopened_while_their_receiver_is_heard() {
    let (cluster, proxy) = start_proxied_cluster();
    proxy.freeze_connections();
    // The reports that arrived before the freeze expire.
    thread::sleep(STALL_DURATION);
    wait_until(|| {
        let members = cluster.get_node(1).get_status().members;
        (members.iter().all(|member| member.is_reachable))
            .then_some(())
            .ok_or(members)
    });
}

#[test]
fn a_replaced_process_stops_even_if_its_peer_never_heard_the_replacement() {
    let mut cluster = TestCluster::start(3);
    let mut config = cluster.get_config_mut(1).clone();
    config.data_directory.set_extension("replacement");
    config.listen_address.set_port(0);
    // Nothing accepts connections here, so the replacement reaches only node 0.
    let listener = TcpListener::bind(config.listen_address).unwrap();
    config.members[2].address = listener.local_addr().unwrap().to_string();

    cluster.stop_node(0);
    let replacement = StoreNode::start(config).unwrap();
    cluster.get_config_mut(0).members[1].address = replacement.local_address().to_string();
    cluster.start_node(0);
    let failure = wait_until(|| cluster.get_node(1).get_failure().ok_or("it is running"));
    assert!(failure.contains("replaced"), "{failure}");
    wait_until(|| replacement.check_readiness());
    wait_for_replica(&cluster, 2, GroupId::Metadata, |replica| {
        replica.leader.is_some()
    });
}

/// Node 1 keeps running, and is cut off while its peers and its replacement use other ports.
#[test]
fn a_replaced_process_stops_even_if_all_peers_restart_without_the_replacement() {
    const PEERS: [usize; 2] = [0, 2];
    let mut cluster = TestCluster::start(3);
    let original_configs = [0, 1, 2].map(|node| cluster.get_config_mut(node).clone());
    let host = original_configs[0].listen_address.ip();
    let listeners = [0, 1, 2].map(|_| TcpListener::bind((host, 0)).unwrap());
    let addresses = listeners.map(|listener| listener.local_addr().unwrap());
    let mut configs = original_configs.clone();
    for (config, address) in configs.iter_mut().zip(addresses) {
        config.listen_address = address;
        (config.members.iter_mut().zip(addresses))
            .for_each(|(member, address)| member.address = address.to_string());
    }
    let restart_peers = |cluster: &mut TestCluster, configs: &[StoreConfig]| {
        PEERS.into_iter().for_each(|node| cluster.stop_node(node));
        for node in PEERS {
            cluster.get_config_mut(node).clone_from(&configs[node]);
            cluster.start_node(node);
        }
    };

    restart_peers(&mut cluster, &configs);
    configs[1].data_directory.set_extension("replacement");
    let replacement = StoreNode::start(configs[1].clone()).unwrap();
    wait_until(|| replacement.check_readiness());
    drop(replacement);
    assert_eq!(cluster.get_node(1).get_failure(), None);

    restart_peers(&mut cluster, &original_configs);
    let failure = wait_until(|| cluster.get_node(1).get_failure().ok_or("it is running"));
    assert!(failure.contains("replaced"), "{failure}");
}

#[test]
fn a_new_process_stays_quarantined_until_a_peer_has_saved_its_start_time() {
    let mut cluster = TestCluster::start(3);
    // Directories in place of both files fail each save.
    let paths = [0, 2].map(|node| {
        let directory = &cluster.get_config_mut(node).data_directory;
        ["start-times.0", "start-times.1"].map(|name| directory.join(name))
    });
    for path in paths.as_flattened() {
        wait_until(|| std::fs::remove_file(path).and_then(|()| std::fs::create_dir(path)));
    }
    cluster.stop_node(1);
    cluster.start_node(1);
    let status = wait_for_replica(&cluster, 1, GroupId::Metadata, |replica| {
        replica.role != ReplicaRole::Quarantined || replica.missing_peers == [0, 2].map(StoreNodeId)
    });
    assert_eq!(status.role, ReplicaRole::Quarantined);
    thread::sleep(STALL_DURATION);
    let status = wait_for_replica(&cluster, 1, GroupId::Metadata, |_| true);
    assert_eq!(status.role, ReplicaRole::Quarantined);

    for path in &paths[1] {
        std::fs::remove_dir(path).unwrap();
    }
    cluster.wait_until_ready();
}

#[test]
fn a_running_node_on_a_slow_link_is_not_removed_for_lack_of_reports() {
    let mut cluster = TestCluster::start(3);
    let mut member = cluster.start_new_node(|_| {});
    // Nothing accepts connections here, so no report of the new node arrives.
    cluster.stop_node(3);
    let config = cluster.get_config_mut(3);
    let listener = TcpListener::bind((config.listen_address.ip(), 0)).unwrap();
    let silent_address = listener.local_addr().unwrap().to_string();
    (config.members.iter_mut()).for_each(|member| member.address.clone_from(&silent_address));
    cluster.start_node(3);
    let proxy = Proxy::start(
        cluster.get_node(3).local_address(),
        Duration::from_millis(300),
    );
    member.address = proxy.address.to_string();
    send_admin_request(&cluster, 0, AdminRequest::AddNode(member)).unwrap();
    wait_until(|| {
        let member = cluster.get_node(0).get_status().members.remove(3);
        (!member.is_reachable).then_some(()).ok_or(member)
    });

    let mut client = create_client(&cluster);
    client.set_timeout(Some(STALL_DURATION));
    let request = AdminRequest::RemoveNode(StoreNodeId(3));
    let result = client.send_admin_request(Route::Nodes(&[StoreNodeId(0)]), request.clone());
    assert!(
        matches!(result, Err(ClientError::Timeout { .. })),
        "{result:?}"
    );
    assert_eq!(client.fetch_current_cluster_map().unwrap().members.len(), 4);
    cluster.stop_node(3);
    send_admin_request(&cluster, 0, request).unwrap();
}

#[test]
fn a_database_that_is_requested_during_a_clean_restart_beside_a_dead_node_gets_a_leader() {
    // Node 0 leads the metadata group without a quorum for this long.
    let mut cluster = TestCluster::start_with_config(3, |config| {
        config.replication.election_timeout = STALL_DURATION
    });
    wait_for_replica(&cluster, 0, GroupId::Metadata, |replica| {
        replica.role == ReplicaRole::Leader
    });
    cluster.stop_node(2);
    let (mut client, mut node) = (create_client(&cluster), Some(cluster.take_node(1)));
    let (sender, receiver) = std::sync::mpsc::channel();
    // The request for the epoch, which precedes this check, would wait for the restart.
    let shut_down_node = move |_: &mut _| {
        node.take().expect("the check runs once").shutdown();
        sender.send(()).unwrap();
        Ok::<_, ClientError>(())
    };
    let attachment = thread::spawn(move || {
        client.attach_after_check(DATABASE, WriterId(1), |_| false, shut_down_node)
    });
    receiver.recv().unwrap();
    thread::sleep(STALL_DURATION / 6);
    cluster.start_node(1);
    attachment.join().unwrap().unwrap();
}

#[test]
fn a_database_that_a_restarted_node_places_beside_a_dead_node_gets_a_leader() {
    // Reports are a second apart.
    let mut cluster = TestCluster::start_with_config(3, |config| {
        config.replication.election_timeout = STALL_DURATION
    });
    wait_for_replica(&cluster, 0, GroupId::Metadata, |replica| {
        replica.role == ReplicaRole::Leader
    });
    cluster.stop_node(2);
    for database in (0..3).map(DatabaseId) {
        cluster.take_node(1).shutdown();
        cluster.start_node(1);
        let request = Request::Attach {
            database,
            writer: WriterId(1),
            token: 1,
            force: false,
            expected_epoch: Epoch(0),
        };
        let mut client = create_client(&cluster);
        client.set_timeout(Some(STALL_DURATION / 10));
        wait_until(|| {
            // Node 1 places the database, and refuses the attach unless it also becomes the leader.
            let result = client.send_request(Route::Nodes(&[StoreNodeId(1)]), &request);
            let databases = cluster.get_node(1).get_status().databases;
            databases
                .contains(&database)
                .then_some(())
                .ok_or(result.err())
        });
        // A request that has timed out could otherwise start its epoch during the next attach.
        wait_until(|| client.send_request(Route::Leader(database), &request));
        Writer::attach(&cluster, database).append_pages(1);
    }
}
