//! A large table of points or vectors, which parallel `COPY` statements load partition by partition.

use std::f64::consts::TAU;
use std::io::Write;
use std::ops::RangeInclusive;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use postgres::error::SqlState;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};

use crate::bench::run_on_all;
use crate::{Server, Session};

const COPY_HEADER: &[u8] = b"PGCOPY\n\xff\r\n\0\0\0\0\0\0\0\0\0";
const COPY_BUFFER_BYTES: usize = 256 << 10;
/// The well-known binary form of a point, up to its coordinates.
const POINT_HEADER: [u8; 5] = [0, 0, 0, 0, 1];
const CITY_COUNT: f64 = 1000.0;
const TOPIC_COUNT: u32 = 50;
/// A full store frees space when it has rewritten its cold pages.
const FULL_STORE_DELAY: Duration = Duration::from_secs(10);
const MAX_FULL_STORE_COUNT: u32 = 30;

/// The columns are `id`, from 1, `update_count` and `key`.
#[derive(Debug, Clone, PartialEq, serde::Serialize, serde::Deserialize)]
pub(super) struct Table {
    pub name: String,
    pub row_count: i32,
    /// A table with no more rows than this is not partitioned.
    pub partition_row_count: i32,
    /// 0 for points.
    pub dimension_count: i32,
}

pub(super) struct Partition {
    pub name: String,
    pub ids: RangeInclusive<i32>,
}

impl Partition {
    pub fn count_rows(&self) -> i64 {
        i64::from(self.ids.end() - self.ids.start()) + 1
    }
}

impl Table {
    /// Creates the empty table, unless an earlier load with the same definition has.
    pub fn create(&self, session: &mut Session) -> Result<()> {
        let name = &self.name;
        session.run_script(
            "CREATE EXTENSION IF NOT EXISTS postgis; CREATE EXTENSION IF NOT EXISTS vector;
             CREATE EXTENSION IF NOT EXISTS pg_prewarm;
             CREATE TABLE IF NOT EXISTS definitions (name text, definition text, update_count bigint)",
        )?;
        if session.count_rows(&format!("definitions WHERE name = '{name}'"))? > 0 {
            let existing = Self::read_definition(session, name)?;
            ensure!(
                existing == *self,
                "the server has {existing:?}, expected {self:?}"
            );
            return Ok(());
        }
        let key_type = match self.dimension_count {
            0 => "geometry".into(),
            count => format!("vector({count})"),
        };
        let mut script = format!("CREATE TABLE {name} (id int, update_count int, key {key_type})");
        if self.row_count > self.partition_row_count {
            script += " PARTITION BY RANGE (id)";
            for Partition { name, ids } in self.list_partitions() {
                script += &format!(
                    "; CREATE TABLE {name} PARTITION OF {} FOR VALUES FROM ({}) TO ({} + 1)",
                    self.name,
                    ids.start(),
                    ids.end()
                );
            }
        }
        let definition = serde_json::to_string(self)?;
        session.run_statement(&format!(
            "{script}; INSERT INTO definitions VALUES ('{name}', '{definition}', 0)"
        ))
    }

    pub fn read_definition(session: &mut Session, name: &str) -> Result<Self> {
        let query = format!("SELECT definition FROM definitions WHERE name = '{name}'");
        Ok(serde_json::from_str(
            &session.query_value::<String>(&query)?,
        )?)
    }

    pub fn list_partitions(&self) -> Vec<Partition> {
        let first_ids = (1..=self.row_count).step_by(self.partition_row_count as usize);
        let create_partition = |(index, first_id): (usize, i32)| Partition {
            name: match self.row_count > self.partition_row_count {
                true => format!("{}_{index}", self.name),
                false => self.name.clone(),
            },
            ids: first_id
                ..=(first_id.saturating_add(self.partition_row_count - 1)).min(self.row_count),
        };
        first_ids.enumerate().map(create_partition).collect()
    }

    /// Runs `step` for each of `partitions` in `job_count` sessions, and prints the progress.
    pub fn run_on_partitions<T: Send>(
        server: &Server,
        partitions: &[Partition],
        (step_name, job_count): (&str, usize),
        step: impl Fn(&mut Session, &Partition) -> Result<T> + Sync,
    ) -> Result<Vec<T>> {
        let (queue, start_time) = (Mutex::new(partitions.iter()), Instant::now());
        let take_partition = || queue.lock().expect("no holder panics").next();
        let results = run_on_all(0..job_count.min(partitions.len()), |_| {
            let (mut session, mut results) = (server.connect()?, Vec::new());
            while let Some(partition) = take_partition() {
                let result = step(&mut session, partition);
                // The other sessions stop after their current partition.
                results.push(result.inspect_err(|_| while take_partition().is_some() {})?);
                eprintln!(
                    "{:.1?}: {step_name} {}",
                    start_time.elapsed(),
                    partition.name
                );
            }
            Ok(results)
        })?;
        let row_count: i64 = partitions.iter().map(Partition::count_rows).sum();
        let seconds = start_time.elapsed().as_secs_f64();
        println!(
            "{step_name} {row_count} rows in {seconds:.1} s, {:.0} rows/s",
            row_count as f64 / seconds
        );
        Ok(results.into_iter().flatten().collect())
    }

