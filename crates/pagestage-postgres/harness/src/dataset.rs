//! Spatial and vector tables, their indexes, and checks of those indexes.

use std::ops::Range;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Result, ensure};

use crate::Session;

pub const DEFAULT_SEED: f64 = 0.5;
pub const DEFAULT_DIMENSION_COUNT: u32 = 128;

const FIRST_QUERY_COUNT: usize = 200;

/// Creates `places` (clustered points with tags and names) and `embeddings` (clustered vectors).
/// The contents depend only on the counts and on `seed`, from -1 to 1.
pub fn create_tables(
    session: &mut Session,
    place_count: u32,
    embedding_count: u32,
    dimension_count: u32,
    seed: f64,
) -> Result<()> {
    session.run_script(&format!(
        "CREATE EXTENSION postgis; CREATE EXTENSION IF NOT EXISTS vector; SELECT setseed({seed});
         CREATE TABLE places AS
         SELECT id, md5(id || '{seed}') AS name,
                ST_Point(170 * sin(city) + random_normal(), 80 * cos(city * 7) + random_normal())
                    ::geometry(Point) AS location,
                ARRAY[city, random(0, 9999), random(0, {place_count})] AS tags
         FROM (SELECT id, (random() ^ 3 * 1000)::int AS city
               FROM generate_series(1, {place_count}) AS id) AS source;
         CREATE TABLE embeddings AS
         SELECT id, ARRAY(SELECT sin(topic * axis) + detail * cos(axis * axis) + random_normal(0, 0.5)
                          FROM generate_series(1, {dimension_count}) AS axis)::vector({dimension_count}) AS embedding
         FROM (SELECT id, random(1, 50) AS topic, random_normal() AS detail
               FROM generate_series(1, {embedding_count}) AS id) AS source;
         VACUUM (FREEZE, ANALYZE) places, embeddings"
    ))
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, clap::ValueEnum)]
pub enum IndexKind {
    Btree,
    GistSorted,
    GistBuffered,
    Spgist,
    Gin,
    Hnsw,
    /// HNSW with a graph that does not fit `maintenance_work_mem`.
    HnswSpilled,
    Ivfflat,
}

/// Measurements of one statement that builds an index.
#[derive(serde::Serialize, serde::Deserialize)]
pub struct BuildMeasurement {
    pub interval: Range<SystemTime>,
    pub seconds: f64,
    pub index_bytes: i64,
}

