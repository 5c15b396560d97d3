//! Seeded concurrent rebuilds under writes, with cancels, crashes and failures of the insertion log.
//!
//! After each statement, the indexes that it has built are compared with their tables (P7). The seed
//! fixes the statements and the faults, but not their interleaving with the writers.

pub mod schema;
mod writers;

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use nix::libc::ENOSPC;
use nix::sys::signal::Signal;
use pagestage_fault::{Action, Rule};
use rand::prelude::*;

use self::schema::{INDEX_KINDS, IndexKind, PARTITIONS};
use crate::builder_pool::BuilderPool;
use crate::{Server, Session, TIMEOUT, Testbed, retry_until_ok, send_signal};

const SETTINGS: &str = "
    autovacuum = off
    max_prepared_transactions = 8
    max_worker_processes = 16
    pagestage.page_cache_size = 1MB
    shared_buffers = 8MB
    wal_retrieve_retry_interval = 100ms";
/// With the last setting, even these small tables get many buckets.
const EXTENSION_BUILDS: &str = "pagestage.parallel_gist_build = on;
    SET pagestage.min_btree_build_workers = 1; SET min_parallel_table_scan_size = 0";
const SERVER_BUILDS: &str = "pagestage.parallel_gist_build = off;
    SET pagestage.min_btree_build_workers = 0; RESET min_parallel_table_scan_size";
const WRITER_COUNT: i32 = 4;
const IDS_PER_WRITER: i32 = 600;
const STATISTICS: [&str; 4] = [
    "catch_up_early_rows",
    "catch_up_late_rows",
    "catch_up_validations",
    "catch_up_fallbacks",
];

/// Every staged concurrent build reaches each of these.
const FAULT_POINTS: [&str; 7] = [
    "postgres.build.staged",
    "postgres.catch_up.scan_started",
    "postgres.catch_up.round_started",
    "postgres.build.pages_written",
    "postgres.build.published",
    "postgres.catch_up.published_round_started",
    "postgres.catch_up.validation_started",
];

/// A build on a builder does not reach these.
const LOCAL_FAULT_POINTS: [&str; 2] = [
    "postgres.catch_up.scan_started",
    "postgres.catch_up.round_started",
];

