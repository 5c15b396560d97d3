//! Processes with a low `RLIMIT_NOFILE`. Each is a child, because the limit is process-wide.

mod support;

use std::fs::File;
use std::sync::Barrier;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Arc, Mutex};
use std::thread;

use pagestage_shmem::testing::ProcessTest;
use rustix::process::{Resource, Rlimit, setrlimit};
use support::*;

fn set_descriptor_limit(descriptor_count: u64) {
    let limit = Rlimit {
        current: Some(descriptor_count),
        maximum: Some(descriptor_count),
    };
    setrlimit(Resource::Nofile, limit).unwrap();
}

fn take_free_descriptors() -> Vec<File> {
    std::iter::from_fn(|| File::open("/dev/null").ok()).collect()
}

/// Lets a child write version 2 to the 400 pages, in 100 segments, of a build.
fn run_evictor(evict_pages: fn(&Region, &NodeConfig, RelationId)) {
    let processes = ProcessTest::start(1 << 30, |region, argument| {
        let (config, relation) = serde_json::from_str(argument).unwrap();
        set_descriptor_limit(128);
        evict_pages(region, &config, relation);
    });
    let mut node = TestNode::start(|_| {});
    node.restart_in_region(&processes.region);
    let build = node.stage_build(NUMBER, 400);
    let argument = serde_json::to_string(&(&node.config, build.relation())).unwrap();
    assert!(processes.spawn_child(&argument).wait_for_exit().success());
    build.finish(|_| Ok(())).unwrap();
    assert_eq!(node.read_published(NUMBER, MAIN), Some(vec![2; 400]));
}

#[test]
fn attachments_of_a_process_share_a_quarter_of_its_descriptors() {
    run_evictor(|region, config, relation| {
        let managers = [(); 8].map(|()| StorageManager::attach(region, config).unwrap());
        let free_count = take_free_descriptors().len();
        for manager in &managers {
            write_pages(manager, relation, 0..400, 2).unwrap();
        }
        assert_eq!(take_free_descriptors().len(), free_count - 128 / 4);
    });
}

#[test]
fn eviction_waits_while_the_host_holds_every_descriptor() {
    run_evictor(|region, config, relation| {
        let manager = StorageManager::attach(region, config).unwrap();
        let files = Arc::new(Mutex::new(take_free_descriptors()));
        // The spare descriptor is above this limit, as if another thread had taken it.
        let limit = |current| Rlimit {
            current: Some(current),
            maximum: Some(128),
        };
        setrlimit(Resource::Nofile, limit(3)).unwrap();
        let has_waited = Arc::new(AtomicBool::new(false));
        manager.set_interrupt_callback({
            let has_waited = Arc::clone(&has_waited);
            move || {
                has_waited.store(true, SeqCst);
                setrlimit(Resource::Nofile, limit(128)).unwrap();
                files.lock().unwrap().clear();
                false
            }
        });
        write_pages(&manager, relation, 0..400, 2).unwrap();
        assert!(has_waited.load(SeqCst));
    });
}

#[test]
fn concurrent_publishes_leave_descriptors_to_the_host() {
    const BUILD_COUNT: u64 = 12;
    let processes = ProcessTest::start(1 << 30, |region, argument| {
        let config: NodeConfig = serde_json::from_str(argument).unwrap();
        set_descriptor_limit(192);
        initialize_memory(region, &config).unwrap();
        let _service = Service::start(region, &config).unwrap();
        let barrier = Barrier::new(BUILD_COUNT as usize);
        let publish_build = |number| {
            let manager = StorageManager::attach(region, &config).unwrap();
            let start_time = std::time::Instant::now();
            manager.set_interrupt_callback(move || start_time.elapsed() > TIMEOUT);
            let build = manager.begin_build(RelationNumber(number), BuildOptions::default());
            let build = build.unwrap();
            manager.zero_extend(build.relation(), MAIN, 400).unwrap();
            write_pages(&manager, build.relation(), 0..400, 1).unwrap();
            barrier.wait();
            build.finish(|_| Ok(())).unwrap();
        };
        thread::scope(|scope| {
            let threads =
                (1..=BUILD_COUNT).map(|number| scope.spawn(move || publish_build(number)));
            let threads = Vec::from_iter(threads);
            while !threads.iter().all(|thread| thread.is_finished()) {
                File::open("/dev/null").expect("the host has a free descriptor");
                thread::sleep(std::time::Duration::from_micros(100));
            }
        });
    });
    let mut node = TestNode::start(|config| {
        config.upload.extent_page_count = 8;
        config.limits.max_builds = BUILD_COUNT as u32;
        config.limits.cache_entries = 256;
    });
    node.service.take().unwrap().shutdown().unwrap();
    let argument = serde_json::to_string(&node.config).unwrap();
    assert!(processes.spawn_child(&argument).wait_for_exit().success());
    for number in (1..=BUILD_COUNT).map(RelationNumber) {
        assert_eq!(node.read_published(number, MAIN), Some(vec![1; 400]));
    }
}

#[test]
fn publish_connects_after_the_host_took_every_free_descriptor() {
    let processes = ProcessTest::start(1 << 30, |region, argument| {
        let config: NodeConfig = serde_json::from_str(argument).unwrap();
        set_descriptor_limit(256);
        initialize_memory(region, &config).unwrap();
        let _service = Service::start(region, &config).unwrap();
        let manager = StorageManager::attach(region, &config).unwrap();
        let start_time = std::time::Instant::now();
        manager.set_interrupt_callback(move || start_time.elapsed() > TIMEOUT);
        let build = manager
            .begin_build(NUMBER, BuildOptions::default())
            .unwrap();
        manager.zero_extend(build.relation(), MAIN, 400).unwrap();
        write_pages(&manager, build.relation(), 0..400, 1).unwrap();
        let _files = take_free_descriptors();
        build.finish(|_| Ok(())).unwrap();
    });
    let mut node = TestNode::start(|config| config.upload.worker_count = 2);
    node.service.take().unwrap().shutdown().unwrap();
    let argument = serde_json::to_string(&node.config).unwrap();
    assert!(processes.spawn_child(&argument).wait_for_exit().success());
    assert_eq!(node.read_published(NUMBER, MAIN), Some(vec![1; 400]));
}
