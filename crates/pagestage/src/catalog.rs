//! The node-local relation catalog (C3): a chained hash table in shared memory, keyed by number.
//!
//! Only the service links and unlinks entries, so the table needs no shared lock, and a killed or
//! paused query process cannot block it. Readers validate a traversal with the bucket's version.

use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64, Ordering::SeqCst};

use pagestage_proto::{
    FORK_COUNT, Fork, ForkSizes, Generation, Lsn, RelationId, RelationNumber, Visibility,
};
use pagestage_shmem::{CacheAligned, RobustLock, Shared, shared_struct};

use crate::state::{AtomicState, State};
use crate::{Persistence, RelationDescriptor};

/// Most blocks in a fork.
pub const MAX_BLOCK_COUNT: u32 = u32::MAX - 1;

/// Position of an entry in the catalog, and of its fence in the fence table.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct CatalogIndex(pub u32);

shared_struct! {
    /// What the node knows about one generation of a relation.
    pub(crate) struct CatalogEntry {
        /// Zero while the entry is unused. The entry is reused only after its fence was drained.
        generation: AtomicU64,
        number: AtomicU64,
        pub state: AtomicState,
        /// Index + 1 of the next entry of the chain, or zero.
        next: AtomicU32,
        /// Block count + 1 of each fork, or zero if the fork does not exist.
        sizes: [AtomicU32; FORK_COUNT],
        pub page_table_roots: [AtomicU32; FORK_COUNT],
        /// Blocks of each fork that have quota and page table entries.
        pub granted_block_counts: [AtomicU32; FORK_COUNT],
        /// Blocks of each fork that have space in segment files (S3).
        pub allocated_block_counts: [AtomicU32; FORK_COUNT],
        /// Spans the log record and the size change of an extension of a permanent relation.
        pub extension_lock: RobustLock,
        /// The new size of the fork of `pending_extension`.
        pub extension_block_count: AtomicU32,
        /// An encoded `PendingExtension`, or zero.
        pub pending_extension: AtomicU64,
        is_provisional: AtomicU8,
        /// 1 if the relation's build is, or was, in overlapped mode.
        pub is_overlapped: AtomicU8,
        /// 1 if the relation was taken over by a promotion, so that the overlay can have its pages.
        pub has_overlay_pages: AtomicU8,
        /// 1 while the segment files and page tables of the committed build may be used (S9).
        pub has_retained_files: AtomicU8,
        /// LSN of the last record that affects every page: create, commit, truncate or bulk extend.
        pub base_lsn: AtomicU64,
        /// LSN of the last record that affects any page.
        pub last_written_lsn: AtomicU64,
    }

    pub(crate) struct Bucket {
        /// Index + 1 of the newest entry, or zero.
        head: AtomicU32,
        version: AtomicU32,
    }
}

const _: () = assert!(size_of::<CacheAligned<CatalogEntry>>() == 128 && size_of::<Bucket>() == 8);

impl CatalogEntry {
    #[inline]
    pub fn get_relation(&self) -> RelationId {
        RelationId {
            generation: Generation(self.generation.load(SeqCst)),
            number: RelationNumber(self.number.load(SeqCst)),
        }
    }

    /// Returns the state of `relation`, which must have had this entry earlier.
    #[inline]
    pub fn get_state_of(&self, relation: RelationId) -> State {
        let state = self.state.load();
        // Checked last: if the entry was reused, `state` may be another relation's.
        if self.get_relation() == relation {
            state
        } else {
            State::Dropped
        }
    }

    pub fn get_size(&self, fork: Fork) -> Option<u32> {
        self.sizes[usize::from(fork.0)].load(SeqCst).checked_sub(1)
    }

    pub fn get_fork_sizes(&self) -> ForkSizes {
        Fork::ALL.map(|fork| self.get_size(fork))
    }

    pub fn set_size(&self, fork: Fork, size: Option<u32>) {
        self.sizes[usize::from(fork.0)].store(encode_size(size), SeqCst);
    }

    /// Creates `fork` if needed, and raises its size to at least `block_count`.
    pub fn raise_size(&self, fork: Fork, block_count: u32) {
        self.sizes[usize::from(fork.0)].fetch_max(encode_size(Some(block_count)), SeqCst);
    }

    /// Sets the block count of `fork` if its size is still `expected`.
    pub fn compare_and_set_size(
        &self,
        fork: Fork,
        expected: Option<u32>,
        block_count: u32,
    ) -> bool {
        let size = &self.sizes[usize::from(fork.0)];
        size.compare_exchange(encode_size(expected), block_count + 1, SeqCst, SeqCst)
            .is_ok()
    }

    pub fn get_visibility(&self) -> Visibility {
        match self.is_provisional.load(SeqCst) {
            0 => Visibility::Public,
            _ => Visibility::Provisional,
        }
    }

    pub fn set_visibility(&self, visibility: Visibility) {
        self.is_provisional
            .store((visibility == Visibility::Provisional).into(), SeqCst);
    }

    /// Returns a snapshot, or `None` if the entry holds no live relation or running build.
    pub fn get_descriptor(&self) -> Option<RelationDescriptor> {
        let relation = self.get_relation();
        let (visibility, fork_sizes) = (self.get_visibility(), self.get_fork_sizes());
        let persistence = self.get_state_of(relation).get_persistence()?;
        let descriptor = RelationDescriptor {
            relation,
            persistence,
            visibility,
            fork_sizes,
        };
        (relation.generation.0 != 0).then_some(descriptor)
    }
}

