//! What a later run must know of this one (N3, N4).
//!
//! A record is an immutable large object of the job's role, so it follows a failover. Unlike a table,
//! it needs no privilege, no other role can forge it, and logical replication does not publish it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, SystemTime};

use serde::{Deserialize, Serialize};
use tokio_postgres::Client;

use crate::catalog::{DatabaseIdentity, Selection};
use crate::error::Result;

/// The comments that mark the large objects. They end in the format's version.
const RUN_COMMENT: &str = "pagestage postgres rebuild: run, version 1";
const BACKLOG_COMMENT: &str = "pagestage postgres rebuild: backlog, version 1";
const ATTEMPT_COMMENT: &str = "pagestage postgres rebuild: attempt, version 1";

/// The first keys of the advisory locks, which are "psr0" and "psr1" in ASCII.
const RUN_LOCK_CLASS: i32 = 0x7073_7230;
const TABLE_LOCK_CLASS: i32 = 0x7073_7231;

/// The record of a selection that no run has used again is deleted at this age.
const MAX_RUN_RECORD_AGE: Duration = Duration::from_secs(7 * 24 * 3600);

/// Exists from the start of a run until one with the same selection has succeeded.
#[derive(Serialize, Deserialize)]
struct RunRecord {
    selection: Selection,
    /// By the server's clock.
    start_time: SystemTime,
    /// A concurrent rebuild changes an index's OID, in the transaction that replaces the index.
    indexes: BTreeSet<u32>,
}

/// For each index's OID, how many deadlines in a row have passed before the index could start (N2).
pub(crate) type Backlog = BTreeMap<u32, u32>;

/// Exists from a run's deadline until one with the same selection has succeeded.
#[derive(Serialize, Deserialize)]
struct BacklogRecord {
    selection: Selection,
    backlog: Backlog,
}

/// Exists from the creation of a `REINDEX`'s new index until the statement has left no invalid index.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct AttemptRecord {
    pub(crate) table: u32,
    /// Neither qualified nor quoted, like the names below.
    pub(crate) index_name: String,
    /// The OIDs and names of the old and the new index, while the statement had locked both.
    pub(crate) locked_indexes: [(u32, String); 2],
}

/// The OID of a record's large object.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct RecordId(u32);

/// The records of one database.
#[derive(Clone, Copy)]
pub(crate) struct Records<'a> {
    pub(crate) client: &'a Client,
    pub(crate) database: DatabaseIdentity,
}

