//! The server's side of the handshake.

use std::net::{SocketAddr, TcpStream};
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagestage_proto::{MAX_APPEND_BYTES, PROTOCOL_VERSION};
use rustls::CertificateError;

use super::{Peer, ServerConfig};
use crate::credentials::TlsSession;
use crate::handshake::{Hello, HelloReply};
use crate::input_buffer::{BufferBudget, InputBuffer};
use crate::partition::PartitionFilter;
use crate::stream::Stream;
use crate::{
    Channel, Connection, Identity, MAX_FRAME_BYTES, Permission, Refusal, Role, TlsCredentials,
    TransportError, socket_owner,
};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_HELLO_BYTES: usize = 256;
/// An append and its header. A record of three bytes decodes to about 25 times that size.
const MAX_LOG_FRAME_BYTES: usize = MAX_APPEND_BYTES + 64;

/// An accepted connection whose hello has not arrived.
pub(super) struct Handshake {
    pub connection: Connection,
    pub address: SocketAddr,
    pub deadline: Instant,
}

impl Handshake {
    pub fn new(
        socket: TcpStream,
        address: SocketAddr,
        tls: Option<&Arc<TlsCredentials>>,
        budget: BufferBudget,
    ) -> Result<Self, TransportError> {
        let stream = Stream::new(Arc::new(socket), tls.map(TlsSession::accept).transpose()?)?;
        let mut connection = Connection::new(stream, InputBuffer::new(Some(budget)));
        connection.max_frame_bytes = MAX_HELLO_BYTES;
        Ok(Self {
            connection,
            address,
            deadline: Instant::now() + HANDSHAKE_TIMEOUT,
        })
    }

    /// Answers the hello if it has arrived. `admit` decides about an authenticated peer before the answer.
    pub fn try_complete(
        &mut self,
        config: &ServerConfig,
        admit: impl FnOnce(Peer) -> Result<Peer, TransportError>,
    ) -> Result<Option<Peer>, TransportError> {
        let connection = &mut self.connection;
        let Some(hello) = connection.try_receive::<Hello>()? else {
            return Ok(None);
        };
        connection.max_frame_bytes = match hello.channel {
            Channel::Log => MAX_LOG_FRAME_BYTES,
            _ => MAX_FRAME_BYTES,
        };
        connection.stream.partition = PartitionFilter::new(hello.origin);
        let identity = (connection.stream.get_peer_identity()).ok_or(TransportError::Tls(
            CertificateError::NotValidForName.into(),
        ))?;
        let user_result = match config.tls {
            Some(_) => Ok(()),
            None => socket_owner::check_client(&connection.stream.socket)?,
        };
        if let Err(refusal) = user_result.and_then(|()| check_hello(config, &hello, &identity)) {
            connection.send(&HelloReply::Err(refusal.clone()), self.deadline)?;
            return Err(TransportError::Refused(refusal));
        }
        let peer = admit(Peer {
            address: self.address,
            identity,
            channel: hello.channel,
            is_reserved: false,
        })?;
        connection.send(&HelloReply::Ok(()), self.deadline)?;
        Ok(Some(peer))
    }
}

fn check_hello(config: &ServerConfig, hello: &Hello, identity: &Identity) -> HelloReply {
    if hello.version != PROTOCOL_VERSION {
        return Err(Refusal::UnsupportedVersion {
            offered: hello.version,
            supported: PROTOCOL_VERSION,
        });
    }
    if (hello.cluster, hello.target) != (config.cluster, config.node) {
        return Err(Refusal::WrongNode {
            cluster: config.cluster,
            node: config.node,
        });
    }
    let can_replicate = identity.has_permission(Permission::Replicate);
    let is_writer = (identity.get_roles().iter()).any(|role| matches!(role, Role::Writer(_)));
    let is_builder = (identity.get_roles().iter()).any(|role| matches!(role, Role::Builder(_)));
    let is_allowed = match hello.channel {
        Channel::Foreground => identity.has_permission(Permission::ReadStatus),
        Channel::Log => is_writer || can_replicate,
        Channel::Bulk => is_writer || is_builder || can_replicate,
        Channel::Peer => can_replicate,
    };
    is_allowed.then_some(()).ok_or(Refusal::ChannelDenied {
        role: identity.get_primary_role(),
        channel: hello.channel,
    })
}
