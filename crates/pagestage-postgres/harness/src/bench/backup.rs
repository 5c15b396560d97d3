//! Measures a continuous backup under traffic, and its restore.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::ops::Range;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use pagestage_cluster::fetch_metrics;
use pagestage_proto::{BuildPhase, ChangeKind, DatabaseId, Lsn, WrittenPage};

use super::run_on_all;
use crate::backup::{BackupAgent, Repository, get_server_time};
use crate::{DATABASE, Pgbench, Server, Testbed, retry_until_ok, run_command};

const TABLE_COUNT: u64 = 16;
/// The indexes of each table. Each has all its columns, and so about its size.
const INDEX_KEYS: [&str; 4] = ["id", "name", "weight", "id DESC"];
const PGBENCH_SCALE: u32 = 20;
/// The size of a row of the tables `events_N`, with its line pointer.
const ROW_BYTES: u64 = 200;
const LAG_SAMPLE_INTERVAL: Duration = Duration::from_millis(100);

const SETTINGS: &str = "
    autovacuum = off
    checkpoint_timeout = 30s
    maintenance_work_mem = 512MB
    max_parallel_maintenance_workers = 0
    max_connections = 200
    max_wal_size = 2GB
    pagestage.page_cache_size = 1GB
    shared_buffers = 1GB
    statement_timeout = 0";

/// The history of the load is reclaimed before the measurements end.
const STORE_SETTINGS: &str = "database.retention = '5s'";

#[derive(clap::Args)]
pub struct BackupOptions {
    /// Size of the tables and their indexes, in MB.
    #[arg(long, default_value_t = 20_000)]
    megabytes: u64,
    /// Transactions per second of pgbench.
    #[arg(long, default_value_t = 1000)]
    rate: u32,
    /// Seconds of traffic without the agent, and again with it.
    #[arg(long, default_value_t = 30)]
    seconds: u64,
}

fn print_figure(name: &str, value: f64) {
    println!("{value:>10.2}  {name}");
}

fn convert_to_megabytes(byte_count: u64) -> f64 {
    byte_count as f64 / 1e6
}

/// Runs `step`, and returns its result and its interval.
fn record_interval<T>(step: impl FnOnce() -> Result<T>) -> Result<(T, Range<SystemTime>)> {
    let start_time = SystemTime::now();
    Ok((step()?, start_time..SystemTime::now()))
}

fn count_seconds(interval: &Range<SystemTime>) -> f64 {
    (interval.end.duration_since(interval.start)).map_or(0.0, |duration| duration.as_secs_f64())
}

fn read_metric(address: SocketAddr, name: &str) -> Result<f64> {
    let (metrics, prefix) = (fetch_metrics(address)?, format!("pagestage_backup_{name} "));
    let value = metrics.lines().find_map(|line| line.strip_prefix(&prefix));
    Ok(value
        .with_context(|| format!("no metric {prefix}"))?
        .parse()?)
}

/// Returns the highest lag of the agent during `step`, in seconds.
fn measure_lag(address: SocketAddr, step: impl FnOnce() -> Result<()> + Send) -> Result<f64> {
    std::thread::scope(|scope| {
        let (thread, mut max_lag) = (scope.spawn(step), 0.0f64);
        while !thread.is_finished() {
            max_lag = max_lag.max(read_metric(address, "lag_seconds")?);
            std::thread::sleep(LAG_SAMPLE_INTERVAL);
        }
        thread
            .join()
            .expect("the step does not panic")
            .map(|()| max_lag)
    })
}

/// Returns the stored size of all page writes in `lsns`, and that of the last write of each page.
fn count_changed_bytes(testbed: &Testbed, lsns: Range<Lsn>) -> Result<(u64, u64)> {
    let mut client = testbed.cluster.create_client()?;
    let changes = client.list_changes(DATABASE, lsns.start, lsns.end)?;
    let pages = Vec::from_iter(changes.iter().filter_map(|change| match change.kind {
        ChangeKind::Write { fork, block } => Some(WrittenPage {
            relation: change.relation,
            fork,
            block,
            lsn: change.lsn,
        }),
        _ => None,
    }));
    let (mut total_bytes, mut last_sizes) = (0, BTreeMap::new());
    for pages in pages.chunks(4096) {
        for (page, image) in pages
            .iter()
            .zip(client.read_written_pages(DATABASE, pages)?)
        {
            total_bytes += image.data.len() as u64;
            last_sizes.insert(
                (page.relation, page.fork, page.block),
                image.data.len() as u64,
            );
        }
    }
    Ok((total_bytes, last_sizes.values().sum()))
}

