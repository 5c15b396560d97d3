//! Clusters with mutual TLS.

use std::net::Ipv4Addr;

use pagestage_client::{ClientConfig, ClientError, LogAppender, Route, StoreClient};
use pagestage_cluster::CertificateAuthority;
use pagestage_proto::admin::AdminRequest;
use pagestage_proto::{
    BuildControl, BuildId, DatabaseId, Manifest, Record, RelationId, RelationNumber, StoreError,
    StoreNodeId, WriterId,
};
use pagestage_transport::Role;

use crate::harness::{TestCluster, generate_pages, run_command, wait_until};

const DATABASE: DatabaseId = DatabaseId(0);

fn is_denied<T>(result: Result<T, ClientError>) -> bool {
    matches!(
        result,
        Err(ClientError::Store(StoreError::PermissionDenied { .. }))
    )
}

#[test]
fn only_the_certificate_of_a_database_can_write_it() {
    let cluster = TestCluster::start_with(|options| options.tls = true);
    let pages = generate_pages(1, 500);
    let (mut import, build_id) = cluster.start_import(7, &pages);
    let build: BuildId = build_id.parse().unwrap();
    let config = cluster.load_client_config().unwrap();
    let create_client = |authority_name: &str, role| {
        let directory = cluster.get_path(authority_name);
        let authority =
            CertificateAuthority::open_or_create(&directory, config.cluster_id).unwrap();
        let mut tls = authority.issue_certificate(role, None, &directory).unwrap();
        // The client trusts the store, so that only the store can refuse the connection.
        tls.ca_certificate = cluster.get_authority_directory().join("ca.pem");
        StoreClient::new(&ClientConfig {
            tls: Some(tls),
            ..config.clone()
        })
        .unwrap()
    };
    let attach_writer =
        |client: &mut StoreClient| client.attach_writer(DATABASE, WriterId(1), true);

    let plain_client = StoreClient::new(&ClientConfig {
        tls: None,
        ..config.clone()
    })
    .unwrap();
    for mut client in [
        plain_client,
        create_client("foreign-ca", Role::Writer(DATABASE)),
    ] {
        let result = attach_writer(&mut client);
        assert!(
            matches!(result, Err(ClientError::Transport { .. })),
            "{result:?}"
        );
    }
    for role in [Role::Reader, Role::Writer(DatabaseId(1)), Role::Admin] {
        let mut client = create_client("ca", role);
        let result = client.get_latest_lsn(DATABASE);
        assert_eq!(is_denied(result), matches!(role, Role::Writer(_)), "{role}");
        assert!(is_denied(attach_writer(&mut client)), "{role}");
        let result =
            client.send_admin_request(Route::AnyNode, AdminRequest::DrainNode(StoreNodeId(9)));
        assert_eq!(is_denied(result), role != Role::Admin, "{role}");
        let result = client.control_build(build, BuildControl::SetPriority(2));
        assert_eq!(is_denied(result), role != Role::Admin, "{role}");
        let writer_epoch = pagestage_proto::WriterEpoch {
            database: DATABASE,
            epoch: build.generation.epoch(),
            token: 0,
        };
        assert!(
            is_denied(client.send_heartbeat(writer_epoch, Vec::new())),
            "{role}"
        );
        let manifest = Manifest {
            fork_sizes: Default::default(),
            extents: Vec::new(),
            digest: Default::default(),
        };
        assert!(is_denied(client.prepare_build(build, manifest)), "{role}");

        let relation = RelationId {
            number: RelationNumber(7),
            generation: build.generation,
        };
        let last_lsn = cluster
            .create_client()
            .unwrap()
            .get_latest_lsn(DATABASE)
            .unwrap();
        let result = LogAppender::new(&client, writer_epoch, last_lsn)
            .append_records(vec![Record::DropRelation { relation }], config.timeout);
        // The handshake refuses the log channel to a role that writes no database.
        match role {
            Role::Writer(_) => assert!(is_denied(result)),
            _ => assert!(
                matches!(result, Err(ClientError::Transport { .. })),
                "{result:?}"
            ),
        }
    }

    // Any successful attach above would have aborted this build.
    import.close_stdin();
    import.wait_for_exit().assert_success();
    cluster.assert_contents(7, &pages);
    attach_writer(&mut create_client("ca", Role::Writer(DATABASE))).unwrap();
}

#[test]
fn rolling_restart_during_a_publish_fails_no_request() {
    let cluster = TestCluster::start_with(|options| options.tls = true);
    let (live_pages, new_pages) = (generate_pages(1, 500), generate_pages(2, 8192));
    cluster.import_pages(7, &live_pages);
    let (mut import, build_id) = cluster.start_import(8, &new_pages);
    cluster.run_json(&format!("build cap {build_id} 1MiB"));
    import.close_stdin();
    cluster.wait_for_build(&build_id, |status| {
        status["published_bytes"].as_u64() > Some(0)
    });

    for node in cluster.list_store_nodes() {
        cluster.run_json(&format!("cluster down --node {node}"));
        cluster.assert_contents(7, &live_pages);
        cluster.import_pages(9, &generate_pages(3, 1));
        cluster.run_json("cluster up");
    }
    // On a slow machine the build has already committed, and this command says so.
    cluster.run_command(&format!("build cap {build_id} none"));
    import.wait_for_exit().assert_success();
    cluster.assert_contents(8, &new_pages);
}

