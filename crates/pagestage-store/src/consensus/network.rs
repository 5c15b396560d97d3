//! Outgoing connections to the other store nodes.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender};
use pagestage_proto::StoreNodeId;
use pagestage_transport::{Channel, Connection, Connector, TransportError};
use parking_lot::RwLock;

use super::message::{PeerMessage, PeerRequest};
use crate::StoreConfig;
use crate::lifecycle::Lifecycle;

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);
const SEND_TIMEOUT: Duration = Duration::from_secs(5);
const RECONNECT_DELAY: Duration = Duration::from_millis(20);
const MAX_QUEUED_MESSAGES: usize = 4096;
const MAX_QUEUED_BYTES: usize = 128 << 20;
/// Queued messages share one system call up to this size.
const FLUSH_BYTES: usize = 256 << 10;
/// A connection that was unused for this long is checked for a close before the next message.
const IDLE_CHECK_INTERVAL: Duration = Duration::from_millis(20);

/// Appends have their own connection, so that heartbeats, votes and acknowledgements never queue
/// behind page images.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum TrafficClass {
    Control,
    Appends,
}

/// Resolves node identifiers and opens connections.
struct Dialer {
    connector: Connector,
    configured_addresses: HashMap<StoreNodeId, String>,
    learned_addresses: RwLock<HashMap<StoreNodeId, String>>,
}

impl Dialer {
    fn connect(&self, node: StoreNodeId) -> Result<Connection, TransportError> {
        let learned_address = self.learned_addresses.read().get(&node).cloned();
        let address = self
            .configured_addresses
            .get(&node)
            .or(learned_address.as_ref());
        let address = address
            .ok_or_else(|| io::Error::other(format!("store node {node} has no known address")))?;
        self.connector.connect(
            node,
            address,
            Channel::Peer,
            Instant::now() + CONNECT_TIMEOUT,
        )
    }
}

struct SendQueue {
    messages: Sender<PeerMessage>,
    queued_bytes: Arc<AtomicUsize>,
}

impl SendQueue {
    fn push_message(&self, message: PeerMessage, message_bytes: usize) {
        let has_room = self.queued_bytes.fetch_add(message_bytes, Relaxed) < MAX_QUEUED_BYTES;
        if !has_room || self.messages.try_send(message).is_err() {
            self.queued_bytes.fetch_sub(message_bytes, Relaxed);
        }
    }
}

/// Sends messages without blocking. Each peer has its own threads, so a slow one delays no other.
pub(crate) struct Network {
    node_id: StoreNodeId,
    lifecycle: Arc<Lifecycle>,
    dialer: Arc<Dialer>,
    queues: RwLock<HashMap<(StoreNodeId, TrafficClass), SendQueue>>,
}

impl Network {
    pub(super) fn new(
        config: &StoreConfig,
        lifecycle: Arc<Lifecycle>,
    ) -> Result<Self, TransportError> {
        let dialer = Dialer {
            connector: Connector::new(config.cluster_id, config.tls.as_ref())?
                .with_origin(config.node_id),
            configured_addresses: config
                .members
                .iter()
                .map(|member| (member.id, member.address.clone()))
                .collect(),
            learned_addresses: RwLock::default(),
        };
        Ok(Self {
            node_id: config.node_id,
            lifecycle,
            dialer: Arc::new(dialer),
            queues: RwLock::default(),
        })
    }

    pub(crate) fn connector(&self) -> &Connector {
        &self.dialer.connector
    }

    /// Sets the address of a node that the configuration does not list.
    pub(crate) fn set_address(&self, node: StoreNodeId, address: String) {
        self.dialer.learned_addresses.write().insert(node, address);
    }

    pub(crate) fn connect(&self, node: StoreNodeId) -> Result<Connection, TransportError> {
        self.dialer.connect(node)
    }

    /// Closes the connections to `node`; the next message opens new ones.
    pub(crate) fn disconnect_node(&self, node: StoreNodeId) {
        self.queues
            .write()
            .retain(|(receiver, _), _| *receiver != node);
    }

