//! Errors of the node itself, as opposed to refusals of a request.

use std::io;
use std::path::{Path, PathBuf};

use pagestage_proto::{ClusterId, DecodeError, StoreError, StoreNodeId};
use pagestage_transport::TransportError;

use crate::database::StorageError;
use crate::disk::is_disk_full;

/// Why a store node cannot start or continue.
#[derive(Debug, thiserror::Error)]
pub enum NodeError {
    #[error("invalid configuration: {0}")]
    Config(String),
    #[error("cannot {operation} {}: {cause}", path.display())]
    File {
        operation: &'static str,
        path: PathBuf,
        cause: io::Error,
    },
    #[error("directory {} is in use by another process", .0.display())]
    DirectoryLocked(PathBuf),
    #[error("directory {} belongs to store node {node} of cluster {cluster}", path.display())]
    WrongIdentity {
        path: PathBuf,
        cluster: ClusterId,
        node: StoreNodeId,
    },
    #[error("log_directory is set, but the Raft log is in {}; move it to {}", found.display(), expected.display())]
    LogNotMoved { found: PathBuf, expected: PathBuf },
    #[error(
        "the Raft log {} does not exist; mount its device or correct log_directory. If the log is \
         lost, create that directory, and the node rebuilds the log from its peers",
        .0.display()
    )]
    MissingLog(PathBuf),
    #[error(
        "data_directory is empty, but the Raft log {} exists; mount the data's device. If the data \
         is lost, delete the log, and the node rebuilds both from its peers",
        .0.display()
    )]
    LogWithoutData(PathBuf),
    #[error("{} has format version {found}, and this release reads version {supported}", path.display())]
    UnsupportedVersion {
        path: PathBuf,
        found: u32,
        supported: u32,
    },
    #[error("{} does not match its checksum", .0.display())]
    CorruptFile(PathBuf),
    #[error("the Raft log failed: {0}")]
    Log(#[from] raft_engine::Error),
    #[error("the Raft log failed with a panic")]
    LogPanic,
    #[error("Raft failed: {0}")]
    Raft(#[from] raft::Error),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Database(#[from] StorageError),
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Io(#[from] io::Error),
}

impl NodeError {
    /// Returns a `map_err` argument that adds the operation and path to an I/O error.
    pub(crate) fn for_file(operation: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::File {
            operation,
            path: path.to_owned(),
            cause,
        }
    }

    /// Returns whether the operation changed nothing and can succeed once space is freed.
    pub(crate) fn is_disk_full(&self) -> bool {
        match self {
            Self::File { cause, .. } | Self::Io(cause) => is_disk_full(cause),
            Self::Database(error) => error.is_disk_full(),
            _ => false,
        }
    }

    /// Returns whether stored bytes are damaged.
    pub(crate) fn is_corrupt(&self) -> bool {
        use raft_engine::Error as LogError;
        match self {
            Self::Log(LogError::Io(cause)) => cause.kind() == io::ErrorKind::InvalidData,
            Self::Log(LogError::Corruption(_) | LogError::Codec(_))
            | Self::CorruptFile(_)
            | Self::Database(StorageError::Corrupt { .. }) => true,
            _ => false,
        }
    }
}

/// Builds the retryable refusal of a request.
pub(crate) fn build_unavailable_error(detail: impl ToString) -> StoreError {
    StoreError::Unavailable {
        detail: detail.to_string(),
    }
}

/// It is retryable, because the node may have missed a later creation with that number (R16).
pub(crate) fn build_drop_error(database: pagestage_proto::DatabaseId) -> StoreError {
    build_unavailable_error(format!("database {database} is being dropped"))
}
