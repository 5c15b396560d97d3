//! Failures of a replica's own storage.

use std::io;
use std::path::{Path, PathBuf};

use crate::disk::is_disk_full;

/// A failure of one replica, as opposed to a refusal that every replica agrees on.
#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    /// The operation changed nothing.
    #[error("cannot {operation} {}: {source}", path.display())]
    Io {
        operation: &'static str,
        path: PathBuf,
        source: io::Error,
    },
    /// The kernel may have discarded the unsynced data, so the replica accepts no further change.
    /// Opening it again returns to the last checkpoint (R7).
    #[error("the replica stopped after a failed fsync: {detail}")]
    SyncFailed { detail: String },
    #[error("{} is corrupt: {detail}", path.display())]
    Corrupt { path: PathBuf, detail: String },
    #[error("{} has format version {version}, but this program supports only {supported}", path.display())]
    UnsupportedVersion {
        path: PathBuf,
        version: u32,
        supported: u32,
    },
    #[error("log index {index} is not above the applied index {applied_index}")]
    IndexOutOfOrder { index: u64, applied_index: u64 },
}

impl StorageError {
    /// Returns whether the same operation can succeed once the disk has free space.
    pub fn is_disk_full(&self) -> bool {
        matches!(self, Self::Io { source, .. } if is_disk_full(source))
    }

    /// Returns whether the replica's files are damaged, so that it must be rebuilt from a peer.
    pub fn is_corrupt(&self) -> bool {
        matches!(self, Self::Corrupt { .. })
    }

    pub(super) fn is_end_of_file(&self) -> bool {
        self.get_io_kind() == io::ErrorKind::UnexpectedEof
    }

    fn get_io_kind(&self) -> io::ErrorKind {
        match self {
            Self::Io { source, .. } => source.kind(),
            Self::SyncFailed { .. } => io::ErrorKind::Other,
            Self::Corrupt { .. } => io::ErrorKind::InvalidData,
            Self::UnsupportedVersion { .. } => io::ErrorKind::Unsupported,
            Self::IndexOutOfOrder { .. } => io::ErrorKind::InvalidInput,
        }
    }

    pub(super) fn new_corrupt(path: &Path, detail: impl ToString) -> Self {
        Self::Corrupt {
            path: path.to_owned(),
            detail: detail.to_string(),
        }
    }
}

impl From<StorageError> for io::Error {
    fn from(error: StorageError) -> Self {
        Self::new(error.get_io_kind(), error)
    }
}

pub(super) type StorageResult<T> = Result<T, StorageError>;

/// Adds the operation and the path to an I/O error.
pub(super) trait IoContext<T> {
    fn with_path(self, operation: &'static str, path: &Path) -> StorageResult<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn with_path(self, operation: &'static str, path: &Path) -> StorageResult<T> {
        self.map_err(|source| StorageError::Io {
            operation,
            path: path.to_owned(),
            source,
        })
    }
}
