//! Serves accepted connections.

mod admin;
mod append;
mod background_reads;
mod cluster_view;
mod foreground;
mod new_members;
mod peer;
mod session;
mod space;
mod verification;

use std::sync::Arc;
use std::time::Duration;

use pagestage_proto::StoreError;
use pagestage_transport::{
    Channel, Connection, ConnectionMonitor, Handler, Identity, Peer, TransportError,
};

use self::session::ForegroundSession;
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
    pub(crate) connections: ConnectionMonitor,
}

impl Service {
    pub(crate) fn create_handler(self: &Arc<Self>, connection: Connection, peer: Peer) -> Handler {
        let service = self.clone();
        let serve: fn(&Self, Connection, &Identity) -> Result<(), NodeError> = match peer.channel {
            Channel::Foreground => {
                let session = ForegroundSession::new(service, connection, peer);
                return Handler::Session(Box::new(session));
            }
            Channel::Log => Self::serve_appends,
            Channel::Peer => Self::serve_peer,
            Channel::Bulk if peer.is_reserved => |_, _, _| Ok(()),
            Channel::Bulk => |service, connection, identity| {
                service.bulk.serve_connection(connection, identity);
                Ok(())
            },
        };
        Handler::Thread(Box::new(move || {
            if !service.is_stopping()
                && let Err(error) = serve(&service, connection, &peer.identity)
            {
                log_connection_error(&peer, &error);
            }
        }))
    }

    fn is_stopping(&self) -> bool {
        self.groups.context.lifecycle.is_stopping()
    }
}

fn log_connection_error(peer: &Peer, error: &NodeError) {
    if !matches!(error, NodeError::Transport(TransportError::Closed)) {
        tracing::debug!(address = %peer.address, channel = ?peer.channel, %error, "closed a connection");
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
