//! Seeded kills of server processes and store nodes, restores and promotions during builds, commits
//! and checkpoints.
//!
//! Each round runs the workload, injects one fault, recovers, and compares the database with what
//! the clients were told. The seed fixes the faults and the statements, but not their interleaving.

mod workload;

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;
use std::{fs, thread};

use anyhow::{Context, Result, ensure};
use nix::sys::signal::Signal;
use pagestage_cluster::Node;
use pagestage_fault::Action;
use rand::prelude::*;

use self::workload::Workload;
use crate::builder_pool::BuilderPool;
use crate::{Server, TIMEOUT, Testbed, retry_until_ok, send_signal};

/// The cache adopts a part of each index, and the rest is deleted.
const SETTINGS: &str = "
    pagestage.page_cache_size = 1MB
    max_standby_streaming_delay = 100ms";

/// A clean restart follows every this many faults.
const RESTART_INTERVAL: u32 = 4;

/// Points at which the process that arrives is killed, after which the postmaster resets.
const CRASH_POINTS: &[&str] = &[
    "postgres.create.created",
    "postgres.build.pages_written",
    "postgres.build.published",
    "postgres.commit.recorded",
    "postgres.commit.exposed",
    "postgres.unlink.started",
    "postgres.checkpoint.buffers_written",
    "postgres.resolve.flushed",
    "postgres.wal.read",
    "postgres.checkpoint.store_synced",
    "manager.write.file_written",
    "manager.finish.sealed",
    "manager.finish.uploaded",
    "manager.finish.prepared",
    "manager.finish.before_commit",
    "manager.finish.flipped",
    "manager.finish.durable",
    "manager.delete.before_unlink",
    "manager.page_cache.file_adopted",
    "manager.page_cache.write_logged",
    "manager.page_cache.fill_checked",
];

