//! Tables with an index of each kind, and the comparison of an index with its table.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;

use anyhow::{Result, ensure};

use crate::differential::hnsw::Graph;
use crate::{Server, Session};

pub const PARTITIONS: [&str; 2] = ["regions_0", "regions_1"];

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct IndexKind {
    /// The index of a table is named `{table}_{name}`.
    pub name: &'static str,
    definition: &'static str,
    /// Selects each row that the index stores.
    clause: &'static str,
}

const fn define_kind(
    name: &'static str,
    definition: &'static str,
    clause: &'static str,
) -> IndexKind {
    IndexKind {
        name,
        definition,
        clause,
    }
}

#[rustfmt::skip]
pub const INDEX_KINDS: [IndexKind; 10] = [
    define_kind("btree", "(rank)", "WHERE rank >= 0"),
    define_kind("unique", "(code, id)", "WHERE code > -1::bigint << 62"),
    define_kind("partial", "(abs(rank + 1)) WHERE id % 2 = 0", "WHERE id % 2 = 0 AND abs(rank + 1) >= 0"),
    define_kind("hash", "USING hash ((rank % 3))", "WHERE rank % 3 = ANY ('{0, 1, 2}')"),
    define_kind("gin", "USING gin ((ARRAY[rank % 5, 7]))", "WHERE ARRAY[rank % 5, 7] @> '{7}'"),
    define_kind("gist", "USING gist (location)", "WHERE location && ST_MakeEnvelope(-1, -1, 2, 2)"),
    define_kind("spgist", "USING spgist (ST_FlipCoordinates(location))",
        "WHERE ST_FlipCoordinates(location) && ST_MakeEnvelope(-1, -1, 2, 2)"),
    define_kind("ivfflat", "USING ivfflat (embedding vector_l2_ops) WITH (lists = 4)",
        "WHERE embedding IS NOT NULL ORDER BY embedding <-> '[0, 0, 0, 0]'"),
    define_kind("hnsw", "USING hnsw (embedding vector_l1_ops) WITH (m = 8, ef_construction = 16)",
        "WHERE embedding IS NOT NULL ORDER BY embedding <+> '[0, 0, 0, 0]'"),
    define_kind("brin", "USING brin (summarized)", "WHERE summarized >= 0"),
];

impl IndexKind {
    pub fn find(name: &str) -> Self {
        let kind = INDEX_KINDS.into_iter().find(|kind| kind.name == name);
        kind.unwrap_or_else(|| panic!("no index kind is named {name}"))
    }

    /// `options` follows the word `INDEX`.
    pub fn format_creation(&self, table: &str, options: &str) -> String {
        let (name, definition) = (self.name, self.definition);
        let modifier = if name == "unique" { "UNIQUE" } else { "" };
        format!("CREATE {modifier} INDEX {options} {table}_{name} ON {table} {definition}")
    }

    /// Fails unless the index returns each row of a sequential scan exactly once (P7).
    pub fn compare_with_table(&self, session: &mut Session, table: &str) -> Result<()> {
        let index = format!("{table}_{}", self.name);
        let clauses = match self.name {
            // An index scan of a hash index takes one key.
            "hash" => Vec::from_iter((0..3).map(|key| format!("WHERE rank % 3 = {key}"))),
            _ => vec![self.clause.to_owned()],
        };
        // A bitmap would hide duplicates. GIN and BRIN have no other scan, and cannot store any.
        let needs_bitmap = matches!(self.name, "gin" | "brin");
        session.run_script(
            "BEGIN ISOLATION LEVEL REPEATABLE READ; SET LOCAL max_parallel_workers_per_gather = 0;
             SET LOCAL ivfflat.probes = 4; SET LOCAL hnsw.iterative_scan = relaxed_order;
             SET LOCAL hnsw.ef_search = 1000; SET LOCAL hnsw.scan_mem_multiplier = 100",
        )?;
        let mut surplus_counts = BTreeMap::<String, i32>::new();
        for clause in clauses {
            let query =
                format!("SELECT concat_ws(' ', ctid, id, md5(description)) FROM {table} {clause}");
            for row in session.query_without_index(&query)? {
                *surplus_counts.entry(row).or_default() -= 1;
            }
            session.run_statement(&format!("SET LOCAL enable_bitmapscan = {needs_bitmap}"))?;
            for row in session.query_with_index(&index, &query)? {
                *surplus_counts.entry(row).or_default() += 1;
            }
        }
        let row_count = surplus_counts.len();
        surplus_counts.retain(|_, surplus_count| *surplus_count != 0);
        if self.name == "hnsw" {
            // A search need not reach every element of the graph, so look for the others in the pages.
            let unreached_tids = (surplus_counts.extract_if(.., |_, count| *count < 0))
                .filter_map(|(row, _)| Some(row.split_once(' ')?.0.to_owned()))
                .collect();
            Graph::read(session, &index)?.check_rows(session, table, &unreached_tids)?;
        }
        session.run_statement("COMMIT")?;
        ensure!(row_count > 0, "{table} has no row for {index}");
        let omitted_count = surplus_counts.values().filter(|&&count| count < 0).count();
        ensure!(
            surplus_counts.is_empty(),
            "{index} differs from its table: {omitted_count} omitted and {} duplicated rows, \
             such as {:?}",
            surplus_counts.len() - omitted_count,
            surplus_counts.first_key_value()
        );
        Ok(())
    }
}

/// Creates the tables `places` and `regions`, each with the rows `ids`, but without their indexes.
pub fn create_tables(session: &mut Session, ids: RangeInclusive<i32>) -> Result<()> {
    session.run_statement(include_str!("schema.sql"))?;
    session.run_script(&format!(
        "INSERT INTO places SELECT * FROM generate_rows({}, {}); INSERT INTO regions TABLE places",
        ids.start(),
        ids.end()
    ))
}

/// Returns the statements that replace the rows `ids` of `table` with a multi-row insertion.
pub fn format_copy(server: &Server, table: &str, ids: RangeInclusive<i32>) -> String {
    let (first_id, last_id) = ids.into_inner();
    let path = server.get_directory().join(format!("rows-{first_id}"));
    format!(
        "COPY (SELECT * FROM generate_rows({first_id}, {last_id})) TO '{0}';
         DELETE FROM {table} WHERE id BETWEEN {first_id} AND {last_id}; COPY {table} FROM '{0}'",
        path.display()
    )
}

/// Runs amcheck on the valid B-tree indexes of `table` and of its TOAST table. It blocks no writer.
pub fn check_btrees(session: &mut Session, table: &str) -> Result<()> {
    session.run_statement(&format!(
        "SELECT bt_index_check(indexrelid, heapallindexed => true, checkunique => true)
         FROM pg_index JOIN pg_class AS index ON index.oid = indexrelid, pg_class AS heap
         WHERE heap.oid = '{table}'::regclass AND indrelid IN (heap.oid, heap.reltoastrelid)
         AND indisvalid AND index.relam = (SELECT oid FROM pg_am WHERE amname = 'btree')"
    ))
}