impl IndexKind {
    pub fn get_name(self) -> &'static str {
        match self {
            Self::Btree => "places_btree",
            Self::GistSorted => "places_gist_sorted",
            Self::GistBuffered => "places_gist_buffered",
            Self::Spgist => "places_spgist",
            Self::Gin => "places_gin",
            Self::Hnsw => "embeddings_hnsw",
            Self::HnswSpilled => "embeddings_hnsw_spilled",
            Self::Ivfflat => "embeddings_ivfflat",
        }
    }

    fn get_definition(self) -> &'static str {
        match self {
            Self::Btree => "places (name)",
            Self::GistSorted => "places USING gist (location)",
            Self::GistBuffered => "places USING gist (location) WITH (buffering = on)",
            Self::Spgist => "places USING spgist (location)",
            Self::Gin => "places USING gin (tags)",
            Self::Hnsw | Self::HnswSpilled => "embeddings USING hnsw (embedding vector_l2_ops)",
            Self::Ivfflat => "embeddings USING ivfflat (embedding vector_l2_ops)",
        }
    }

    pub fn get_table(self) -> &'static str {
        if self.is_approximate() {
            "embeddings"
        } else {
            "places"
        }
    }

    pub fn is_approximate(self) -> bool {
        matches!(self, Self::Hnsw | Self::HnswSpilled | Self::Ivfflat)
    }

    pub fn create_index(self, session: &mut Session) -> Result<BuildMeasurement> {
        self.measure_build(
            session,
            &format!(
                "CREATE INDEX {} ON {}",
                self.get_name(),
                self.get_definition()
            ),
        )
    }

    /// Rebuilds the index while the old one keeps serving queries.
    pub fn rebuild_index(self, session: &mut Session) -> Result<BuildMeasurement> {
        self.measure_build(
            session,
            &format!("REINDEX INDEX CONCURRENTLY {}", self.get_name()),
        )
    }

    pub fn drop_index(self, session: &mut Session) -> Result<()> {
        session.run_statement(&format!("DROP INDEX {}", self.get_name()))
    }

    fn measure_build(self, session: &mut Session, statement: &str) -> Result<BuildMeasurement> {
        let memory = if self == Self::HnswSpilled {
            "4MB"
        } else {
            "256MB"
        };
        session.run_statement(&format!("SET maintenance_work_mem = '{memory}'"))?;
        let start_time = SystemTime::now();
        session.run_statement(statement)?;
        let duration = start_time.elapsed()?;
        Ok(BuildMeasurement {
            interval: start_time..start_time + duration,
            seconds: duration.as_secs_f64(),
            index_bytes: session
                .query_value(&format!("SELECT pg_relation_size('{}')", self.get_name()))?,
        })
    }

    /// Returns the time of 200 index queries, each for the neighborhood of another row. An exact
    /// index must return that row, and an approximate one most of them.
    pub fn time_first_queries(self, session: &mut Session) -> Result<Duration> {
        let (column, condition) = match self {
            Self::Btree => ("name", "WHERE name >= '$key' ORDER BY name LIMIT 20"),
            Self::Gin => ("tags[3:]", "WHERE tags @> '$key'"),
            _ if self.is_approximate() => ("embedding", "ORDER BY embedding <-> '$key' LIMIT 10"),
            _ => (
                "location",
                "WHERE location && ST_Expand('$key'::geometry, 0.02)",
            ),
        };
        let table = self.get_table();
        let rows = session.query_rows(&format!(
            "SELECT id, {column}::text FROM {table} ORDER BY id LIMIT {FIRST_QUERY_COUNT}"
        ))?;
        let format_query = |row: &postgres::Row| {
            format!(
                "SELECT id FROM {table} {}",
                condition.replace("$key", row.get(1))
            )
        };
        // This checks the plan, and loads the libraries and the catalog entries.
        session.query_with_index::<i32>(self.get_name(), &format_query(&rows[0]))?;
        session.run_statement("SET enable_seqscan = off")?;
        let (start_time, mut found_count) = (Instant::now(), 0);
        for row in &rows {
            let ids: Vec<i32> = session.query_column(&format_query(row))?;
            found_count += usize::from(ids.contains(&row.get(0)));
        }
        let duration = start_time.elapsed();
        session.run_statement("RESET enable_seqscan")?;
        let min_count = rows.len() / if self.is_approximate() { 2 } else { 1 };
        ensure!(
            found_count >= min_count,
            "{self:?} finds {found_count} of {} rows by their own keys",
            rows.len()
        );
        Ok(duration)
    }

    /// Returns a narrow and a wide predicate for an exact index.
    fn list_predicates(self) -> [&'static str; 2] {
        match self {
            Self::Btree => ["name BETWEEN '7a' AND '7b'", "name > ''"],
            Self::Gin => [
                "tags @> '{3}'",
                "tags && ARRAY(SELECT generate_series(0, 199))",
            ],
            _ => [
                "location && ST_MakeEnvelope(-1, 79, 0, 80)",
                "location && ST_MakeEnvelope(-360, -360, 360, 360)",
            ],
        }
    }

    /// Like [`Self::compare_with_table`], but transfers only a count and a sum of the rows' hashes.
    pub fn compare_checksums(self, session: &mut Session) -> Result<()> {
        session.run_script("SET work_mem = '1GB'")?;
        for predicate in self.list_predicates() {
            let query = format!(
                "SELECT count(*) || ' rows with the checksum ' || sum(hashint4extended(id, 0))
                 FROM places WHERE {predicate}"
            );
            // A bitmap scan reads each table page once. Without a row, the null fails to convert.
            session.run_statement("SET enable_indexscan = off")?;
            let actual: Vec<String> = session.query_with_index(self.get_name(), &query)?;
            let expected: Vec<String> = session.query_without_index(&query)?;
            ensure!(
                actual == expected,
                "{self:?} returns {actual:?} for {predicate}, expected {expected:?}"
            );
        }
        session.run_statement("RESET work_mem")
    }

    /// Compares an exact index with sequential scans, for a narrow and a wide predicate. Returns
    /// the number of rows compared.
    pub fn compare_with_table(self, session: &mut Session) -> Result<usize> {
        let mut total_row_count = 0;
        for predicate in self.list_predicates() {
            let row_count =
                session.compare_scans(self.get_name(), &format!("places WHERE {predicate}"))?;
            ensure!(row_count > 0, "no row satisfies {predicate}");
            total_row_count += row_count;
        }
        Ok(total_row_count)
    }

    /// Returns the share of the 10 exact nearest neighbors that an approximate index finds.
    pub fn measure_recall(self, session: &mut Session, queries: &[NeighborQuery]) -> Result<f64> {
        session.run_statement("SET ivfflat.probes = 5")?;
        let mut found_count = 0;
        for query in queries {
            let actual: Vec<i32> = session.query_with_index(self.get_name(), &query.text)?;
            found_count += query
                .expected
                .iter()
                .filter(|id| actual.contains(id))
                .count();
        }
        Ok(found_count as f64 / (queries.len() * 10) as f64)
    }
}

/// A nearest-neighbor query with its exact result.
pub struct NeighborQuery {
    text: String,
    expected: Vec<i32>,
}

pub fn prepare_neighbor_queries(session: &mut Session) -> Result<Vec<NeighborQuery>> {
    let vectors: Vec<String> =
        session.query_column("SELECT embedding::text FROM embeddings WHERE id <= 50")?;
    let prepare_query = |vector| {
        let text = format!("SELECT id FROM embeddings ORDER BY embedding <-> '{vector}' LIMIT 10");
        Ok(NeighborQuery {
            expected: session.query_without_index(&text)?,
            text,
        })
    };
    vectors.into_iter().map(prepare_query).collect()
}
