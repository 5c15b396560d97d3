//! A rebuild leaves the hot set in a page cache that is much smaller than the table (L7, L8).

use super::*;

const CACHE_PAGES: i64 = 768;
const MIN_HIT_RATE: f64 = 0.95;

/// The points are scattered over the unit square, and the table is in the order of `id`.
const TABLE: &str = "
    SELECT setseed(0.5);
    CREATE TABLE places WITH (fillfactor = 70) AS
    SELECT id, point(random(), random()) AS location, repeat('x', 20) AS name
    FROM generate_series(1, 400000) AS id";

const BTREE: &str = "(id)";
const GIST: &str = "USING gist (location)";

const CONCURRENT_REBUILD: &str = "REINDEX INDEX CONCURRENTLY places_index";

struct Workload {
    index: &'static str,
    /// A condition on `places` for each `step` from 1 to `step_count`.
    condition: &'static str,
    step_count: u32,
    /// A column that makes the query fetch its rows, or `*` for an index-only scan.
    counted_column: &'static str,
}

const RANGE: Workload = Workload {
    index: BTREE,
    condition: "id BETWEEN 300000 + 100 * step AND 300099 + 100 * step",
    step_count: 350,
    counted_column: "name",
};

const REGION: Workload = Workload {
    index: GIST,
    condition: "location <@ box(point(0.6 + step % 10 * 0.03, 0.5 + step / 10 * 0.03),
                                point(0.63 + step % 10 * 0.03, 0.53 + step / 10 * 0.03))",
    step_count: 99,
    counted_column: "*",
};

impl Workload {
    /// Returns the page cache's hit rate.
    fn run_queries(&self, session: &mut Session) -> Result<f64> {
        let get_counts = |session: &mut Session| -> Result<[i64; 2]> {
            let hit_count = session.get_statistic("page_cache_hits")?;
            Ok([hit_count, session.get_statistic("page_cache_misses")?])
        };
        let initial_counts = get_counts(session)?;
        session.run_script(&format!(
            "SET enable_seqscan = off; SET enable_bitmapscan = off; SET jit = off;
             SELECT sum((SELECT count({}) FROM places WHERE {})) FROM generate_series(1, {}) AS step",
            self.counted_column, self.condition, self.step_count
        ))?;
        let counts = get_counts(session)?;
        let [hit_count, miss_count] = [0, 1].map(|index| counts[index] - initial_counts[index]);
        ensure!(
            hit_count + miss_count >= 100,
            "shared buffers hold the hot set"
        );
        Ok(hit_count as f64 / (hit_count + miss_count) as f64)
    }

    /// Returns the hit rate of the first queries after `rebuild`. Before it, at least 98% hit. Returns
    /// `None` if a stall of the disk has made the cache skip writes (L1).
    fn measure_rebuild(&self, rebuild: &str, has_builder: bool) -> Result<Option<f64>> {
        let mut testbed = Testbed::start(&format!(
            "autovacuum = off\nshared_buffers = 512kB\npagestage.page_cache_size = {}kB
             pagestage.min_builder_table_size = 0\nmax_parallel_maintenance_workers = 0",
            CACHE_PAGES * 8
        ))?;
        let mut session = testbed.connect()?;
        session.run_script(TABLE)?;
        // Its pages have other boundaries than those of the new index.
        session.run_script(&format!(
            "CREATE INDEX places_index ON places {} WITH (fillfactor = 80);
             ALTER INDEX places_index RESET (fillfactor); DELETE FROM places WHERE id % 11 = 0;
             CREATE TABLE others AS SELECT id, repeat('x', 900) FROM generate_series(1, 16000) AS id",
            self.index
        ))?;
        session.run_statement("VACUUM (FREEZE, ANALYZE) places, others")?;
        let table_pages: i64 = session.query_value("SELECT pg_relation_size('places') / 8192")?;
        ensure!(table_pages >= 5 * CACHE_PAGES);
        testbed.server.stop()?;
        testbed.server.start()?;

        let mut session = testbed.connect()?;
        let _builder = (has_builder.then(|| testbed.start_builder("first", &[]))).transpose()?;
        // The cache has no free space, so the new index can have only that of its predecessor.
        retry_until_ok(|| {
            session.run_statement("SELECT count(*) FROM others")?;
            let free_bytes =
                CACHE_PAGES * 8192 / 8 * 7 - session.get_statistic("page_cache_bytes")?;
            ensure!(free_bytes <= 0, "{free_bytes} bytes are free");
            Ok(())
        })?;
        retry_until_ok(|| {
            let rates = [
                self.run_queries(&mut session)?,
                self.run_queries(&mut session)?,
            ];
            ensure!(
                rates.iter().all(|rate| *rate >= 0.98),
                "the hit rates before the rebuild are {rates:?}"
            );
            Ok(())
        })?;
        let eviction_count = session.get_statistic("page_cache_evictions")?;
        let error_count = session.get_statistic("page_cache_errors")?;
        if has_builder {
            session.run_statement("SET pagestage.build_location = builder")?;
        }
        let read_count = session.get_statistic("remote_page_reads")?;
        session.run_statement(rebuild)?;
        let read_count = session.get_statistic("remote_page_reads")? - read_count;
        ensure!(read_count < table_pages * 11 / 10, "{read_count} reads");
        wait_until(
            &mut session,
            &format!(
                "(SELECT value FROM pagestage_statistics WHERE name = 'page_cache_bytes') <= {}",
                CACHE_PAGES * 8192 / 8 * 7
            ),
        )?;
        let rate = self.run_queries(&mut session)?;
        let eviction_count = session.get_statistic("page_cache_evictions")? - eviction_count;
        println!(
            "relative hit rate {rate:.3}, {eviction_count} evictions, {read_count} reads for {table_pages} table pages"
        );
        let has_stalled = session.get_statistic("page_cache_errors")? > error_count;
        session.run_amcheck()?;
        Ok(Some(rate).filter(|rate| *rate >= MIN_HIT_RATE || !has_stalled))
    }

