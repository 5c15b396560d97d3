//! Measures running standbys over TCP: how soon an index is usable, reads, and promotion.

use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};

use crate::{Session, TIMEOUT, retry_until_ok};

const WRITER_COUNT: u32 = 8;
const READERS_PER_STANDBY: usize = 4;
const LOOKUPS_PER_CALL: u32 = 200;
const READ_DURATION: Duration = Duration::from_secs(3);

/// Keys of 192 bytes make an index as large as its table. A lookup fails on a wrong result.
const FUNCTIONS: [&str; 2] = [
    "CREATE OR REPLACE FUNCTION compute_key(id int) RETURNS text IMMUTABLE PARALLEL SAFE
     RETURN encode(sha512(int4send(id)) || sha256(int4send(id)), 'hex')",
    "CREATE OR REPLACE FUNCTION look_up_keys(name regclass, row_count int, lookup_count int)
     RETURNS void LANGUAGE plpgsql SET enable_seqscan = off SET jit = off AS $$
     DECLARE expected int; actual int;
     BEGIN FOR index IN 1..lookup_count LOOP
         expected := 1 + (random() ^ 4 * (row_count - 1))::int;
         EXECUTE format('SELECT id FROM %s WHERE key = $1', name) INTO STRICT actual USING compute_key(expected);
         ASSERT actual = expected;
     END LOOP; END $$",
];

#[derive(Clone, Copy, clap::ValueEnum)]
enum Step {
    /// Build an index concurrently, and time its first use on each standby from the commit.
    Visibility,
    /// Time REINDEX CONCURRENTLY on the primary.
    Rebuild,
    /// Count skewed index lookups on each standby alone, and on all at once.
    Reads,
    /// Promote one standby after the other, and check the acknowledged commits.
    Promotion,
}

#[derive(clap::Args)]
pub struct StandbyBenchOptions {
    /// The primary. Each server must trust the user postgres.
    #[arg(long)]
    primary_host: String,
    #[arg(long, value_delimiter = ',')]
    standby_hosts: Vec<String>,
    #[arg(long, value_enum)]
    step: Step,
    /// Rows of the table, which is created if it does not exist. Each takes 240 bytes in the index.
    #[arg(long, default_value_t = 1_000_000)]
    rows: u32,
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    /// Skewed updates per second on the primary, during each round.
    #[arg(long, default_value_t = 500)]
    rate: u32,
}

struct Bench<'a> {
    options: &'a StandbyBenchOptions,
    table: String,
}

pub fn run_standby_bench(options: &StandbyBenchOptions) -> Result<()> {
    let (rows, table) = (options.rows, format!("keys_{}", options.rows));
    let mut primary = Session::connect_tcp(&options.primary_host)?;
    FUNCTIONS
        .iter()
        .try_for_each(|statement| primary.run_statement(statement))?;
    if primary.query_value(&format!("SELECT to_regclass('{table}') IS NULL"))? {
        primary.run_script(&format!(
            "CREATE TABLE {table} WITH (fillfactor = 90) AS
             SELECT id, compute_key(id) COLLATE \"C\" AS key, 0::bigint AS version FROM generate_series(1, {rows}) AS id;
             ALTER TABLE {table} ADD PRIMARY KEY (id); CREATE INDEX {table}_key ON {table} (key);
             VACUUM (FREEZE, ANALYZE) {table}; CHECKPOINT"
        ))?;
    }
    let index_bytes: i64 =
        primary.query_value(&format!("SELECT pg_relation_size('{table}_key')"))?;
    println!(
        "{} standbys, index of {} MB",
        options.standby_hosts.len(),
        index_bytes / 1_000_000
    );
    let (bench, host) = (Bench { options, table }, &options.primary_host);
    match options.step {
        Step::Visibility => bench
            .run_with_writers(host, || bench.measure_visibility(&mut primary))
            .map(drop),
        Step::Rebuild => bench
            .run_with_writers(host, || bench.measure_rebuilds(&mut primary))
            .map(drop),
        Step::Reads => bench
            .run_with_writers(host, || bench.measure_reads())
            .map(drop),
        Step::Promotion => bench.measure_promotions(),
    }
}

