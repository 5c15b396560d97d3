//! Operations other than a rebuild that could wait for the store once per page or per relation.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};

use super::deployment::Deployment;
use super::partitions::PartitionOptions;
use super::{BenchOptions, Figures, bulk_writes, format_value};
use crate::{Pgbench, Server, Session};

const COMMIT_INTERVAL: Duration = Duration::from_secs(4);
const WIDE_ROW_COUNT: u32 = 60_000;
const WIDE_DIMENSION_COUNT: u32 = 1536;
const REDO_ROW_COUNT: u32 = 2_000_000;
const REDO_UPDATE_COUNT: u32 = 120_000;
const REDO_PASS_COUNT: u32 = 3;

const SUM_IDS: &str = "SELECT sum(id) FROM events";

/// The start of a query for the rows of `events`. The arguments of the function follow.
pub(super) const EVENT_ROWS: &str =
    "SELECT id, md5(id::text) AS name, random() AS weight, 0 AS update_count,
    'a description that all rows have in common' AS description FROM generate_series";

#[derive(Debug, Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub enum Operation {
    /// Single-row commits, from one client and from 64.
    Commits,
    /// COPY into a new table, its first scan and its first VACUUM.
    Load,
    /// COPY into one table from four sessions, beside single-row commits.
    ParallelLoad,
    /// Single-row updates at random positions of a table.
    Updates,
    /// Sequential, index and bitmap scans, ANALYZE, and VACUUM after scattered deletions.
    Scans,
    /// A scan of vectors that are stored in a TOAST table.
    Toast,
    /// CREATE INDEX and REINDEX on many small partitions.
    Partitions,
    /// Crash recovery after scattered updates.
    Redo,
}

impl Operation {
    pub(super) fn measure(
        self,
        deployment: &mut Deployment,
        options: &BenchOptions,
    ) -> Result<Figures> {
        let (server, store_pids) = (&mut deployment.server, &deployment.store_pids);
        let row_count = options.dataset.places;
        let mut run = Run {
            session: server.connect()?,
            figures: Figures::new(),
        };
        match self {
            Self::Commits => run.measure_commits(server)?,
            Self::Load => run.measure_load(server, row_count)?,
            Self::ParallelLoad => {
                run.figures = bulk_writes::measure_load(server, store_pids, row_count)?
            }
            Self::Updates => {
                run.figures = bulk_writes::measure_updates(server, store_pids, row_count)?
            }
            Self::Scans => run.measure_scans(row_count)?,
            Self::Toast => run.measure_toast()?,
            Self::Partitions => run.measure_partitions(&options.partitions)?,
            Self::Redo => run.measure_redo(server)?,
        }
        run.session.run_script("DROP TABLE events; CHECKPOINT")?;
        Ok(run.figures)
    }
}

/// One run of an operation. It creates the table `events`.
struct Run {
    session: Session,
    figures: Figures,
}

impl Run {
    fn record_time(&mut self, name: &str, start_time: Instant) {
        (self.figures).push((format!("{name}, s"), start_time.elapsed().as_secs_f64()));
    }

    fn record_size(&mut self) -> Result<()> {
        let table_bytes: i64 = (self.session).query_value("SELECT pg_table_size('events')")?;
        (self.figures).push(("size, MB".into(), table_bytes as f64 / 1e6));
        Ok(())
    }

    /// Times `statement` after a checkpoint.
    fn time_statement(&mut self, name: &str, statement: &str) -> Result<()> {
        self.session.run_statement("CHECKPOINT")?;
        let start_time = Instant::now();
        self.session.run_statement(statement)?;
        self.record_time(name, start_time);
        Ok(())
    }

    /// Times `query` after a checkpoint, and checks its result.
    fn time_query(&mut self, name: &str, query: &str, expected: i64) -> Result<()> {
        self.session.run_statement("CHECKPOINT")?;
        let start_time = Instant::now();
        self.check_query(query, expected)?;
        self.record_time(name, start_time);
        Ok(())
    }

    fn check_query(&mut self, query: &str, expected: i64) -> Result<()> {
        let actual: i64 = self.session.query_value(query)?;
        ensure!(
            actual == expected,
            "{query} returns {actual}, expected {expected}"
        );
        Ok(())
    }

    fn measure_commits(&mut self, server: &Server) -> Result<()> {
        (self.session).run_statement("CREATE TABLE events (id int, name text)")?;
        let script = "INSERT INTO events VALUES (:client_id, md5(random()::text))";
        let mut total_count = 0;
        for client_count in [1, Pgbench::CLIENT_COUNT] {
            let pgbench =
                Pgbench::start_scripts(server, client_count, None, &[(script.into(), 1)])?;
            let start_time = SystemTime::now();
            std::thread::sleep(COMMIT_INTERVAL);
            let traffic = pgbench.stop()?;
            total_count += traffic.count_transactions() as i64;
            for percentile in [50, 99] {
                let interval = start_time..start_time + COMMIT_INTERVAL;
                self.figures.push((
                    format!("p{percentile} with {client_count} clients, ms"),
                    traffic.compute_percentile_ms(percentile, &interval),
                ));
            }
        }
        self.check_query("SELECT count(*) FROM events", total_count)
    }

