//! One outgoing connection to a store node, and its queue of messages.
//!
//! The link's thread does everything that can block: it connects, and waits for a full socket. Other
//! messages are written by the thread that produced them (journal/commit-path.md).

use std::cell::RefCell;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use pagestage_proto::StoreNodeId;
use pagestage_transport::{Connection, TransportError};
use parking_lot::Mutex;

use super::message::PeerMessage;
use super::process_registry::ProcessRegistry;
use crate::lifecycle::Lifecycle;

const SEND_TIMEOUT: Duration = Duration::from_secs(5);
/// Ends a connection whose packets the network drops, which neither fills the socket nor triggers
/// keepalive. Reports have another connection, so they do not reveal it.
const TCP_USER_TIMEOUT: Duration = Duration::from_secs(10);
const RECONNECT_DELAY: Duration = Duration::from_millis(20);
const MAX_QUEUED_MESSAGES: usize = 4096;
const MAX_QUEUED_BYTES: usize = 128 << 20;
/// Queued messages share one system call up to this size.
const FLUSH_BYTES: usize = 256 << 10;
/// More than this is left to the links' threads, which encode and send in parallel.
const MAX_DIRECT_BYTES: usize = 64 << 10;
/// A connection that was unused for this long is checked for a close before the next message.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_millis(20);

thread_local! {
    /// The links that got a message during this thread's current call of [`send_after`].
    static PENDING_LINKS: RefCell<Option<Vec<Arc<PeerLink>>>> = const { RefCell::new(None) };
}

/// Runs `operation`, and then writes the messages that it queued from this thread, without blocking.
/// `operation` must release its locks, and must not wait for an answer to those messages.
pub(super) fn send_after<T>(operation: impl FnOnce() -> T) -> T {
    let outer_links = PENDING_LINKS.replace(Some(Vec::new()));
    let output = operation();
    for link in PENDING_LINKS.replace(outer_links).into_iter().flatten() {
        if !link.try_send_queued_messages() {
            link.wake_thread();
        }
    }
    output
}

struct OpenConnection {
    connection: Connection,
    last_send_time: Instant,
    /// The version of the last start times that were sent, or zero.
    registry_version: u64,
}

/// Dropping it closes the connection and ends the thread.
pub(super) struct PeerLink {
    /// Only the holder of `connection` removes messages, which keeps them in order.
    messages: (Sender<PeerMessage>, Receiver<PeerMessage>),
    queued_bytes: AtomicUsize,
    connection: Mutex<Option<OpenConnection>>,
    wakeups: Sender<()>,
    registry: Arc<ProcessRegistry>,
}

impl PeerLink {
    pub fn start(
        receiver: StoreNodeId,
        lifecycle: &Arc<Lifecycle>,
        registry: Arc<ProcessRegistry>,
        open_connection: impl Fn() -> Result<Connection, TransportError> + Send + 'static,
    ) -> io::Result<Arc<Self>> {
        let (wakeups, wakeup_receiver) = crossbeam_channel::bounded(1);
        let link = Arc::new(Self {
            messages: crossbeam_channel::bounded(MAX_QUEUED_MESSAGES),
            queued_bytes: AtomicUsize::new(0),
            connection: Mutex::new(None),
            wakeups,
            registry,
        });
        let (weak_link, thread_lifecycle) = (Arc::downgrade(&link), lifecycle.clone());
        lifecycle.spawn_thread("raft-send", move || {
            let mut has_warned = false;
            while thread_lifecycle.receive_item(&wakeup_receiver).is_some()
                && let Some(link) = weak_link.upgrade()
            {
                match link.send_batch(&open_connection) {
                    Ok(has_sent) => has_warned &= !has_sent,
                    Err(error) => {
                        if error.is_permanent() && !std::mem::replace(&mut has_warned, true) {
                            tracing::warn!(node = %receiver, %error, "cannot connect to a store node");
                        }
                        thread_lifecycle.sleep(RECONNECT_DELAY);
                    }
                }
                if link.has_queued_message() {
                    link.wake_thread();
                }
            }
        })?;
        Ok(link)
    }