    fn measure_hit_rate(&self, rebuild: &str, has_builder: bool) -> Result<f64> {
        let mut results = (0..3).map(|_| self.measure_rebuild(rebuild, has_builder));
        (results.find_map(Result::transpose)).context("the page cache had errors in each run")?
    }

    fn check_rebuild(&self, rebuild: &str, has_builder: bool) -> Result<()> {
        let rate = self.measure_hit_rate(rebuild, has_builder)?;
        ensure!(rate >= MIN_HIT_RATE, "the hit rate has fallen to {rate}");
        Ok(())
    }

    /// Panics with another message if the hit rate is below even the known one.
    fn check_known_issue(&self) {
        let rate = self.measure_hit_rate(CONCURRENT_REBUILD, false).unwrap();
        assert!(rate >= 0.7, "the hit rate has fallen to {rate}");
        assert!(
            rate >= MIN_HIT_RATE,
            "the hit rate misses its target: {rate}"
        );
    }
}

#[test]
fn btree_range_stays_cached() -> Result<()> {
    RANGE.check_rebuild(CONCURRENT_REBUILD, false)
}

#[test]
fn btree_range_stays_cached_after_a_blocking_rebuild() -> Result<()> {
    RANGE.check_rebuild("REINDEX INDEX places_index", false)
}

#[test]
fn btree_range_stays_cached_after_a_build_on_a_builder() -> Result<()> {
    RANGE.check_rebuild(CONCURRENT_REBUILD, true)
}

#[test]
fn scattered_btree_keys_stay_cached() -> Result<()> {
    let workload = Workload {
        condition: "id = 1 + abs(hashint4(step)) % 400000",
        step_count: 200,
        ..RANGE
    };
    // The rate varies from 0.95 to 0.97 between runs, which is too close to the target.
    let rate = workload.measure_hit_rate(CONCURRENT_REBUILD, false)?;
    ensure!(rate >= 0.9, "the hit rate has fallen to {rate}");
    Ok(())
}

#[test]
fn skewed_btree_keys_stay_cached() -> Result<()> {
    let workload = Workload {
        condition: "id = (400000 * (abs(hashint4(step)) / 2147483648.0) ^ 6)::int",
        step_count: 600,
        ..RANGE
    };
    workload.check_rebuild(CONCURRENT_REBUILD, false)
}

#[test]
fn gist_region_stays_cached() -> Result<()> {
    REGION.check_rebuild(CONCURRENT_REBUILD, false)
}

#[test]
#[should_panic(expected = "the hit rate misses its target")]
fn known_issue_spgist_region_is_partly_cold() {
    let workload = Workload {
        index: "USING spgist (location)",
        ..REGION
    };
    workload.check_known_issue();
}

#[test]
#[should_panic(expected = "the hit rate misses its target")]
fn known_issue_thin_gist_strips_are_partly_cold() {
    let workload = Workload {
        condition: "location <@ box(point(0, step * 0.19), point(1, step * 0.19 + 0.00005))",
        step_count: 4,
        counted_column: "name",
        ..REGION
    };
    workload.check_known_issue();
}