#[derive(clap::Args)]
pub struct KillOptions {
    /// Number of faults to inject.
    #[arg(long)]
    pub kills: u32,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Run the concurrent builds on two builders, which fail too.
    #[arg(long)]
    pub builders: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fault {
    CrashPoint(&'static str),
    Postmaster,
    Service,
    Server,
    StoreNode(usize),
    Store,
    ServerAndStore,
    /// Kills the server, and again while it recovers.
    ServerDuringRecovery,
    /// The server loses all its files, and is restored from the store.
    ServerDisk,
    /// The same while a process is at a crash point.
    ServerDiskAt(&'static str),
    /// The same while the store is killed too.
    ServerDiskAndStore,
    Standby,
    /// Promotes the standby while the server is suspended at a crash point. The server then wakes.
    PromotionAt(&'static str),
}

impl Fault {
    fn choose(rng: &mut StdRng) -> Self {
        let point = CRASH_POINTS[rng.random_range(0..CRASH_POINTS.len())];
        match rng.random_range(0..28) {
            0 => Self::Postmaster,
            1 => Self::Service,
            2 => Self::Server,
            3 | 4 => Self::StoreNode(rng.random_range(0..3)),
            5 => Self::Store,
            6 => Self::ServerAndStore,
            7 => Self::ServerDuringRecovery,
            8 => Self::ServerDisk,
            9..13 => Self::ServerDiskAt(point),
            13 => Self::ServerDiskAndStore,
            14 | 15 => Self::Standby,
            16..20 => Self::PromotionAt(point),
            _ => Self::CrashPoint(point),
        }
    }

    fn kills_server(self) -> bool {
        !matches!(self, Self::StoreNode(_) | Self::Store | Self::Standby)
    }
}

pub fn run_kills(options: &KillOptions) -> Result<()> {
    let builder_settings = if options.builders {
        BuilderPool::SETTINGS
    } else {
        ""
    };
    let mut testbed = Testbed::start(&format!("{SETTINGS}{builder_settings}"))?;
    let mut pool = (options
        .builders
        .then(|| BuilderPool::start(&testbed, options.seed)))
    .transpose()?;
    let mut rng = StdRng::seed_from_u64(options.seed);
    let mut workload = Workload::create(&testbed.server)?;
    workload.prefers_concurrent_builds = options.builders;
    let mut standby = testbed.start_standby("standby", "")?;
    let mut saved_cache = BTreeMap::new();
    let mut fault_counts = BTreeMap::new();
    for round in 1..=options.kills {
        let fault = Fault::choose(&mut rng);
        eprintln!("kill {round} of {}: {fault:?}", options.kills);
        pool.iter_mut().try_for_each(BuilderPool::begin_round)?;
        run_round(&mut testbed, &mut standby, &mut workload, fault, &mut rng).with_context(
            || {
                format!(
                    "kill {round} ({fault:?}) of seed {}; {}\non the standby, {}",
                    options.seed,
                    testbed.server.read_log_tail(),
                    standby.read_log_tail()
                )
            },
        )?;
        (pool.iter_mut()).try_for_each(|pool| pool.end_round(&testbed))?;
        if round.is_multiple_of(RESTART_INTERVAL) {
            restart_with_saved_cache(&mut testbed, &mut workload, &mut saved_cache)
                .with_context(|| format!("restart {round} of seed {}", options.seed))?;
        }
        *fault_counts.entry(fault).or_insert(0) += 1;
    }
    for (fault, fault_count) in fault_counts {
        println!("{fault_count:>5} {fault:?}");
    }
    println!(
        "No violation after {} kills, with {}",
        options.kills,
        workload.format_totals()
    );
    pool.iter().try_for_each(BuilderPool::report_totals)
}

/// Restarts the server cleanly, and then again with the cache files of the previous call, which are in
/// `saved_cache` by their names (L9).
fn restart_with_saved_cache(
    testbed: &mut Testbed,
    workload: &mut Workload,
    saved_cache: &mut BTreeMap<OsString, Vec<u8>>,
) -> Result<()> {
    let directory = (testbed.server.get_data_directory()).join("pagestage/page-cache");
    for is_outdated in [false, true] {
        testbed.server.stop_and_keep_cache()?;
        if is_outdated {
            let older_files = std::mem::take(saved_cache);
            for entry in fs::read_dir(&directory)? {
                let entry = entry?;
                saved_cache.insert(entry.file_name(), fs::read(entry.path())?);
                fs::remove_file(entry.path())?;
            }
            (older_files.iter())
                .try_for_each(|(name, bytes)| fs::write(directory.join(name), bytes))?;
        }
        testbed.server.start()?;
        workload.verify_database(&mut testbed.connect()?, Default::default())?;
        testbed.connect()?.run_amcheck()?;
    }
    Ok(())
}

fn run_round(
    testbed: &mut Testbed,
    standby: &mut Server,
    workload: &mut Workload,
    fault: Fault,
    rng: &mut StdRng,
) -> Result<()> {
    let (delay, seed) = (
        Duration::from_millis(rng.random_range(50..1000)),
        rng.random(),
    );
    let reset_count = testbed.server.count_resets();
    let sessions = workload.connect_sessions(&testbed.server)?;
    let is_stopped = AtomicBool::new(false);
    let standby_directory = standby.get_directory().to_owned();
    let observed_ids = thread::scope(|scope| {
        let reader = scope.spawn(|| workload::read_standby(&standby_directory, &is_stopped));
        let clients =
            scope.spawn(|| workload.run_clients(sessions, seed, &is_stopped, fault.kills_server()));
        thread::sleep(delay);
        let injected = inject_fault(testbed, standby, fault, reset_count);
        is_stopped.store(true, Ordering::Relaxed);
        if injected.is_err() {
            // Otherwise the clients could wait for the store forever.
            let _ = testbed.server.kill();
            let _ = standby.kill();
        }
        injected.and(clients.join().expect("the clients do not panic"))?;
        reader.join().expect("the reader does not panic")
    })?;
    ensure!(
        fault.kills_server() || testbed.server.count_resets() == reset_count,
        "a fault of another node reset the server"
    );
    check_server_log(&testbed.server.read_log())?;
    workload.verify_database(&mut testbed.connect()?, observed_ids)?;
    testbed.check_consistency()?;
    if let Fault::PromotionAt(_) = fault {
        // Until its next base copy, the new primary's tablespace has the previous location.
        testbed.connect()?.run_statement("CHECKPOINT")?;
        let mapping = testbed
            .server
            .get_data_directory()
            .join("pagestage/tablespace-mapping");
        retry_until_ok(|| {
            (!mapping.exists())
                .then_some(())
                .context("no new base copy")
        })?;
        fs::remove_dir_all(standby.get_directory())?;
        let name = standby.get_directory().file_name().unwrap_or_default();
        *standby = testbed.start_standby(&name.to_string_lossy(), "")?;
    }
    retry_until_ok(|| {
        let mut session = standby.wait_for_replay(&mut testbed.connect()?)?;
        match workload.verify_standby(&mut session) {
            // Autovacuum continues on the primary.
            Err(error) if workload::is_recovery_conflict(&error) => Err(error),
            result => Ok(result.context("on the standby")),
        }
    })?
}

/// Removes " at character N", which PostgreSQL appends to an error in parse analysis.
fn strip_character_position(line: &str) -> &str {
    match line.rsplit_once(" at character ") {
        Some((message, position)) if position.parse::<u32>().is_ok() => message,
        _ => line,
    }
}

/// Fails if any process, including a background one, logged an error that no fault explains.
pub fn check_server_log(log: &str) -> Result<()> {
    let expected_errors = [
        "the compute node has stopped",
        "the store did not accept a write within",
        "checkpoint request failed",
        "canceling autovacuum task",
    ];
    let (mut has_node_stopped, mut is_standby) = (false, false);
    for line in log.lines() {
        is_standby |= line.ends_with("entering standby mode");
        is_standby &= !line.ends_with("ready to accept connections");
        has_node_stopped |= line.contains("the compute node has stopped");
        has_node_stopped &= !line.contains("the compute node admits processes");
        let is_error =
            line.contains("] ERROR:") || line.contains("] PANIC:") || line.contains("TRAP:");
        // PostgreSQL logs this in a parallel worker that starts after its leader has failed.
        let is_orphaned_worker = has_node_stopped
            && line.ends_with("] ERROR:  could not map dynamic shared memory segment");
        // The log of a promoted server begins with its time as a standby.
        let is_recovery_conflict = is_standby
            && strip_character_position(line)
                .ends_with("] ERROR:  canceling statement due to conflict with recovery");
        ensure!(
            !is_error
                || is_recovery_conflict
                || is_orphaned_worker
                || expected_errors.iter().any(|text| line.contains(text)),
            "unexpected error: {line}"
        );
    }
    Ok(())
}

/// Returns when the store and the server serve again.
fn inject_fault(
    testbed: &mut Testbed,
    standby: &mut Server,
    fault: Fault,
    reset_count: usize,
) -> Result<()> {
    match fault {
        Fault::CrashPoint(name) => {
            testbed
                .arm_point(name, Action::Kill)?
                .wait_for_hit(TIMEOUT)?;
            return testbed.server.wait_for_reset(reset_count + 1);
        }
        Fault::Service => {
            send_signal(
                testbed.server.find_process("pagestage service")?,
                Signal::SIGKILL,
            )?;
            return testbed.server.wait_for_reset(reset_count + 1);
        }
        Fault::Postmaster => testbed.server.kill_postmaster()?,
        Fault::Server => testbed.server.kill()?,
        Fault::StoreNode(index) => testbed.cluster.kill_node(Node::Store(index))?,
        Fault::Store => testbed.cluster.kill_all_nodes()?,
        Fault::ServerAndStore => {
            testbed.cluster.kill_all_nodes()?;
            testbed.server.kill()?;
        }
        Fault::ServerDuringRecovery => {
            testbed.server.kill()?;
            let pause = testbed.arm_point("postgres.checkpoint.buffers_written", Action::Pause)?;
            testbed.server.spawn_postmaster()?;
            pause.wait_for_hit(TIMEOUT)?;
            testbed.server.kill()?;
        }
        Fault::Standby => return standby.kill_and_restart(),
        Fault::PromotionAt(name) => {
            let pause = testbed.arm_point(name, Action::Pause)?;
            pause.wait_for_hit(TIMEOUT)?;
            testbed.server.pause()?;
            drop(pause);
            standby.promote()?;
            std::mem::swap(&mut testbed.server, standby);
            standby.resume()?;
            return standby.wait_for_refusal();
        }
        Fault::ServerDisk => return testbed.destroy_and_restore(),
        Fault::ServerDiskAt(name) => {
            let pause = testbed.arm_point(name, Action::Pause)?;
            pause.wait_for_hit(TIMEOUT)?;
            testbed.server.kill()?;
            drop(pause);
            testbed.replace_files()?;
        }
        Fault::ServerDiskAndStore => {
            testbed.cluster.kill_all_nodes()?;
            testbed.server.kill()?;
            testbed.cluster.up()?;
            testbed.replace_files()?;
        }
    }
    // The server may start before the store does.
    if fault.kills_server() {
        testbed.server.spawn_postmaster()?;
    }
    testbed.cluster.up()?;
    testbed.server.wait_until_ready()
}
