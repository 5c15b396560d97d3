//! Serves accepted connections, each on its own thread.

mod admin;
mod append;
mod background_reads;
mod backlog;
mod cluster_view;
mod foreground;
mod new_members;
mod peer;

use std::sync::Arc;
use std::time::Duration;

use pagestage_proto::StoreError;
use pagestage_transport::{Channel, Connection, Peer, TransportError};

pub(crate) use self::backlog::Admission;
use crate::NodeError;
use crate::bulk::BulkStore;
use crate::groups::Groups;

/// Longest wait for an LSN or a quorum. The client then gets a retryable error.
pub(crate) const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

/// Most page images in one repair request.
pub(crate) const MAX_REPAIR_IMAGES: usize = 256;

/// Time that a client has to read a response.
const SEND_TIMEOUT: Duration = Duration::from_secs(30);

/// Length of one wait on an idle connection.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

/// The parts of a node that requests use.
pub(crate) struct Service {
    pub(crate) groups: Arc<Groups>,
    pub(crate) bulk: Arc<BulkStore>,
    pub(crate) backlogs: backlog::AdmittedBacklogs,
}

impl Service {
    pub(crate) fn serve_connection(&self, connection: Connection, peer: Peer) {
        let result = match peer.channel {
            _ if self.is_stopping() => return,
            Channel::Foreground => self.serve_requests(connection, &peer),
            Channel::Log => self.serve_appends(connection, &peer.identity),
            Channel::Peer => self.serve_peer(connection, &peer.identity),
            Channel::Bulk if peer.is_reserved => return,
            Channel::Bulk => return self.bulk.serve_connection(connection, &peer.identity),
        };
        match result {
            Ok(()) | Err(NodeError::Transport(TransportError::Closed)) => {}
            Err(error) => {
                tracing::debug!(address = %peer.address, channel = ?peer.channel, %error, "closed a connection")
            }
        }
    }

    fn is_stopping(&self) -> bool {
        self.groups.context.lifecycle.is_stopping()
    }
}

/// Turns a frame that does not decode into the refusal of a request.
fn refuse_malformed<T>(
    result: Result<T, TransportError>,
) -> Result<Result<T, StoreError>, TransportError> {
    match result {
        Err(error @ (TransportError::Decode(_) | TransportError::FrameTooLarge { .. })) => {
            Ok(Err(StoreError::InvalidRequest {
                detail: error.to_string(),
            }))
        }
        result => result.map(Ok),
    }
}
