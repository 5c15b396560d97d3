//! Client errors.

use std::time::Duration;

use pagestage_proto::{DatabaseId, Lsn, StoreError, StoreNodeId};
use pagestage_transport::TransportError;

/// Failure of a request after all applicable retries.
#[derive(Debug, thiserror::Error)]
pub enum ClientError {
    /// The store refused the request, or every copy of the data is corrupt.
    #[error(transparent)]
    Store(#[from] StoreError),
    /// The outcome is unknown. Every request can safely be repeated.
    #[error("the store did not answer within {timeout:?}{}", describe_last_error(.last_error))]
    Timeout {
        timeout: Duration,
        last_error: Option<Box<ClientError>>,
    },
    /// The interrupt check returned true. The outcome is unknown.
    #[error("the wait for the store was interrupted")]
    Interrupted,
    /// On its own, a refusal by every node that could answer, such as of a certificate.
    #[error("store node {node}: {cause}")]
    Transport {
        node: StoreNodeId,
        cause: TransportError,
    },
    #[error("cannot set up the store client: {0}")]
    Setup(TransportError),
    #[error("store_nodes is empty")]
    NoStoreNodes,
    #[error("the store's response does not fit the request")]
    UnexpectedResponse,
    /// Follows an override of the quarantine, or a clone of a running writer. What the caller knows
    /// of the database is void.
    #[error(
        "the store has lost acknowledged writes, or has those of a clone of this node: the log of \
         database {database} ends at LSN {last_lsn}, and is not the one that this node knows up to \
         LSN {durable_lsn}"
    )]
    LogLost {
        database: DatabaseId,
        last_lsn: Lsn,
        durable_lsn: Lsn,
    },
}

fn describe_last_error(last_error: &Option<Box<ClientError>>) -> String {
    last_error
        .as_ref()
        .map(|error| format!("; last error: {error}"))
        .unwrap_or_default()
}
