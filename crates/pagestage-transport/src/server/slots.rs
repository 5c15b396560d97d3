//! Shares a limited number of request slots among clients (R17).

use std::collections::{HashMap, VecDeque};

use super::admission::ClientKey;

struct Client<T> {
    slot_count: usize,
    /// Each item with the sequence number of its arrival.
    queue: VecDeque<(u64, T)>,
}

/// Items wait only while all slots are taken.
pub(super) struct SlotTable<T> {
    clients: HashMap<ClientKey, Client<T>>,
    free_count: usize,
    queued_count: usize,
    next_sequence: u64,
}

impl<T> SlotTable<T> {
    pub fn new(slot_count: usize) -> Self {
        Self {
            clients: HashMap::new(),
            free_count: slot_count,
            queued_count: 0,
            next_sequence: 0,
        }
    }

    fn get_client(&mut self, key: ClientKey) -> &mut Client<T> {
        self.clients.entry(key).or_insert_with(|| Client {
            slot_count: 0,
            queue: VecDeque::new(),
        })
    }

    pub fn try_acquire_slot(&mut self, key: ClientKey) -> bool {
        let is_free = self.free_count > 0;
        if is_free {
            self.free_count -= 1;
            self.get_client(key).slot_count += 1;
        }
        is_free
    }

    /// Returns `item` if it has received a free slot, and queues it otherwise.
    pub fn enqueue_item(&mut self, key: ClientKey, item: T) -> Option<T> {
        if self.try_acquire_slot(key) {
            return Some(item);
        }
        let sequence = self.next_sequence;
        self.get_client(key).queue.push_back((sequence, item));
        self.next_sequence += 1;
        self.queued_count += 1;
        None
    }

    /// Passes a slot of `key` to the oldest item of the client with the fewest slots, and returns it.
    pub fn release_slot(&mut self, key: ClientKey) -> Option<T> {
        let client = self.get_client(key);
        client.slot_count -= 1;
        if client.slot_count == 0 && client.queue.is_empty() {
            self.clients.remove(&key);
        }
        if self.queued_count == 0 {
            self.free_count += 1;
            return None;
        }
        let client = (self.clients.values_mut())
            .filter(|client| !client.queue.is_empty())
            .min_by_key(|client| (client.slot_count, client.queue[0].0))?;
        client.slot_count += 1;
        self.queued_count -= 1;
        client.queue.pop_front().map(|(_, item)| item)
    }

    pub fn count_free_slots(&self) -> usize {
        self.free_count
    }

    pub fn count_queued_items(&self) -> usize {
        self.queued_count
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Role;

    #[test]
    fn released_slot_goes_to_the_client_with_the_fewest() {
        let [large, small] = [0, 1].map(|index| ([10, 0, 0, index].into(), Role::Reader));
        let mut table = SlotTable::new(4);
        for item in 0..7 {
            assert_eq!(table.enqueue_item(large, item), (item < 4).then_some(item));
        }
        for item in 10..13 {
            assert_eq!(table.enqueue_item(small, item), None);
        }
        let granted = [large, large, large, small, large, small, large, large];
        let expected = [10, 11, 4, 12, 5, 6].map(Some);
        let items = granted.map(|key| table.release_slot(key));
        assert_eq!((&items[..6], &items[6..]), (&expected[..], &[None; 2][..]));
        assert_eq!(
            (table.count_free_slots(), table.count_queued_items()),
            (2, 0)
        );
    }
}
