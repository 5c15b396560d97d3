//! One concurrent rebuild under traffic: its phases, the foreground latency and the first queries.

use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};

use super::{BenchOptions, Figures};
use crate::dataset::{self, BuildMeasurement, IndexKind};
use crate::{Pgbench, Server, Session, TrafficReport};

/// Traffic runs this long before each rebuild, to measure the latency without one.
const CONTROL_INTERVAL: Duration = Duration::from_secs(3);
/// Each client loads libraries and plans its statements in this time.
const WARM_UP_INTERVAL: Duration = Duration::from_secs(4);
const PHASE_POLL_INTERVAL: Duration = Duration::from_millis(10);
const MIN_RECALL: f64 = 0.7;
const ZIPF_EXPONENT: f64 = 1.05;

/// The name and the weight of each script of [`create_scripts`].
const SCRIPTS: [(&str, u32); 2] = [("read", 9), ("commit", 1)];

/// The name of each phase of a rebuild, with the time at which it was first seen.
type Timeline = Vec<(&'static str, SystemTime)>;

/// Loads the tables of `indexes`, with the key and the counter that the traffic uses.
pub(super) fn create_tables(
    server: &Server,
    options: &BenchOptions,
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

/// Returns pgbench scripts that read one row and update its indexed columns. Each fails unless it
/// finds exactly that row.
fn create_scripts(session: &mut Session, table: &str) -> Result<Vec<(String, u32)>> {
    let row_count: i32 = session.query_value(&format!("SELECT max(id) FROM {table}"))?;
    let choose_id = format!(
        "\\set id 1 + permute(random_zipfian(1, {row_count}, {ZIPF_EXPONENT}) - 1, {row_count}, 1)"
    );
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
    let count_updates = |session: &mut Session| {
        session.query_value::<i64>(&format!("SELECT sum(update_count) FROM {table}"))
    };
    let initial_update_count = count_updates(&mut session)?;
    let scripts = create_scripts(&mut session, table)?;
    session.run_statement("CHECKPOINT")?;
    let pgbench = (rate > 0)
        .then(|| Pgbench::start_scripts(server, Pgbench::CLIENT_COUNT, Some(rate), &scripts))
        .transpose()?;
    let control_start = SystemTime::now() + WARM_UP_INTERVAL;
    std::thread::sleep(WARM_UP_INTERVAL + CONTROL_INTERVAL);
    let wal_start = session.get_wal_position()?;
    let (build, timeline) = rebuild_with_timeline(server, &mut session, index)?;
    let wal_bytes = session.get_wal_position()? - wal_start;
    let traffic = pgbench.map(Pgbench::stop).transpose()?;
    let first_query_time = index.time_first_queries(&mut server.connect()?)?;

    let mut figures = vec![
        ("size, MB".into(), build.index_bytes as f64 / 1e6),
        ("WAL, MB".into(), wal_bytes as f64 / 1e6),
        ("rebuild, s".into(), build.seconds),
    ];
    figures.extend(sum_phases(&timeline, build.interval.end));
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
    let update_count = count_updates(&mut session)?;
    ensure!(
        update_count == expected_update_count,
        "{table} has {update_count} updates, expected {expected_update_count}"
    );
    check_index(&mut session, index).map(|()| figures)
}

fn check_index(session: &mut Session, index: IndexKind) -> Result<()> {
    if !index.is_approximate() {
        return index.compare_with_table(session).map(drop);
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
    let publish = (timeline.windows(2).find(|pair| pair[0].0 == "publish"))
        .map_or(control_start..control_start, |pair| pair[0].1..pair[1].1);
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
    }
    figures
}

/// Rebuilds `index` while another session polls the phase.
fn rebuild_with_timeline(
    server: &Server,
    session: &mut Session,
    index: IndexKind,
) -> Result<(BuildMeasurement, Timeline)> {
    let mut monitor = server.connect()?;
    let mut query = "SELECT phase FROM pg_stat_progress_create_index".to_owned();
    if monitor.count_rows("pg_extension WHERE extname = 'pagestage'")? > 0 {
        query += " UNION ALL SELECT 'publish' FROM pagestage_builds WHERE phase <> 'writing'";
    }
    let is_finished = AtomicBool::new(false);
    let poll_phases = || -> Result<Timeline> {
        let mut timeline = Timeline::new();
        while !is_finished.load(SeqCst) {
            let phases: Vec<String> = monitor.query_column(&query)?;
            let phase = classify_phase(phases.last().map_or("", String::as_str));
            if timeline.last().is_none_or(|(last, _)| *last != phase) {
                timeline.push((phase, SystemTime::now()));
            }
            std::thread::sleep(PHASE_POLL_INTERVAL);
        }
        Ok(timeline)
    };
    std::thread::scope(|scope| {
        let poller = scope.spawn(poll_phases);
        let build = index.rebuild_index(session);
        is_finished.store(true, SeqCst);
        Ok((build?, poller.join().expect("polling does not panic")?))
    })
}

/// Each phase in order, with the texts of the progress views that belong to it. The first match
/// counts. An access method that reports no steps has only `build`.
const PHASES: [(&str, &[&str]); 9] = [
    ("table scan", &["index: scanning table", "assigning tuples"]),
    ("sampling", &["index: initializing", "k-means"]),
    ("sort", &["sorting live", "sorting dead"]),
    ("build", &["building index"]),
    ("publish", &["publish"]),
    ("validation: index scan", &["validation: scanning index"]),
    ("validation: sort", &["validation: sorting"]),
    ("validation: table scan", &["validation: scanning table"]),
    ("waits and commits", &[""]),
];

fn classify_phase(text: &str) -> &'static str {
    let is_match = |patterns: &[&str]| patterns.iter().any(|pattern| text.contains(pattern));
    let phase = PHASES.iter().find(|(_, patterns)| is_match(patterns));
    phase.expect("the last pattern matches any text").0
}

/// Returns the total time of each phase that was seen.
fn sum_phases(timeline: &Timeline, end_time: SystemTime) -> Figures {
    let sum_phase = |name| {
        let end_times = (timeline.iter().skip(1).map(|(_, time)| *time)).chain([end_time]);
        let durations = (timeline.iter().zip(end_times))
            .filter(|((phase, _), _)| *phase == name)
            .map(|((_, start), end)| end.duration_since(*start).unwrap_or_default());
        let total = durations.reduce(|total, duration| total + duration)?;
        Some((format!("- {name}, s"), total.as_secs_f64()))
    };
    (PHASES.iter().filter_map(|(name, _)| sum_phase(*name))).collect()
}
