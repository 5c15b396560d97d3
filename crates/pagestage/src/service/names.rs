//! Resolves the host names of the store's members for all processes of the node.
//!
//! `getaddrinfo` cannot be interrupted, and a query process may start no thread. Each lookup has a
//! detached thread here, so a slow one delays neither other names nor the node's stop.

use std::collections::{BTreeSet, HashMap};
use std::net::SocketAddr;
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};
use std::{io, panic};

use pagestage_client::{NameResolver, SystemResolver};
use pagestage_proto::StoreAddress;

use crate::node::Node;
use crate::store_map::AddressTable;

/// Time from a successful lookup to the next, and so the delay until a changed address is used.
const REFRESH_INTERVAL: Duration = Duration::from_secs(5);
const RETRY_INTERVAL: Duration = Duration::from_secs(1);
const MAP_POLL_INTERVAL: Duration = Duration::from_millis(250);
const LOOKUP_POLL_INTERVAL: Duration = Duration::from_millis(5);

enum Lookup {
    Scheduled(Instant),
    Running(JoinHandle<io::Result<SocketAddr>>),
}

impl Lookup {
    /// Starts a lookup that is due, or records the result of a finished one in `table`.
    fn advance_state(self, address: &str, table: &mut AddressTable) -> Self {
        let next_state = match self {
            Self::Scheduled(time) if time <= Instant::now() => {
                let address = address.to_owned();
                thread::Builder::new()
                    .name("name-lookup".into())
                    .spawn(move || SystemResolver.resolve_address(&address))
                    .map(Self::Running)
            }
            Self::Running(thread) if thread.is_finished() => {
                let result =
                    (thread.join()).unwrap_or_else(|payload| panic::resume_unwind(payload));
                result.map(|socket_address| {
                    table.insert(address.to_owned(), socket_address);
                    Self::Scheduled(Instant::now() + REFRESH_INTERVAL)
                })
            }
            unchanged => Ok(unchanged),
        };
        next_state.unwrap_or_else(|error| {
            let last_result = table.get(address);
            tracing::warn!(address, ?last_result, %error, "cannot resolve a store node's address");
            Self::Scheduled(Instant::now() + RETRY_INTERVAL)
        })
    }
}

/// Runs until `wait_for_stop`, which sleeps for at most its argument, returns true.
pub(crate) fn resolve_names(node: &Node, mut wait_for_stop: impl FnMut(Duration) -> bool) {
    let (mut map_stamp, mut table) = (0, AddressTable::new());
    let (mut members, mut saved_members) = (Vec::new(), Vec::new());
    let mut lookups = HashMap::new();
    loop {
        if let Some(map) = node.store_map.read_if_changed(&mut map_stamp) {
            members = Vec::from_iter(map.members.into_iter().map(|member| StoreAddress {
                id: member.id,
                address: member.address,
            }));
            table.retain(|address, _| members.iter().any(|member| member.address == *address));
        }
        if members != saved_members {
            match node.config.save_store_members(&members) {
                Ok(()) => saved_members.clone_from(&members),
                Err(error) => tracing::debug!(%error, "cannot save the store's members"),
            }
        }
        let addresses = BTreeSet::from_iter(members.iter().map(|member| &member.address));
        let named_addresses =
            (addresses.into_iter()).filter(|address| address.parse::<SocketAddr>().is_err());
        lookups = HashMap::from_iter(named_addresses.map(|address| {
            let lookup = lookups.remove(address);
            let lookup = lookup.unwrap_or(Lookup::Scheduled(Instant::now()));
            (address.clone(), lookup.advance_state(address, &mut table))
        }));
        node.store_addresses.publish_value(&table);
        let is_running = |lookup| matches!(lookup, &Lookup::Running(_));
        let interval = match lookups.values().any(is_running) {
            true => LOOKUP_POLL_INTERVAL,
            false => MAP_POLL_INTERVAL,
        };
        if wait_for_stop(interval) {
            return;
        }
    }
}