#[test]
fn generated_deployment_runs_grows_and_renews_certificates() {
    // This cluster is never started. It provides a directory and an unused loopback address.
    let workspace = TestCluster::create_with(|_| {});
    let base_address = workspace.get_store_address(0);
    let get_host =
        |index: u16| format!("{}:{}", base_address.ip(), base_address.port() + 2 * index);
    let initialize_deployment = |store_count: u16, options: &str| {
        let store_hosts = (0..store_count).map(get_host).collect::<Vec<_>>().join(",");
        workspace.run_command(&format!(
            "cluster init --dir site --data-dir data --store-hosts {store_hosts} --compute-hosts {} {options}",
            get_host(9)
        ))
    };
    let start_node = |kind: &str, index: u16| {
        let mut node = workspace.spawn_command(&format!(
            "{kind} --config site/{kind}-{index}/{kind}-{index}.toml"
        ));
        node.wait_for_stderr("node has started");
        node
    };
    let wait_for_store_count = |expected_count: usize| {
        wait_until("all store nodes are healthy", || {
            let status = workspace
                .run_command("cluster status --cluster site/admin --json")
                .parse_json();
            status["healthy"] == true && status["nodes"].as_array().unwrap().len() == expected_count
        });
    };

    let instructions = initialize_deployment(3, "").assert_success().get_text();
    let _store_nodes = [0, 1, 2].map(|index| start_node("store", index));
    let bootstrap_command = "cluster bootstrap --cluster site/admin";
    assert!(instructions.contains(bootstrap_command), "{instructions}");
    workspace.run_json(bootstrap_command);
    let _compute_node = start_node("compute", 0);
    wait_for_store_count(3);
    let pages = generate_pages(1, 500);
    workspace.write_file("input", &pages);
    workspace.run_json("build import --cluster site/compute-0 --database 0 --relation 7 input");

    let old_certificate = workspace.read_file("site/reader/tls/reader.pem");
    let instructions = initialize_deployment(4, "--renew-certificates")
        .assert_success()
        .get_text();
    assert_ne!(
        workspace.read_file("site/reader/tls/reader.pem"),
        old_certificate
    );
    assert!(!instructions.contains("bootstrap"), "{instructions}");
    (workspace.run_command(bootstrap_command)).assert_error(1, "already founded");
    let _added_node = start_node("store", 3);
    let add_command = instructions
        .lines()
        .find(|line| line.contains("add-node"))
        .unwrap();
    workspace.run_json(add_command.trim().strip_prefix("pagestage").unwrap());
    wait_for_store_count(4);
    workspace.run_json(
        "relation export --cluster site/reader --database 0 --relation 7 --output output",
    );
    assert!(workspace.read_file("output") == pages);
    workspace
        .run_command("relation list --cluster site/monitor --database 0")
        .assert_error(1, "role monitor may not open");
}

#[test]
fn invalid_host_lists_are_refused() {
    let directory = tempfile::tempdir().unwrap();
    let initialize_deployment = |ports: &[u16]| {
        let hosts: Vec<_> = ports
            .iter()
            .map(|port| format!("{}:{port}", Ipv4Addr::LOCALHOST))
            .collect();
        run_command(
            directory.path(),
            &format!("cluster init --dir site --store-hosts {}", hosts.join(",")),
        )
    };
    initialize_deployment(&[10, 20]).assert_error(1, "at least 3 store hosts");
    initialize_deployment(&[10, 11, 20]).assert_error(1, "both listen on 127.0.0.1:11");
    assert!(!directory.path().join("site").exists());
    initialize_deployment(&[10, 20, 30]).assert_success();
    initialize_deployment(&[20, 10, 30]).assert_error(1, "list the existing hosts first");
    std::fs::remove_dir_all(directory.path().join("site/ca")).unwrap();
    initialize_deployment(&[10, 20, 30, 40]).assert_error(1, "certificate authority is missing");
}

#[test]
fn init_refuses_a_changed_compute_host_until_its_directory_is_deleted() {
    let directory = tempfile::tempdir().unwrap();
    let initialize_deployment = |compute_hosts: &str| {
        let store_hosts = "127.0.0.1,127.0.0.2,127.0.0.3";
        run_command(
            directory.path(),
            &format!(
                "cluster init --dir site --store-hosts {store_hosts} --compute-hosts {compute_hosts}"
            ),
        )
    };
    let read_file = |path| std::fs::read_to_string(directory.path().join(path)).unwrap();
    initialize_deployment("127.0.0.4").assert_success();
    initialize_deployment("127.0.0.4:7402,127.0.0.5").assert_success();
    let targets = read_file("site/monitor/targets.json");
    for compute_hosts in ["127.0.0.6", "127.0.0.4:9000", "127.0.0.5,127.0.0.4"] {
        initialize_deployment(compute_hosts).assert_error(1, "compute-0 is 127.0.0.4:7402");
    }
    assert_eq!(read_file("site/monitor/targets.json"), targets);

    std::fs::remove_dir_all(directory.path().join("site/compute-0")).unwrap();
    initialize_deployment("127.0.0.6,127.0.0.5").assert_success();
    assert!(read_file("site/compute-0/compute-0.toml").contains("127.0.0.6:7402"));
}

#[test]
fn publish_uses_the_certificate_that_was_loaded_at_the_start() {
    let cluster = TestCluster::start_with(|options| options.tls = true);
    let pages = generate_pages(1, 500);
    let (mut import, _) = cluster.start_import(7, &pages);
    std::fs::remove_file(cluster.get_path("tls/writer-0.key")).unwrap();
    import.close_stdin();
    import.wait_for_exit().assert_success();
    cluster.assert_contents(7, &pages);
}
