//! Rebuilds a spatial and a vector index under pgbench traffic, beside stock PostgreSQL, and
//! checks the results, also on a standby.

use std::time::Duration;

use anyhow::{Result, ensure};
use procfs::process::Process;

use crate::dataset::{self, BuildMeasurement, IndexKind};
use crate::run_directory::get_program;
use crate::{Pgbench, Server, Session, Testbed};

const SETTINGS: &str = "shared_buffers = 32MB";
const PLACE_COUNT: u32 = 2_000_000;
const EMBEDDING_COUNT: u32 = 60_000;
const TRANSACTIONS_PER_SECOND: u32 = 200;
const MIN_RECALL: f64 = 0.8;
const INDEXES: [IndexKind; 2] = [IndexKind::GistSorted, IndexKind::Hnsw];

#[derive(clap::Args)]
pub struct DemoOptions {
    /// Leave the store and the server running, for psql.
    #[arg(long)]
    keep: bool,
}

/// The times of one index's rebuild.
struct RebuildTimes {
    build: BuildMeasurement,
    first_query_time: Duration,
    pgbench_p99_ms: f64,
}

pub fn run_demo(options: &DemoOptions) -> Result<()> {
    println!("Starting three store nodes, PostgreSQL on them, and stock PostgreSQL on local disk");
    let mut testbed = Testbed::create_with_init(SETTINGS)?;
    testbed.server.start()?;
    (testbed.connect()?).run_statement("CREATE EXTENSION amcheck")?;
    let mut stock = Server::initialize_with_checksums(testbed.directory.get_path().join("stock"))?;
    stock.append_settings(SETTINGS)?;
    stock.start()?;
    println!("Loading {PLACE_COUNT} points and {EMBEDDING_COUNT} vectors, and indexing them");
    std::thread::scope(|scope| {
        let stock_loader = scope.spawn(|| load_tables(&stock));
        load_tables(&testbed.server)?;
        stock_loader.join().expect("loading does not panic")
    })?;

    println!(
        "Rebuilding both indexes concurrently under {} pgbench clients, on one server at a time",
        Pgbench::CLIENT_COUNT
    );
    let stock_times = rebuild_indexes(&stock)?;
    stock.stop()?;
    let mut standby = testbed.start_standby("standby", "")?;
    print_times(&rebuild_indexes(&testbed.server)?, &stock_times);

    println!("Rebuilding them again on a builder, which reads and writes only the store");
    rebuild_on_builder(&testbed)?;

    println!("Querying the new indexes on a standby that shares the server's pages");
    check_queries(&mut standby.wait_for_replay(&mut testbed.connect()?)?)?;
    standby.stop()?;

    println!("Killing the server and all store nodes, and restarting them");
    testbed.server.kill()?;
    testbed.cluster.kill_all_nodes()?;
    testbed.cluster.up()?;
    testbed.server.start()?;
    check_queries(&mut testbed.connect()?)?;
    testbed.check_consistency()?;
    println!("  amcheck passes, the store matches the catalog, and no staged file is left");
    if options.keep {
        testbed.directory.disable_cleanup()?;
        print_instructions(&testbed);
    }
    Ok(())
}

fn load_tables(server: &Server) -> Result<()> {
    let mut session = server.connect()?;
    dataset::create_tables(
        &mut session,
        PLACE_COUNT,
        EMBEDDING_COUNT,
        dataset::DEFAULT_DIMENSION_COUNT,
        dataset::DEFAULT_SEED,
    )?;
    Pgbench::create_tables(server, 10)?;
    session.run_script("CREATE INDEX ON places (id); CREATE INDEX ON embeddings (id)")?;
    for index in INDEXES {
        index.create_index(&mut session)?;
    }
    session.run_statement("CHECKPOINT")
}

fn rebuild_indexes(server: &Server) -> Result<Vec<RebuildTimes>> {
    let mut session = server.connect()?;
    let rebuild_index = |index: IndexKind| {
        let pgbench = Pgbench::start(server, TRANSACTIONS_PER_SECOND)?;
        let build = index.rebuild_index(&mut session)?;
        Ok(RebuildTimes {
            first_query_time: index.time_first_queries(&mut session)?,
            pgbench_p99_ms: pgbench.stop()?.compute_p99_ms(&build.interval),
            build,
        })
    };
    INDEXES.into_iter().map(rebuild_index).collect()
}

fn rebuild_on_builder(testbed: &Testbed) -> Result<()> {
    let mut builder = testbed.start_builder("builder", &[])?;
    let mut session = testbed.connect()?;
    session.run_statement("SET pagestage.build_location = builder")?;
    let backend = Process::new(session.query_value("SELECT pg_backend_pid()")?)?;
    let read_cpu_seconds = || {
        let ticks = backend.stat().map(|status| status.utime + status.stime)?;
        anyhow::Ok(ticks as f64 / procfs::ticks_per_second() as f64)
    };
    for index in INDEXES {
        let pgbench = Pgbench::start(&testbed.server, TRANSACTIONS_PER_SECOND)?;
        let start_cpu_seconds = read_cpu_seconds()?;
        let build = index.rebuild_index(&mut session)?;
        println!(
            "  {:<30} {:>6.1} s, of which the primary's session has used {:.2} s of CPU; pgbench p99 {:.1} ms",
            index.get_name(),
            build.seconds,
            read_cpu_seconds()? - start_cpu_seconds,
            pgbench.stop()?.compute_p99_ms(&build.interval)
        );
    }
    let build_count = builder.count_builds(&testbed.server.read_log());
    ensure!(build_count == INDEXES.len(), "{}", builder.read_log_tail());
    builder.stop()
}

fn print_times(times: &[RebuildTimes], stock_times: &[RebuildTimes]) {
    println!(
        "  {:<30} {:<10} {:>8} {:>18} {:>12}",
        "", "", "rebuild", "first 200 queries", "pgbench p99"
    );
    for (index, (times, stock_times)) in INDEXES.iter().zip(times.iter().zip(stock_times)) {
        let megabytes = times.build.index_bytes / 1_000_000;
        let title = format!("{}, {megabytes} MB", index.get_name());
        for (title, name, times) in [(&*title, "pagestage", times), ("", "stock", stock_times)] {
            println!(
                "  {title:<30} {name:<10} {:>6.1} s {:>15} ms {:>9.1} ms",
                times.build.seconds,
                times.first_query_time.as_millis(),
                times.pgbench_p99_ms
            );
        }
    }
}

fn check_queries(session: &mut Session) -> Result<()> {
    let row_count = IndexKind::GistSorted.compare_with_table(session)?;
    println!("  GiST window queries and sequential scans agree on {row_count} rows");
    let queries = dataset::prepare_neighbor_queries(session)?;
    let recall = IndexKind::Hnsw.measure_recall(session, &queries)?;
    ensure!(
        recall >= MIN_RECALL,
        "HNSW recall {recall} is below {MIN_RECALL}"
    );
    println!(
        "  HNSW finds {:.1}% of the exact 10 nearest neighbors",
        recall * 100.0
    );
    Ok(())
}

fn print_instructions(testbed: &Testbed) {
    println!(
        "\nTo connect:\n  {} -h {} -U postgres",
        get_program("psql").display(),
        testbed.server.get_directory().display()
    );
    println!(
        "To stop:\n  kill -INT $(head -n 1 {}/postmaster.pid)",
        testbed.server.get_data_directory().display()
    );
    println!(
        "When the server has exited:\n  {} cluster down --dir {}",
        get_program("pagestage").display(),
        testbed.cluster.get_directory().display()
    );
    println!("  rm -r {}", testbed.directory.get_path().display());
}
