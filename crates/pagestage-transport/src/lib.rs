//! Connections between pagestage nodes: framing, checksums, deadlines and mutual TLS (R9).
//!
//! Clients and servers share one [`Connection`] type over a non-blocking socket. It needs no
//! runtime and starts no thread, so a database's query processes can use it.

mod clock;
mod connection;
mod credentials;
mod error;
mod handshake;
mod input_buffer;
mod names;
mod partition;
mod poll;
mod role;
mod server;
mod socket_owner;
mod stream;
mod tls;

pub use clock::get_boot_time;
pub use connection::{Connection, MAX_FRAME_BYTES};
pub use credentials::TlsCredentials;
pub use error::{Refusal, TransportError};
pub use handshake::{Channel, Connector};
pub use names::{NameResolver, SystemResolver};
pub use partition::{Direction, get_partition_point};
pub use poll::{Waker, wait_readable};
pub use role::{Identity, Permission, Role};
pub use server::{
    ConnectionMonitor, Handler, Peer, RequestSlot, Server, ServerConfig, Session, Suspension,
};
pub use tls::{TlsConfig, TlsError, read_pem_file};
