//! Opening a connection: the hello exchange and the client's side of it.

use std::net::SocketAddr;
use std::sync::{Arc, Mutex};
use std::time::Instant;

use pagestage_proto::{ClusterId, PROTOCOL_VERSION, StoreNodeId};
use rustix::io::Errno;
use serde::{Deserialize, Serialize};
use socket2::{Domain, Socket, Type};

use crate::credentials::TlsSession;
use crate::input_buffer::InputBuffer;
use crate::partition::PartitionFilter;
use crate::socket_owner::ServerUserCheck;
use crate::stream::Stream;
use crate::{
    Connection, NameResolver, Refusal, Role, SystemResolver, TlsConfig, TlsCredentials,
    TransportError,
};

/// The kind of traffic on a connection. Kinds never share one, so none queues behind another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Channel {
    /// Requests and responses.
    Foreground,
    /// Pipelined appends to a database's log.
    Log,
    /// Extents and credits.
    Bulk,
    /// Raft messages and snapshots.
    Peer,
}

/// The first frame of a connection. Its layout is the same in every protocol version.
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Hello {
    pub(crate) version: u32,
    pub(crate) cluster: ClusterId,
    pub(crate) target: StoreNodeId,
    pub(crate) origin: Option<StoreNodeId>,
    pub(crate) channel: Channel,
}

pub(crate) type HelloReply = Result<(), Refusal>;

/// It probes, because a name lookup without a free descriptor does not report that cause.
fn is_at_descriptor_limit() -> bool {
    std::fs::File::open("/dev/null").is_err_and(|error| {
        matches!(
            Errno::from_io_error(&error),
            Some(Errno::MFILE | Errno::NFILE)
        )
    })
}

#[derive(Clone)]
struct DescriptorReclaimer(Arc<Mutex<dyn Fn() -> bool + Send>>);

impl std::fmt::Debug for DescriptorReclaimer {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str("DescriptorReclaimer")
    }
}

/// Opens connections to the store nodes of one cluster.
#[derive(Debug, Clone)]
pub struct Connector {
    cluster: ClusterId,
    origin: Option<StoreNodeId>,
    tls: Option<Arc<TlsCredentials>>,
    trusted_user: Option<u32>,
    resolver: Arc<dyn NameResolver>,
    reclaimer: Option<DescriptorReclaimer>,
}

impl Connector {
    /// Loads the TLS files. Without them only loopback addresses can be reached.
    pub fn new(cluster: ClusterId, tls: Option<&TlsConfig>) -> Result<Self, TransportError> {
        Ok(Self {
            cluster,
            origin: None,
            tls: tls.map(TlsCredentials::load).transpose()?,
            trusted_user: None,
            resolver: Arc::new(SystemResolver),
            reclaimer: None,
        })
    }

    /// Marks the connections as coming from the store node `origin`.
    pub fn with_origin(self, origin: StoreNodeId) -> Self {
        Self {
            origin: Some(origin),
            ..self
        }
    }

    /// Without TLS, accepts a server that runs as `trusted_user`, besides this user and root.
    pub fn with_trusted_user(self, trusted_user: Option<u32>) -> Self {
        Self {
            trusted_user,
            ..self
        }
    }

    /// Replaces [`SystemResolver`], whose lookups ignore every deadline.
    pub fn set_resolver(&mut self, resolver: impl NameResolver + 'static) {
        self.resolver = Arc::new(resolver);
    }

    /// Calls `reclaim` when a connection fails for lack of a file descriptor, and tries again at
    /// once if it returns true.
    pub fn set_descriptor_reclaimer(&mut self, reclaim: impl Fn() -> bool + Send + 'static) {
        self.reclaimer = Some(DescriptorReclaimer(Arc::new(Mutex::new(reclaim))));
    }

    /// Connects to `node` at `address` (`host:port`), and waits until it accepts.
    pub fn connect(
        &self,
        node: StoreNodeId,
        address: &str,
        channel: Channel,
        deadline: Instant,
    ) -> Result<Connection, TransportError> {
        let mut connection = self.start_connect(node, address, channel)?;
        connection.wait_until(deadline, |connection| {
            let is_sent = connection.try_flush()?;
            Ok((is_sent && connection.try_receive_hello_reply()?).then_some(()))
        })?;
        Ok(connection)
    }

    /// Starts to connect without waiting for the peer. Messages can be queued at once; a failure
    /// or refusal surfaces in a later receive.
    pub fn start_connect(
        &self,
        node: StoreNodeId,
        address: &str,
        channel: Channel,
    ) -> Result<Connection, TransportError> {
        let create_check = || Ok(ServerUserCheck::new(self.trusted_user)?);
        let user_check = (self.tls.is_none())
            .then(|| self.retry_at_descriptor_limit(create_check))
            .transpose()?;
        let mut connection =
            self.retry_at_descriptor_limit(|| self.open_connection(node, address, channel))?;
        connection.server_check = user_check;
        Ok(connection)
    }

    /// Calls `open`, which needs one descriptor, and once more if the reclaimer has freed one.
    fn retry_at_descriptor_limit<T>(
        &self,
        open: impl Fn() -> Result<T, TransportError>,
    ) -> Result<T, TransportError> {
        match (open(), &self.reclaimer) {
            (Err(_), Some(DescriptorReclaimer(reclaim)))
                if is_at_descriptor_limit() && reclaim.lock().is_ok_and(|reclaim| reclaim()) =>
            {
                open()
            }
            (result, _) => result,
        }
    }

    fn open_connection(
        &self,
        node: StoreNodeId,
        address: &str,
        channel: Channel,
    ) -> Result<Connection, TransportError> {
        let socket_address: SocketAddr =
            (address.parse()).or_else(|_| self.resolver.resolve_address(address))?;
        if self.tls.is_none() && !socket_address.ip().is_loopback() {
            return Err(TransportError::TlsRequired(socket_address));
        }
        let socket = Socket::new(
            Domain::for_address(socket_address),
            Type::STREAM.nonblocking(),
            None,
        )?;
        match socket.connect(&socket_address.into()) {
            Err(error) if error.raw_os_error() == Some(Errno::INPROGRESS.raw_os_error()) => {}
            result => result?,
        }
        let mut stream = Stream::new(Arc::new(socket.into()), self.start_tls(node)?)?;
        stream.partition = PartitionFilter::new(Some(node));
        let mut connection = Connection::new(stream, InputBuffer::new(None));
        connection.awaits_hello_reply = true;
        let Self {
            cluster, origin, ..
        } = *self;
        connection.enqueue(&Hello {
            version: PROTOCOL_VERSION,
            cluster,
            target: node,
            origin,
            channel,
        })?;
        Ok(connection)
    }

    fn start_tls(&self, node: StoreNodeId) -> Result<Option<TlsSession>, TransportError> {
        let Some(credentials) = &self.tls else {
            return Ok(None);
        };
        let name = Role::Store(node)
            .to_certificate_name()
            .try_into()
            .expect("role names are DNS names");
        TlsSession::connect(credentials, name).map(Some)
    }
}
