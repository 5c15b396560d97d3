//! The session that plans a database's part of the run, and then follows its builds and its pool.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tokio_postgres::Client;

use crate::catalog::{DatabaseIdentity, Index, Instance, list_indexes, read_instance};
use crate::error::{Error, Result};
use crate::job::{DatabaseContext, Event, compute_retry_delay};
use crate::records::{Backlog, RecordId, Records};
use crate::schedule::{Location, Pool};

const POLL_INTERVAL: Duration = Duration::from_millis(500);
/// A server that takes longer for a poll counts as lost, as one that is paused must.
const POLL_TIMEOUT: Duration = Duration::from_secs(30);
const RECONNECT_INTERVAL: Duration = Duration::from_secs(1);

/// A database's part of the run.
pub(crate) struct Plan {
    pub(crate) instance: Instance,
    pub(crate) indexes: Vec<Index>,
    /// The errors of names that select nothing.
    pub(crate) problems: Vec<String>,
    pub(crate) record: RecordId,
    /// The indexes that no earlier or concurrent run has rebuilt.
    pub(crate) pending_indexes: BTreeSet<u32>,
    pub(crate) backlog: Backlog,
    pub(crate) builders: Option<BuilderAccess>,
}

/// How the job uses a server's builders. Without it, the server's own settings choose each location.
#[derive(Clone)]
pub(crate) struct BuilderAccess {
    /// The qualified name of the view `pagestage_builders`.
    view: String,
    pub(crate) min_table_bytes: u64,
    /// The server's `pagestage.build_location` is `auto`, and not `builder`.
    allows_local_builds: bool,
}

impl BuilderAccess {
    /// Returns the `pagestage.build_location` for a build at `location`, or `None` to keep the server's.
    pub(crate) fn select_setting(&self, location: Location) -> Option<Location> {
        (location == Location::Builder || self.allows_local_builds).then_some(location)
    }
}

pub(crate) struct Observation {
    pub(crate) instance: Instance,
    /// By process ID.
    pub(crate) builds: BTreeMap<i32, BuildProgress>,
    pub(crate) pool: Pool,
}

/// A row of `pg_stat_progress_create_index`.
#[derive(Debug, Clone)]
pub(crate) struct BuildProgress {
    pub(crate) phase: String,
    pub(crate) block_fraction: f64,
    pub(crate) tuple_fraction: f64,
    /// The process for which it waits, or waited last.
    pub(crate) locker_pid: i32,
}

/// Reports the plan and then observations, until the database is lost or the task is aborted.
pub(crate) async fn monitor_database(context: Arc<DatabaseContext>) {
    let Err(error) = follow_database(&context).await;
    context.send_event(Event::Abandoned(error));
}

async fn follow_database(context: &DatabaseContext) -> Result<std::convert::Infallible> {
    let mut failure_count = 0;
    let (client, plan) = loop {
        match plan_database(context).await {
            Err(error) if error.is_transient() && failure_count < context.options.retry_count => {
                failure_count += 1;
                context.send_event(Event::Unreachable(error));
                sleep(compute_retry_delay(failure_count)).await;
            }
            result => break result?,
        }
    };
    let (database, builders) = (plan.instance.database, plan.builders.clone());
    context.send_event(Event::Planned(plan));
    let (mut client, mut contact_time) = (Some(client), Instant::now());
    loop {
        match observe_database(context, client.take(), database, builders.as_ref()).await {
            Ok((used_client, observation)) => {
                (client, contact_time) = (Some(used_client), Instant::now());
                context.send_event(Event::Observed(observation));
                sleep(POLL_INTERVAL).await;
            }
            Err(error)
                if error.is_transient()
                    && contact_time.elapsed() < context.options.reconnect_timeout =>
            {
                context.send_event(Event::Unreachable(error));
                sleep(RECONNECT_INTERVAL).await;
            }
            Err(error) => return Err(error),
        }
    }
}

async fn plan_database(context: &DatabaseContext) -> Result<(Client, Plan)> {
    let options = &context.options;
    let client = context.address.connect().await?;
    let instance = read_instance(&client).await?;
    let (indexes, problems) = list_indexes(&client, &options.selection).await?;
    let records = Records {
        client: &client,
        database: instance.database,
    };
    let oids = indexes.iter().map(|index| index.oid).collect();
    let (record, pending_indexes) =
        (records.open_run(&options.selection, oids, options.resume_window)).await?;
    let plan = Plan {
        instance,
        indexes,
        problems,
        record,
        pending_indexes,
        backlog: records.read_backlog(&options.selection).await?,
        builders: find_builder_access(&client).await?,
    };
    Ok((client, plan))
}

async fn find_builder_access(client: &Client) -> Result<Option<BuilderAccess>> {
    let query = "
        SELECT pg_class.oid::regclass::text,
               greatest(pg_size_bytes(current_setting('pagestage.min_staged_table_size')),
                        CASE location WHEN 'auto' THEN pg_size_bytes(current_setting('pagestage.min_builder_table_size')) END),
               location = 'auto'
        FROM pg_extension JOIN pg_class ON relnamespace = extnamespace AND relowner = extowner,
             current_setting('pagestage.build_location', true) AS location
        WHERE extname = 'pagestage' AND relname = 'pagestage_builders'
          AND has_table_privilege(pg_class.oid, 'SELECT') AND location IN ('auto', 'builder')";
    let row = client.query_opt(query, &[]).await?;
    Ok(row.map(|row| BuilderAccess {
        view: row.get(0),
        min_table_bytes: row.get::<_, i64>(1) as u64,
        allows_local_builds: row.get(2),
    }))
}

async fn observe_database(
    context: &DatabaseContext,
    client: Option<Client>,
    database: DatabaseIdentity,
    builders: Option<&BuilderAccess>,
) -> Result<(Client, Observation)> {
    let client = match client {
        Some(client) => client,
        None => context.address.connect().await?,
    };
    let result = timeout(POLL_TIMEOUT, read_observation(&client, builders)).await;
    let observation = result.map_err(|_| Error::Timeout(POLL_TIMEOUT))??;
    if observation.instance.database != database {
        return Err(Error::DatabaseChanged);
    }
    Ok((client, observation))
}

async fn read_observation(
    client: &Client,
    builders: Option<&BuilderAccess>,
) -> Result<Observation> {
    let query = "SELECT pid, phase, blocks_done::float8 / greatest(blocks_total, blocks_done, 1),
                        CASE tuples_total WHEN 0 THEN 0 ELSE least(tuples_done::float8 / tuples_total, 1) END,
                        current_locker_pid::int
                 FROM pg_stat_progress_create_index WHERE phase IS NOT NULL";
    let rows = client.query(query, &[]).await?;
    let builds = rows.iter().map(|row| {
        let progress = BuildProgress {
            phase: row.get(1),
            block_fraction: row.get(2),
            tuple_fraction: row.get(3),
            locker_pid: row.get(4),
        };
        (row.get(0), progress)
    });
    let mut pool = Pool::new();
    if let Some(BuilderAccess { view, .. }) = builders {
        // The slots of one builder share its name.
        let query = format!(
            "SELECT name || '/' || row_number() OVER (PARTITION BY name), is_free FROM {view}"
        );
        let rows = client.query(&query, &[]).await?;
        pool.extend(rows.iter().map(|row| (row.get(0), row.get(1))));
    }
    Ok(Observation {
        instance: read_instance(client).await?,
        builds: builds.collect(),
        pool,
    })
}
