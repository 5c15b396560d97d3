//! One concurrent rebuild under traffic: its phases, the foreground latency and the first queries.

use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};

use super::phases::{Phase, Timeline, rebuild_with_timeline};
use super::{DatasetOptions, Figures};
use crate::dataset::{self, BuildMeasurement, IndexKind};
use crate::{Pgbench, Server, Session, TrafficReport};

/// Traffic runs this long before each rebuild, to measure the latency without one.
const CONTROL_INTERVAL: Duration = Duration::from_secs(3);
/// Each client loads libraries and plans its statements in this time.
const WARM_UP_INTERVAL: Duration = Duration::from_secs(4);
const WINDOW: Duration = Duration::from_secs(1);
/// For each of [`SCRIPTS`], the latency above which a transaction is counted.
const SLOW_LATENCIES: [Duration; 2] = [Duration::from_millis(2), Duration::from_millis(10)];
pub(super) const MIN_RECALL: f64 = 0.7;
const ZIPF_EXPONENT: f64 = 1.05;

/// The label and the name of each counter whose increase is reported. They include the traffic.
const COUNTERS: [(&str, &str); 4] = [
    ("pages from the store", "remote_page_reads"),
    ("unprefetched reads", "unprefetched_reads"),
    ("rows before the publish", "catch_up_early_rows"),
    ("rows after the publish", "catch_up_late_rows"),
];

/// The name and the weight of each script of [`create_scripts`].
pub(super) const SCRIPTS: [(&str, u32); 2] = [("read", 9), ("commit", 1)];

/// Loads the tables of `indexes`, with the key and the counter that the traffic uses.
pub(super) fn create_tables(
    server: &Server,
    options: &DatasetOptions,
    indexes: &[IndexKind],
) -> Result<()> {
    let mut session = server.connect()?;
    let count_rows = |table, row_count| {
        let is_used = indexes.iter().any(|index| index.get_table() == table);
        if is_used { row_count } else { 0 }
    };
    dataset::create_tables(
        &mut session,
        count_rows("places", options.places),
        count_rows("embeddings", options.embeddings),
        options.dimensions,
        options.seed,
    )?;
    for table in ["places", "embeddings"] {
        session.run_statement(&format!(
            "ALTER TABLE {table} ADD PRIMARY KEY (id), ADD update_count int NOT NULL DEFAULT 0"
        ))?;
    }
    Ok(())
}

/// Returns the pgbench command that sets `id` to a skewed value from 1 to `row_count`.
pub(super) fn format_id_choice(row_count: i32) -> String {
    format!(
        "\\set id 1 + permute(random_zipfian(1, {row_count}, {ZIPF_EXPONENT}) - 1, {row_count}, 1)"
    )
}

/// Returns pgbench scripts that read one row and update its indexed columns. Each fails unless it
/// finds exactly that row.
pub(super) fn create_scripts(session: &mut Session, table: &str) -> Result<Vec<(String, u32)>> {
    let row_count: i32 = session.query_value(&format!("SELECT max(id) FROM {table}"))?;
    let choose_id = format_id_choice(row_count);
    let changes = match table {
        "places" => {
            "name = md5(name), tags = tags[2:] || tags[1], location = ST_Translate(location, 1e-6, 0)"
        }
        _ => {
            "embedding = (((embedding::real[])[1] + 1e-3::real) || (embedding::real[])[2:])::vector"
        }
    };
    let statements = [
        format!("SELECT update_count FROM {table} WHERE id = :id"),
        format!(
            "UPDATE {table} SET update_count = update_count + 1, {changes} WHERE id = :id RETURNING update_count"
        ),
    ];
    let scripts = statements.map(|statement| format!("{choose_id}\n{statement} \\gset\n"));
    Ok((scripts.into_iter().zip(SCRIPTS.map(|(_, weight)| weight))).collect())
}

