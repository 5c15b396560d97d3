//! A database's state machine together with its Raft group.

use std::io::{Read, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagestage_consensus::{Entrance, History, LogPosition, Origin};
use pagestage_proto::admin::GroupId;
use pagestage_proto::{DatabaseId, HistoryId, ReadPoint, StoreError, decode};
use parking_lot::Mutex;

use crate::builder_pool::BuilderPool;
use crate::consensus::{Context, Group, SnapshotWriter, StateMachine, open_machine};
use crate::database::{Command, CommandResult, Database, ImageKey, View};
use crate::error::build_unavailable_error;
use crate::image_repair::fetch_from_voters;
use crate::metrics::Metrics;
use crate::reader_lease::Renewals;
use crate::writer_lease::WriterLease;
use crate::{NodeError, StoreConfig};

/// This node's replica of one database.
pub(crate) struct DatabaseReplica {
    pub(crate) id: DatabaseId,
    pub(crate) database: Arc<Database>,
    pub(crate) group: Arc<Group>,
    pub(crate) lease: Mutex<Option<WriterLease>>,
    pub(crate) lease_duration: Duration,
    pub(crate) reader_renewals: Mutex<Renewals>,
    pub(crate) builder_pool: BuilderPool,
    pub(crate) metrics: Metrics,
}

impl DatabaseReplica {
    pub(crate) fn open(
        context: &Arc<Context>,
        config: &StoreConfig,
        id: DatabaseId,
        first_history: History,
        origin: Origin,
        entrance: Entrance,
    ) -> Result<Arc<Self>, NodeError> {
        context.metrics.database_traffic.add_database(id);
        let path = context.directory.get_database_path(id);
        let open_database = || {
            Ok(Database::open(
                &path,
                id,
                &config.database,
                context.directory.get_shared_space(),
            )?)
        };
        let group = GroupId::Database(id);
        let (database, history) = open_machine(context, group, first_history, open_database)?;
        let database = Arc::new(database);
        Ok(Arc::new(Self {
            id,
            group: Group::open(context, group, database.clone(), history, origin, entrance)?,
            database,
            lease: Mutex::new(None),
            lease_duration: config.replication.writer_lease,
            reader_renewals: Mutex::default(),
            builder_pool: BuilderPool::default(),
            metrics: context.metrics.clone(),
        }))
    }

    /// Returns the replica's history, unless it is quarantined.
    pub(crate) fn get_served_history(&self) -> Option<HistoryId> {
        (self.group.is_serving()).then(|| self.group.history.get_id())
    }

    /// Fails while the replica is quarantined (R7).
    pub(crate) fn check_serving(&self) -> Result<(), StoreError> {
        if self.group.is_serving() {
            return Ok(());
        }
        Err(build_unavailable_error(format!(
            "the replica of database {} is quarantined",
            self.id
        )))
    }

    /// Returns the state that a read at `at` observes (R4).
    pub(crate) fn open_view(
        &self,
        at: ReadPoint,
        deadline: Instant,
    ) -> Result<View<'_>, StoreError> {
        if at == ReadPoint::Latest {
            self.group.wait_for_read_barrier(deadline)?;
        } else {
            self.check_serving()?;
        }
        match self.database.get_view(at, Duration::ZERO) {
            Err(StoreError::Lagging { .. }) => {}
            result => return result,
        }
        if let ReadPoint::At(lsn) | ReadPoint::ProvisionalAt(lsn) = at
            && self.group.wait_for_read_barrier(deadline).is_ok()
        {
            let last_lsn = self.database.get_last_lsn();
            if lsn > last_lsn {
                return Err(StoreError::LsnInFuture { lsn, last_lsn });
            }
        }
        self.database
            .get_view(at, deadline.saturating_duration_since(Instant::now()))
    }
}

impl StateMachine for Database {
    fn get_applied_position(&self) -> LogPosition {
        let (term, index) = self.get_applied_term_and_index();
        LogPosition { term, index }
    }

    fn get_durable_index(&self) -> u64 {
        Database::get_durable_index(self)
    }

    fn apply_entry(&self, position: LogPosition, data: &[u8]) -> Result<CommandResult, NodeError> {
        let command = if data.is_empty() {
            Command::Noop
        } else {
            decode(data)?
        };
        Ok(self.apply(position.term, position.index, command)?)
    }

    fn start_history(
        &self,
        position: LogPosition,
        history: HistoryId,
    ) -> Result<CommandResult, NodeError> {
        Ok(self.apply(
            position.term,
            position.index,
            Command::StartHistory(history),
        )?)
    }

    fn write_checkpoint(&self) -> Result<(), NodeError> {
        Ok(self.checkpoint().map(drop)?)
    }

    fn estimate_snapshot_bytes(&self) -> u64 {
        self.get_statistics().image_file_bytes
    }

    fn take_snapshot(&self) -> (u64, SnapshotWriter) {
        let snapshot = self.export_snapshot();
        (
            snapshot.get_index(),
            Box::new(move |group, requests, output| {
                let fetch_copies = |keys: &[ImageKey]| fetch_from_voters(group, keys);
                Ok(snapshot.write_difference(requests, output, fetch_copies)?)
            }),
        )
    }

    fn restore_snapshot(
        &self,
        input: &mut dyn Read,
        requests: &mut dyn Write,
    ) -> Result<(), NodeError> {
        Ok(self.install_difference(input, requests).map(drop)?)
    }
}