    fn measure_load(&mut self, server: &Server, row_count: u32) -> Result<()> {
        let path = server.get_directory().join("events.copy");
        let rows = format!("{EVENT_ROWS}(1, {row_count}) AS id");
        if !path.exists() {
            let statement = format!("COPY ({rows}) TO '{}' (FORMAT binary)", path.display());
            self.session.run_statement(&statement)?;
        }
        let load = format!("COPY events FROM '{}' (FORMAT binary)", path.display());
        self.session.run_script(&format!(
            "CREATE TABLE events AS {rows} LIMIT 0; SET max_parallel_workers_per_gather = 0"
        ))?;
        self.time_statement("COPY", &load)?;
        self.record_size()?;
        self.time_query("first scan (hint bits)", SUM_IDS, sum_up_to(row_count))?;
        (self.session).run_script(&format!("TRUNCATE events; {load}"))?;
        self.time_statement("first VACUUM", "VACUUM events")?;
        self.check_query(SUM_IDS, sum_up_to(row_count))
    }

    fn measure_scans(&mut self, row_count: u32) -> Result<()> {
        self.session.run_script(&format!(
            "CREATE TABLE events AS {EVENT_ROWS}(1, {row_count}) AS id; VACUUM events;
             SET max_parallel_workers_per_gather = 0"
        ))?;
        let id_sum = sum_up_to(row_count);
        self.record_size()?;
        self.time_query("scan", SUM_IDS, id_sum)?;
        (self.session).run_statement("SET max_parallel_workers_per_gather = 4")?;
        self.time_query("parallel scan", SUM_IDS, id_sum)?;
        self.time_statement("ANALYZE", "ANALYZE events")?;
        self.measure_scattered_access(id_sum)
    }

    /// Reads and deletes one row in 500, which is about one per eight pages.
    fn measure_scattered_access(&mut self, id_sum: i64) -> Result<()> {
        // The second scan selects other rows, because the first leaves its pages in the buffers.
        let predicate = "name < '0083'";
        let [query, other_query] = [predicate, "name > 'ff7d'"]
            .map(|predicate| format!("SELECT sum(id) FROM events WHERE {predicate}"));
        let expected = self.session.query_value(&query)?;
        let other_expected = self.session.query_value(&other_query)?;
        self.session.run_script(
            "CREATE INDEX ON events (name); SET max_parallel_workers_per_gather = 0;
             SET enable_seqscan = off; SET enable_bitmapscan = off",
        )?;
        self.time_query("index scan", &query, expected)?;
        (self.session).run_script("RESET enable_bitmapscan; SET enable_indexscan = off")?;
        self.time_query("bitmap scan", &other_query, other_expected)?;
        (self.session).run_script(&format!("DELETE FROM events WHERE {predicate}; RESET ALL"))?;
        self.time_statement("VACUUM after DELETE", "VACUUM (INDEX_CLEANUP on) events")?;
        self.check_query(SUM_IDS, id_sum - expected)
    }

    fn measure_toast(&mut self) -> Result<()> {
        self.session.run_script(&format!(
            "CREATE EXTENSION IF NOT EXISTS vector;
             CREATE TABLE events AS SELECT id, (id::real || elements)::vector AS embedding
             FROM generate_series(1, {WIDE_ROW_COUNT}) AS id,
                  (SELECT array_agg(random()::real) AS elements
                   FROM generate_series(2, {WIDE_DIMENSION_COUNT})) AS source;
             VACUUM events"
        ))?;
        self.record_size()?;
        let query = "SELECT sum((subvector(embedding, 1, 1)::real[])[1]::int) FROM events";
        self.time_query("scan", query, sum_up_to(WIDE_ROW_COUNT))
    }

    fn measure_partitions(&mut self, options: &PartitionOptions) -> Result<()> {
        let (statements, row_count) = options.format_creation();
        self.time_statement("CREATE TABLE", &statements)?;
        self.session.run_script(&format!(
            "CREATE EXTENSION IF NOT EXISTS vector;
             INSERT INTO events SELECT generate_series(1, {row_count})"
        ))?;
        self.time_statement("first VACUUM", "VACUUM events")?;
        for &method in &options.partition_methods {
            let (name, definition) = (format_value(method), method.get_definition());
            let creation = format!("CREATE INDEX events_{name} ON events USING {definition}");
            self.time_statement(&format!("{name} CREATE INDEX"), &creation)?;
            for option in ["", " CONCURRENTLY"] {
                self.time_statement(
                    &format!("{name} REINDEX{option}"),
                    &format!("REINDEX INDEX{option} events_{name}"),
                )?;
            }
            self.session.run_statement("SET enable_seqscan = off")?;
            let query = "SELECT sum(id) FROM events WHERE id > 0";
            self.check_query(query, sum_up_to(row_count))?;
            // One transaction locks every partition and its indexes.
            (self.session).run_statement(&format!("DROP INDEX events_{name}"))?;
        }
        Ok(())
    }

    fn measure_redo(&mut self, server: &mut Server) -> Result<()> {
        self.session.run_script(&format!(
            "CREATE TABLE events AS {EVENT_ROWS}(1, {REDO_ROW_COUNT}) AS id;
             CREATE INDEX ON events (id); VACUUM events; CHECKPOINT"
        ))?;
        // Each pass changes more pages than the default shared buffers hold, so redo must read
        // them again after their first image.
        let stride = REDO_PASS_COUNT * REDO_ROW_COUNT / REDO_UPDATE_COUNT;
        for pass in 0..REDO_PASS_COUNT {
            self.session.run_statement(&format!(
                "UPDATE events SET update_count = 1 WHERE id % {stride} = {pass}"
            ))?;
        }
        server.kill()?;
        let start_time = Instant::now();
        server.start()?;
        self.record_time("recovery", start_time);
        self.session = server.connect()?;
        self.check_query(
            "SELECT sum(update_count) FROM events",
            REDO_UPDATE_COUNT.into(),
        )
    }
}

pub(super) fn sum_up_to(last_id: u32) -> i64 {
    i64::from(last_id) * (i64::from(last_id) + 1) / 2
}
