//! Errors that end a builder, or one of its jobs.

use std::io;
use std::path::PathBuf;

use pagestage_client::ClientError;

pub type Result<T, E = Error> = std::result::Result<T, E>;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("invalid value for {name}: {detail}")]
    InvalidConfig { name: &'static str, detail: String },
    #[error("PostgreSQL does not run as root; start the builder as another user")]
    RunsAsRoot,
    #[error("another builder uses directory {0:?}")]
    DirectoryLocked(PathBuf),
    #[error(transparent)]
    Client(#[from] ClientError),
    #[error(transparent)]
    DataDirectory(#[from] pagestage_pgdata::Error),
    #[error("cannot start a thread: {0}")]
    Thread(io::Error),
}
