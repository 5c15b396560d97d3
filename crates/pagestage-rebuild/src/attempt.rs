//! The sessions that change a database: one attempt at an index, and the cleanup at the end of a run.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_postgres::Client;

use crate::catalog::{
    DatabaseIdentity, Index, Instance, TableIndex, list_table_indexes, read_instance,
};
use crate::error::{Error, Result};
use crate::job::{DatabaseContext, Event};
use crate::leftovers::remove_leftovers;
use crate::recorder::{Recorder, format_writer_lock};
use crate::records::{AttemptRecord, Backlog, RecordId, Records};
use crate::schedule::Location;

const CANCEL_INTERVAL: Duration = Duration::from_millis(500);
const LOCK_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// The server ends a statement this long after the deadline, in case the job has died (N5).
const DEADLINE_MARGIN: Duration = Duration::from_secs(2);

pub(crate) struct Attempt {
    pub(crate) context: Arc<DatabaseContext>,
    pub(crate) instance: Instance,
    pub(crate) index: Index,
    /// `None` leaves `pagestage.build_location` as it is.
    pub(crate) location: Option<Location>,
    pub(crate) is_cancelled: watch::Receiver<bool>,
}

pub(crate) enum Outcome {
    /// The index has been replaced, by this attempt or by an earlier statement.
    Replaced,
    Dropped,
    /// Another session of a job has the table.
    TableLocked,
    Failed(Error),
}

impl Attempt {
    pub(crate) async fn run_attempt(self) {
        let mut has_started = false;
        let outcome = match self.rebuild_index(&mut has_started).await {
            Ok(outcome) => outcome,
            // A statement can fail after it has replaced the index.
            Err(error) if has_started => match self.clean_up_failure().await {
                Ok(Some(outcome)) => outcome,
                _ => Outcome::Failed(error),
            },
            Err(error) => Outcome::Failed(error),
        };
        let index = self.index.oid;
        self.context.send_event(Event::Ended { index, outcome });
    }

    async fn rebuild_index(&self, has_started: &mut bool) -> Result<Outcome> {
        let (context, table) = (&self.context, self.index.table);
        let client = connect_to_database(context, self.instance.database).await?;
        let records = Records {
            client: &client,
            database: self.instance.database,
        };
        if !records.try_lock_table(table).await? {
            return Ok(Outcome::TableLocked);
        }
        remove_table_leftovers(context, records, table).await?;
        let target = match self.inspect_index(&client).await? {
            Ok(target) => target,
            Err(outcome) => return Ok(outcome),
        };
        let pid = self.prepare_session(&client).await?;
        if *self.is_cancelled.borrow() {
            return Err(Error::Cancelled);
        }
        let index = self.index.oid;
        context.send_event(Event::Started { index, pid });
        *has_started = true;
        if let Some(id) = self.run_recorded_statement(&client, pid, &target).await? {
            records.delete_record(id).await?;
        }
        // The table's next attempt must not find the lock of a backend that is still exiting.
        client
            .batch_execute("SELECT pg_advisory_unlock_all()")
            .await?;
        Ok(Outcome::Replaced)
    }

    /// Runs the `REINDEX` in the session `pid`, and returns its record.
    async fn run_recorded_statement(
        &self,
        client: &Client,
        pid: i32,
        index: &TableIndex,
    ) -> Result<Option<RecordId>> {
        let (has_writer_lock, mut lock_receiver) = watch::channel(true);
        let recorder = Recorder {
            client: self.context.address.connect().await?,
            database: self.instance.database,
            table: self.index.table,
            pid,
            has_writer_lock,
        };
        // After a failover, the process ID would name another session.
        if read_instance(&recorder.client).await? != read_instance(client).await? {
            return Err(Error::ServerLost);
        }
        let statements = format_writer_lock(&index.quoted_table_name);
        (self.run_cancellable(&recorder.client, &statements, async {})).await?;

        let (has_ended, end_receiver) = watch::channel(false);
        let run_statement = async {
            let statement = format!("REINDEX INDEX CONCURRENTLY {}", index.quoted_name);
            // An earlier cancel could leave an index without a record. The recorder's end drops the sender.
            let wait_for_recorder =
                async { drop(lock_receiver.wait_for(|has_lock| !has_lock).await) };
            let result = self
                .run_cancellable(client, &statement, wait_for_recorder)
                .await;
            has_ended.send_replace(true);
            result
        };
        let (result, record) = tokio::join!(
            run_statement,
            recorder.record_statement(index, end_receiver)
        );
        result.and(record)
    }

    /// Returns the index's current state, or why it needs no `REINDEX`.
    async fn inspect_index(&self, client: &Client) -> Result<Result<TableIndex, Outcome>> {
        let indexes = list_table_indexes(client, self.index.table).await?;
        let list_valid = || indexes.iter().filter(|index| index.is_valid);
        Ok(
            match list_valid().find(|index| index.oid == self.index.oid) {
                Some(index) => Ok(index.clone()),
                None if list_valid().any(|index| index.quoted_name == self.index.name) => {
                    Err(Outcome::Replaced)
                }
                None => Err(Outcome::Dropped),
            },
        )
    }