    /// Queues `message`, or drops it if the queue is full.
    pub fn push_message(self: &Arc<Self>, message: PeerMessage) {
        let message_bytes = message.count_append_bytes().unwrap_or(0);
        let has_room = self.queued_bytes.fetch_add(message_bytes, Relaxed) < MAX_QUEUED_BYTES;
        if !has_room || self.messages.0.try_send(message).is_err() {
            self.queued_bytes.fetch_sub(message_bytes, Relaxed);
        }
        PENDING_LINKS.with_borrow_mut(|pending_links| match pending_links {
            None => self.wake_thread(),
            Some(links) if links.iter().any(|link| Arc::ptr_eq(link, self)) => {}
            Some(links) => links.push(Arc::clone(self)),
        });
    }

    fn wake_thread(&self) {
        // A full channel already holds a signal.
        let _ = self.wakeups.try_send(());
    }

    fn has_queued_message(&self) -> bool {
        !self.messages.1.is_empty()
    }

    fn take_messages(&self) -> impl Iterator<Item = PeerMessage> {
        (self.messages.1.try_iter().take(MAX_QUEUED_MESSAGES)).inspect(|message| {
            (self.queued_bytes).fetch_sub(message.count_append_bytes().unwrap_or(0), Relaxed);
        })
    }

    fn encode_batch(&self, open: &mut OpenConnection) -> Result<(), TransportError> {
        let mut messages = self.take_messages();
        while open.connection.count_queued_bytes() < FLUSH_BYTES
            && let Some(message) = messages.next()
        {
            let version = self.registry.get_version();
            if std::mem::replace(&mut open.registry_version, version) != version {
                open.connection.enqueue(&PeerMessage::StartTimes(
                    self.registry.get_start_times(),
                    self.registry.get_founding_id(),
                ))?;
            }
            open.connection.enqueue(&message)?;
        }
        Ok(())
    }

    /// Returns false if it has left work for the link's thread.
    fn try_send_queued_messages(&self) -> bool {
        let is_small = self.queued_bytes.load(Relaxed) <= MAX_DIRECT_BYTES;
        let Some(mut slot) = is_small.then(|| self.connection.try_lock()).flatten() else {
            return false;
        };
        let Some(open) = refresh_connection(&mut slot) else {
            return false;
        };
        let result = self
            .encode_batch(open)
            .and_then(|()| open.connection.try_flush());
        let is_flushed = result.inspect_err(|_| *slot = None).unwrap_or(false);
        is_flushed && !self.has_queued_message()
    }

    /// Sends a batch and the rest of a partial write, and returns whether there was a connection to
    /// use. A failure discards the queue.
    fn send_batch(
        &self,
        open_connection: impl Fn() -> Result<Connection, TransportError>,
    ) -> Result<bool, TransportError> {
        let mut slot = self.connection.lock();
        let mut send_messages = || {
            if refresh_connection(&mut slot).is_none() && self.has_queued_message() {
                let connection = open_connection()?;
                connection.set_user_timeout(TCP_USER_TIMEOUT)?;
                *slot = Some(OpenConnection {
                    connection,
                    last_send_time: Instant::now(),
                    registry_version: 0,
                });
            }
            if let Some(open) = &mut *slot {
                self.encode_batch(open)?;
                open.connection.flush(Instant::now() + SEND_TIMEOUT)?;
            }
            Ok(slot.is_some())
        };
        send_messages().inspect_err(|_| {
            *slot = None;
            self.take_messages().for_each(drop);
        })
    }
}

/// Returns the connection for a send, unless the peer has closed it while it was idle. A write to a
/// restarted peer's old connection would succeed and be lost.
fn refresh_connection(slot: &mut Option<OpenConnection>) -> Option<&mut OpenConnection> {
    slot.take_if(|open| {
        let now = Instant::now();
        let idle_time = now - std::mem::replace(&mut open.last_send_time, now);
        idle_time > IDLE_CHECK_INTERVAL && open.connection.try_receive::<()>().is_err()
    });
    slot.as_mut()
}

