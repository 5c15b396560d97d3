//! Errors of cluster setup and process management.

use std::io;
use std::path::{Path, PathBuf};
use std::process::ExitStatus;
use std::time::Duration;

use crate::Node;

/// A failed cluster operation.
#[derive(Debug, thiserror::Error)]
pub enum ClusterError {
    /// A system call on a file failed.
    #[error("cannot {operation} {}: {cause}", path.display())]
    Io {
        operation: &'static str,
        path: PathBuf,
        cause: io::Error,
    },
    /// A configuration file has a syntax error, an unknown key or an impossible value.
    #[error("{location}: {message}")]
    Config {
        /// The path, followed by the line number if the error is on a line.
        location: String,
        message: String,
    },
    /// The request is invalid or conflicts with the contents of the directory. Nothing changed.
    #[error("{0}")]
    Refused(String),
    /// A key or certificate could not be parsed or generated.
    #[error("cannot issue a certificate")]
    Certificate(#[from] rcgen::Error),
    /// A request to the store failed.
    #[error(transparent)]
    Client(#[from] pagestage_client::ClientError),
    /// The operation needs a running node.
    #[error("{0} is not running")]
    NotRunning(Node),
    /// A signal could not be sent.
    #[error("cannot signal {node}: {cause}")]
    Signal { node: Node, cause: io::Error },
    /// A node exited before it was ready.
    #[error("{node} exited during startup ({status}); {log_tail}")]
    StartFailed {
        node: Node,
        status: ExitStatus,
        log_tail: String,
    },
    /// A node runs, but did not become ready. It was left running.
    #[error("{node} is not ready after {timeout:?}: {reason}; {log_tail}")]
    NotReady {
        node: Node,
        timeout: Duration,
        reason: String,
        log_tail: String,
    },
    /// A node did not exit, or did not stop after SIGSTOP.
    #[error("{node} is still running after {timeout:?}")]
    StillRunning { node: Node, timeout: Duration },
}

pub(crate) type Result<T> = std::result::Result<T, ClusterError>;

/// Adds the operation and the path to an I/O error.
pub(crate) trait PathContext<T> {
    fn with_path(self, operation: &'static str, path: &Path) -> Result<T>;
}

impl<T, E: Into<io::Error>> PathContext<T> for std::result::Result<T, E> {
    fn with_path(self, operation: &'static str, path: &Path) -> Result<T> {
        self.map_err(|cause| ClusterError::Io {
            operation,
            path: path.to_owned(),
            cause: cause.into(),
        })
    }
}
