//! Errors of this crate.

use pagestage_client::ClientError;
use pagestage_client::bulk::UploadError;
use pagestage_proto::{DatabaseId, HistoryId, Lsn, StoreError};

use crate::{Target, Timestamp};

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    Upload(UploadError),
    #[error(transparent)]
    DataDirectory(pagestage_pgdata::Error),
    #[error(transparent)]
    Manager(#[from] pagestage::Error),
    #[error("repository {url:?} is invalid: {detail}")]
    InvalidRepository { url: String, detail: String },
    #[error("cannot {operation} {object}: {cause}")]
    ObjectStore {
        operation: &'static str,
        object: String,
        cause: Box<object_store::Error>,
    },
    #[error("object {0} is missing")]
    MissingObject(String),
    #[error("object {object} is damaged: {defect}")]
    DamagedObject {
        object: String,
        defect: &'static str,
    },
    #[error("object {object} has format version {version}, which needs a later release")]
    UnknownVersion { object: String, version: u32 },
    #[error(
        "the backup has reached LSN {lsn}, but the objects {objects} on which that point depends are missing"
    )]
    MissingManifest { objects: String, lsn: Lsn },
    #[error("repository {url} has no restorable backup of database {database}")]
    NoBackup { url: String, database: DatabaseId },
    #[error(
        "repository {url} has the backup of another database with the number {database}, such as the \
         one from which this database was restored; use a new repository or prefix"
    )]
    ForeignDatabase { url: String, database: DatabaseId },
    #[error(
        "the log of database {database} lacks LSN {backup_lsn} of its backup, as after a return of \
         all store nodes to older disks; use a new repository or prefix"
    )]
    LogRewound {
        database: DatabaseId,
        backup_lsn: Lsn,
    },
    #[error(
        "repository {url} has a newer history of database {database} than the store, as after a return \
         of all store nodes to disks from before an override; use a new repository or prefix"
    )]
    HistoryRewound { url: String, database: DatabaseId },
    #[error("an override of the quarantine has started another history of database {0}")]
    HistoryChanged(DatabaseId),
    #[error(
        "database {0} has nothing to back up yet: it is empty, or a server or restore is filling it"
    )]
    DatabaseNotReady(DatabaseId),
    #[error("{target} is outside the restorable windows: {windows}")]
    TargetOutsideWindows { target: Target, windows: String },
    #[error(
        "no restorable window has the restore point {0:?}; it reaches the store with the next commit"
    )]
    RestorePointNotFound(String),
    #[error(
        "the backup has a gap after the restore point {name:?} of {time}, which can hide a newer one \
         with that name; to restore this one, pass --target-time {time}"
    )]
    RestorePointBeforeGap { name: String, time: Timestamp },
    #[error(
        "the backup has {target} only in history {history}, whose records after store LSN {fork_lsn} an \
         override of the quarantine has lost; to restore those records, pass --source-history {history}"
    )]
    TargetInLostHistory {
        target: Target,
        history: HistoryId,
        fork_lsn: Lsn,
    },
    #[error(
        "the log has skipped store LSN {lsn}, and continues from {previous_lsn} to {next_lsn}; pass one \
         of those, or --source-history if the LSN is that of a record that an override has lost"
    )]
    SkippedLsn {
        lsn: Lsn,
        previous_lsn: Lsn,
        next_lsn: Lsn,
    },
    #[error("the backup of database {database} has no history {history}; `backup list` shows them")]
    HistoryNotFound {
        database: DatabaseId,
        history: HistoryId,
    },
    #[error("the time {0:?} has no zone; append one, as in `2027-01-09 14:02:00+01`")]
    MissingZone(String),
    #[error(
        "expected a time such as `2027-01-09 14:02:00+01` or `2027-01-09T13:02:00Z`, not {0:?}"
    )]
    InvalidTime(String),
    #[error("expected a WAL position such as `0/16B3748` or a store LSN such as `5120`, not {0:?}")]
    InvalidLsn(String),
    #[error("database {0} is not empty; restore into an unused database number")]
    DatabaseNotEmpty(DatabaseId),
    #[error(
        "the backup of database {0} is not that of a PostgreSQL server; use `pagestage backup restore`"
    )]
    NotPostgres(DatabaseId),
    #[error(
        "the store has no space for the restore into database {0}; add disk space or drop relations"
    )]
    StoreFull(DatabaseId),
    #[error("the snapshot was cancelled")]
    Cancelled,
}

impl Error {
    /// Returns whether an agent cannot continue without an operator.
    pub(crate) fn is_permanent(&self) -> bool {
        matches!(
            self,
            Self::ForeignDatabase { .. }
                | Self::LogRewound { .. }
                | Self::HistoryRewound { .. }
                | Self::UnknownVersion { .. }
                | Self::Client(ClientError::Store(StoreError::PermissionDenied { .. }))
        )
    }
}

impl From<pagestage_pgdata::Error> for Error {
    fn from(error: pagestage_pgdata::Error) -> Self {
        match error {
            pagestage_pgdata::Error::Client(error) => Self::Client(error),
            error => Self::DataDirectory(error),
        }
    }
}

impl From<UploadError> for Error {
    fn from(error: UploadError) -> Self {
        match error {
            UploadError::Source(source) => (source.downcast().map(|error| *error))
                .unwrap_or_else(|source| Self::Upload(UploadError::Source(source))),
            error => Self::Upload(error),
        }
    }
}