/// Runs `operation` on each item in its own thread.
fn map_in_parallel<T: Send, R: Send>(
    items: impl IntoIterator<Item = T>,
    operation: impl Fn(T) -> Result<R> + Sync,
) -> Result<Vec<R>> {
    thread::scope(|scope| {
        let threads: Vec<_> = (items.into_iter())
            .map(|item| scope.spawn(|| operation(item)))
            .collect();
        (threads.into_iter())
            .map(|thread| thread.join().expect("the operation does not panic"))
            .collect()
    })
}

fn print_distribution(name: &str, samples: &[Duration]) {
    let mut samples = samples.to_vec();
    samples.sort_unstable();
    let get_percentile =
        |percent: usize| samples.get((samples.len() * percent).div_ceil(100).saturating_sub(1));
    let [median, p99, max] =
        [50, 99, 100].map(|percent| get_percentile(percent).copied().unwrap_or_default());
    println!(
        "{name}, {} samples: median {median:.1?}, p99 {p99:.1?}, maximum {max:.1?}",
        samples.len()
    );
}

impl Bench<'_> {
    /// Returns the number of acknowledged updates, each of which adds 1 to a `version`. A writer
    /// ends at its first error.
    fn run_with_writers(&self, host: &str, operation: impl FnOnce() -> Result<()>) -> Result<i64> {
        let (is_done, StandbyBenchOptions { rows, rate, .. }) =
            (AtomicBool::new(false), self.options);
        let statement = format!(
            "UPDATE {} SET version = version + 1 WHERE id = (SELECT 1 + (random() ^ 4 * ({rows} - 1))::int)",
            self.table
        );
        let write_rows = |_| {
            let (mut session, start_time) = (Session::connect_tcp(host)?, Instant::now());
            let mut latencies = Vec::new();
            while !is_done.load(SeqCst) {
                let send_time = Instant::now();
                if session.run_statement(&statement).is_err() {
                    break;
                }
                latencies.push(send_time.elapsed());
                let due_time =
                    Duration::from_secs(1) * latencies.len() as u32 * WRITER_COUNT / *rate;
                thread::sleep(due_time.saturating_sub(start_time.elapsed()));
            }
            Ok(latencies)
        };
        thread::scope(|scope| {
            let writers = scope.spawn(|| map_in_parallel(0..WRITER_COUNT, write_rows));
            let result = operation();
            is_done.store(true, SeqCst);
            let latencies = writers.join().expect("writers do not panic")?.concat();
            print_distribution("update", &latencies);
            result.map(|()| latencies.len() as i64)
        })
    }

    fn format_lookups(&self, lookup_count: u32) -> String {
        format!(
            "SELECT look_up_keys('{}', {}, {lookup_count})",
            self.table, self.options.rows
        )
    }

    fn measure_visibility(&self, primary: &mut Session) -> Result<()> {
        let table = &self.table;
        let mut standbys = map_in_parallel(&self.options.standby_hosts, |host| {
            Session::connect_tcp(host)
        })?;
        let count_indexes =
            format!("pg_index WHERE indexrelid = to_regclass('{table}_key') AND indisvalid");
        let read_row = format!(
            "SELECT version FROM {table} WHERE id = (SELECT 1 + (random() * ({} - 1))::int)",
            self.options.rows
        );
        let mut delays = Vec::new();
        for _ in 0..self.options.rounds {
            primary.run_statement(&format!("DROP INDEX CONCURRENTLY {table}_key"))?;
            let commit_time = OnceLock::<Instant>::new();
            let use_index = |standby: &mut Session| {
                retry_until_ok(|| {
                    (standby.count_rows(&count_indexes)? == 0)
                        .then_some(())
                        .context("the old index exists")
                })?;
                // The session serves other queries meanwhile, and so keeps its connections to the store.
                while commit_time.get().is_none() {
                    standby.run_statement(&read_row)?;
                    thread::sleep(Duration::from_millis(10));
                }
                while standby.count_rows(&count_indexes)? == 0 {
                    ensure!(
                        commit_time.wait().elapsed() < TIMEOUT,
                        "the index does not become valid"
                    );
                }
                let valid_time = commit_time.wait().elapsed();
                standby.run_statement(&self.format_lookups(1))?;
                Ok((valid_time, commit_time.wait().elapsed()))
            };
            thread::scope(|scope| {
                let readers = scope.spawn(|| map_in_parallel(&mut standbys, use_index));
                // A standby could otherwise see the new index while it waits for the drop.
                thread::sleep(Duration::from_millis(500));
                let result = primary.run_statement(&format!(
                    "CREATE INDEX CONCURRENTLY {table}_key ON {table} (key)"
                ));
                commit_time.get_or_init(Instant::now);
                let samples = readers.join().expect("readers do not panic");
                result.and(samples).map(|samples| delays.extend(samples))
            })?;
        }
        let (valid_times, lookup_times): (Vec<_>, Vec<_>) = delays.into_iter().unzip();
        print_distribution("commit to a valid index", &valid_times);
        print_distribution("commit to the end of the first lookup", &lookup_times);
        Ok(())
    }

    fn measure_rebuilds(&self, primary: &mut Session) -> Result<()> {
        (0..self.options.rounds).try_for_each(|_| {
            let start_time = SystemTime::now();
            primary.run_statement(&format!("REINDEX INDEX CONCURRENTLY {}_key", self.table))?;
            let start_seconds = start_time.duration_since(SystemTime::UNIX_EPOCH)?.as_secs();
            println!("rebuild at {start_seconds}: {:.2?}", start_time.elapsed()?);
            Ok(())
        })
    }

    /// Returns the lookups per second of all `hosts` at once.
    fn count_lookups(&self, hosts: &[String]) -> Result<f64> {
        let hosts = hosts.iter().flat_map(|host| [host; READERS_PER_STANDBY]);
        let sessions = map_in_parallel(hosts, |host| Session::connect_tcp(host))?;
        let rates = map_in_parallel(sessions, |mut session| {
            let (start_time, mut count) = (Instant::now(), 0);
            while start_time.elapsed() < READ_DURATION {
                session.run_statement(&self.format_lookups(LOOKUPS_PER_CALL))?;
                count += LOOKUPS_PER_CALL;
            }
            Ok(f64::from(count) / start_time.elapsed().as_secs_f64())
        })?;
        Ok(rates.iter().sum())
    }

    fn measure_reads(&self) -> Result<()> {
        let (hosts, table) = (&self.options.standby_hosts, &self.table);
        println!(
            "all standbys, before the warm-up: {:.0} lookups/s",
            self.count_lookups(hosts)?
        );
        map_in_parallel(hosts, |host| {
            Session::connect_tcp(host)?.run_script(&format!(
                "SELECT sum(version) FROM {table}; SET enable_seqscan = off; SELECT count(*) FROM {table} WHERE key > ''"
            ))
        })?;
        for _ in 0..self.options.rounds {
            let linear_rate: f64 = hosts
                .chunks(1)
                .map(|host| self.count_lookups(host))
                .sum::<Result<_>>()?;
            let rate = self.count_lookups(hosts)?;
            println!(
                "all standbys: {rate:.0} lookups/s, {:.0}% of the sum of each alone",
                100.0 * rate / linear_rate
            );
        }
        Ok(())
    }

    fn measure_promotions(&self) -> Result<()> {
        let sum_versions = format!("SELECT sum(version)::bigint FROM {}", self.table);
        let mut primary_host = &self.options.primary_host;
        for host in self.options.standby_hosts.iter().take(self.options.rounds) {
            let old_sum: i64 = Session::connect_tcp(primary_host)?.query_value(&sum_versions)?;
            let mut standby = Session::connect_tcp(host)?;
            let update_count = self.run_with_writers(primary_host, || {
                thread::sleep(10 * READ_DURATION);
                let (overlay_bytes, start_time) =
                    (standby.get_statistic("overlay_bytes")?, Instant::now());
                standby.run_statement("SELECT pg_promote(wait => false)")?;
                retry_until_ok(|| {
                    standby.run_statement("SELECT pg_logical_emit_message(true, '', '')")
                })?;
                println!(
                    "promotion to first commit, with an overlay of {} MB: {:.2?}",
                    overlay_bytes / 1_000_000,
                    start_time.elapsed()
                );
                Ok(())
            })?;
            // Each writer can have one more commit that was not acknowledged.
            let expected =
                old_sum + update_count..=old_sum + update_count + i64::from(WRITER_COUNT);
            let actual: i64 = standby.query_value(&sum_versions)?;
            ensure!(
                expected.contains(&actual),
                "the versions add up to {actual}, expected {expected:?}"
            );
            primary_host = host;
        }
        Ok(())
    }
}
