//! Transfers that take longer than every timeout, while their bytes keep arriving.

use std::io::{self, Read, Write};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::thread;
use std::time::Duration;

use pagestage_proto::Fork;

use super::cluster::*;

/// An extent of [`EXTENT_PAGES`] has at least 28 KiB, and takes more than 11 s at this rate.
const BYTES_PER_STEP: usize = 256;
const STEP_INTERVAL: Duration = Duration::from_millis(100);

fn forward_slowly(mut input: &TcpStream, mut output: &TcpStream) -> io::Result<()> {
    let mut buffer = [0; BYTES_PER_STEP];
    while let byte_count @ 1.. = input.read(&mut buffer)? {
        output.write_all(&buffer[..byte_count])?;
        thread::sleep(STEP_INTERVAL);
    }
    output.shutdown(Shutdown::Write)
}

/// Makes later connections to node 0 go through a slow proxy.
fn insert_slow_proxy(cluster: &TestCluster) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let map = &mut cluster.log.lock().map;
    let proxy_address = listener.local_addr().unwrap().to_string();
    let node_address = std::mem::replace(&mut map.members[0].address, proxy_address);
    map.version += 1;
    thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let Ok(server) = TcpStream::connect(&node_address) else {
                return;
            };
            thread::spawn(move || {
                thread::scope(|scope| {
                    scope.spawn(|| forward_slowly(&client, &server));
                    forward_slowly(&server, &client)
                })
            });
        }
    });
}

#[test]
fn upload_on_a_slow_link_outlasts_the_credit_and_acknowledgement_timeouts() {
    let cluster = TestCluster::start_with_config(1, |config| {
        config.credit_timeout = Duration::from_secs(8);
    });
    insert_slow_proxy(&cluster);
    let (mut uploader, _) = cluster.create_uploader();
    let upload = thread::spawn(move || {
        let result = uploader.upload_pass(&[(Fork::MAIN, 0..EXTENT_PAGES)], &GeneratedPages(0));
        result.map(|()| uploader.get_extents())
    });
    wait_until(|| upload.is_finished());
    assert!(cluster.has_copies(&upload.join().unwrap().unwrap(), 1));
    assert_eq!(cluster.get_store(0).node.metrics.expired_credits.get(), 0);
}

#[test]
fn repair_on_a_slow_link_outlasts_the_fetch_timeout_and_fetches_once() {
    let mut cluster = TestCluster::start(1);
    cluster.commit_build(&cluster.upload_pages(EXTENT_PAGES));
    insert_slow_proxy(&cluster);
    cluster.add_node();
    wait_until(|| cluster.has_copies(&cluster.get_committed_extents(), 2));
    assert_eq!(cluster.get_store(1).node.metrics.repaired_extents.get(), 1);
}