#[derive(clap::Args)]
pub struct RebuildOptions {
    /// Number of statements, each of which builds one index or several.
    #[arg(long)]
    pub rebuilds: u32,
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Run the builds on two builders, which fail too.
    #[arg(long)]
    pub builders: bool,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Fault {
    None,
    Cancel(&'static str),
    Termination(&'static str),
    Crash(&'static str),
    FullDisk,
}

#[derive(Debug)]
struct Rebuild {
    settings: String,
    script: String,
    tables: &'static [&'static str],
    kinds: Vec<IndexKind>,
    fault: Fault,
    /// Gives the writers time between two steps of the build.
    delayed_point: &'static str,
}

impl Rebuild {
    fn choose(rng: &mut StdRng) -> Self {
        let kind = INDEX_KINDS[rng.random_range(0..INDEX_KINDS.len())];
        let (table, tables): (_, &[_]) = match rng.random_bool(0.75) {
            true => ("places", &["places"]),
            false => ("regions", &PARTITIONS),
        };
        let index = format!("{table}_{}", kind.name);
        let (script, kinds) = match rng.random_range(0..20) {
            0 => (
                format!("REINDEX TABLE CONCURRENTLY {table}"),
                INDEX_KINDS.to_vec(),
            ),
            1..7 if table == "places" => {
                let creation = kind.format_creation(table, "CONCURRENTLY");
                (
                    format!("DROP INDEX CONCURRENTLY {index}; {creation}"),
                    vec![kind],
                )
            }
            7 => (
                format!("REINDEX INDEX CONCURRENTLY {table}_pkey"),
                Vec::new(),
            ),
            _ => (format!("REINDEX INDEX CONCURRENTLY {index}"), vec![kind]),
        };
        let points = FAULT_POINTS.sample_array(rng);
        let [point, delayed_point] = points.expect("there are two points");
        let fault = match rng.random_range(0..40) {
            0..3 => Fault::Cancel(point),
            3 => Fault::Termination(point),
            4 => Fault::Crash(point),
            5 | 6 => Fault::FullDisk,
            _ => Fault::None,
        };
        let is_staged = fault != Fault::None || rng.random_bool(0.8);
        let worker_count = rng.random_range(0..3);
        let mut choose_text = |values: &[&'static str]| values[rng.random_range(0..values.len())];
        let settings = format!(
            "SET pagestage.validation = {}; SET pagestage.publish_mode = {};
             SET default_transaction_isolation = '{}'; SET pagestage.staging = {is_staged};
             SET max_parallel_maintenance_workers = {worker_count};
             SET {}",
            choose_text(&["log", "log", "verify"]),
            choose_text(&["streamed", "overlapped", "fenced"]),
            choose_text(&[
                "read committed",
                "read committed",
                "repeatable read",
                "serializable"
            ]),
            choose_text(&[EXTENSION_BUILDS, SERVER_BUILDS]),
        );
        Self {
            settings,
            script,
            tables,
            kinds,
            fault,
            delayed_point,
        }
    }
}

pub fn run_rebuilds(options: &RebuildOptions) -> Result<()> {
    let builder_settings = if options.builders {
        BuilderPool::SETTINGS
    } else {
        ""
    };
    let testbed = Testbed::start(&format!("{SETTINGS}{builder_settings}"))?;
    let mut pool = (options
        .builders
        .then(|| BuilderPool::start(&testbed, options.seed)))
    .transpose()?;
    let publisher = create_subscribed_tables(&testbed)?;
    let should_stop = AtomicBool::new(false);
    let (server, publisher, should_stop) = (&testbed.server, &publisher, &should_stop);
    let totals = thread::scope(|scope| {
        let mut threads = Vec::from_iter((0..=WRITER_COUNT).map(|writer_index| {
            let mut rng = StdRng::seed_from_u64(options.seed ^ (writer_index as u64 + 1) << 32);
            let ids = writer_index * IDS_PER_WRITER + 1..=(writer_index + 1) * IDS_PER_WRITER;
            let (server, tables): (_, &[_]) = match writer_index {
                WRITER_COUNT => (publisher, &["places"]),
                _ => (server, &["places", "places", "regions"]),
            };
            scope.spawn(move || {
                writers::repeat_until_stopped(server, should_stop, |session| {
                    let table = tables[rng.random_range(0..tables.len())];
                    writers::run_transaction(server, session, table, &ids, &mut rng)
                })
            })
        }));
        // VACUUM frees TIDs for new rows between the builds, and must not do so during one (V4).
        threads.push(scope.spawn(move || {
            writers::repeat_until_stopped(server, should_stop, |session| {
                session.run_script("VACUUM (SKIP_LOCKED) places, regions; SELECT pg_sleep(3)")
            })
        }));
        // Each job replays the WAL since the last checkpoint, while the writers add to it. Without
        // checkpoints, the time of a job and the size of the store would grow exponentially.
        threads.extend(options.builders.then(|| {
            scope.spawn(move || {
                writers::repeat_until_stopped(server, should_stop, |session| {
                    session.run_script("CHECKPOINT; SELECT pg_sleep(2)")
                })
            })
        }));
        let mut rng = StdRng::seed_from_u64(options.seed);
        let mut totals = BTreeMap::new();
        let result = (1..=options.rebuilds).try_for_each(|number| {
            let rebuild = Rebuild::choose(&mut rng);
            eprintln!("rebuild {number}: {} ({:?})", rebuild.script, rebuild.fault);
            ensure!(
                !threads.iter().any(|thread| thread.is_finished()),
                "a writer has failed"
            );
            pool.iter_mut().try_for_each(BuilderPool::begin_round)?;
            let result = run_rebuild(&testbed, &rebuild, &mut totals)
                .and_then(|()| (pool.iter_mut()).try_for_each(|pool| pool.end_round(&testbed)));
            result.with_context(|| {
                let log = server.read_log_tail();
                format!(
                    "rebuild {number} of seed {}: {rebuild:?}; {log}",
                    options.seed
                )
            })
        });
        should_stop.store(true, Ordering::Relaxed);
        for thread in threads {
            thread.join().expect("a writer does not panic")?;
        }
        result.map(|()| totals)
    })?;
    wait_for_subscription(server, publisher)?;
    testbed.connect()?.run_amcheck()?;
    testbed.wait_for_empty_staging()?;
    println!("{} rebuilds passed: {totals:?}", options.rebuilds);
    for name in &STATISTICS[..3] {
        ensure!(
            totals.get(name) > Some(&0),
            "{name} is 0, so the run has tested nothing"
        );
    }
    pool.iter().try_for_each(BuilderPool::report_totals)
}

/// Returns the publisher, which writes the rows that follow those of the local writers.
fn create_subscribed_tables(testbed: &Testbed) -> Result<Server> {
    let last_local_id = WRITER_COUNT * IDS_PER_WRITER;
    let mut session = testbed.connect()?;
    schema::create_tables(&mut session, 1..=last_local_id)?;
    for table in ["places", PARTITIONS[0], PARTITIONS[1], "regions"] {
        for kind in INDEX_KINDS {
            session.run_statement(&kind.format_creation(table, ""))?;
        }
    }
    let mut publisher = Server::initialize(testbed.directory.get_path().join("publisher"))?;
    publisher.append_settings("wal_level = logical\nmax_prepared_transactions = 2")?;
    publisher.start()?;
    let mut source = publisher.connect()?;
    schema::create_tables(
        &mut source,
        last_local_id + 1..=last_local_id + IDS_PER_WRITER,
    )?;
    source.run_statement("CREATE PUBLICATION changes FOR TABLE places")?;
    session.run_statement(&format!(
        "CREATE SUBSCRIPTION changes CONNECTION 'host={} user=postgres' PUBLICATION changes",
        publisher.get_directory().display()
    ))?;
    wait_for_subscription(&testbed.server, &publisher)?;
    Ok(publisher)
}

/// The apply worker finds rows through the primary key, so an omission there also shows here.
fn wait_for_subscription(server: &Server, publisher: &Server) -> Result<()> {
    let query = format!(
        "SELECT md5(places::text) FROM places WHERE id > {} ORDER BY id",
        WRITER_COUNT * IDS_PER_WRITER
    );
    let expected: Vec<String> = publisher.connect()?.query_column(&query)?;
    retry_until_ok(|| {
        let actual: Vec<String> = server.connect()?.query_column(&query)?;
        ensure!(
            actual == expected,
            "the subscriber differs from its publisher"
        );
        Ok(())
    })
}

fn run_rebuild(
    testbed: &Testbed,
    rebuild: &Rebuild,
    totals: &mut BTreeMap<&'static str, i64>,
) -> Result<()> {
    let faults = testbed.server.enable_faults()?;
    let mut builder = testbed.connect()?;
    builder.run_script(&rebuild.settings)?;
    // Makes the writer the victim of a deadlock on the partitions.
    builder.run_statement("SET deadlock_timeout = '1min'")?;
    let delay = Rule::always(Action::Delay(Duration::from_millis(50)));
    let _delay = faults.arm_point(rebuild.delayed_point, delay)?;
    match rebuild.fault {
        Fault::Cancel(point) | Fault::Termination(point) | Fault::Crash(point) => {
            interrupt_rebuild(testbed, builder, rebuild, point)?;
            *totals.entry("interrupted statements").or_default() += 1;
            builder = testbed.connect()?;
            builder.run_script(&rebuild.settings)?;
            replace_invalid_indexes(&mut builder)?;
        }
        Fault::None | Fault::FullDisk => {
            let rule = Rule::always(Action::Error(ENOSPC));
            let _error = (rebuild.fault == Fault::FullDisk)
                .then(|| faults.arm_point("catch_up.log.write", rule))
                .transpose()?;
            for name in STATISTICS {
                *totals.entry(name).or_default() -= builder.get_statistic(name)?;
            }
            run_rebuild_script(&mut builder, &rebuild.script)?;
            for name in STATISTICS {
                *totals.entry(name).or_default() += builder.get_statistic(name)?;
            }
        }
    }
    let mut session = testbed.connect()?;
    for table in rebuild.tables {
        for kind in &rebuild.kinds {
            kind.compare_with_table(&mut session, table)?;
        }
        schema::check_btrees(&mut session, table)?;
    }
    Ok(())
}

/// PostgreSQL's rebuild of a partitioned table starts by locking each partition in turn, and takes no
/// such lock later. It is the victim of that deadlock if the writer's only check has preceded the cycle.
fn run_rebuild_script(session: &mut Session, script: &str) -> Result<()> {
    let lock_wait = format!(
        "Process {} waits for ShareLock on relation",
        session.query_value::<i32>("SELECT pg_backend_pid()")?
    );
    let is_partition_deadlock = |error: &anyhow::Error| {
        let detail = (error.downcast_ref())
            .and_then(postgres::Error::as_db_error)
            .and_then(|error| error.detail());
        script.contains("regions")
            && writers::is_deadlock(error)
            && detail.is_some_and(|detail| detail.starts_with(&lock_wait))
    };
    match session.run_script(script) {
        Err(error) if is_partition_deadlock(&error) => session.run_script(script),
        result => result,
    }
}

fn interrupt_rebuild(
    testbed: &Testbed,
    mut builder: Session,
    rebuild: &Rebuild,
    point: &str,
) -> Result<()> {
    let reset_count = testbed.server.count_resets();
    if LOCAL_FAULT_POINTS.contains(&point) {
        builder.run_statement("SET pagestage.build_location = local")?;
    }
    let pause = testbed.arm_point(point, Action::Pause)?;
    let script = rebuild.script.clone();
    let thread = thread::spawn(move || run_rebuild_script(&mut builder, &script));
    let signal = match rebuild.fault {
        Fault::Cancel(_) => Signal::SIGINT,
        Fault::Termination(_) => Signal::SIGTERM,
        _ => Signal::SIGKILL,
    };
    send_signal(pause.wait_for_hit(TIMEOUT)?, signal)?;
    drop(pause);
    let result = thread.join().expect("the script does not panic");
    let error = result.err().context("expected the statement to fail")?;
    let is_canceled = format!("{error:#}").contains("canceling statement due to user request");
    if !is_canceled && !crate::is_crash_error(&error) {
        return Err(error);
    }
    retry_until_ok(|| {
        let has_reset = testbed.server.count_resets() > reset_count;
        ensure!(has_reset || signal != Signal::SIGKILL, "expected a reset");
        testbed.connect().map(drop)
    })
}

fn replace_invalid_indexes(session: &mut Session) -> Result<()> {
    let query = "SELECT indexrelid::regclass::text FROM pg_index WHERE NOT indisvalid";
    for index in session.query_column::<String>(query)? {
        session.run_statement(&format!("DROP INDEX CONCURRENTLY {index}"))?;
    }
    for kind in INDEX_KINDS {
        session.run_statement(&kind.format_creation("places", "CONCURRENTLY IF NOT EXISTS"))?;
    }
    Ok(())
}
