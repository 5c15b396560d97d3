//! Errors of this crate.

use std::io;
use std::path::{Path, PathBuf};

use pagestage_client::ClientError;
use pagestage_proto::DatabaseId;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    Manager(#[from] pagestage::Error),
    #[error("could not {operation} {path:?}: {cause}")]
    Io {
        operation: &'static str,
        path: PathBuf,
        cause: io::Error,
    },
    #[error("{0} is damaged or has an unknown format version")]
    UnknownFormat(String),
    #[error(
        "file {path:?} is not the version that the server has last written; an older copy has \
         replaced it, or its disk has lost a write; put the current file back, or use `pagestage \
         postgres restore`; to keep this version instead, remove the file {record_path:?}"
    )]
    FileOutdated { path: PathBuf, record_path: PathBuf },
    #[error(
        "directory {path:?} is of a replication slot that the server has dropped, and could skip \
         changes; remove that directory; to keep the slot instead, remove the file {record_path:?}"
    )]
    SlotDropped { path: PathBuf, record_path: PathBuf },
    #[error(
        "store database {0} has no base copy of a PostgreSQL data directory; a server stores one \
         when it starts"
    )]
    NoBaseCopy(DatabaseId),
    #[error(
        "a restore from a backup is filling store database {0}, or was interrupted; repeat it with \
         --repository once it has ended"
    )]
    IncompleteImport(DatabaseId),
    #[error("store database {database} has reclaimed the WAL at byte position {position}")]
    WalReclaimed { database: DatabaseId, position: u64 },
    #[error("directory {0:?} is not empty")]
    DirectoryNotEmpty(PathBuf),
    #[error(
        "tablespace directory {0:?} is in use; restore with --tablespace-mapping to select another"
    )]
    TablespaceInUse(PathBuf),
    #[error(
        "a --tablespace-mapping, or a move by link on the primary, gives two tablespaces the directory {0:?}"
    )]
    SharedTablespaceDirectory(PathBuf),
    #[error("another restore is writing to directory {0:?}")]
    DirectoryLocked(PathBuf),
    #[error(
        "directory {0:?} is missing or unreadable; mount its disk, or use `pagestage postgres restore`"
    )]
    DirectoryMissing(PathBuf),
    #[error(
        "link {0:?} of a tablespace is missing; create it again, or drop the tablespace and run CHECKPOINT"
    )]
    TablespaceLinkMissing(PathBuf),
    #[error(
        "directory {0:?} has no stamp of this server, as in the mount point of a missing disk; mount \
         its disk, or use `pagestage postgres restore`"
    )]
    StampMissing(PathBuf),
    #[error(
        "directory {0:?} is not from the last checkpoint, as on an older copy of its disk; mount the \
         current disk, or use `pagestage postgres restore`"
    )]
    DirectoryOutdated(PathBuf),
    #[error(
        "directory {0:?} has the stamp of another server, and the standby would empty it; mount the \
         standby's own disk, or create a standby with `pagestage postgres restore --standby`"
    )]
    DirectoryForeign(PathBuf),
    #[error(
        "directory {path:?} also belongs to the data directory {original:?}, of which this is a copy, \
         and the standby would empty it; create a standby with `pagestage postgres restore --standby`, \
         or remove that data directory if the server has moved"
    )]
    DirectoryShared { path: PathBuf, original: PathBuf },
    #[error("the disk or directory of {0:?} has been replaced under the running server")]
    DirectoryReplaced(PathBuf),
    #[error(
        "{0:?} is a mount point or a link, and no start could notice an older copy of it; move its \
         files to that path on the parent's disk, and use a tablespace for another disk"
    )]
    UncoveredPath(PathBuf),
    #[error(
        "file {path:?} is damaged: {defect}; `pagestage postgres restore` recovers it, and dropping, \
         truncating or reindexing its relation gives it up"
    )]
    FileDamaged { path: PathBuf, defect: String },
    #[error("expected OLD=NEW with two absolute paths, not {0:?}")]
    InvalidMapping(String),
}

/// Adds the operation and the path to an I/O error.
pub trait PathContext<T> {
    fn with_path(self, operation: &'static str, path: impl AsRef<Path>) -> Result<T>;
}

impl<T> PathContext<T> for io::Result<T> {
    fn with_path(self, operation: &'static str, path: impl AsRef<Path>) -> Result<T> {
        self.map_err(|cause| Error::Io {
            operation,
            path: path.as_ref().to_owned(),
            cause,
        })
    }
}