/// Rebuilds the existing `index` under `rate` transactions per second, and checks every result.
pub(super) fn measure_rebuild(server: &Server, index: IndexKind, rate: u32) -> Result<Figures> {
    let (mut session, table) = (server.connect()?, index.get_table());
    let initial_update_count = count_updates(&mut session, table)?;
    let scripts = create_scripts(&mut session, table)?;
    session.run_statement("CHECKPOINT")?;
    let pgbench = (rate > 0)
        .then(|| Pgbench::start_scripts(server, Pgbench::CLIENT_COUNT, Some(rate), &scripts))
        .transpose()?;
    let control_start = SystemTime::now() + WARM_UP_INTERVAL;
    std::thread::sleep(WARM_UP_INTERVAL + CONTROL_INTERVAL);
    let wal_start = session.get_wal_position()?;
    let initial_counts = read_counters(&mut session)?;
    let (build, timeline) = rebuild_with_timeline(server, &mut session, index)?;
    let final_counts = read_counters(&mut session)?;
    let wal_bytes = session.get_wal_position()? - wal_start;
    let traffic = pgbench.map(Pgbench::stop).transpose()?;
    let first_query_time = index.time_first_queries(&mut server.connect()?)?;

    let mut figures = vec![
        ("size, MB".into(), build.index_bytes as f64 / 1e6),
        ("WAL, MB".into(), wal_bytes as f64 / 1e6),
        ("rebuild, s".into(), build.seconds),
    ];
    for (phase, duration) in timeline.sum_phases() {
        figures.push((format!("- {phase}, s"), duration.as_secs_f64()));
    }
    for ((label, initial), (_, count)) in initial_counts.into_iter().zip(final_counts) {
        figures.push((label.into(), (count - initial) as f64));
    }
    figures.push((
        "first queries, ms".into(),
        first_query_time.as_secs_f64() * 1e3,
    ));
    let mut expected_update_count = initial_update_count;
    if let Some(traffic) = traffic {
        figures.extend(compute_latencies(
            &traffic,
            control_start,
            &build,
            &timeline,
        ));
        expected_update_count += traffic.select_script(1).count_transactions() as i64;
    }
    check_results(&mut session, index, expected_update_count).map(|()| figures)
}

/// Returns the label and the value of each of [`COUNTERS`], or nothing without the extension.
fn read_counters(session: &mut Session) -> Result<Vec<(&'static str, i64)>> {
    if session.count_rows("pg_extension WHERE extname = 'pagestage'")? == 0 {
        return Ok(Vec::new());
    }
    (COUNTERS.into_iter())
        .map(|(label, name)| Ok((label, session.get_statistic(name)?)))
        .collect()
}

pub(super) fn count_updates(session: &mut Session, table: &str) -> Result<i64> {
    session.query_value(&format!("SELECT sum(update_count) FROM {table}"))
}

/// Checks the table against the acknowledged updates, and `index` against the table.
pub(super) fn check_results(
    session: &mut Session,
    index: IndexKind,
    expected_update_count: i64,
) -> Result<()> {
    let table = index.get_table();
    let update_count = count_updates(session, table)?;
    ensure!(
        update_count == expected_update_count,
        "{table} has {update_count} updates, expected {expected_update_count}"
    );
    if !index.is_approximate() {
        return index.compare_checksums(session);
    }
    let queries = dataset::prepare_neighbor_queries(session)?;
    let recall = index.measure_recall(session, &queries)?;
    ensure!(
        recall >= MIN_RECALL,
        "recall {recall} of {index:?} is below {MIN_RECALL}"
    );
    Ok(())
}

fn compute_latencies(
    traffic: &TrafficReport,
    control_start: SystemTime,
    build: &BuildMeasurement,
    timeline: &Timeline,
) -> Figures {
    let publish = (timeline.find_interval(Phase::Publish)).unwrap_or(control_start..control_start);
    let mut figures = Figures::new();
    for (script, (name, _)) in SCRIPTS.iter().enumerate() {
        let traffic = traffic.select_script(script);
        for (label, interval) in [
            ("before", control_start..build.interval.start),
            ("during", build.interval.clone()),
            ("in the publish", publish.clone()),
        ] {
            let p99_ms = traffic.compute_p99_ms(&interval);
            figures.push((format!("{name} p99 {label}, ms"), p99_ms));
        }
        // Each client plans again after each catalog change. That is a fixed count of slow
        // transactions, which is over 1% only of a short rebuild. These two figures do not depend on
        // the rebuild's length.
        let last_start = build.interval.start.max(build.interval.end - WINDOW);
        let worst_p99_ms = (0..)
            .map(|step| build.interval.start + WINDOW / 4 * step)
            .take_while(|&start| start < last_start)
            .chain([last_start])
            .map(|start| traffic.compute_p99_ms(&(start..start + WINDOW)))
            .fold(f64::NAN, f64::max);
        figures.push((format!("{name} p99 in the worst second, ms"), worst_p99_ms));
        let slow_count = traffic.count_slower(SLOW_LATENCIES[script], &build.interval);
        figures.push((
            format!("{name}s over {:?}", SLOW_LATENCIES[script]),
            slow_count as f64,
        ));
    }
    figures
}
