//! Configuration files of nodes.

use std::collections::BTreeMap;
use std::fs;

use pagestage_client::ClientConfig;
use pagestage_cluster::Node;
use pagestage_compute::ComputeConfig;
use pagestage_proto::{ClusterId, DatabaseId, StoreNodeId};
use pagestage_store::StoreConfig;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{TestCluster, generate_pages};

#[test]
fn errors_name_the_line() {
    let cluster = TestCluster::create_with(|_| {});
    for (node, table, line, expected_message) in [
        (
            Node::Store(0),
            "replication",
            "writer_leese = '1s'",
            "unknown field `writer_leese`",
        ),
        (
            Node::Store(0),
            "replication",
            "writer_lease = 'soon'",
            "expected a duration",
        ),
        (
            Node::Store(0),
            "replication",
            "election_timeout = '1ms'",
            "must be at least",
        ),
        (
            Node::Store(0),
            "replication",
            "writer_lease = '1s",
            "expected `'`",
        ),
        (
            Node::Store(0),
            "monitoring",
            "listen_address = '0.0.0.0:7401'",
            "requires TLS",
        ),
        (
            Node::Store(0),
            "monitoring",
            "log_format = 'xml'",
            "expected `text` or `json`",
        ),
        (
            Node::Compute(0),
            "monitoring",
            "log_filter = 'a=loud'",
            "level",
        ),
        (Node::Compute(0), "staging", "quota = '1 GiBB'", "1 GiBB"),
        (
            Node::Compute(0),
            "staging",
            "segment_size = '1 GB'",
            "not a multiple of 8192",
        ),
        (Node::Compute(0), "buffer", "size = 0", "buffer.size"),
        (
            Node::Store(0),
            "pacing",
            "max_rate = 0",
            "pacing.max_rate must be",
        ),
        (
            Node::Store(0),
            "pacing",
            "latency_ratio = 2",
            "pacing.latency_ratio no longer exists",
        ),
        (Node::Store(0), "bulk", "max_rate = 'fast'", "fast"),
        (
            Node::Store(0),
            "database",
            "scrub_rate = 1",
            "database.scrub_rate no longer exists",
        ),
        (
            Node::Compute(0),
            "staging",
            "deletion_rate = 1",
            "set pacing.max_rate",
        ),
    ] {
        let generated_text = fs::read_to_string(cluster.get_config_path(node)).unwrap();
        let text = format!(
            "{}[{table}]\n{line}\n",
            generated_text.split_once("[monitoring]").unwrap().0
        );
        let expected_location = format!("node.toml, line {}: ", text.lines().count());
        for text in [format!("\u{feff}{}", text.replace('\n', "\r\n")), text] {
            cluster.write_file("node.toml", text);
            let output = cluster.run_command(&format!("{} --config node.toml", node.get_kind()));
            output
                .assert_error(1, expected_message)
                .assert_error(1, &expected_location);
        }
    }
    cluster.write_file("node.toml", "");
    cluster
        .run_command("store --config node.toml")
        .assert_error(1, "node.toml: missing field `cluster_id`");
    cluster
        .run_command("compute --config missing.toml")
        .assert_error(1, "cannot read missing.toml");
    assert!(!cluster.get_node_directory(Node::Store(0)).exists());
}

#[test]
fn foreground_node_reads_a_windows_file_logs_json_and_stops_on_sigterm() {
    let cluster = TestCluster::create_with(|options| {
        options.compute_overrides = toml::toml! {
            monitoring.log_format = "json"
            staging.quota = "150GB"
        };
    });
    cluster.start_nodes(&cluster.list_store_nodes()).unwrap();
    let text = fs::read_to_string(cluster.get_config_path(Node::Compute(0))).unwrap();
    cluster.write_file(
        "compute-0.toml",
        format!("\u{feff}{}", text.replace('\n', "\r\n")),
    );

    let mut node = cluster.spawn_command("compute --config compute-0.toml");
    let log_record: serde_json::Value = node.wait_for_stderr("node has started").parse().unwrap();
    assert_eq!(log_record["level"], "INFO");
    cluster.import_pages(7, &generate_pages(1, 1));
    node.send_signal(Signal::TERM);
    node.wait_for_exit().assert_success();
}

#[test]
fn second_writer_is_refused_and_the_first_continues() {
    let cluster = TestCluster::start();
    let text = fs::read_to_string(cluster.get_config_path(Node::Compute(0))).unwrap();
    let text = text.split_once("[monitoring]").unwrap().0;
    cluster.write_file("same.toml", text);
    cluster
        .run_command("compute --config same.toml")
        .assert_error(1, "already running");
    cluster.write_file("other.toml", text.replace("compute-0", "other"));
    cluster
        .run_command("compute --config other.toml")
        .assert_error(4, "already has a writer");
    cluster.import_pages(7, &generate_pages(1, 1));
}

/// Adds each leaf of `value` to `defaults` under its dotted key, as the manual writes it.
fn collect_defaults(key: &str, value: &Value, defaults: &mut BTreeMap<String, String>) {
    let text = match value {
        Value::Object(table) => {
            for (name, value) in table {
                collect_defaults(
                    format!("{key}.{name}").trim_start_matches('.'),
                    value,
                    defaults,
                );
            }
            return;
        }
        Value::Null => "none".to_owned(),
        Value::String(text) => text.replace(".0 ", " "),
        value => value.to_string(),
    };
    defaults.insert(key.to_owned(), text);
}

#[test]
fn manual_lists_every_key_with_its_default() {
    let manual = fs::read_to_string("../../docs/reference/configuration.md").unwrap();
    let client = ClientConfig::new(ClusterId(1), Vec::new());
    let mut mismatches = Vec::new();
    for (heading, mut config) in [
        ("Client", json!(client)),
        (
            "Compute node",
            json!(ComputeConfig::new(DatabaseId(0), "", client)),
        ),
        (
            "Store node",
            json!(StoreConfig::new(
                ClusterId(1),
                StoreNodeId(0),
                "".into(),
                Vec::new()
            )),
        ),
    ] {
        let is_relevant = |section: &&str| {
            section.starts_with(heading) || heading != "Client" && section.starts_with("Pacing")
        };
        let section = String::from_iter(manual.split("\n## ").filter(is_relevant));
        let mut documented = BTreeMap::new();
        for row in section.lines().filter(|line| line.starts_with("| `")) {
            let cells: Vec<&str> = row
                .split('|')
                .map(|cell| cell.trim_matches([' ', '`']))
                .collect();
            match (cells[1], cells[2]) {
                (key, "required") | (key @ "tls", _) => {
                    drop(config.as_object_mut().unwrap().remove(key))
                }
                (key, default) => drop(documented.insert(key.to_owned(), default.to_owned())),
            }
        }
        let mut actual = BTreeMap::new();
        collect_defaults("", &config, &mut actual);
        for (key, default) in actual {
            if documented.remove(&key).as_ref() != Some(&default) {
                mismatches.push(format!("{heading}: {key} defaults to {default}"));
            }
        }
        mismatches.extend(
            documented
                .keys()
                .map(|key| format!("{heading}: {key} does not exist")),
        );
    }
    assert!(
        mismatches.is_empty(),
        "docs/reference/configuration.md is outdated: {mismatches:#?}"
    );
}
