//! Connection errors.

use std::io;
use std::net::SocketAddr;

use pagestage_proto::{ClusterId, DecodeError, StoreNodeId};
use serde::{Deserialize, Serialize};

use crate::{Channel, Role, TlsError};

/// Why a server refused a connection.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error(
        "this process uses protocol version {offered}, and the store node uses protocol version \
         {supported}; upgrade the one with the lower version"
    )]
    UnsupportedVersion { offered: u32, supported: u32 },
    #[error("the address belongs to store node {node} of cluster {cluster}")]
    WrongNode {
        cluster: ClusterId,
        node: StoreNodeId,
    },
    #[error("role {role} may not open the {channel:?} channel")]
    ChannelDenied { role: Role, channel: Channel },
    #[error(
        "the client runs as user {client_user} and the listener as user {server_user}; different \
         users require a cluster with TLS"
    )]
    UserDenied { client_user: u32, server_user: u32 },
}

/// A failure to listen, connect, send or receive.
///
/// After a `Timeout` of a framed operation the connection stays usable; after any other error it
/// must be dropped.
#[derive(Debug, thiserror::Error)]
pub enum TransportError {
    #[error("the operation timed out")]
    Timeout,
    #[error("the peer closed the connection")]
    Closed,
    #[error("the peer did not complete a frame in time")]
    SlowPeer,
    #[error(transparent)]
    Io(#[from] io::Error),
    #[error("a frame of {frame_bytes} bytes exceeds the limit of {limit_bytes} bytes")]
    FrameTooLarge {
        frame_bytes: usize,
        limit_bytes: usize,
    },
    #[error("the server's receive buffers are full")]
    BuffersExhausted,
    #[error("a frame does not match its checksum")]
    ChecksumMismatch,
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error("the server refused the connection: {0}")]
    Refused(Refusal),
    #[error("TLS failed: {0}")]
    Tls(rustls::Error),
    #[error(transparent)]
    TlsConfig(#[from] TlsError),
    #[error("address {0} is not a loopback address, so it requires a [tls] section")]
    TlsRequired(SocketAddr),
    #[error("the server requires TLS, and the client configuration has no [tls] section")]
    ServerRequiresTls,
    #[error("a listener without a [tls] section requires sock_diag to identify its clients: {0}")]
    UsersUnknown(io::Error),
}

impl TransportError {
    /// Returns whether the configuration causes the error, so that a retry cannot succeed.
    pub fn is_permanent(&self) -> bool {
        use rustls::{AlertDescription, Error};
        match self {
            // Damage of a record's payload or header causes these.
            Self::Tls(Error::AlertReceived(
                AlertDescription::BadRecordMac
                | AlertDescription::DecodeError
                | AlertDescription::RecordOverflow
                | AlertDescription::UnexpectedMessage,
            )) => false,
            Self::Tls(Error::AlertReceived(_) | Error::InvalidCertificate(_))
            | Self::Refused(_)
            | Self::TlsConfig(_)
            | Self::TlsRequired(_)
            | Self::ServerRequiresTls => true,
            _ => false,
        }
    }
}
