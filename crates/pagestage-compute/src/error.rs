//! Errors of starting, stopping and attaching to a node.

use std::io;
use std::path::{Path, PathBuf};
use std::time::Duration;

use pagestage_shmem::FormatError;

/// Failure to start, stop or attach to a compute node.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
#[non_exhaustive]
pub enum ComputeError {
    /// Also the result while the node is still starting.
    #[error("no compute node is running in {}", .node_directory.display())]
    NotRunning { node_directory: PathBuf },
    #[error("a compute node is already running in {}", .node_directory.display())]
    AlreadyRunning { node_directory: PathBuf },
    #[error(
        "the compute node in {} runs as user id {node_uid}, so a process of user id {process_uid} cannot attach",
        .node_directory.display()
    )]
    WrongUser {
        node_directory: PathBuf,
        node_uid: u32,
        process_uid: u32,
    },
    #[error("{} is malformed or has an unknown format version", .path.display())]
    UnknownAddressFormat { path: PathBuf },
    #[error("cannot attach to the compute node: {0}")]
    MemoryFormat(FormatError),
    #[error("cannot pass the configuration through shared memory: {detail}")]
    ConfigEncoding { detail: String },
    #[error(
        "the store did not acknowledge the final checkpoint within shutdown_timeout ({timeout:?})"
    )]
    ShutdownTimedOut { timeout: Duration },
    #[error("cannot {operation} {}: {cause}", .path.display())]
    Io {
        operation: &'static str,
        path: PathBuf,
        cause: io::Error,
    },
    #[error(transparent)]
    Storage(#[from] pagestage::Error),
}

impl ComputeError {
    pub(crate) fn wrap_io(operation: &'static str, path: &Path) -> impl FnOnce(io::Error) -> Self {
        move |cause| Self::Io {
            operation,
            path: path.to_owned(),
            cause,
        }
    }
}
