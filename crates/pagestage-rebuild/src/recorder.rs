//! Records which index a `REINDEX` has created, so that the job drops no other (N4).
//!
//! Neither a name nor a definition shows who has created an index, but the statement's locks do. A
//! second session reads them. It holds a writer's lock on the table, for which the statement waits
//! right after the creation, so the record precedes any failure of the build.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::sleep;
use tokio_postgres::Client;

use crate::catalog::{DatabaseIdentity, TableIndex};
use crate::error::Result;
use crate::records::{AttemptRecord, RecordId, Records};

const MIN_POLL_INTERVAL: Duration = Duration::from_millis(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_millis(200);

/// Returns the locked indexes of the table `$2`, and a null if the process `$1` waits for a lock.
const LIST_LOCKS: &str = "
    SELECT DISTINCT indexrelid, relname::text FROM pg_locks
    LEFT JOIN (pg_index JOIN pg_class ON oid = indexrelid)
           ON indexrelid = relation AND indrelid = $2 AND granted AND mode = 'ShareUpdateExclusiveLock'
    WHERE pid = $1 AND (indexrelid IS NOT NULL OR NOT granted AND locktype <> 'virtualxid')";

/// Returns the statements with which the recorder's session begins. `LOCK` would refuse a
/// materialized view, and the prepared statement never runs. The timeout covers a paused job.
pub(crate) fn format_writer_lock(table_name: &str) -> String {
    format!(
        "BEGIN; SET LOCAL idle_in_transaction_session_timeout = '1min';
         PREPARE writer_lock AS DELETE FROM ONLY {table_name} WHERE false"
    )
}

pub(crate) struct Recorder {
    /// Has run [`format_writer_lock`].
    pub(crate) client: Client,
    pub(crate) database: DatabaseIdentity,
    pub(crate) table: u32,
    /// Of the statement's session.
    pub(crate) pid: i32,
    /// True until the record is committed, or the statement waits for another session.
    pub(crate) has_writer_lock: watch::Sender<bool>,
}

impl Recorder {
    /// Returns `None` if the statement `has_ended` before it was seen with a new index.
    pub(crate) async fn record_statement(
        self,
        index: &TableIndex,
        mut has_ended: watch::Receiver<bool>,
    ) -> Result<Option<RecordId>> {
        let (client, database) = (&self.client, self.database);
        let mut interval = MIN_POLL_INTERVAL;
        loop {
            let rows = client.query(LIST_LOCKS, &[&self.pid, &self.table]).await?;
            let indexes = Vec::from_iter(
                (rows.iter()).filter_map(|row| Some((row.get::<_, Option<u32>>(0)?, row.get(1)))),
            );
            let is_blocked = indexes.len() < rows.len();
            if let Ok(locked_indexes) = indexes.try_into() {
                let record = AttemptRecord {
                    table: self.table,
                    index_name: index.name.clone(),
                    locked_indexes,
                };
                let id = Records { client, database }.commit_attempt(&record).await?;
                return Ok(Some(id));
            }
            // The lock's holder may wait for this session, and the server cannot detect that deadlock.
            if is_blocked && self.has_writer_lock.send_replace(false) {
                let statements =
                    "ROLLBACK; BEGIN; SET LOCAL idle_in_transaction_session_timeout = 0";
                client.batch_execute(statements).await?;
            }
            tokio::select! {
                () = sleep(interval) => interval = MAX_POLL_INTERVAL.min(2 * interval),
                _ = has_ended.wait_for(|has_ended| *has_ended) => return Ok(None),
            }
        }
    }
}
