//! Decides which connection a full listener closes for a new one (R17).

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashMap};
use std::net::IpAddr;

use crate::Role;

/// The unit of fair sharing: the processes of one machine that have the same role.
pub(super) type ClientKey = (IpAddr, Role);

/// Identifies a connection. Later connections have greater keys.
pub(super) type ConnectionKey = u64;

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Decision {
    Admit,
    /// The new connection is admitted, and the caller must close this one.
    Replace(ConnectionKey),
    Refuse,
}

#[derive(Default)]
struct Client {
    connection_count: usize,
    /// Ordered by the start of the idle period.
    idle: BTreeSet<(u64, ConnectionKey)>,
    replaceable: BTreeSet<ConnectionKey>,
}

struct Admitted {
    client: ClientKey,
    idle_sequence: Option<u64>,
}

/// The connections that count towards `max_connections`.
#[derive(Default)]
pub(super) struct AdmissionTable {
    clients: HashMap<ClientKey, Client>,
    connections: HashMap<ConnectionKey, Admitted>,
    next_idle_sequence: u64,
}

impl AdmissionTable {
    /// Adds the connection `key`. After [`Decision::Refuse`] it adds only one that is not
    /// replaceable, because that one stays open in the reserve.
    pub fn admit_connection(
        &mut self,
        key: ConnectionKey,
        client_key: ClientKey,
        is_replaceable: bool,
        max_connections: usize,
    ) -> Decision {
        let mut decision = Decision::Admit;
        if self.connections.len() >= max_connections {
            decision = match self.select_replaced_connection(client_key) {
                Some(replaced_key) => {
                    self.remove_connection(replaced_key);
                    Decision::Replace(replaced_key)
                }
                None if is_replaceable => return Decision::Refuse,
                None => Decision::Refuse,
            };
        }
        let client = self.clients.entry(client_key).or_default();
        client.connection_count += 1;
        client.replaceable.extend(is_replaceable.then_some(key));
        let admitted = Admitted {
            client: client_key,
            idle_sequence: None,
        };
        self.connections.insert(key, admitted);
        decision
    }

    /// Selects from the largest client that can lose a connection. An active connection is lost only
    /// to a client that then has no more than its owner, so two clients cannot displace each other in turn.
    fn select_replaced_connection(&self, new_client: ClientKey) -> Option<ConnectionKey> {
        let own_count = (self.clients.get(&new_client)).map_or(0, |client| client.connection_count);
        let candidates = self.clients.values().filter_map(|client| {
            let (sequence, key) = client.idle.first().copied().or_else(|| {
                let newest_key = *client.replaceable.last()?;
                (client.connection_count > own_count + 1).then_some((u64::MAX, newest_key))
            })?;
            Some((Reverse(client.connection_count), sequence, key))
        });
        candidates.min().map(|(_, _, key)| key)
    }

    /// Does nothing if `key` is not admitted or not replaceable.
    pub fn set_idle(&mut self, key: ConnectionKey, is_idle: bool) {
        let Some(admitted) = self.connections.get_mut(&key) else {
            return;
        };
        let client = (self.clients.get_mut(&admitted.client)).expect("the client has a connection");
        if let Some(sequence) = admitted.idle_sequence.take() {
            client.idle.remove(&(sequence, key));
        }
        if is_idle && client.replaceable.contains(&key) {
            self.next_idle_sequence += 1;
            admitted.idle_sequence = Some(self.next_idle_sequence);
            client.idle.insert((self.next_idle_sequence, key));
        }
    }

    /// Does nothing if `key` is not admitted.
    pub fn remove_connection(&mut self, key: ConnectionKey) {
        self.set_idle(key, false);
        let Some(admitted) = self.connections.remove(&key) else {
            return;
        };
        let client = (self.clients.get_mut(&admitted.client)).expect("the client has a connection");
        client.replaceable.remove(&key);
        client.connection_count -= 1;
        if client.connection_count == 0 {
            self.clients.remove(&admitted.client);
        }
    }

    pub fn count_connections(&self) -> usize {
        self.connections.len()
    }

    pub fn count_idle_connections(&self) -> usize {
        self.clients.values().map(|client| client.idle.len()).sum()
    }

    /// Returns the client with the most connections, and their number.
    pub fn find_largest_client(&self) -> Option<(ClientKey, usize)> {
        (self.clients.iter())
            .map(|(key, client)| (*key, client.connection_count))
            .max_by_key(|(_, connection_count)| *connection_count)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn build_client_key(index: u8) -> ClientKey {
        ([10, 0, 0, index].into(), Role::Reader)
    }

    #[test]
    fn longest_idle_connection_of_the_largest_client_is_replaced() {
        let mut table = AdmissionTable::default();
        for (key, client) in [(0, 0), (1, 1), (2, 1), (3, 1)] {
            table.admit_connection(key, build_client_key(client), true, 4);
        }
        for key in [0, 1, 2, 3, 1] {
            table.set_idle(key, true);
        }
        let decision = table.admit_connection(4, build_client_key(2), true, 4);
        assert_eq!(decision, Decision::Replace(2));
    }

    #[test]
    fn connection_that_is_not_replaceable_stays() {
        let mut table = AdmissionTable::default();
        for key in 0..4 {
            table.admit_connection(key, build_client_key(0), false, 4);
            table.set_idle(key, true);
        }
        let decision = table.admit_connection(4, build_client_key(1), true, 4);
        assert_eq!(decision, Decision::Refuse);
    }

    proptest! {
        #[test]
        fn refused_client_has_its_fair_share(
            steps in prop::collection::vec((0..5_u8, 0..4_u8, 0..200_u64), 0..200),
        ) {
            const LIMIT: usize = 10;
            let mut table = AdmissionTable::default();
            // The client and the idleness of each admitted connection.
            let mut model = HashMap::<ConnectionKey, (u8, bool)>::new();
            for (key, (operation, client, other_key)) in (0..).zip(steps) {
                let count_owned = |owner| model.values().filter(|entry| entry.0 == owner).count();
                match operation {
                    0 => {
                        table.remove_connection(other_key);
                        model.remove(&other_key);
                    }
                    1 => {
                        table.set_idle(other_key, client > 0);
                        model.entry(other_key).and_modify(|entry| entry.1 = client > 0);
                    }
                    _ => match table.admit_connection(key, build_client_key(client), true, LIMIT) {
                        Decision::Refuse => {
                            prop_assert_eq!(model.len(), LIMIT);
                            prop_assert!(model.values().all(|(_, is_idle)| !is_idle));
                            prop_assert!((0..4).all(|other| count_owned(other) <= count_owned(client) + 1));
                        }
                        decision => {
                            if let Decision::Replace(replaced_key) = decision {
                                let (owner, is_idle) = model[&replaced_key];
                                prop_assert_eq!(model.len(), LIMIT);
                                prop_assert!(is_idle || count_owned(owner) > count_owned(client) + 1);
                                model.remove(&replaced_key);
                            }
                            model.insert(key, (client, false));
                        }
                    },
                }
                prop_assert!(model.len() <= LIMIT);
                prop_assert_eq!(table.count_connections(), model.len());
                let idle_count = model.values().filter(|(_, is_idle)| *is_idle).count();
                prop_assert_eq!(table.count_idle_connections(), idle_count);
            }
        }
    }
}
