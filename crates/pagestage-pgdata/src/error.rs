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
        "store database {0} has no base copy of a PostgreSQL data directory; a server stores one \
         when it starts"
    )]
    NoBaseCopy(DatabaseId),
    #[error("store database {database} has reclaimed the WAL at byte position {position}")]
    WalReclaimed { database: DatabaseId, position: u64 },
    #[error(
        "the store has no space for new pages of database {0}, so no server could start; drop relations \
         on the running primary, add disk space, or lower replication.min_free_space on the store nodes"
    )]
    StoreFull(DatabaseId),
    #[error("directory {0:?} is not empty")]
    DirectoryNotEmpty(PathBuf),
    #[error(
        "another restore is writing to the data directory, or was interrupted; once it has ended, \
         empty {0:?} and repeat the command"
    )]
    IncompleteRestore(Vec<PathBuf>),
    #[error(
        "tablespace directory {0:?} is in use; restore with --tablespace-mapping to select another, \
         or empty it if its files are those of an interrupted restore"
    )]
    TablespaceInUse(PathBuf),
    #[error(
        "a --tablespace-mapping, or a move by link on the primary, gives two tablespaces the directory {0:?}"
    )]
    SharedTablespaceDirectory(PathBuf),
    #[error("another restore is writing to directory {0:?}")]
    DirectoryLocked(PathBuf),
    #[error(
        "directory {0:?} of a tablespace is missing or unreadable; mount its disk, or use `pagestage \
         postgres restore`; to give up the tablespace's files, create the directory"
    )]
    TablespaceMissing(PathBuf),
    #[error(
        "link {0:?} of a tablespace is missing; create it again, or drop the tablespace and run CHECKPOINT"
    )]
    TablespaceLinkMissing(PathBuf),
    #[error(
        "directory {0:?} was a mount point, and its disk is missing; mount it, or use `pagestage \
         postgres restore`; if its files were moved or dropped, delete pagestage/mount-points"
    )]
    DiskUnmounted(PathBuf),
    #[error(
        "mount point {0:?} has another disk than at the previous start, as when a container's host \
         lacks a disk; mount the previous one, or use `pagestage postgres restore`; if the current \
         files were copied to this one, delete pagestage/mount-points"
    )]
    DiskReplaced(PathBuf),
    #[error(
        "link {0:?} leads to another directory than at the previous start, as when the disk of its \
         target is missing; mount that disk, or use `pagestage postgres restore`; if the current \
         files were copied to this directory, delete pagestage/mount-points"
    )]
    LinkTargetReplaced(PathBuf),
    #[error(
        "the server has run without the disk at {0:?}, whose files may be outdated; unmount it, or \
         use `pagestage postgres restore`; if the current files were moved there, delete \
         pagestage/mount-points"
    )]
    NewDisk(PathBuf),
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
