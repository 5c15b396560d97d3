//! The metrics and health endpoints.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};

use pagestage_cluster::{Node, fetch_health, fetch_metrics};

use crate::harness::{TestCluster, generate_pages, wait_until};

/// Returns the response, which is empty if the node closed the connection.
fn send_request(address: SocketAddr, request: &str) -> String {
    let mut stream = TcpStream::connect(address).unwrap();
    let mut response = String::new();
    let _ = stream
        .write_all(request.as_bytes())
        .and_then(|()| stream.read_to_string(&mut response));
    response
}

#[test]
fn node_is_ready_only_with_its_peers_and_survives_invalid_requests() {
    let cluster = TestCluster::create_with(|_| {});
    let address = cluster.get_monitoring_address(Node::Store(0));
    cluster.spawn_node(Node::Store(0), &[]).unwrap();
    wait_until("the node answers", || fetch_health(address).is_ok());
    assert!(send_request(address, "GET /ready HTTP/1.1\r\n\r\n").starts_with("HTTP/1.1 503"));
    assert!(send_request(address, "GET /other HTTP/1.1\r\n\r\n").starts_with("HTTP/1.1 404"));
    for request in [
        "\0\0\0\0",
        "GET /ready",
        &format!("GET /{} HTTP/1.1\r\n\r\n", "a".repeat(10_000)),
    ] {
        assert_eq!(send_request(address, request), "");
    }
    cluster.up().unwrap();
    wait_until("the node is ready", || {
        send_request(address, "GET /ready?x HTTP/1.1\r\n\r\n").starts_with("HTTP/1.1 200")
    });
}

#[test]
fn alert_rules_and_documentation_name_only_existing_metrics() {
    let cluster = TestCluster::start();
    cluster.import_pages(7, &generate_pages(1, 500));
    let _running_import = cluster.start_import(8, &generate_pages(2, 500));
    let agent_address = SocketAddr::from((pagestage_fault::choose_loopback_address(), 7403));
    let _agent = cluster.spawn_command(&format!(
        "backup run --database 0 --monitoring-address {agent_address} --repository file://{}",
        cluster.get_path("repository").display()
    ));
    wait_until("the agent is ready", || {
        fetch_health(agent_address).is_ok_and(|health| health.ready)
    });
    let addresses =
        [Node::Store(0), Node::Compute(0)].map(|node| cluster.get_monitoring_address(node));
    let metrics = String::from_iter(
        addresses
            .into_iter()
            .chain([agent_address])
            .map(|address| fetch_metrics(address).unwrap()),
    );
    for path in [
        "../../deploy/prometheus/alerts.yml",
        "../../docs/guide/monitoring.md",
    ] {
        let text = std::fs::read_to_string(path).unwrap();
        let names: Vec<&str> = text
            .split(|character: char| !character.is_ascii_alphanumeric() && character != '_')
            .filter(|word| word.starts_with("pagestage_"))
            // Only PostgreSQL exports these. The scenario `test_monitoring.py` checks them.
            .filter(|word| !word.starts_with("pagestage_standby_"))
            .filter(|word| *word != "pagestage_unarchived_wal_bytes")
            .collect();
        assert!(!names.is_empty(), "{path} names no metric");
        for name in names {
            let family = name.trim_end_matches("_total").trim_end_matches("_bucket");
            assert!(
                metrics.contains(&format!("# TYPE {family} ")),
                "{path} names {name}, which no node exports"
            );
        }
    }
}

#[test]
fn export_verify_and_backup_are_background_work() {
    const PAGE_COUNT: u64 = 2048;
    let cluster = TestCluster::start();
    let pages = generate_pages(1, PAGE_COUNT as _);
    cluster.import_pages(7, &pages);
    let count_background_pages = || -> u64 {
        let metrics = (0..3).map(|index| {
            fetch_metrics(cluster.get_monitoring_address(Node::Store(index))).unwrap()
        });
        let metrics = String::from_iter(metrics);
        let values = metrics
            .lines()
            .filter_map(|line| line.strip_prefix("pagestage_store_background_read_pages_total "));
        values.map(|value| value.parse::<u64>().unwrap()).sum()
    };
    assert_eq!(count_background_pages(), 0);
    let command = "relation export --database 0 --relation 7 --output -";
    assert!(cluster.run_command(command).assert_success().stdout == pages);
    let exported_count = count_background_pages();
    assert!(exported_count >= PAGE_COUNT, "{exported_count}");
    cluster.run_json("relation verify --database 0 --relation 7");
    assert!(count_background_pages() >= exported_count + PAGE_COUNT);
    // The first round takes a snapshot, and the second archives a build and a logged page.
    let backup = format!(
        "backup run --database 0 --once --repository file://{}",
        cluster.get_path("repository").display()
    );
    for expected_count in [PAGE_COUNT, PAGE_COUNT + 1] {
        let previous_count = count_background_pages();
        cluster.run_json(&backup);
        assert!(count_background_pages() >= previous_count + expected_count);
        cluster.import_pages(7, &pages);
        cluster.import_pages(8, &generate_pages(2, 1));
    }
}

#[test]
fn compute_node_is_ready_only_while_the_store_answers() {
    let cluster = TestCluster::start();
    let address = cluster.get_monitoring_address(Node::Compute(0));
    for (command, status, gauge) in [
        ("down --node store-0 --node store-1", 503, 0),
        ("up", 200, 1),
    ] {
        cluster.run_json(&format!("cluster {command}"));
        wait_until("the readiness changes", || {
            let response = send_request(address, "GET /ready HTTP/1.1\r\n\r\n");
            let metrics = fetch_metrics(address).unwrap();
            response.starts_with(&format!("HTTP/1.1 {status}"))
                && metrics.contains(&format!("\npagestage_compute_attached {gauge}\n"))
        });
    }
}
