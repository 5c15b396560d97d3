//! Transactions of a standby whose snapshots span replay and a promotion.
//!
//! Each keeps showing the rows from its start, by every plan, until a recovery conflict ends it (W4).
//! Between checks it holds no lock, so only a snapshot conflict can make replay wait.

use anyhow::{Context, Result, ensure};
use postgres::error::SqlState;

use super::index_method;
use crate::{Server, Session, is_crash_error, retry_until_ok};

const DIGEST: &str = "count(*), sum(hashtextextended(entry::text, 0))";

const SEQUENTIAL_PLANS: &str = "SET enable_seqscan = on; SET enable_indexscan = off;
     SET enable_bitmapscan = off; SET debug_parallel_query = off";
const INDEX_PLANS: &str =
    "SET enable_seqscan = off; SET enable_indexscan = on; SET enable_bitmapscan = on";
const PARALLEL_PLANS: &str =
    "SET debug_parallel_query = on; SET max_parallel_workers_per_gather = 2";

/// A query, with its result at the start of the snapshot.
struct Observation {
    query: String,
    result: Vec<String>,
}

/// The snapshot of one database.
pub struct Snapshot {
    session: Session,
    tables: Vec<Observation>,
    /// Their plans are cached.
    prepared_statements: Vec<Observation>,
}

impl Snapshot {
    /// The standby of `session` must have no WAL to replay.
    pub fn open(mut session: Session) -> Result<Self> {
        let (mut tables, mut prepared_statements) = (Vec::new(), Vec::new());
        session.run_script(SEQUENTIAL_PLANS)?;
        for table in session.query_column::<String>(
            "SELECT relname::text FROM pg_class
             WHERE relkind = 'r' AND relpersistence = 'p' AND relname ~ '^table_[0-9]+$'",
        )? {
            let query = format!("SELECT {DIGEST} FROM {table} AS entry");
            let result = session.query_text(&query)?;
            tables.push(Observation { query, result });
        }
        session.run_script(INDEX_PLANS)?;
        for (number, query) in list_index_queries(&mut session)?.iter().enumerate() {
            session.run_statement(&format!("PREPARE query_{number} AS {query}"))?;
            let query = format!("EXECUTE query_{number}");
            let result = session.query_text(&query)?;
            prepared_statements.push(Observation { query, result });
        }
        session
            .run_script("BEGIN ISOLATION LEVEL REPEATABLE READ; SELECT 1; SAVEPOINT unlocked")?;
        Ok(Self {
            session,
            tables,
            prepared_statements,
        })
    }

    /// Returns `false` if a recovery conflict or a reset has ended the transaction.
    pub fn verify_rows(&mut self) -> Result<bool> {
        match self.compare_results() {
            Ok(()) => Ok(true),
            Err(error) if is_crash_error(&error) || is_recovery_conflict(&error) => Ok(false),
            Err(error) => Err(error).context("in an old snapshot"),
        }
    }

    fn compare_results(&mut self) -> Result<()> {
        let session = &mut self.session;
        let compare = |session: &mut Session, observations: &[Observation]| {
            observations.iter().try_for_each(|observation| {
                let (query, expected) = (&observation.query, &observation.result);
                let actual = session.query_text(query)?;
                ensure!(
                    actual == *expected,
                    "{query} returns {actual:?}, expected {expected:?}"
                );
                Ok(())
            })
        };
        compare(session, &self.prepared_statements)?;
        session.run_script(SEQUENTIAL_PLANS)?;
        compare(session, &self.tables)?;
        // The catalogs of this snapshot lack newer indexes, but the planner's do not.
        let mut scans = Vec::new();
        for query in list_index_queries(session)? {
            let result = session.query_text(&query)?;
            scans.push(Observation { query, result });
        }
        for settings in [INDEX_PLANS, PARALLEL_PLANS] {
            session.run_script(settings)?;
            compare(session, &scans)?;
        }
        session.run_statement("ROLLBACK TO unlocked")
    }
}

fn is_recovery_conflict(error: &anyhow::Error) -> bool {
    error.downcast_ref().and_then(postgres::Error::code)
        == Some(&SqlState::T_R_SERIALIZATION_FAILURE)
}

/// Returns a query that each valid index of the logged tables can serve.
fn list_index_queries(session: &mut Session) -> Result<Vec<String>> {
    let rows = session.query_rows(
        "SELECT index.relname::text, heap.relname::text FROM pg_index
         JOIN pg_class AS index ON index.oid = indexrelid JOIN pg_class AS heap ON heap.oid = indrelid
         WHERE indisvalid AND heap.relpersistence = 'p' AND heap.relname ~ '^table_[0-9]+$'",
    )?;
    let format_query = |row: &postgres::Row| {
        let (method, number) = index_method::parse_index_name(row.get(0))?;
        let (table, predicate): (&str, _) = (row.get(1), method.scan.get_predicate(number)?);
        Some(format!(
            "SELECT count(*), sum(id) FROM {table} WHERE {predicate}"
        ))
    };
    Ok(rows.iter().filter_map(format_query).collect())
}

/// Waits until `standby` has replayed the WAL of `primary`. Returns `false` if it waits for a
/// snapshot instead.
pub fn wait_for_replay_or_conflict(standby: &Server, primary: &mut Session) -> Result<bool> {
    let position: String = primary.query_value("SELECT pg_current_wal_insert_lsn()::text")?;
    // This commit flushes a preceding abort, until whose replay the standby holds that transaction's locks.
    primary.run_statement("SELECT pg_logical_emit_message(true, '', '')")?;
    retry_until_ok(|| {
        // Replay can hold a lock on a catalog of any other database.
        let is_replayed: Option<bool> = standby.connect_to("template1")?.query_value(&format!(
            "SELECT CASE WHEN pg_last_wal_replay_lsn() >= '{position}' THEN true
                         WHEN wait_event = 'RecoveryConflictSnapshot' THEN false END
             FROM pg_stat_activity WHERE backend_type = 'startup'"
        ))?;
        is_replayed.with_context(|| format!("replay does not reach {position}"))
    })
}
