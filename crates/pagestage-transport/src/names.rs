//! Resolution of host names.

use std::fmt::Debug;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};

/// Converts the addresses that are not numeric for a [`crate::Connector`].
pub trait NameResolver: Debug + Send + Sync {
    /// Returns the socket address of `address`, which has the form `host:port`.
    fn resolve_address(&self, address: &str) -> io::Result<SocketAddr>;
}

/// Calls `getaddrinfo`, which can block for the resolver's timeouts and cannot be interrupted.
#[derive(Debug)]
pub struct SystemResolver;

impl NameResolver for SystemResolver {
    fn resolve_address(&self, address: &str) -> io::Result<SocketAddr> {
        pagestage_fault::check_io("transport.name.lookup")?;
        // Listeners usually bind IPv4 only, while `localhost` also resolves to `::1`.
        address
            .to_socket_addrs()?
            .min_by_key(|candidate| candidate.is_ipv6())
            .ok_or_else(|| io::Error::other(format!("{address} resolves to no address")))
    }
}