fn load_tables(testbed: &Testbed, megabytes: u64) -> Result<()> {
    Pgbench::create_tables(&testbed.server, PGBENCH_SCALE)?;
    let row_count = megabytes * 1_000_000 / ROW_BYTES / TABLE_COUNT / (1 + INDEX_KEYS.len() as u64);
    run_on_all(0..TABLE_COUNT, |index| {
        let mut session = testbed.connect()?;
        session.run_statement(&format!(
            "CREATE TABLE events_{index} AS SELECT id, md5((id + {index} * {row_count})::text) AS name, random() AS weight,
             rpad('category ' || id % 50, 118, ' of events') AS description FROM generate_series(1, {row_count}::bigint) AS id"
        ))?;
        INDEX_KEYS.iter().try_for_each(|key| {
            session.run_statement(&format!(
                "CREATE INDEX ON events_{index} ({key}) INCLUDE (id, name, weight, description)"
            ))
        })
    })?;
    testbed
        .connect()?
        .run_script("CHECKPOINT; CREATE INDEX events_name ON events_0 (name) INCLUDE (description)")
}

/// Returns the rate of the newest publish, in MB of pages per second.
fn get_publish_rate(testbed: &Testbed) -> Result<f64> {
    let builds = testbed.cluster.create_client()?.list_builds(DATABASE)?;
    let newest = builds.into_iter().max_by_key(|status| status.build);
    let history = newest
        .and_then(|status| status.history)
        .context("the build has no history")?;
    let publish_ms: u64 = (history.phase_ms.range(BuildPhase::Flushing..))
        .map(|(_, ms)| ms)
        .sum();
    Ok(convert_to_megabytes(history.total_bytes) / (publish_ms as f64 / 1e3))
}

/// Returns a digest of the tables. The bulk tables contribute a sample of their pages.
fn describe_tables(server: &Server) -> Result<Vec<Vec<String>>> {
    let samples = (0..TABLE_COUNT)
        .map(|index| format!("events_{index} AS entry TABLESAMPLE SYSTEM (2) REPEATABLE (1)"));
    let sources =
        samples.chain(["accounts", "history"].map(|name| format!("pgbench_{name} AS entry")));
    run_on_all(sources, |source| {
        (server.connect()?).query_text(&format!(
            "SELECT count(*), sum(hashtextextended(entry::text, 0)) FROM {source}"
        ))
    })
}

