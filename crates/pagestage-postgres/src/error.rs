//! Errors of the extension, and their conversion to server errors.

use std::cell::Cell;
use std::time::Duration;

use pagestage::ErrorKind;
use pagestage_client::ClientError;
pub use pagestage_pgdata::PathContext;
use pagestage_proto::{AbortReason, DatabaseId, RelationNumber};
use pgrx::PgSqlErrorCode::*;
use pgrx::prelude::*;

pub type Result<T, E = Error> = std::result::Result<T, E>;

thread_local! {
    static STOP_HANDLER: Cell<fn()> = const { Cell::new(|| ()) };
}

/// Makes this process call `handler` before it raises the error of a stopped node.
pub fn set_stop_handler(handler: fn()) {
    STOP_HANDLER.set(handler);
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Manager(#[from] pagestage::Error),
    #[error(transparent)]
    DataDirectory(#[from] pagestage_pgdata::Error),
    #[error("the library must be loaded via shared_preload_libraries")]
    NotPreloaded,
    #[error("out of memory: could not map a reserve of {0} bytes")]
    OutOfMemory(usize),
    #[error("the store did not accept a write within {0:?}")]
    StoreTimeout(Duration),
    #[error("{0}")]
    BuildTooLarge(String),
    #[error("invalid value for {name}: {detail}")]
    InvalidSetting { name: &'static str, detail: String },
    #[error(
        "file {0:?} requests archive recovery or a backup restore; neither is supported, \
         because the WAL does not contain all pages of the store; use `pagestage postgres \
         restore`, or start a base backup without the extension"
    )]
    UnsupportedRecovery(&'static str),
    #[error(
        "standby.signal exists, but the data directory is not that of a standby or a former primary; \
         `pagestage postgres restore --standby` creates one"
    )]
    NotStandby,
    #[error(
        "standby.signal exists, but this server is still the primary and has changes that the store \
         lacks; promote another standby, or remove standby.signal"
    )]
    UnstoredChanges,
    #[error(
        "the data directory is that of a standby; create standby.signal, start the server, and use \
         `pg_ctl promote`"
    )]
    NotPromoted,
    #[error("store database {0} does not continue the WAL that the standby has received")]
    HistoryDiverged(DatabaseId),
    #[error(
        "the standby cannot keep recovery_min_apply_delay or its recovery target, because {0}; to \
         replay all existing WAL at once, start it once with recovery_min_apply_delay = 0 and no target"
    )]
    DelayLost(&'static str),
    #[error(
        "every builder has other versions than this server; install the same packages on a builder, \
         or set pagestage.build_location to auto or local"
    )]
    NoCompatibleBuilder,
    #[error("no builder has built the index, and pagestage.builder_fallback is off")]
    FallbackDisabled,
    #[error("a standby cannot write to the store")]
    ReadOnly,
    #[error("a standby can be promoted only after all WAL, and not with a recovery target")]
    IncompleteReplay,
    #[error("{name} = {value} is lower than the primary's value, {required}")]
    SettingTooLow {
        name: &'static str,
        value: i32,
        required: i32,
    },
    #[error(
        "{name} = {value} is lower than {required}, which the prepared transactions' locks need"
    )]
    LockTableTooSmall {
        name: &'static str,
        value: i32,
        required: usize,
    },
    #[error("the store, which crash recovery also needs, is not accessible in single-user mode")]
    SingleUserMode,
    #[error("the service process could not start; its error is earlier in the server log")]
    ServiceFailed,
    #[error("a thread of the service process panicked")]
    ServicePanicked,
    #[error("relation {0} does not exist in the store")]
    RelationNotFound(RelationNumber),
    #[error(
        "tablespace {0} already uses the store, and a server can have only one such tablespace"
    )]
    SecondTablespace(u32),
    #[error(
        "no tablespace can be created until a base copy has the new location of tablespace {0}; see the server log"
    )]
    TablespaceMoveNotStored(u32),
    #[error("store database {0} holds another server's relations; change pagestage.database")]
    ForeignDatabase(DatabaseId),
    #[error(
        "the data directory and store database {0} are from different points in time: another copy \
         of the server has run since, or the store has lost data; `pagestage postgres restore` \
         creates a data directory from the store"
    )]
    RunMismatch(DatabaseId),
    #[error(
        "the WAL at {} differs from that of store database {database}: a clone of the running \
         server has written it; `pagestage postgres restore` creates a data directory from the store",
        format_wal_position(*position)
    )]
    WalDiverged { database: DatabaseId, position: u64 },
    #[error(
        "the WAL ends at {}, but store database {database} depends on the WAL up to {}; the data \
         directory is an outdated copy, or has lost WAL; `pagestage postgres restore` creates a \
         current one",
        format_wal_position(*wal_end),
        format_wal_position(*store_position)
    )]
    WalTooShort {
        database: DatabaseId,
        wal_end: u64,
        store_position: u64,
    },
    #[error(
        "data checksums are enabled, but the pages in the store have none; run \
         pg_checksums --disable"
    )]
    MissingChecksums,
    #[error(
        "pg_wal lacks the checkpoint record at {}, so it has lost WAL on which the local files can \
         depend; mount its disk, or use `pagestage postgres restore`",
        format_wal_position(*.0)
    )]
    CheckpointMissing(u64),
    #[error(
        "\"global/pg_control\" is from an earlier shutdown: the WAL continues after its checkpoint at \
         {}; mount the current disk of \"global\", or use `pagestage postgres restore`",
        format_wal_position(*.0)
    )]
    ControlFileOutdated(u64),
    #[error("the server has more than {0} tablespaces")]
    TooManyTablespaces(usize),
    #[error(
        "database {0} has no file \"{0}/PG_VERSION\" in \"base\" or a tablespace; mount its disk, or use \
         `pagestage postgres restore`; to give up the database, create that file and drop the database"
    )]
    DatabaseMissing(u32),
    #[error(
        "the WAL ends at {}, but the local files depend on the WAL up to {}; pg_wal is an older \
         copy, or has lost WAL; mount its current disk, or use `pagestage postgres restore`",
        format_wal_position(*wal_end),
        format_wal_position(*required_end)
    )]
    RequiredWalMissing { wal_end: u64, required_end: u64 },
    #[error(
        "the last checkpoint precedes the switch to timeline {0}; start the server once without the \
         extension, and stop it cleanly"
    )]
    TimelineSwitch(u32),
    #[error(
        "timeline {0} is neither archived nor streamed, because an archive may have other WAL at the \
         same positions after an override of the store's quarantine or a restore from a backup; stop \
         the server cleanly, run `pg_resetwal -l {next:08X}0000000000000000`, start it, and take a new \
         base backup; if this data directory was the last primary before an override and is no older \
         copy, create the file {path:?} instead",
        next = .0 + 1,
        path = pagestage_pgdata::CONTINUE_TIMELINE_PATH
    )]
    TimelineForked(u32),
    #[error(
        "timeline {0} is neither archived nor streamed, because the store has restarted since the \
         previous primary last reached it; unless the store's disks were restored from backups, create \
         the file {path:?}; otherwise an archive may have other WAL at the same positions, so stop the \
         server cleanly, run `pg_resetwal -l {next:08X}0000000000000000`, start it, and take a new base \
         backup",
        next = .0 + 1,
        path = pagestage_pgdata::CONTINUE_TIMELINE_PATH
    )]
    TimelineAfterStoreRestart(u32),
    #[error(
        "timeline {0} is neither archived nor streamed until the standby has seen that its primary \
         may do so; see the primary's log"
    )]
    TimelineUnconfirmed(u32),
    #[error(
        "block {block} of file {path:?} is outdated: it {}, but the server has written it with LSN {}; \
         the file is an older copy, or its disk has lost a write; `pagestage postgres restore` \
         recovers all commits; to give up the missing changes instead, remove the file {lsn_path:?}",
        page_lsn.map_or("is missing".into(), |lsn| format!("has LSN {}", format_wal_position(lsn))),
        format_wal_position(*recorded_lsn)
    )]
    PageOutdated {
        path: std::path::PathBuf,
        block: u32,
        page_lsn: Option<u64>,
        recorded_lsn: u64,
        lsn_path: std::path::PathBuf,
    },
    #[error(
        "page {page_number} in file {path:?} is outdated: it lacks entries that the server has written; \
         the file is an older copy, or its disk has lost a write; put the current file back, or use \
         `pagestage postgres restore`; to give up those transactions instead, stop the server and \
         remove the file {:?}",
        pagestage_pgdata::status_counts::SAVED_PATH
    )]
    StatusPageOutdated {
        path: std::path::PathBuf,
        page_number: u32,
    },
    #[error(
        "prepared transaction {0} has no state file in \"pg_twophase\"; the file was deleted, or its \
         disk has lost a write; put it back, or use `pagestage postgres restore`; to roll that \
         transaction back instead, remove the file \"pagestage/page-lsns/prepared-xids\""
    )]
    StateFileMissing(u32),
    #[error("the configuration needs {0:?}, which is missing or unreadable")]
    ConfigurationMissing(std::path::PathBuf),
    #[error(
        "the server crashed, and pg_resetwal or a server without the extension has written a \
         checkpoint since, so the store's tablespace lacks its last changes; `pagestage postgres \
         restore` recovers them; to give them up, remove the file \"pagestage/running\""
    )]
    RecoverySkipped,
    #[error(
        "a server without the extension has written {0:?} in the store's tablespace, where the \
         extension cannot read it; move such relations to another tablespace with that server, or \
         give up its changes with `pagestage postgres restore`"
    )]
    LocalPages(std::path::PathBuf),
    #[error(
        "file \"pagestage/tablespace\" is damaged or missing: it names tablespace {tablespace}, but \
         smgr_tablespace links to {target:?}; write \"v1 OID\" with the link's OID to it"
    )]
    TablespaceMismatch {
        tablespace: u32,
        target: std::path::PathBuf,
    },
}