    /// Queues `message`, or drops it if the peer is not keeping up. Raft retransmits.
    pub(crate) fn send_message(&self, receiver: StoreNodeId, message: PeerMessage) {
        let (key, message_bytes) = match message.count_append_bytes() {
            Some(message_bytes) => ((receiver, TrafficClass::Appends), message_bytes),
            None => ((receiver, TrafficClass::Control), 0),
        };
        if let Some(queue) = self.queues.read().get(&key) {
            return queue.push_message(message, message_bytes);
        }
        match self.queues.write().entry(key) {
            Entry::Occupied(entry) => entry.get().push_message(message, message_bytes),
            Entry::Vacant(entry) => match self.start_sender(receiver) {
                Ok(queue) => entry.insert(queue).push_message(message, message_bytes),
                Err(error) => tracing::warn!(%receiver, %error, "cannot start a sender thread"),
            },
        }
    }

    fn start_sender(&self, receiver: StoreNodeId) -> io::Result<SendQueue> {
        let (messages, message_receiver) = crossbeam_channel::bounded(MAX_QUEUED_MESSAGES);
        let queue = SendQueue {
            messages,
            queued_bytes: Arc::default(),
        };
        let sender = PeerSender {
            sender: self.node_id,
            receiver,
            lifecycle: self.lifecycle.clone(),
            dialer: self.dialer.clone(),
            messages: message_receiver,
            queued_bytes: queue.queued_bytes.clone(),
        };
        self.lifecycle
            .spawn_thread("raft-send", move || sender.run())?;
        Ok(queue)
    }
}

struct PeerSender {
    sender: StoreNodeId,
    receiver: StoreNodeId,
    lifecycle: Arc<Lifecycle>,
    dialer: Arc<Dialer>,
    messages: Receiver<PeerMessage>,
    queued_bytes: Arc<AtomicUsize>,
}

impl PeerSender {
    fn run(&self) {
        let mut connection: Option<Connection> = None;
        let mut last_send = Instant::now();
        let mut has_warned = false;
        while let Some(message) = self.lifecycle.receive_item(&self.messages) {
            self.release_bytes(&message);
            if last_send.elapsed() > IDLE_CHECK_INTERVAL {
                // A write to a restarted peer's old connection would succeed and be lost.
                connection.take_if(|connection| connection.try_receive::<()>().is_err());
            }
            last_send = Instant::now();
            match self.send_batch(connection.take(), &message) {
                Ok(open_connection) => (connection, has_warned) = (Some(open_connection), false),
                Err(error) => {
                    if error.is_permanent() && !std::mem::replace(&mut has_warned, true) {
                        tracing::warn!(node = %self.receiver, %error, "cannot connect to a store node");
                    }
                    self.messages
                        .try_iter()
                        .take(MAX_QUEUED_MESSAGES)
                        .for_each(|message| self.release_bytes(&message));
                    self.lifecycle.sleep(RECONNECT_DELAY);
                }
            }
        }
    }

    fn release_bytes(&self, message: &PeerMessage) {
        self.queued_bytes
            .fetch_sub(message.count_append_bytes().unwrap_or(0), Relaxed);
    }

    fn open_connection(&self) -> Result<Connection, TransportError> {
        let mut connection = self.dialer.connect(self.receiver)?;
        connection.enqueue(&PeerRequest::SendMessages {
            sender: self.sender,
        })?;
        Ok(connection)
    }

    fn send_batch(
        &self,
        connection: Option<Connection>,
        first_message: &PeerMessage,
    ) -> Result<Connection, TransportError> {
        let mut connection = connection.map_or_else(|| self.open_connection(), Ok)?;
        connection.enqueue(first_message)?;
        while connection.count_queued_bytes() < FLUSH_BYTES
            && let Ok(message) = self.messages.try_recv()
        {
            self.release_bytes(&message);
            connection.enqueue(&message)?;
        }
        connection.flush(Instant::now() + SEND_TIMEOUT)?;
        Ok(connection)
    }
}
