//! The persistence cache: a lock-free map from a relation to its persistence and catalog index.
//!
//! An entry is one word, so a hit is a few loads (C1) and a killed process cannot leave half an
//! entry. Building relations have pinned entries of their own, which replacement never touches
//! (C2). The other entries are set-associative, with second-chance replacement.
//!
//! A resolver stores only `Permanent` or `LocalOnly`, which a generation never leaves except by
//! being dropped, so a slow one has no newer state to overwrite (C4). The entry of a dropped
//! relation stops matching when its catalog entry is freed.

use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::sync::atomic::{AtomicU32, AtomicU64};

use pagestage_fault::{Mutation, is_mutated};
use pagestage_proto::RelationId;
use pagestage_shmem::Shared;

use crate::Persistence;
use crate::catalog::{Catalog, CatalogIndex, hash_to_bucket};

/// Entries of a set: one cache line.
const SET_SIZE: usize = 8;

// Bits 32-63 of an entry are the low half of the generation. Zero is an empty entry.
const INDEX_MASK: u64 = (1 << 24) - 1;
const OCCUPIED: u64 = 1 << 24;
const LOCAL_ONLY: u64 = 1 << 25;
const REFERENCED: u64 = 1 << 26;

/// The result of a lookup. It may be stale at once: recheck it under the fence.
#[derive(Debug, Clone, Copy)]
pub(crate) struct CachedRelation {
    pub index: CatalogIndex,
    pub persistence: Persistence,
}

pub(crate) struct PersistenceCache {
    pub entries: Shared<[AtomicU64]>,
    pub pins: Shared<[AtomicU64]>,
    /// No pin at or above this index is occupied.
    pub pin_limit: Shared<AtomicU32>,
}

fn encode_entry(relation: RelationId, index: CatalogIndex) -> u64 {
    relation.generation.0 << 32 | OCCUPIED | u64::from(index.0)
}

impl PersistenceCache {
    /// Returns `None` if the persistence of `relation` is unknown.
    #[inline]
    pub fn find_relation(&self, catalog: &Catalog, relation: RelationId) -> Option<CachedRelation> {
        let tag = encode_entry(relation, CatalogIndex(0));
        let match_entry = |word: u64| {
            let index = CatalogIndex((word & INDEX_MASK) as u32);
            let has_tag = word & !(INDEX_MASK | LOCAL_ONLY | REFERENCED) == tag;
            (has_tag && catalog.get_entry(index).get_relation() == relation).then_some(index)
        };
        for entry in self.get_set(relation) {
            let word = entry.load(Relaxed);
            let Some(index) = match_entry(word) else {
                continue;
            };
            if word & REFERENCED == 0 {
                let _ = entry.compare_exchange(word, word | REFERENCED, Relaxed, Relaxed);
            }
            let persistence = match word & LOCAL_ONLY {
                0 => Persistence::Permanent,
                _ => Persistence::LocalOnly,
            };
            return Some(CachedRelation { index, persistence });
        }
        let pins = &self.pins[..self.pin_limit.load(SeqCst) as usize];
        let index = pins.iter().find_map(|pin| match_entry(pin.load(SeqCst)))?;
        Some(CachedRelation {
            index,
            persistence: Persistence::Building,
        })
    }

    /// Caches a permanent or local-only relation. It always finds a victim (C2).
    pub fn insert_relation(&self, relation: RelationId, cached: CachedRelation) {
        if is_mutated(Mutation::SkipCachePin) {
            self.pins.iter().for_each(|pin| pin.store(0, SeqCst));
        }
        let set = self.get_set(relation);
        let start = relation.generation.0 as usize % set.len();
        let is_victim =
            |entry: &&AtomicU64| entry.fetch_and(!REFERENCED, Relaxed) & REFERENCED == 0;
        let victim = (set.iter().find(|entry| entry.load(Relaxed) == 0))
            .or_else(|| set[start..].iter().chain(&set[..start]).find(is_victim))
            .unwrap_or(&set[start]);
        let flag = if cached.persistence == Persistence::LocalOnly {
            LOCAL_ONLY
        } else {
            0
        };
        victim.store(encode_entry(relation, cached.index) | flag, Relaxed);
    }

    pub fn count_pins(&self) -> usize {
        self.pins.iter().filter(|pin| pin.load(SeqCst) != 0).count()
    }

    /// Pins `relation` as building. The service holds its registry lock, and has checked the cap.
    pub fn pin_relation(&self, relation: RelationId, index: CatalogIndex) {
        self.replace_pin(0, encode_entry(relation, index));
    }

    /// Removes the pin, after the state has left `Building`. The service holds its registry lock.
    pub fn unpin_relation(&self, relation: RelationId, index: CatalogIndex) {
        self.replace_pin(encode_entry(relation, index), 0);
    }

    fn replace_pin(&self, old_word: u64, new_word: u64) {
        if let Some(pin) = self.pins.iter().find(|pin| pin.load(SeqCst) == old_word) {
            pin.store(new_word, SeqCst);
        }
        let last_index = self.pins.iter().rposition(|pin| pin.load(SeqCst) != 0);
        self.pin_limit
            .store(last_index.map_or(0, |index| index as u32 + 1), SeqCst);
    }

    #[inline]
    fn get_set(&self, relation: RelationId) -> &[AtomicU64] {
        let entry_count = self.entries.len();
        let start =
            hash_to_bucket(relation.generation.0, entry_count.div_ceil(SET_SIZE)) * SET_SIZE;
        &self.entries[start..entry_count.min(start + SET_SIZE)]
    }
}
