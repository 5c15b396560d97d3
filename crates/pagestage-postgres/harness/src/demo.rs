//! Rebuilds a spatial and a vector index under pgbench traffic, and checks the results.

use anyhow::{Result, ensure};

use crate::dataset::{self, IndexKind};
use crate::run_directory::get_program;
use crate::{Pgbench, Testbed};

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

pub fn run_demo(options: &DemoOptions) -> Result<()> {
    println!("Starting three store nodes, and PostgreSQL with 32 MB of shared buffers");
    let mut testbed = Testbed::create("shared_buffers = 32MB")?;
    testbed.start_server()?;
    let mut session = testbed.connect()?;
    println!("Loading {PLACE_COUNT} points and {EMBEDDING_COUNT} vectors, and indexing them");
    dataset::create_tables(
        &mut session,
        PLACE_COUNT,
        EMBEDDING_COUNT,
        dataset::DEFAULT_SEED,
    )?;
    Pgbench::create_tables(&testbed.server, 10)?;
    for index in INDEXES {
        index.create_index(&mut session)?;
    }

    println!(
        "Rebuilding both indexes concurrently under {} pgbench clients",
        Pgbench::CLIENT_COUNT
    );
    let pgbench = Pgbench::start(&testbed.server, TRANSACTIONS_PER_SECOND)?;
    let builds = INDEXES.map(|index| index.rebuild_index(&mut session));
    let traffic = pgbench.stop()?;
    for (index, build) in INDEXES.into_iter().zip(builds) {
        let build = build?;
        println!(
            "  {:<20} {:>4} MB in {:>5.1} s, pgbench p99 {:.1} ms",
            index.get_name(),
            build.index_bytes / 1_000_000,
            build.seconds,
            traffic.compute_p99_ms(&build.interval)
        );
    }
    println!(
        "  pgbench ran {} transactions without an error",
        traffic.count_transactions()
    );

    println!("Killing the server and all store nodes, and restarting them");
    testbed.server.kill()?;
    testbed.cluster.kill_all_nodes()?;
    testbed.cluster.up()?;
    testbed.server.start()?;
    check_indexes(&testbed)?;
    if options.keep {
        testbed.directory.disable_cleanup()?;
        print_instructions(&testbed);
    }
    Ok(())
}

fn check_indexes(testbed: &Testbed) -> Result<()> {
    let mut session = testbed.connect()?;
    let row_count = IndexKind::GistSorted.compare_with_table(&mut session)?;
    println!("  GiST and sequential scans agree on {row_count} rows");
    let queries = dataset::prepare_neighbor_queries(&mut session)?;
    let recall = IndexKind::Hnsw.measure_recall(&mut session, &queries)?;
    ensure!(
        recall >= MIN_RECALL,
        "HNSW recall {recall} is below {MIN_RECALL}"
    );
    println!(
        "  HNSW finds {:.1}% of the exact 10 nearest neighbors",
        recall * 100.0
    );
    testbed.check_consistency()?;
    println!("  amcheck passes, the store matches the catalog, and no staged file is left");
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