    /// Loads the partitions that are still empty.
    pub fn load_rows(&self, server: &Server, job_count: usize) -> Result<()> {
        let mut session = server.connect()?;
        let mut empty_partitions = Vec::new();
        for partition in self.list_partitions() {
            if session.count_rows(&format!("(SELECT FROM {} LIMIT 1)", partition.name))? == 0 {
                empty_partitions.push(partition);
            }
        }
        let load_partition = |session: &mut Session, partition: &Partition| {
            for _ in 0..MAX_FULL_STORE_COUNT {
                match self.load_partition(session, partition) {
                    Err(error) if is_disk_full(&error) => eprintln!("retrying: {error:#}"),
                    result => return result,
                }
                session.run_statement("ROLLBACK")?;
                std::thread::sleep(FULL_STORE_DELAY);
            }
            self.load_partition(session, partition)
        };
        Self::run_on_partitions(
            server,
            &empty_partitions,
            ("loaded", job_count),
            load_partition,
        )
        .map(drop)
    }

    /// With `FREEZE`, no later reader or vacuum writes a page again.
    fn load_partition(&self, session: &mut Session, partition: &Partition) -> Result<()> {
        let name = &partition.name;
        session.run_statement(&format!("BEGIN; TRUNCATE {name}"))?;
        let mut writer =
            session.begin_copy(&format!("COPY {name} FROM STDIN (FORMAT binary, FREEZE)"))?;
        let mut random = StdRng::seed_from_u64(*partition.ids.start() as u64);
        let mut buffer = COPY_HEADER.to_vec();
        for id in partition.ids.clone() {
            self.append_row(&mut buffer, id, &mut random);
            if buffer.len() >= COPY_BUFFER_BYTES {
                writer.write_all(&buffer)?;
                buffer.clear();
            }
        }
        buffer.extend((-1_i16).to_be_bytes());
        writer.write_all(&buffer)?;
        writer.finish()?;
        session.run_statement(&format!(
            "SET LOCAL default_statistics_target = 2; ANALYZE {name}; COMMIT"
        ))
    }

    /// The distributions are those of [`crate::dataset::create_tables`].
    fn append_row(&self, buffer: &mut Vec<u8>, id: i32, random: &mut StdRng) {
        buffer.extend(3_i16.to_be_bytes());
        let key_bytes = match self.dimension_count {
            0 => POINT_HEADER.len() as i32 + 16,
            count => 4 + 4 * count,
        };
        buffer.extend(
            [4, id, 4, 0, key_bytes]
                .map(i32::to_be_bytes)
                .as_flattened(),
        );
        if self.dimension_count == 0 {
            let city = (random.random::<f64>().powi(3) * CITY_COUNT).round();
            let (x_offset, y_offset) = generate_normal_pair(random);
            buffer.extend(POINT_HEADER);
            buffer.extend((170.0 * city.sin() + x_offset).to_be_bytes());
            buffer.extend((80.0 * (city * 7.0).cos() + y_offset).to_be_bytes());
            return;
        }
        let topic = f64::from(random.random_range(1..=TOPIC_COUNT));
        let detail = generate_normal_pair(random).0;
        buffer.extend((self.dimension_count << 16).to_be_bytes());
        for axis in (1..=self.dimension_count).map(f64::from) {
            let noise = generate_normal_pair(random).0 / 2.0;
            let value = (topic * axis).sin() + detail * (axis * axis).cos() + noise;
            buffer.extend((value as f32).to_be_bytes());
        }
    }

    /// Creates the missing indexes `PARTITION_id` and `PARTITION_key`, and those of the parent.
    pub fn create_indexes(&self, server: &Server, job_count: usize, location: &str) -> Result<()> {
        let key_definition = match self.dimension_count {
            0 => "USING gist (key)",
            _ => "USING hnsw (key vector_l2_ops)",
        };
        for (column, definition) in [("id", "(id)"), ("key", key_definition)] {
            let create_index = |session: &mut Session, Partition { name, .. }: &Partition| {
                let index = format!("{name}_{column}");
                let source =
                    format!("pg_index WHERE indexrelid = to_regclass('{index}') AND indisvalid");
                if session.count_rows(&source)? > 0 {
                    return Ok(());
                }
                session.run_script(&format!(
                    "SET pagestage.build_location = {location}; DROP INDEX IF EXISTS {index};
                     CREATE INDEX CONCURRENTLY {index} ON {name} {definition}"
                ))
            };
            let step = (&*format!("indexed the {column} of"), job_count);
            Self::run_on_partitions(server, &self.list_partitions(), step, create_index)?;
            let name = &self.name;
            (server.connect()?).run_statement(&format!(
                "CREATE INDEX IF NOT EXISTS {name}_{column} ON {name} {definition}"
            ))?;
        }
        Ok(())
    }

    /// Returns the bytes of the partitions' relations whose names end in `suffix`.
    pub fn sum_sizes(&self, session: &mut Session, suffix: &str) -> Result<i64> {
        let get_size = |Partition { name, .. }| {
            session.query_value::<i64>(&format!("SELECT pg_relation_size('{name}{suffix}')"))
        };
        self.list_partitions().into_iter().map(get_size).sum()
    }
}

/// Returns two independent values of the standard normal distribution.
fn generate_normal_pair(random: &mut StdRng) -> (f64, f64) {
    let radius = (-2.0 * (1.0 - random.random::<f64>()).ln()).sqrt();
    let (sine, cosine) = (TAU * random.random::<f64>()).sin_cos();
    (radius * sine, radius * cosine)
}

fn is_disk_full(error: &anyhow::Error) -> bool {
    (error.downcast_ref::<postgres::Error>()).and_then(postgres::Error::code)
        == Some(&SqlState::DISK_FULL)
}
