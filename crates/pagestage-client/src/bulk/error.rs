//! Errors of the bulk channel.

use std::io;
use std::time::Duration;

use pagestage_proto::StoreError;
use pagestage_proto::extent_format::ExtentFormatError;
use pagestage_transport::TransportError;

/// The error of a [`super::PageSource`]. The caller of the upload can downcast it.
pub type SourceError = Box<dyn std::error::Error + Send + Sync>;

/// Why a publish cannot continue. An unreachable store is not an error: the publish waits for it.
#[derive(Debug, thiserror::Error)]
pub enum UploadError {
    #[error("the publish was cancelled")]
    Cancelled,
    #[error("cannot read the pages to upload: {0}")]
    Source(SourceError),
    #[error("the store has been full for store_full_timeout, {0:?}")]
    StoreFull(Duration),
    #[error("the store refused the upload: {0}")]
    Refused(StoreError),
    #[error("an extent was corrupt before it left the compute node: {0}")]
    Corrupt(#[from] ExtentFormatError),
    #[error("cannot start an upload thread or poll its connections: {0}")]
    Io(#[from] io::Error),
}

/// The failure of one request to one store node.
#[derive(Debug, thiserror::Error)]
pub enum BulkError {
    #[error(transparent)]
    Transport(#[from] TransportError),
    #[error(transparent)]
    Store(#[from] StoreError),
    #[error("the store node's response does not match the request")]
    UnexpectedResponse,
}

impl BulkError {
    /// Fails if every store node would refuse the request for the same reason.
    pub(super) fn check_not_refused(&self) -> Result<(), UploadError> {
        match self {
            Self::Store(
                error @ (StoreError::PermissionDenied { .. }
                | StoreError::InvalidRequest { .. }
                | StoreError::BuildEnded(_)),
            ) => Err(UploadError::Refused(error.clone())),
            _ => Ok(()),
        }
    }

    pub(super) fn is_store_full(&self) -> bool {
        matches!(self, Self::Store(StoreError::StoreFull))
    }
}