fn encode_size(size: Option<u32>) -> u32 {
    size.map_or(0, |block_count| block_count + 1)
}

/// Maps `key` to `0..bucket_count`, the same way in every process (Fibonacci hashing).
#[inline]
pub(crate) fn hash_to_bucket(key: u64, bucket_count: usize) -> usize {
    ((u128::from(key.wrapping_mul(0x9e37_79b9_7f4a_7c15)) * bucket_count as u128) >> 64) as usize
}

/// A view of the catalog. The methods that change chains are for the service, under its registry lock.
pub(crate) struct Catalog {
    pub entries: Shared<[CacheAligned<CatalogEntry>]>,
    pub buckets: Shared<[Bucket]>,
}

impl Catalog {
    #[inline]
    pub fn get_entry(&self, index: CatalogIndex) -> &CatalogEntry {
        &self.entries[index.0 as usize]
    }

    /// Returns the entry of `relation`, in any state.
    pub fn find_relation(&self, relation: RelationId) -> Option<CatalogIndex> {
        self.search_chain(relation.number, |index, entry| {
            (entry.get_relation() == relation).then_some(index)
        })
    }

    /// Returns the newest live relation or running build of `number` that `is_match` accepts.
    pub fn find_number(
        &self,
        number: RelationNumber,
        is_match: impl Fn(Persistence) -> bool,
    ) -> Option<(CatalogIndex, RelationDescriptor)> {
        self.search_chain(number, |index, entry| {
            let descriptor = entry.get_descriptor()?;
            (descriptor.relation.number == number && is_match(descriptor.persistence))
                .then_some((index, descriptor))
        })
    }

    /// Fills the unused entry at `index`. It is not found until [`Self::link_entry`].
    pub fn initialize_entry(&self, index: CatalogIndex, descriptor: &RelationDescriptor, lsn: Lsn) {
        let entry = self.get_entry(index);
        entry.number.store(descriptor.relation.number.0, SeqCst);
        for (fork, size) in Fork::ALL.into_iter().zip(descriptor.fork_sizes) {
            entry.set_size(fork, size);
        }
        for word in entry
            .page_table_roots
            .iter()
            .chain(&entry.granted_block_counts)
            .chain(&entry.allocated_block_counts)
        {
            word.store(0, SeqCst);
        }
        entry.pending_extension.store(0, SeqCst);
        entry.has_retained_files.store(0, SeqCst);
        entry.is_overlapped.store(0, SeqCst);
        entry.has_overlay_pages.store(0, SeqCst);
        entry.set_visibility(descriptor.visibility);
        entry.base_lsn.store(lsn.0, SeqCst);
        entry.last_written_lsn.store(lsn.0, SeqCst);
        entry.state.initialize(match descriptor.persistence {
            Persistence::Permanent => State::Permanent,
            Persistence::LocalOnly => State::LocalOnly,
            Persistence::Building => State::Building,
            Persistence::Unknown => State::Dropped,
        });
        // Stored last: a reader that sees the generation sees the other fields.
        entry
            .generation
            .store(descriptor.relation.generation.0, SeqCst);
    }

    /// Unlinks all entries. No process is attached yet.
    pub fn clear_chains(&self) {
        for bucket in self.buckets.iter() {
            bucket.head.store(0, SeqCst);
        }
    }

    pub fn link_entry(&self, index: CatalogIndex) {
        let entry = self.get_entry(index);
        let bucket = self.get_bucket(entry.get_relation().number);
        entry.next.store(bucket.head.load(SeqCst), SeqCst);
        bucket.head.store(index.0 + 1, SeqCst);
    }

    /// Makes the entry at `index` unused. Its fence must have been drained.
    pub fn unlink_entry(&self, index: CatalogIndex) {
        let entry = self.get_entry(index);
        let number = entry.get_relation().number;
        let mut link = &self.get_bucket(number).head;
        while let Some(linked_index) = decode_link(link) {
            if linked_index == index {
                link.store(entry.next.load(SeqCst), SeqCst);
                break;
            }
            link = &self.get_entry(linked_index).next;
        }
        // A reader that is at this entry when it is reused would continue in another chain.
        self.restart_readers(number);
        entry.generation.store(0, SeqCst);
    }

    /// Makes every lookup of `number` that is in progress start again.
    pub fn restart_readers(&self, number: RelationNumber) {
        self.get_bucket(number).version.fetch_add(1, SeqCst);
    }

    fn get_bucket(&self, number: RelationNumber) -> &Bucket {
        &self.buckets[hash_to_bucket(number.0, self.buckets.len())]
    }

    fn search_chain<T>(
        &self,
        number: RelationNumber,
        select: impl Fn(CatalogIndex, &CatalogEntry) -> Option<T>,
    ) -> Option<T> {
        let bucket = self.get_bucket(number);
        loop {
            let version = bucket.version.load(SeqCst);
            let get_next = |index: &CatalogIndex| decode_link(&self.get_entry(*index).next);
            let selected = std::iter::successors(decode_link(&bucket.head), get_next)
                .take(self.entries.len())
                .find_map(|index| select(index, self.get_entry(index)));
            if bucket.version.load(SeqCst) == version {
                return selected;
            }
        }
    }
}

fn decode_link(link: &AtomicU32) -> Option<CatalogIndex> {
    link.load(SeqCst).checked_sub(1).map(CatalogIndex)
}
