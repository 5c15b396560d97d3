//! Start, stop and configuration of a node.

use std::time::{Duration, Instant};

use pagestage_proto::StoreError;

use crate::assert_error;
use crate::support::*;

#[test]
fn restart_keeps_permanent_relations_and_removes_staged_ones() {
    let mut node = TestNode::start(|_| {});
    let permanent = node
        .stage_build(RelationNumber(1), 5)
        .finish(|_| Ok(()))
        .unwrap()
        .relation;
    let local = node
        .manager
        .create(RelationNumber(2), RelationKind::LocalOnly)
        .unwrap();
    let build = node.stage_build(NUMBER, 9);
    let build_id = build.id();
    node.service = None;
    assert_error!(
        node.manager.zero_extend(local, MAIN, 1),
        Error::NodeStopped { .. }
    );
    assert_error!(build.finish(|_| Ok(())), Error::NodeStopped { .. });

    let [leftover, unrelated] = ["7-1-0-5.segment", "notes.txt"]
        .map(|name| node.config.get_staging_directories()[0].join(name));
    std::fs::write(leftover, "stale").unwrap();
    std::fs::write(&unrelated, "not a segment").unwrap();
    node.restart();
    assert_eq!(node.list_staged_files(), [unrelated]);
    let relations = node.manager.list_relations().unwrap();
    assert_eq!(
        Vec::from_iter(relations.iter().map(|descriptor| descriptor.relation)),
        [permanent]
    );
    assert_eq!(
        read_versions(&node.manager, permanent, 0..5),
        Ok(vec![1; 5])
    );
    assert_eq!(
        node.get_outcome(build_id),
        BuildOutcome::Aborted(AbortReason::EpochEnded)
    );
}

#[test]
fn second_service_is_refused_and_harms_no_build() {
    let node = TestNode::start(|_| {});
    let build = node.stage_build(NUMBER, 5);
    assert_error!(
        Service::start(&node.region, &node.config),
        Error::SharedMemory { .. }
    );
    assert_error!(start_service(&node.config), Error::Io { .. });
    let other_writer = NodeConfig {
        data_directory: node.config.data_directory.join("other"),
        ..node.config.clone()
    };
    assert_error!(
        start_service(&other_writer),
        Error::Store(StoreError::WriterActive { .. })
    );
    build.finish(|_| Ok(())).unwrap();
    assert_eq!(node.read_published(NUMBER, MAIN), Some(vec![1; 5]));
}

#[test]
fn copy_of_the_data_directory_starts_only_after_the_original_has_stopped() {
    let mut node = TestNode::start(|_| {});
    let build = node.stage_build(NUMBER, 5);
    let copy = NodeConfig {
        data_directory: node.config.data_directory.join("copy"),
        ..node.config.clone()
    };
    std::fs::create_dir(&copy.data_directory).unwrap();
    let [source, destination] =
        [&node.config, &copy].map(|config| config.data_directory.join("writer-id"));
    std::fs::copy(source, destination).unwrap();
    assert_error!(
        start_service(&copy),
        Error::Store(StoreError::WriterActive { .. })
    );
    build.finish(|_| Ok(())).unwrap();
    node.service.take().unwrap().shutdown().unwrap();
    start_service(&copy).unwrap();
}

#[test]
fn unknown_writer_id_version_is_refused_untouched() {
    let mut node = TestNode::start(|_| {});
    node.service.take().unwrap().shutdown().unwrap();
    let (path, text) = (
        node.config.data_directory.join("writer-id"),
        "pagestage-writer-id 2\n5\n",
    );
    std::fs::write(&path, text).unwrap();
    assert_error!(start_service(&node.config), Error::Io { .. });
    assert_eq!(std::fs::read_to_string(path).unwrap(), text);
}

