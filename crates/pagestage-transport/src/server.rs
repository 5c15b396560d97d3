//! A listener that serves each connection on its own thread.

use std::collections::HashMap;
use std::net::{Shutdown, SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use pagestage_proto::{ClusterId, MAX_APPEND_BYTES, PROTOCOL_VERSION, StoreNodeId};
use parking_lot::{Condvar, Mutex};
use rustls::CertificateError;
use socket2::SockRef;

use crate::credentials::TlsSession;
use crate::handshake::{Hello, HelloReply};
use crate::input_buffer::{BufferBudget, InputBuffer};
use crate::partition::PartitionFilter;
use crate::socket_owner;
use crate::stream::Stream;
use crate::{
    Channel, Connection, Identity, MAX_FRAME_BYTES, Permission, Refusal, Role, TlsConfig,
    TlsCredentials, TransportError,
};

const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_HELLO_BYTES: usize = 256;
/// An append and its header. A record of three bytes decodes to about 25 times that size.
const MAX_LOG_FRAME_BYTES: usize = MAX_APPEND_BYTES + 64;
const LISTEN_BACKLOG: i32 = 4096;
/// Memory for the large frames of all connections together.
const BUFFER_BUDGET_BYTES: usize = 2 << 30;
/// Pause after a failed accept, such as one without a free descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(20);

/// Identity and limits of a listener.
#[derive(Debug, Clone)]
pub struct ServerConfig {
    pub cluster: ClusterId,
    pub node: StoreNodeId,
    pub listen_address: SocketAddr,
    /// Required unless `listen_address` is a loopback address (R9).
    pub tls: Option<TlsConfig>,
    pub max_connections: usize,
    /// Further connections that are accepted with [`Peer::is_reserved`]. Any more are closed at once.
    pub reserved_connections: usize,
}

/// The authenticated other end of an accepted connection.
#[derive(Debug, Clone)]
pub struct Peer {
    pub address: SocketAddr,
    pub identity: Identity,
    pub channel: Channel,
    /// The connection is above `max_connections`, so the handler should close it unless it is urgent.
    pub is_reserved: bool,
}

struct Shared {
    config: ServerConfig,
    tls: Option<Arc<TlsCredentials>>,
    listener: TcpListener,
    budget: BufferBudget,
    is_stopping: AtomicBool,
    sockets: Mutex<HashMap<u64, Arc<TcpStream>>>,
    socket_closed: Condvar,
}

/// Counts a connection until its thread ends, also by a panic.
struct Registration {
    shared: Arc<Shared>,
    key: u64,
}

impl Drop for Registration {
    fn drop(&mut self) {
        self.shared.sockets.lock().remove(&self.key);
        self.shared.socket_closed.notify_all();
    }
}

/// A listener. Dropping it closes all its connections and waits for their handlers to return.
pub struct Server {
    shared: Arc<Shared>,
    acceptor: Option<JoinHandle<()>>,
}

impl Server {
    /// Binds the address. Connections wait in the backlog until [`Self::start`].
    pub fn bind(mut config: ServerConfig) -> Result<Self, TransportError> {
        if config.tls.is_none() && !config.listen_address.ip().is_loopback() {
            return Err(TransportError::TlsRequired(config.listen_address));
        }
        let tls = config.tls.as_ref().map(TlsCredentials::load).transpose()?;
        let listener = TcpListener::bind(config.listen_address)?;
        SockRef::from(&listener).listen(LISTEN_BACKLOG)?;
        config.listen_address = listener.local_addr()?;
        if tls.is_none() {
            socket_owner::check_support(config.listen_address)?;
        }
        let shared = Shared {
            config,
            tls,
            listener,
            budget: Arc::new(AtomicUsize::new(BUFFER_BUDGET_BYTES)),
            is_stopping: AtomicBool::new(false),
            sockets: Mutex::default(),
            socket_closed: Condvar::new(),
        };
        Ok(Self {
            shared: Arc::new(shared),
            acceptor: None,
        })
    }

    /// Returns the bound address, with the port that the kernel chose for port 0.
    pub fn local_address(&self) -> SocketAddr {
        self.shared.config.listen_address
    }

    /// Starts accepting. `handler` runs on a new thread for each authenticated connection whose
    /// identity may open its channel; it must still authorize each request.
    pub fn start(
        &mut self,
        handler: impl Fn(Connection, Peer) + Send + Sync + 'static,
    ) -> Result<(), TransportError> {
        let shared = self.shared.clone();
        let accept = move || accept_connections(&shared, Arc::new(handler));
        self.acceptor = Some(
            thread::Builder::new()
                .name("acceptor".into())
                .spawn(accept)?,
        );
        Ok(())
    }
}

impl Drop for Server {
    fn drop(&mut self) {
        self.shared.is_stopping.store(true, Ordering::SeqCst);
        // Shutdown interrupts accept and poll. It fails only if the socket is already disconnected.
        let _ = SockRef::from(&self.shared.listener).shutdown(Shutdown::Both);
        if let Some(acceptor) = self.acceptor.take() {
            let _ = acceptor.join();
        }
        let mut sockets = self.shared.sockets.lock();
        for socket in sockets.values() {
            let _ = socket.shutdown(Shutdown::Both);
        }
        while !sockets.is_empty() {
            self.shared.socket_closed.wait(&mut sockets);
        }
    }
}

fn accept_connections(shared: &Arc<Shared>, handler: Arc<dyn Fn(Connection, Peer) + Send + Sync>) {
    for key in 0.. {
        let (socket, address) = match shared.listener.accept() {
            _ if shared.is_stopping.load(Ordering::SeqCst) => return,
            Ok((socket, address)) => (Arc::new(socket), address),
            Err(error) => {
                tracing::warn!(%error, "cannot accept a connection");
                thread::sleep(ACCEPT_RETRY_DELAY);
                continue;
            }
        };
        let excess_count = (shared.sockets.lock().len()).checked_sub(shared.config.max_connections);
        if excess_count >= Some(shared.config.reserved_connections) {
            tracing::debug!(%address, "closed a connection above max_connections");
            continue;
        }
        shared.sockets.lock().insert(key, socket.clone());
        let registration = Registration {
            shared: shared.clone(),
            key,
        };
        let handler = handler.clone();
        let serve = move || {
            match open_connection(
                &registration.shared,
                socket,
                address,
                excess_count.is_some(),
            ) {
                Ok((connection, peer)) => handler(connection, peer),
                Err(error) => tracing::debug!(%address, %error, "handshake failed"),
            }
            // Whatever the handler owns is released before `Server::drop` returns.
            drop(handler);
            drop(registration);
        };
        if let Err(error) = thread::Builder::new()
            .name("connection".into())
            .spawn(serve)
        {
            tracing::warn!(%address, %error, "cannot start a connection thread");
        }
    }
}

fn open_connection(
    shared: &Shared,
    socket: Arc<TcpStream>,
    address: SocketAddr,
    is_reserved: bool,
) -> Result<(Connection, Peer), TransportError> {
    let deadline = Instant::now() + HANDSHAKE_TIMEOUT;
    let tls = shared.tls.as_ref().map(TlsSession::accept).transpose()?;
    let stream = Stream::new(socket, tls)?;
    let mut connection = Connection::new(stream, InputBuffer::new(Some(shared.budget.clone())));
    connection.max_frame_bytes = MAX_HELLO_BYTES;
    let hello: Hello = connection.receive(deadline)?;
    connection.max_frame_bytes = match hello.channel {
        Channel::Log => MAX_LOG_FRAME_BYTES,
        _ => MAX_FRAME_BYTES,
    };
    connection.stream.partition = PartitionFilter::new(hello.origin);
    let identity = connection
        .stream
        .get_peer_identity()
        .ok_or(TransportError::Tls(
            CertificateError::NotValidForName.into(),
        ))?;
    let user_result = match shared.tls {
        Some(_) => Ok(()),
        None => socket_owner::check_client(&connection.stream.socket)?,
    };
    let reply = user_result.and_then(|()| check_hello(&shared.config, &hello, &identity));
    connection.send(&reply, deadline)?;
    reply.map_err(TransportError::Refused)?;
    Ok((
        connection,
        Peer {
            address,
            identity,
            channel: hello.channel,
            is_reserved,
        },
    ))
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