    /// Returns the process ID of the session.
    async fn prepare_session(&self, client: &Client) -> Result<i32> {
        let mut statements = String::new();
        if let Some(location) = self.location {
            statements += match location {
                Location::Local => "SET pagestage.build_location = local;",
                Location::Builder => {
                    "SET pagestage.build_location = builder; SET pagestage.builder_fallback = off;"
                }
            };
        }
        if let Some(deadline) = self.context.deadline {
            let remaining = deadline.saturating_duration_since(Instant::now()) + DEADLINE_MARGIN;
            let remaining_ms = remaining.as_millis().min(i32::MAX as u128);
            statements += &format!(
                "SELECT set_config(name, '{remaining_ms}', false) FROM pg_settings
                 WHERE name = 'statement_timeout' AND setting::int NOT BETWEEN 1 AND {remaining_ms}"
            );
        }
        client.batch_execute(&statements).await?;
        Ok((client.query_one("SELECT pg_backend_pid()", &[]).await?).get(0))
    }

    /// A cancel takes effect only after `cancel_delay`.
    async fn run_cancellable(
        &self,
        client: &Client,
        statement: &str,
        cancel_delay: impl Future<Output = ()>,
    ) -> Result<()> {
        let mut is_cancelled = self.is_cancelled.clone();
        let wait_for_cancel = async {
            cancel_delay.await;
            drop(is_cancelled.wait_for(|is_cancelled| *is_cancelled).await);
        };
        let mut execution = pin!(client.batch_execute(statement));
        tokio::select! {
            result = &mut execution => return Ok(result?),
            () = wait_for_cancel => {}
        }
        let repeat_cancel = async {
            loop {
                // A request has no effect if it overtakes the statement, or cannot be sent.
                let _ = self
                    .context
                    .address
                    .send_cancel(&client.cancel_token())
                    .await;
                sleep(CANCEL_INTERVAL).await;
            }
        };
        tokio::select! {
            _ = execution => Err(Error::Cancelled),
            never = repeat_cancel => never,
        }
    }

    /// Uses a new session, which a late cancel request cannot reach. Returns `None` if the index still
    /// needs a rebuild.
    async fn clean_up_failure(&self) -> Result<Option<Outcome>> {
        let (context, database) = (&self.context, self.instance.database);
        let client = connect_to_database(context, database).await?;
        let records = Records {
            client: &client,
            database,
        };
        clean_up_table(context, records, self.index.table).await?;
        (context).send_event(Event::CleanedUp(self.index.table));
        Ok(self.inspect_index(&client).await?.err())
    }
}

async fn connect_to_database(
    context: &DatabaseContext,
    database: DatabaseIdentity,
) -> Result<Client> {
    let client = context.address.connect().await?;
    match read_instance(&client).await?.database == database {
        true => Ok(client),
        false => Err(Error::DatabaseChanged),
    }
}

async fn remove_table_leftovers(
    context: &DatabaseContext,
    records: Records<'_>,
    table: u32,
) -> Result<()> {
    let report_removal = |name: &str| context.send_event(Event::Removed(name.to_owned()));
    remove_leftovers(records, table, &report_removal).await
}

/// Returns when the attempts that `table` has now are cleaned up, by this session or by another run.
async fn clean_up_table(context: &DatabaseContext, records: Records<'_>, table: u32) -> Result<()> {
    let mut attempts = records.list_attempts().await?;
    attempts.retain(|(_, record)| record.table == table);
    while !attempts.is_empty() {
        if records.try_lock_table(table).await? {
            remove_table_leftovers(context, records, table).await?;
            return Ok((records
                .client
                .batch_execute("SELECT pg_advisory_unlock_all()"))
            .await?);
        }
        sleep(LOCK_POLL_INTERVAL).await;
        let remaining = records.list_attempts().await?;
        attempts.retain(|(id, _)| remaining.iter().any(|(other, _)| other == id));
    }
    Ok(())
}

/// Saves the `backlog`, deletes the record of a `completed_run`, cleans up this run's `dirty_tables`,
/// and then the tables of any other run that has ended.
pub(crate) async fn finish_database(
    context: &DatabaseContext,
    database: DatabaseIdentity,
    dirty_tables: BTreeSet<u32>,
    completed_run: Option<RecordId>,
    backlog: Option<Backlog>,
) -> Result<()> {
    let client = connect_to_database(context, database).await?;
    let records = Records {
        client: &client,
        database,
    };
    if let Some(backlog) = backlog {
        (records.replace_backlog(&context.options.selection, backlog)).await?;
    }
    if let Some(record) = completed_run {
        records.delete_record(record).await?;
        context.send_event(Event::RunClosed);
    }
    for table in dirty_tables {
        clean_up_table(context, records, table).await?;
        context.send_event(Event::CleanedUp(table));
    }
    for (_, AttemptRecord { table, .. }) in records.list_attempts().await? {
        if records.try_lock_table(table).await? {
            remove_table_leftovers(context, records, table).await?;
        }
    }
    Ok(())
}