impl From<ClientError> for Error {
    fn from(error: ClientError) -> Self {
        Self::DataDirectory(error.into())
    }
}

fn format_wal_position(position: u64) -> String {
    format!("{:X}/{:X}", position >> 32, position as u32)
}

impl Error {
    /// Raises the error in the server, which aborts the transaction.
    pub fn raise(self) -> ! {
        if matches!(self, Self::Manager(pagestage::Error::Interrupted)) {
            raise_pending_interrupt();
        } else if matches!(self, Self::Manager(pagestage::Error::NodeStopped { .. })) {
            STOP_HANDLER.get()();
        }
        ereport!(ERROR, self.get_sql_state(), format!("pagestage: {self}"));
    }

    /// Returns whether a local file could not be written for lack of space.
    pub fn is_disk_full(&self) -> bool {
        let errno = match self {
            Self::DataDirectory(pagestage_pgdata::Error::Io { cause, .. }) => cause.raw_os_error(),
            Self::Manager(pagestage::Error::Io { errno, .. }) => *errno,
            _ => None,
        };
        matches!(errno, Some(libc::ENOSPC | libc::EDQUOT))
    }

    pub fn get_sql_state(&self) -> PgSqlErrorCode {
        match self {
            _ if self.is_disk_full() => ERRCODE_DISK_FULL,
            Self::BuildTooLarge(_) => ERRCODE_DISK_FULL,
            Self::TooManyTablespaces(_) => ERRCODE_PROGRAM_LIMIT_EXCEEDED,
            Self::Manager(error) => get_manager_sql_state(error),
            Self::DataDirectory(
                pagestage_pgdata::Error::UnknownFormat(_)
                | pagestage_pgdata::Error::FileOutdated { .. },
            )
            | Self::PageOutdated { .. }
            | Self::StateFileMissing(_)
            | Self::StatusPageOutdated { .. } => ERRCODE_DATA_CORRUPTED,
            Self::DataDirectory(_) | Self::StoreTimeout(_) => ERRCODE_IO_ERROR,
            Self::InvalidSetting { .. } => ERRCODE_INVALID_PARAMETER_VALUE,
            Self::RelationNotFound(_) => ERRCODE_UNDEFINED_FILE,
            Self::UnsupportedRecovery(_) | Self::SingleUserMode | Self::SecondTablespace(_) => {
                ERRCODE_FEATURE_NOT_SUPPORTED
            }
            Self::OutOfMemory(_) => ERRCODE_OUT_OF_MEMORY,
            Self::ReadOnly => ERRCODE_READ_ONLY_SQL_TRANSACTION,
            Self::NotPreloaded
            | Self::NotStandby
            | Self::UnstoredChanges
            | Self::NotPromoted
            | Self::NoCompatibleBuilder
            | Self::FallbackDisabled
            | Self::HistoryDiverged(_)
            | Self::DelayLost(_)
            | Self::IncompleteReplay
            | Self::SettingTooLow { .. }
            | Self::LockTableTooSmall { .. }
            | Self::ServiceFailed
            | Self::ServicePanicked
            | Self::ForeignDatabase(_)
            | Self::WalTooShort { .. }
            | Self::WalDiverged { .. }
            | Self::MissingChecksums
            | Self::CheckpointMissing(_)
            | Self::ControlFileOutdated(_)
            | Self::DatabaseMissing(_)
            | Self::RequiredWalMissing { .. }
            | Self::TimelineSwitch(_)
            | Self::TimelineForked(_)
            | Self::TimelineAfterStoreRestart(_)
            | Self::TimelineUnconfirmed(_)
            | Self::ConfigurationMissing(_)
            | Self::RecoverySkipped
            | Self::LocalPages(_)
            | Self::TablespaceMismatch { .. }
            | Self::TablespaceMoveNotStored(_)
            | Self::RunMismatch(_) => ERRCODE_OBJECT_NOT_IN_PREREQUISITE_STATE,
        }
    }
}