#[cfg(test)]
mod tests {
    use pagestage_proto::ClusterId;
    use pagestage_transport::{Channel, Connector, Server, ServerConfig};

    use super::*;
    use crate::consensus::NodeReport;

    const TIMEOUT: Duration = Duration::from_secs(30);

    /// Calls `run_test` with a link, and a channel that yields the peer's end of each connection.
    fn with_link(run_test: impl FnOnce(&Arc<PeerLink>, &Receiver<Connection>)) {
        let (cluster, node) = (ClusterId(rand::random()), StoreNodeId(0));
        let mut server = Server::bind(ServerConfig {
            cluster,
            node,
            listen_address: "127.0.0.1:0".parse().unwrap(),
            tls: None,
            max_connections: 8,
            reserved_connections: 0,
            max_request_threads: 16,
        })
        .unwrap();
        let (sender, connections) = crossbeam_channel::unbounded();
        let lifecycle = Lifecycle::new();
        let server_lifecycle = lifecycle.clone();
        let accept_connection = move |connection, _| {
            sender.send(connection).unwrap();
            server_lifecycle.sleep(TIMEOUT);
        };
        server.start(accept_connection).unwrap();
        let (connector, address) = (
            Connector::new(cluster, None).unwrap(),
            server.local_address().to_string(),
        );
        let open_connection =
            move || connector.connect(node, &address, Channel::Peer, Instant::now() + TIMEOUT);
        let registry = Arc::new(ProcessRegistry::new(node));
        run_test(
            &PeerLink::start(node, &lifecycle, registry, open_connection).unwrap(),
            &connections,
        );
        lifecycle.join_threads();
    }

    fn create_message(sequence: u64, byte_count: usize) -> PeerMessage {
        PeerMessage::Report(NodeReport {
            zone: None,
            spare_bytes: 0,
            replica_bytes: Vec::new(),
            process_incarnation: sequence,
            address: Some("x".repeat(byte_count)),
            log_write_latency: Duration::ZERO,
            space: Default::default(),
            is_drained: false,
            led_groups: Vec::new(),
            silent_peers: Vec::new(),
        })
    }

    fn receive_sequence(connection: &mut Connection) -> u64 {
        match connection.receive(Instant::now() + TIMEOUT).unwrap() {
            PeerMessage::Report(report) => report.process_incarnation,
            PeerMessage::StartTimes(..) => receive_sequence(connection),
            message => panic!("received {message:?}"),
        }
    }

    #[test]
    fn full_socket_blocks_no_producer_and_keeps_the_order() {
        with_link(|link, connections| {
            link.push_message(create_message(0, 0));
            let mut connection = connections.recv_timeout(TIMEOUT).unwrap();
            assert_eq!(receive_sequence(&mut connection), 0);
            // Together they exceed the socket's buffers.
            for sequence in 1..500 {
                send_after(|| link.push_message(create_message(sequence, 60_000)));
            }
            assert!((1..500).all(|sequence| receive_sequence(&mut connection) == sequence));
        });
    }

    #[test]
    fn concurrent_producers_lose_and_reorder_no_message() {
        with_link(|link, connections| {
            let sequences = Mutex::new(0..2000);
            let push_next_message = || {
                let mut sequences = sequences.lock();
                (sequences.next())
                    .inspect(|sequence| link.push_message(create_message(*sequence, 0)))
            };
            push_next_message();
            let mut connection = connections.recv_timeout(TIMEOUT).unwrap();
            std::thread::scope(|scope| {
                for _ in 0..4 {
                    scope.spawn(|| while send_after(push_next_message).is_some() {});
                }
                assert!((0..2000).all(|sequence| receive_sequence(&mut connection) == sequence));
            });
        });
    }
}
