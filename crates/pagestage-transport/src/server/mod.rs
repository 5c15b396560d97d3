//! A listener with bounded connections and threads (R17).

mod admission;
mod handshake;
mod pool;
mod session;
mod slots;

use std::io;
use std::net::{Shutdown, SocketAddr, TcpListener};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use pagestage_proto::admin::ConnectionStatus;
use pagestage_proto::{ClusterId, StoreNodeId};
use rustix::event::{PollFd, PollFlags};
use socket2::SockRef;

use self::handshake::Handshake;
use self::pool::{HandlerFactory, Pool};
pub use self::session::{Handler, RequestSlot, Session, Suspension};
use crate::poll::poll_until;
use crate::{
    Channel, Connection, Identity, TlsConfig, TlsCredentials, TransportError, socket_owner,
};

const LISTEN_BACKLOG: i32 = 4096;
/// Memory for the large frames of all connections together.
const BUFFER_BUDGET_BYTES: usize = 2 << 30;
/// Pause after a failed accept, such as one without a free descriptor.
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(20);
/// Time between the checks of the deadlines of parked connections.
const DEADLINE_CHECK_INTERVAL: Duration = Duration::from_millis(500);

/// Identity and limits of a listener.
#[derive(Debug, Clone)]
pub struct ServerConfig {
    pub cluster: ClusterId,
    pub node: StoreNodeId,
    pub listen_address: SocketAddr,
    /// Required unless `listen_address` is a loopback address (R9).
    pub tls: Option<TlsConfig>,
    pub max_connections: usize,
    /// Further connections, for handshakes and for those with [`Peer::is_reserved`].
    pub reserved_connections: usize,
    /// Most [`Session`]s that hold a [`RequestSlot`] at once.
    pub max_request_threads: usize,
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

/// Reports a listener's connections, also after it has stopped.
#[derive(Clone)]
pub struct ConnectionMonitor(Arc<Pool>);

impl ConnectionMonitor {
    pub fn get_status(&self) -> ConnectionStatus {
        self.0.get_status()
    }
}

/// A listener. Dropping it closes all its connections and waits for their handlers to return.
pub struct Server {
    pool: Arc<Pool>,
    tls: Option<Arc<TlsCredentials>>,
    listener: Arc<TcpListener>,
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
        listener.set_nonblocking(true)?;
        config.listen_address = listener.local_addr()?;
        if tls.is_none() {
            socket_owner::check_support(config.listen_address)?;
        }
        Ok(Self {
            pool: Arc::new(Pool::new(config)?),
            tls,
            listener: Arc::new(listener),
            acceptor: None,
        })
    }

    /// Returns the bound address, with the port that the kernel chose for port 0.
    pub fn local_address(&self) -> SocketAddr {
        self.pool.config.listen_address
    }

    pub fn get_monitor(&self) -> ConnectionMonitor {
        ConnectionMonitor(self.pool.clone())
    }

    /// Like [`Self::start_with_handlers`], and runs `handler` on a new thread for each connection.
    pub fn start(
        &mut self,
        handler: impl Fn(Connection, Peer) + Send + Sync + 'static,
    ) -> Result<(), TransportError> {
        let handler = Arc::new(handler);
        self.start_with_handlers(move |connection, peer| {
            let handler = handler.clone();
            Handler::Thread(Box::new(move || handler(connection, peer)))
        })
    }

    /// Starts accepting. `create_handler` receives each authenticated connection whose identity may
    /// open its channel, and must not block. The handler must still authorize each request.
    pub fn start_with_handlers(
        &mut self,
        create_handler: impl Fn(Connection, Peer) -> Handler + Send + Sync + 'static,
    ) -> Result<(), TransportError> {
        let factory: Arc<HandlerFactory> = Arc::new(create_handler);
        self.pool.start_worker(&factory)?;
        let (pool, listener, tls) = (self.pool.clone(), self.listener.clone(), self.tls.clone());
        let accept = move || accept_connections(&pool, &listener, tls.as_ref());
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
        self.pool.request_stop();
        // Shutdown interrupts poll. It fails only if the socket is already disconnected.
        let _ = SockRef::from(&*self.listener).shutdown(Shutdown::Both);
        if let Some(acceptor) = self.acceptor.take() {
            let _ = acceptor.join();
        }
        self.pool.close_connections();
    }
}

fn accept_connections(pool: &Pool, listener: &TcpListener, tls: Option<&Arc<TlsCredentials>>) {
    let budget = Arc::new(AtomicUsize::new(BUFFER_BUDGET_BYTES));
    let mut next_check_time = Instant::now();
    for key in 0.. {
        if Instant::now() >= next_check_time {
            pool.close_expired_connections();
            next_check_time = Instant::now() + DEADLINE_CHECK_INTERVAL;
        }
        if !pool.wait_for_capacity(DEADLINE_CHECK_INTERVAL) {
            continue;
        }
        let result = match listener.accept() {
            _ if pool.is_stopping.load(Ordering::Relaxed) => return,
            Ok((socket, address)) => {
                match Handshake::new(socket, address, tls, budget.clone()) {
                    Ok(handshake) => pool.add_connection(key, handshake),
                    Err(error) => tracing::debug!(%address, %error, "handshake failed"),
                }
                Ok(())
            }
            Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                poll_until(&mut [PollFd::new(listener, PollFlags::IN)], next_check_time)
            }
            Err(error) => Err(error),
        };
        if let Err(error) = result {
            tracing::warn!(%error, "cannot accept a connection");
            thread::sleep(ACCEPT_RETRY_DELAY);
        }
    }
}