pub fn run_backup_bench(options: &BackupOptions) -> Result<()> {
    let mut testbed = Testbed::create_with_store(SETTINGS, false, STORE_SETTINGS)?;
    testbed.start_server()?;
    eprintln!("Loading the tables");
    let ((), interval) = record_interval(|| load_tables(&testbed, options.megabytes))?;
    print_figure("load, s", count_seconds(&interval));
    print_figure(
        "publish of an index on the idle store, MB/s",
        retry_until_ok(|| get_publish_rate(&testbed))?,
    );
    let (cluster, directory) = (
        testbed.cluster.get_directory(),
        testbed.directory.get_path(),
    );
    let repository = Repository::from_directory(&directory.join("repository"));
    let back_up_once = |arguments: &str| -> Result<f64> {
        let output = run_command(&mut repository.create_agent_command(
            cluster,
            DATABASE,
            &format!("--once {arguments}"),
        ))?;
        let report: serde_json::Value = serde_json::from_str(&output)?;
        Ok(convert_to_megabytes(
            report["written_bytes"]
                .as_u64()
                .context("the report has no size")?,
        ))
    };
    let run_traffic = || {
        std::thread::sleep(Duration::from_secs(options.seconds));
        Ok(())
    };

    let pgbench = Pgbench::start(&testbed.server, options.rate)?;
    // The store rewrites the loaded pages as extents meanwhile.
    run_traffic()?;
    let ((), baseline_interval) = record_interval(run_traffic)?;
    let (snapshot_size, snapshot_interval) = record_interval(|| back_up_once(""))?;
    print_figure("first snapshot, MB", snapshot_size);
    print_figure("first snapshot, s", count_seconds(&snapshot_interval));

    let address = SocketAddr::from((pagestage_fault::choose_loopback_address(), 7403));
    let command = repository.create_agent_command(
        cluster,
        DATABASE,
        &format!("--monitoring-address {address}"),
    );
    let agent = BackupAgent::spawn(command, directory.join("agent.log"))?;
    let wait_for_agent = || repository.wait_for_time(&get_server_time(&mut testbed.connect()?)?);
    let read_window = || -> Result<(Lsn, u64)> {
        let lsn = repository.run_json("list")?["windows"][0]["end_lsn"].as_u64();
        let output = run_command(
            std::process::Command::new("du")
                .arg("-sb")
                .arg(directory.join("repository")),
        )?;
        Ok((
            Lsn(lsn.context("there is no window")?),
            output.split('\t').next().unwrap_or_default().parse()?,
        ))
    };
    wait_for_agent()?;
    let (start_lsn, start_bytes) = read_window()?;
    let lease = pagestage_client::LeaseKeeper::acquire(
        &testbed.cluster.create_client()?,
        DATABASE,
        Some(start_lsn),
        "benchmark",
    )?;
    let (lag, log_interval) = record_interval(|| measure_lag(address, run_traffic))?;
    wait_for_agent()?;
    let (end_lsn, end_bytes) = read_window()?;
    print_figure("highest lag under traffic, s", lag);
    let rebuild_index = || {
        testbed
            .connect()?
            .run_statement("REINDEX INDEX CONCURRENTLY events_name")?;
        wait_for_agent()
    };
    let (lag, rebuild_interval) = record_interval(|| measure_lag(address, rebuild_index))?;
    print_figure(
        "rebuild and its backup, s",
        count_seconds(&rebuild_interval),
    );
    print_figure("highest lag during a rebuild, s", lag);
    let traffic = pgbench.stop()?;
    for (name, interval) in [
        ("without a backup", baseline_interval),
        ("during the first snapshot", snapshot_interval),
        ("while the log is archived", log_interval),
        ("during a rebuild and its backup", rebuild_interval),
    ] {
        print_figure(
            &format!("p99 {name}, ms"),
            traffic.compute_p99_ms(&interval),
        );
    }
    let (written_bytes, changed_bytes) = count_changed_bytes(&testbed, start_lsn..end_lsn)?;
    drop((lease, agent));
    print_figure(
        "log under traffic, MB",
        convert_to_megabytes(end_bytes - start_bytes),
    );
    print_figure(
        "stored size of its page writes, MB",
        convert_to_megabytes(written_bytes),
    );
    print_figure(
        "stored size of its changed pages, MB",
        convert_to_megabytes(changed_bytes),
    );

    let expected = describe_tables(&testbed.server)?;
    back_up_once("")?;
    let mut copy = Server::new(directory.join("copy"))?;
    let mut command = repository.create_restore_command(DATABASE, &copy, cluster, DatabaseId(1));
    let [old, new] =
        [&testbed.server, &copy].map(|server| server.get_directory().join("tablespace"));
    command.arg(format!(
        "--tablespace-mapping={}={}",
        old.display(),
        new.display()
    ));
    let (output, interval) = record_interval(|| run_command(&mut command))?;
    let page_bytes =
        serde_json::from_str::<serde_json::Value>(&output)?["backup"]["page_bytes"].as_u64();
    let restored_size = convert_to_megabytes(page_bytes.context("the report has no size")?);
    print_figure("restored pages, MB", restored_size);
    print_figure("restore, s", count_seconds(&interval));
    print_figure("restore, MB/s", restored_size / count_seconds(&interval));
    let start_time = Instant::now();
    copy.start()?;
    print_figure(
        "first start with its redo, s",
        start_time.elapsed().as_secs_f64(),
    );
    ensure!(
        describe_tables(&copy)? == expected,
        "the restored tables differ"
    );
    copy.connect()?
        .run_statement("SELECT bt_index_check('events_name')")?;
    print_figure(
        "second snapshot, MB",
        back_up_once("--snapshot-interval 0s")?,
    );
    Ok(())
}