#[test]
fn attach_checks_the_configuration_and_the_process_limit() {
    let node = TestNode::start(|config| config.limits.max_processes = 1);
    let attach_with = |change: fn(&mut NodeConfig)| {
        let mut config = node.config.clone();
        change(&mut config);
        StorageManager::attach(&node.region, &config)
    };
    assert_error!(
        attach_with(|_| {}),
        Error::TooManyProcesses { max_processes: 1 }
    );
    assert_error!(
        attach_with(|config| config.staging.segment_size = convert_to_size(8)),
        Error::SharedMemory { .. }
    );
    let error = attach_with(|config| config.staging.segment_size.0 += 1).unwrap_err();
    assert!(
        matches!(&error, Error::InvalidConfig { key, .. } if key == "staging.segment_size"),
        "{error}"
    );
    assert_error!(
        initialize_memory(&node.region, &node.config),
        Error::SharedMemory { .. }
    );
}

#[test]
fn waits_during_a_store_outage_are_interruptible_and_lose_nothing() {
    let mut node = TestNode::start(|config| {
        config.log.foreground_capacity = convert_to_size(4);
        config.publish.mode = PublishMode::Fenced;
    });
    let relation = node
        .stage_build(RelationNumber(1), 8)
        .finish(|_| Ok(()))
        .unwrap()
        .relation;
    let (committing, aborting) = (
        node.stage_build(NUMBER, 3),
        node.stage_build(RelationNumber(8), 3),
    );
    let aborted_id = aborting.id();
    node.manager.flush_log().unwrap();
    (0..3).for_each(|index| node.cluster.stop_node(index));

    let (observer, committing_relation) = (node.attach(), committing.relation());
    node.manager.set_interrupt_callback(move || {
        observer.get_persistence(committing_relation) == Ok(Persistence::Permanent)
    });
    assert_error!(
        committing.finish(|_| Ok(())),
        Error::CommitOutcomeUnknown { .. }
    );
    assert_error!(
        read_versions(&node.manager, relation, 0..1),
        Error::Interrupted
    );
    assert_error!(
        write_pages(&node.manager, relation, 0..8, 2),
        Error::Interrupted
    );
    assert_error!(node.manager.drop_relation(relation), Error::Interrupted);
    assert_error!(node.manager.flush_log(), Error::Interrupted);
    aborting.abort().unwrap();

    (0..3).for_each(|index| node.cluster.start_node(index));
    node.manager.set_interrupt_callback(|| false);
    write_pages(&node.manager, relation, 0..8, 2).unwrap();
    assert_eq!(read_versions(&node.manager, relation, 0..8), Ok(vec![2; 8]));
    assert_eq!(node.read_published(NUMBER, MAIN), Some(vec![1; 3]));
    assert_eq!(
        node.get_outcome(aborted_id),
        BuildOutcome::Aborted(AbortReason::Requested)
    );
}

#[test]
fn logged_build_stays_invisible_until_the_store_has_its_beginning() {
    let mut node = TestNode::start(|config| config.publish.mode = PublishMode::Fenced);
    node.manager.flush_log().unwrap();
    (0..3).for_each(|index| node.cluster.stop_node(index));
    let build = node.stage_build(NUMBER, 3);
    let deadline = Instant::now() + Duration::from_secs(1);
    (node.manager).set_interrupt_callback(move || Instant::now() > deadline);
    assert_error!(build.finish(|_| Ok(())), Error::Interrupted);

    (0..3).for_each(|index| node.cluster.start_node(index));
    node.manager.set_interrupt_callback(|| false);
    node.manager.flush_log().unwrap();
    assert_eq!(node.read_published(NUMBER, MAIN), None);
}

#[test]
fn metrics_report_counters_and_running_builds() {
    let node = TestNode::start(|_| {});
    let build = node.stage_build(NUMBER, 2);
    let (mut registry, mut text) = (
        prometheus_client::registry::Registry::default(),
        String::new(),
    );
    node.service
        .as_ref()
        .unwrap()
        .register_metrics(&mut registry);
    prometheus_client::encoding::text::encode(&mut text, &registry).unwrap();
    let labels = format!(
        r#"build="{}",relation="7",phase="writing",wait_reason="none""#,
        build.id()
    );
    for line in [
        "staged_page_writes_total 2",
        &format!("build_size_bytes{{{labels}}} 16384"),
    ] {
        assert!(
            text.lines().any(|actual| actual == line),
            "{line} is not in:\n{text}"
        );
    }
}
