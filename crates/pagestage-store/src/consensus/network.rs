//! Outgoing connections to the other store nodes.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagestage_consensus::{FoundingId, NodeReplaced, StartTimes};
use pagestage_proto::StoreNodeId;
use pagestage_transport::{Channel, Connection, Connector, TransportError};
use parking_lot::RwLock;

use super::member_lists::MemberLists;
use super::message::{PeerMessage, PeerRequest};
use super::peer_link::PeerLink;
use super::process_registry::ProcessRegistry;
use crate::data_directory::DataDirectory;
use crate::lifecycle::Lifecycle;
use crate::{NodeError, StoreConfig};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(1);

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
    member_lists: MemberLists,
}

impl Dialer {
    fn connect(&self, node: StoreNodeId) -> Result<Connection, TransportError> {
        let learned_address = self.learned_addresses.read().get(&node).cloned();
        let learned_address = learned_address.or_else(|| self.member_lists.find_address(node));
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

/// Sends messages without blocking. Each peer has its own threads, so a slow one delays no other.
pub(crate) struct Network {
    node_id: StoreNodeId,
    lifecycle: Arc<Lifecycle>,
    dialer: Arc<Dialer>,
    registry: Arc<ProcessRegistry>,
    links: RwLock<HashMap<(StoreNodeId, TrafficClass), Arc<PeerLink>>>,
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
            member_lists: MemberLists::new(config),
        };
        Ok(Self {
            node_id: config.node_id,
            lifecycle,
            dialer: Arc::new(dialer),
            registry: Arc::new(ProcessRegistry::new(config.node_id)),
            links: RwLock::default(),
        })
    }

    /// Loads the start times from `directory`, and starts the thread that saves them there.
    pub(super) fn persist_start_times(&self, directory: &DataDirectory) -> Result<(), NodeError> {
        let (path, volume) = (
            directory.get_start_times_path(),
            directory.data_volume.clone(),
        );
        let files = self.registry.load_files(&path, &volume)?;
        let (registry, lifecycle) = (self.registry.clone(), self.lifecycle.clone());
        let save_changes = move || registry.save_changes(files, &volume, &lifecycle);
        Ok(self.lifecycle.spawn_thread("start-times", save_changes)?)
    }

    pub(crate) fn connector(&self) -> &Connector {
        &self.dialer.connector
    }

    pub(crate) fn get_member_lists(&self) -> &MemberLists {
        &self.dialer.member_lists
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
        self.links
            .write()
            .retain(|(receiver, _), _| *receiver != node);
    }

    /// Closes the connections to the processes that `start_times` shows as replaced, and stops the
    /// node if it is one of them.
    pub(crate) fn merge_start_times(&self, start_times: &StartTimes) {
        match self.registry.merge_start_times(start_times) {
            Ok(nodes) => nodes.into_iter().for_each(|node| self.disconnect_node(node)),
            Err(NodeReplaced) => self.lifecycle.report_failure(format!(
                "a later process with node_id {} has replaced this one; stop one of the two machines",
                self.node_id
            )),
        }
    }

    /// Sets the founding that this node's disk belongs to.
    pub(crate) fn set_founding_id(&self, founding_id: Option<FoundingId>) {
        self.registry.set_founding_id(founding_id);
    }

    /// Returns whether a peer with `founding_id` belongs to another founding than this node.
    pub(crate) fn is_foreign_founding(&self, founding_id: Option<FoundingId>) -> bool {
        (self.registry.get_founding_id().zip(founding_id)).is_some_and(|(own, other)| own != other)
    }

    /// Returns whether a process of `node` has started after `start_time`.
    pub(crate) fn is_replaced(&self, node: StoreNodeId, start_time: u64) -> bool {
        self.registry.is_replaced(node, start_time)
    }

    /// Returns the latest known start time of a process of `node`, or zero.
    pub(super) fn get_start_time(&self, node: StoreNodeId) -> u64 {
        self.registry.get_start_time(node)
    }

    /// Returns whether the latest known start time of `node` is on this node's disk.
    pub(crate) fn has_saved_start_time(&self, node: StoreNodeId) -> bool {
        self.registry.has_saved_start_time(node)
    }

    /// Queues `message`, or drops it if the peer is not keeping up. Raft retransmits.
    pub(crate) fn send_message(&self, receiver: StoreNodeId, message: PeerMessage) {
        let key = match message.count_append_bytes() {
            Some(_) => (receiver, TrafficClass::Appends),
            None => (receiver, TrafficClass::Control),
        };
        if let Some(link) = self.links.read().get(&key) {
            return link.push_message(message);
        }
        match self.links.write().entry(key) {
            Entry::Occupied(entry) => entry.get().push_message(message),
            Entry::Vacant(entry) => match self.start_link(receiver) {
                Ok(link) => entry.insert(link).push_message(message),
                Err(error) => tracing::warn!(%receiver, %error, "cannot start a sender thread"),
            },
        }
    }

    fn start_link(&self, receiver: StoreNodeId) -> io::Result<Arc<PeerLink>> {
        let (sender, dialer) = (self.node_id, self.dialer.clone());
        PeerLink::start(
            receiver,
            &self.lifecycle,
            self.registry.clone(),
            move || {
                let mut connection = dialer.connect(receiver)?;
                let members = dialer.member_lists.get_own_list();
                connection.enqueue(&PeerRequest::SendMessages { sender, members })?;
                Ok(connection)
            },
        )
    }
}