/// Lets the server end the statement or the session for the interrupt that has ended a wait.
///
/// The end of a session runs no destructor, as in any server function that checks for interrupts.
/// The storage manager's call has returned by now, so the frames hold no lock.
fn raise_pending_interrupt() {
    // SAFETY: the caller raises an error in any case, and that also resets the holdoff count.
    unsafe {
        pg_sys::InterruptHoldoffCount = 0;
        pg_sys::ProcessInterrupts();
    }
}

fn get_manager_sql_state(error: &pagestage::Error) -> PgSqlErrorCode {
    use pagestage::Error::*;
    match error {
        _ if error.kind() == ErrorKind::Corrupt => ERRCODE_DATA_CORRUPTED,
        Interrupted
        | BuildAborted {
            reason: AbortReason::Operator,
            ..
        } => ERRCODE_QUERY_CANCELED,
        QuotaExceeded { .. }
        | DatabaseQuotaExceeded
        | Store(pagestage_proto::StoreError::StoreFull)
        | StagingFull { .. }
        | BuildAborted {
            reason: AbortReason::StagingFull | AbortReason::StoreFull,
            ..
        } => ERRCODE_DISK_FULL,
        TooManyProcesses { .. } | TooManyBuilds { .. } | CatalogFull { .. } => {
            ERRCODE_CONFIGURATION_LIMIT_EXCEEDED
        }
        RelationBuilding(_) => ERRCODE_OBJECT_IN_USE,
        NodeStopped { .. }
        | BuildAborted {
            reason: AbortReason::EpochEnded,
            ..
        } => ERRCODE_CRASH_SHUTDOWN,
        InvalidConfig { .. } => ERRCODE_INVALID_PARAMETER_VALUE,
        _ => ERRCODE_IO_ERROR,
    }
}

/// Reports a failed result to the server.
pub trait OrRaise<T> {
    /// Returns the value, or raises the error.
    fn or_raise(self) -> T;

    /// Emits the error as a warning with `detail`, where it is too late to abort the transaction.
    fn or_warn(self, detail: &str);
}

impl<T, E: Into<Error>> OrRaise<T> for Result<T, E> {
    fn or_raise(self) -> T {
        self.unwrap_or_else(|error| error.into().raise())
    }

    fn or_warn(self, detail: &str) {
        if let Err(error) = self.map_err(Into::<Error>::into) {
            ereport!(
                WARNING,
                ERRCODE_WARNING,
                format!("pagestage: {error}"),
                detail
            );
        }
    }
}