impl Records<'_> {
    /// Returns the record of the run, and those of `indexes` that it has yet to rebuild. It continues
    /// an unfinished run of `selection` that started within `resume_window`.
    pub(crate) async fn open_run(
        self,
        selection: &Selection,
        indexes: BTreeSet<u32>,
        resume_window: Duration,
    ) -> Result<(RecordId, BTreeSet<u32>)> {
        self.begin_locked_transaction().await?;
        let now: SystemTime = (self
            .client
            .query_one("SELECT clock_timestamp()", &[])
            .await?)
            .get(0);
        let mut current = None;
        for (id, record) in self.list_records::<RunRecord>(RUN_COMMENT).await? {
            let age = now.duration_since(record.start_time).unwrap_or_default();
            match (record.selection == *selection, age < resume_window) {
                (true, true) => current = Some((id, record.indexes)),
                (true, false) => self.delete_record(id).await?,
                (false, _) if age > MAX_RUN_RECORD_AGE => self.delete_record(id).await?,
                (false, _) => {}
            }
        }
        let run = match current {
            Some(run) => run,
            None => {
                let record = RunRecord {
                    selection: selection.clone(),
                    start_time: now,
                    indexes,
                };
                (
                    self.insert_record(RUN_COMMENT, &record).await?,
                    record.indexes,
                )
            }
        };
        self.client.batch_execute("COMMIT").await?;
        Ok(run)
    }

    pub(crate) async fn read_backlog(self, selection: &Selection) -> Result<Backlog> {
        let records = self.list_records::<BacklogRecord>(BACKLOG_COMMENT).await?;
        let mut records = records.into_iter().map(|(_, record)| record);
        let record = records.find(|record| record.selection == *selection);
        Ok(record.map(|record| record.backlog).unwrap_or_default())
    }

    /// An empty `backlog` leaves no record.
    pub(crate) async fn replace_backlog(
        self,
        selection: &Selection,
        backlog: Backlog,
    ) -> Result<()> {
        self.begin_locked_transaction().await?;
        for (id, record) in self.list_records::<BacklogRecord>(BACKLOG_COMMENT).await? {
            if record.selection == *selection {
                self.delete_record(id).await?;
            }
        }
        if !backlog.is_empty() {
            let selection = selection.clone();
            (self.insert_record(BACKLOG_COMMENT, &BacklogRecord { selection, backlog })).await?;
        }
        Ok(self.client.batch_execute("COMMIT").await?)
    }

    /// Two runs that start or end at once must agree on one record.
    async fn begin_locked_transaction(self) -> Result<()> {
        let statements = format!("BEGIN; SELECT pg_advisory_xact_lock({RUN_LOCK_CLASS}, 0)");
        Ok(self.client.batch_execute(&statements).await?)
    }

    /// Commits the session's open transaction with the record.
    pub(crate) async fn commit_attempt(self, record: &AttemptRecord) -> Result<RecordId> {
        let id = self.insert_record(ATTEMPT_COMMENT, record).await?;
        self.client.batch_execute("COMMIT").await?;
        Ok(id)
    }

    pub(crate) async fn list_attempts(self) -> Result<Vec<(RecordId, AttemptRecord)>> {
        self.list_records(ATTEMPT_COMMENT).await
    }

    async fn insert_record(self, comment: &str, record: &impl Serialize) -> Result<RecordId> {
        let bytes = serde_json::to_vec(&(self.database, record)).expect("a record is JSON");
        let row = (self
            .client
            .query_one("SELECT lo_from_bytea(0, $1)", &[&bytes]))
        .await?;
        let oid: u32 = row.get(0);
        let statement = format!("COMMENT ON LARGE OBJECT {oid} IS '{comment}'");
        self.client.batch_execute(&statement).await?;
        Ok(RecordId(oid))
    }

    /// Deletes the records that a dump of another database has brought, whose OIDs mean nothing here.
    async fn list_records<T: serde::de::DeserializeOwned>(
        self,
        comment: &str,
    ) -> Result<Vec<(RecordId, T)>> {
        // `lo_get` reads with the statement's snapshot, so a concurrent deletion does not fail it.
        let query = "SELECT oid, lo_get(oid) FROM pg_description JOIN pg_largeobject_metadata ON oid = objoid
                     WHERE classoid = 'pg_largeobject'::regclass AND description = $1
                       AND pg_get_userbyid(lomowner) = current_user";
        let mut records = Vec::new();
        for row in self.client.query(query, &[&comment]).await? {
            let id = RecordId(row.get(0));
            match serde_json::from_slice::<(DatabaseIdentity, T)>(row.get(1)) {
                Ok((database, record)) if database == self.database => records.push((id, record)),
                _ => self.delete_record(id).await?,
            }
        }
        Ok(records)
    }

    /// Succeeds if another run has deleted the record.
    pub(crate) async fn delete_record(self, RecordId(oid): RecordId) -> Result<()> {
        let statement = format!(
            "SELECT pg_advisory_xact_lock({RUN_LOCK_CLASS}, 0);
             SELECT lo_unlink(oid) FROM pg_largeobject_metadata WHERE oid = '{oid}'"
        );
        Ok(self.client.batch_execute(&statement).await?)
    }

    /// Takes the lock that lets a session rebuild and clean up `table`, until the session ends (N1).
    ///
    /// It never waits. A waiting statement would hold a snapshot, for which the holder's build waits.
    pub(crate) async fn try_lock_table(self, table: u32) -> Result<bool> {
        let query = "SELECT pg_try_advisory_lock($1, $2)";
        let key = table.cast_signed();
        Ok((self
            .client
            .query_one(query, &[&TABLE_LOCK_CLASS, &key])
            .await?)
            .get(0))
    }
}
