//! The changes of a read-only node's catalog, which one process of the host replays in order.

use std::collections::{HashMap, HashSet};
use std::sync::atomic::Ordering::SeqCst;

use pagestage_proto::{
    BuildOutcome, FORK_COUNT, Fork, ForkSizes, Generation, Lsn, RelationId, RelationInfo,
    RelationNumber, StoreError, Visibility,
};

use super::memory::Base;
use super::{ReadOnlyNode, StoredRelation};
use crate::catalog::CatalogIndex;
use crate::manager::check_fork;
use crate::node::WAIT_SLICE;
use crate::page_cache::ForkId;
use crate::{Error, MAX_BLOCK_COUNT, Persistence, RelationDescriptor, Result};

/// The blocks of `fork` from `block_count` on are not the base's, unless that includes `position`.
#[derive(Clone, Copy)]
pub(super) struct Truncation {
    position: u64,
    pub fork: Fork,
    pub block_count: u32,
    pub is_creation: bool,
}

/// What the node knows about the store's generation of a replayed relation.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum StoredGeneration {
    Exact(Generation),
    /// The relation was created after the base, and every generation up to this one precedes it.
    After(Generation),
}

impl StoredGeneration {
    fn get_newest_known(self) -> Generation {
        match self {
            Self::Exact(generation) | Self::After(generation) => generation,
        }
    }

    /// Returns whether the store's relation with `generation` has replaced the replayed one. A
    /// writer can die between the commit of a build and the host's record of it.
    pub fn is_replaced_by(self, generation: Generation, builds: &HashSet<Generation>) -> bool {
        generation > self.get_newest_known()
            && (matches!(self, Self::Exact(_)) || builds.contains(&generation))
    }
}

pub(super) struct ReplayedDrop {
    position: u64,
    pub generation: StoredGeneration,
}

pub(super) struct ReplayedRelation {
    pub index: CatalogIndex,
    pub generation: StoredGeneration,
    /// Those after the base position. A creation counts as one of each fork.
    pub truncations: Vec<Truncation>,
    /// Whether an expose has been replayed.
    pub is_exposed: bool,
    /// Whether [`Replayer::find_replayed_relation`] has returned it.
    has_replayed_change: bool,
}

impl ReplayedRelation {
    /// Returns whether the base may lack the relation, or have its predecessor.
    fn is_creation_pending(&self) -> bool {
        !matches!(self.generation, StoredGeneration::Exact(_))
            && (self.truncations.iter()).any(|truncation| truncation.is_creation)
    }
}

/// The only writer of a read-only node's catalog. If its process dies, the host must reset the node.
pub struct Replayer {
    pub(super) node: ReadOnlyNode,
    pub(super) relations: HashMap<RelationNumber, ReplayedRelation>,
    /// The drops after the base position. The store may still have these relations.
    pub(super) drops: HashMap<RelationNumber, ReplayedDrop>,
    /// The generations that lookups since the last advance did not find in the store.
    absent_generations: HashSet<Generation>,
    /// The largest `position` of [`Self::advance_base`], including the calls that did not move the base.
    pub(super) stored_position: u64,
    free_indexes: Vec<CatalogIndex>,
    last_generation: u64,
    start_lsn: Lsn,
}

impl Replayer {
    /// Waits for the service's lease, and loads the relations at its LSN that `is_replayed` selects.
    ///
    /// The store is then as after a crash of the writer at that LSN. The host recovers from that
    /// state before it serves queries.
    pub fn start(node: ReadOnlyNode, is_replayed: impl Fn(RelationNumber) -> bool) -> Result<Self> {
        while node.memory.header.has_lease.load(SeqCst) == 0 {
            node.manager.inner.check_wait()?;
            std::thread::sleep(WAIT_SLICE / 10);
        }
        let lsn = node.get_statistics().base_lsn;
        let infos = node.list_stored_relations(lsn)?;
        let mut replayer = Self {
            node,
            relations: HashMap::new(),
            drops: HashMap::new(),
            absent_generations: HashSet::new(),
            stored_position: 0,
            free_indexes: Vec::new(),
            last_generation: 0,
            start_lsn: lsn,
        };
        for info in infos
            .iter()
            .filter(|info| is_replayed(info.relation.number))
        {
            replayer.insert_stored(info.relation, info.fork_sizes, lsn)?;
        }
        Ok(replayer)
    }

    pub fn get_node(&self) -> &ReadOnlyNode {
        &self.node
    }

    /// Precedes the replay of the change that ends at `position`.
    pub fn set_position(&self, position: u64) {
        let header = &self.node.memory.header;
        header.replay_position.store(position, SeqCst);
    }

    /// Returns the node's relation for the writer's `stored`, or `None` if the store has dropped
    /// or replaced that generation. The host then skips the change, as the writer's recovery would.
    ///
    /// A generation that is new to the node is adopted from the store, whether or not the host's log
    /// has its creation or commit. The host discards its buffers of the number whenever the result
    /// changes.
    pub fn find_replayed_relation(&mut self, stored: StoredRelation) -> Result<Option<RelationId>> {
        let (relation, stored_lsn) = (stored.get_relation(), stored.get_stored_lsn());
        if relation.generation > self.get_newest_generation(relation.number) {
            self.adopt_generation(relation, stored_lsn)?;
        }
        let Some(replayed) = (self.relations.get_mut(&relation.number))
            .filter(|replayed| replayed.generation == StoredGeneration::Exact(relation.generation))
        else {
            return Ok(None);
        };
        replayed.has_replayed_change = true;
        let entry = self.node.memory.catalog.get_entry(replayed.index);
        Ok(Some(entry.get_relation()))
    }

    fn get_newest_generation(&self, number: RelationNumber) -> Generation {
        (self
            .relations
            .get(&number)
            .map(|replayed| replayed.generation))
        .or(self.drops.get(&number).map(|replayed| replayed.generation))
        .map_or(Generation(0), StoredGeneration::get_newest_known)
    }

    /// Makes `relation` the node's relation with its number, unless the store has dropped or replaced it.
    fn adopt_generation(&mut self, relation: RelationId, stored_lsn: Lsn) -> Result<()> {
        let mut lsn = stored_lsn.max(self.node.get_statistics().base_lsn);
        if self.absent_generations.contains(&relation.generation) {
            return Ok(());
        }
        let attachment = &self.node.manager.inner;
        let outcome = attachment.wait_for_build_outcome(relation.generation)?;
        let commit_lsn = match outcome {
            Some(BuildOutcome::Committed { commit_lsn, .. }) => Some(commit_lsn),
            _ => None,
        };
        lsn = lsn.max(commit_lsn.unwrap_or(lsn));
        if lsn > stored_lsn {
            // A restored store can have given the generation of a lost relation to another one (R14).
            attachment.confirm_lsn(stored_lsn)?;
        }
        let stored = attachment.lookup_relation_at_lsn(relation.number, lsn);
        let stored = self.node.stop_on_store_error(stored)?;
        match (stored.filter(|info| info.relation == relation), commit_lsn) {
            (Some(info), Some(_)) => _ = self.adopt_build(relation, lsn, info.fork_sizes)?,
            (Some(info), None) => _ = self.insert_stored(relation, info.fork_sizes, lsn)?,
            (None, _) => {
                if commit_lsn.is_some() {
                    self.drop_relation(relation.number);
                }
                self.absent_generations.insert(relation.generation);
            }
        }
        Ok(())
    }

    /// Returns the node's relation with `number`. If it has none, it adds one with an empty main fork.
    ///
    /// It is only for a host whose log is itself stored in the database, after each creation that it
    /// names (W1). The store has then had every replayed relation, so the promotion takes a missing
    /// one for dropped. Any other host would lose a creation that did not reach the store.
    #[cfg(feature = "replay-by-number")]
    pub fn find_or_insert_by_number(&mut self, number: RelationNumber) -> Result<RelationId> {
        if let Some(descriptor) = self.node.lookup_relation(number) {
            return Ok(descriptor.relation);
        }
        let mut fork_sizes = [None; FORK_COUNT];
        fork_sizes[0] = Some(0);
        let truncations = Fork::ALL.map(|fork| Truncation {
            is_creation: true,
            ..self.describe_truncation(fork, 0)
        });
        self.insert_relation(number, fork_sizes, Base::EMPTY, truncations.into())
    }

    /// Makes the promotion repeat [`crate::StorageManager::expose`], which the store may lack.
    pub fn expose(&mut self, relation: RelationId) -> Result<()> {
        self.find_relation(relation, Fork::MAIN)?;
        (self.relations.entry(relation.number)).and_modify(|replayed| replayed.is_exposed = true);
        Ok(())
    }

    /// Makes a build of the writer the relation with its number, whose buffers the host discards.
    /// It reads no page, so it takes the same time for any size.
    pub fn adopt_build(
        &mut self,
        relation: RelationId,
        commit_lsn: Lsn,
        fork_sizes: ForkSizes,
    ) -> Result<RelationId> {
        // Another process of the writer can log a change of the build before its commit is logged.
        if let Some(replayed) = self.relations.get(&relation.number)
            && replayed.has_replayed_change
            && replayed.generation == StoredGeneration::Exact(relation.generation)
        {
            let entry = self.node.memory.catalog.get_entry(replayed.index);
            // Only the first base can have a truncation that the host has yet to replay. It can
            // also have one that precedes the replay, so `fork_sizes` must not raise the sizes.
            if self.node.get_statistics().base_lsn == self.start_lsn {
                let mut base = self.get_base(replayed.index);
                for (fork, size) in Fork::ALL.into_iter().zip(fork_sizes) {
                    let mut truncations = replayed.truncations.iter();
                    if let Some(size) = size
                        && !truncations.any(|truncation| truncation.fork == fork)
                    {
                        base.commit_block_counts[usize::from(fork.0)] = size;
                    }
                }
                self.store_base(replayed.index, base)?;
            }
            return Ok(entry.get_relation());
        }
        let lsn = commit_lsn.max(self.node.get_statistics().base_lsn);
        // A base after the commit can have a truncation or a drop that the host has yet to replay.
        let stored_sizes = if lsn > commit_lsn {
            let infos = self.node.list_stored_relations(lsn)?;
            (infos.iter().find(|info| info.relation == relation))
                .map_or([None; FORK_COUNT], |info| info.fork_sizes)
        } else {
            fork_sizes
        };
        let base = describe_base(relation, stored_sizes, lsn);
        let local = self.insert_relation(relation.number, fork_sizes, base, Vec::new())?;
        let index = self.find_relation(local, Fork::MAIN)?;
        let memory = &self.node.memory;
        memory.bases[index.0 as usize]
            .unwarmed_generation
            .store(local.generation.0, SeqCst);
        memory.header.adoption_count.fetch_add(1, SeqCst);
        Ok(local)
    }

    /// Has no effect if no relation has `number`. The next advances free its overlay pages.
    pub fn drop_relation(&mut self, number: RelationNumber) {
        if let Some(ReplayedRelation {
            index, generation, ..
        }) = self.relations.remove(&number)
        {
            self.node.memory.catalog.unlink_entry(index);
            self.free_indexes.push(index);
            let position = self.get_position();
            self.drops.insert(
                number,
                ReplayedDrop {
                    position,
                    generation,
                },
            );
            self.node.manager.inner.node.page_cache.record_drop();
        }
    }

    /// Like [`crate::StorageManager::zero_extend`].
    pub fn zero_extend(&self, relation: RelationId, fork: Fork, block_count: u32) -> Result<()> {
        let index = self.find_relation(relation, fork)?;
        if block_count > MAX_BLOCK_COUNT {
            let block_count = block_count.into();
            return Err(Error::ForkTooLarge { block_count });
        }
        (self.node.memory.catalog.get_entry(index)).raise_size(fork, block_count);
        Ok(())
    }

    /// Like [`crate::StorageManager::truncate`].
    pub fn truncate(&mut self, relation: RelationId, fork: Fork, block_count: u32) -> Result<()> {
        let index = self.find_relation(relation, fork)?;
        let truncation = self.describe_truncation(fork, block_count);
        (self.relations.entry(relation.number))
            .and_modify(|replayed| replayed.truncations.push(truncation));
        let entry = self.node.memory.catalog.get_entry(index);
        let old_size = entry.get_size(fork);
        entry.set_size(fork, old_size.map(|size| size.min(block_count)));
        self.store_base(index, limit_base(self.get_base(index), &[truncation]))?;
        for (key, _) in self.node.memory.overlay.iter_pages() {
            if (key.relation, key.fork) == (relation, fork) && key.block.0 >= block_count {
                self.node.lock_key(key)?.remove();
            }
        }
        let removed_blocks = block_count..old_size.unwrap_or(0).max(block_count);
        let cache = &self.node.manager.inner.node.page_cache;
        cache.invalidate_blocks(ForkId { relation, fork }, removed_blocks);
        Ok(())
    }

    /// Moves the base to `lsn`, at which the store has every change that ends at or before
    /// `position`, and no change that the host has yet to replay.
    ///
    /// Returns the numbers of the relations that the writer has dropped or replaced without a change
    /// to replay. The host discards their buffers.
    pub fn advance_base(&mut self, lsn: Lsn, position: u64) -> Result<Vec<RelationNumber>> {
        self.stored_position = self.stored_position.max(position);
        if lsn <= self.node.get_statistics().base_lsn {
            return Ok(Vec::new());
        }
        let infos = self.node.list_stored_relations(lsn)?;
        let infos: HashMap<_, _> =
            (infos.iter().map(|info| (info.relation.number, info))).collect();
        let find_stored = |number| Ok(infos.get(&number).map(|info| info.relation));
        self.forget_stored_truncations(position);
        self.absent_generations.clear();
        let builds = self.list_possible_replacements(find_stored)?;
        let mut removed_numbers = Vec::new();
        for (&number, replayed) in &mut self.relations {
            let shared = &self.node.memory.bases[replayed.index.0 as usize];
            // At `lsn`, the store may have a predecessor of such a relation.
            if replayed.is_creation_pending() || shared.load().lsn > lsn {
                continue;
            }
            let is_current = |info: &&&RelationInfo| {
                !(replayed.generation).is_replaced_by(info.relation.generation, &builds)
            };
            let Some(info) = infos.get(&number).filter(is_current) else {
                removed_numbers.push(number);
                continue;
            };
            replayed.generation = StoredGeneration::Exact(info.relation.generation);
            let base = describe_base(info.relation, info.fork_sizes, lsn);
            let _guard = self.node.acquire_lock(&shared.lock)?;
            shared.store(limit_base(base, &replayed.truncations));
        }
        for number in &removed_numbers {
            match infos.get(number) {
                Some(info) => _ = self.insert_stored(info.relation, info.fork_sizes, lsn)?,
                None => {
                    self.drop_relation(*number);
                    // The store has this drop, so a promotion must not apply it to a successor.
                    self.drops.remove(number);
                }
            }
        }
        // After every step that can fail: a retry from the old base needs these drops.
        self.forget_stored_drops(position);
        // Last: the service then moves the lease, and removes pages from the overlay.
        let header = &self.node.memory.header;
        header.base_position.fetch_max(position, SeqCst);
        header.base_lsn.store(lsn.0, SeqCst);
        Ok(removed_numbers)
    }

    /// Returns the `builds` of [`StoredGeneration::is_replaced_by`]. `find_stored` returns the store's
    /// relation with a number.
    pub(super) fn list_possible_replacements(
        &self,
        find_stored: impl Fn(RelationNumber) -> Result<Option<RelationId>>,
    ) -> Result<HashSet<Generation>> {
        let generations = (self.relations.iter())
            .map(|(number, replayed)| (*number, replayed.generation))
            .chain((self.drops.iter()).map(|(number, replayed)| (*number, replayed.generation)));
        let attachment = &self.node.manager.inner;
        let mut builds = HashSet::new();
        for (number, generation) in generations {
            if !matches!(generation, StoredGeneration::Exact(_))
                && let Some(stored) = find_stored(number)?
                && stored.generation > generation.get_newest_known()
                && let Some(BuildOutcome::Committed { .. }) =
                    attachment.wait_for_build_outcome(stored.generation)?
            {
                builds.insert(stored.generation);
            }
        }
        Ok(builds)
    }

    /// Forgets the drops that end at or before `position`.
    pub(super) fn forget_stored_drops(&mut self, position: u64) {
        self.drops
            .retain(|_, replayed| replayed.position > position);
    }

    /// Forgets the truncations that end at or before `position`.
    pub(super) fn forget_stored_truncations(&mut self, position: u64) {
        for replayed in self.relations.values_mut() {
            (replayed.truncations).retain(|truncation| truncation.position > position);
        }
    }

    fn get_base(&self, index: CatalogIndex) -> Base {
        self.node.memory.bases[index.0 as usize].load()
    }

    fn store_base(&self, index: CatalogIndex, base: Base) -> Result<()> {
        let shared = &self.node.memory.bases[index.0 as usize];
        (self.node.acquire_lock(&shared.lock)).map(|_guard| shared.store(base))
    }

    fn find_relation(&self, relation: RelationId, fork: Fork) -> Result<CatalogIndex> {
        check_fork(fork)?;
        (self.node.memory.catalog.find_relation(relation)).ok_or(Error::RelationNotFound(relation))
    }

    fn get_position(&self) -> u64 {
        self.node.memory.header.replay_position.load(SeqCst)
    }

    fn describe_truncation(&self, fork: Fork, block_count: u32) -> Truncation {
        Truncation {
            position: self.get_position(),
            fork,
            block_count,
            is_creation: false,
        }
    }

    fn insert_stored(
        &mut self,
        relation: RelationId,
        fork_sizes: ForkSizes,
        lsn: Lsn,
    ) -> Result<RelationId> {
        let base = describe_base(relation, fork_sizes, lsn);
        self.insert_relation(relation.number, fork_sizes, base, Vec::new())
    }

    fn insert_relation(
        &mut self,
        number: RelationNumber,
        fork_sizes: ForkSizes,
        base: Base,
        truncations: Vec<Truncation>,
    ) -> Result<RelationId> {
        let max_relations = self.node.memory.bases.len() as u32;
        let index = (self.free_indexes.pop()).unwrap_or(CatalogIndex(self.relations.len() as u32));
        if index.0 == max_relations {
            return Err(Error::CatalogFull { max_relations });
        }
        self.last_generation += 1;
        let descriptor = RelationDescriptor {
            relation: RelationId {
                number,
                generation: Generation(self.last_generation),
            },
            persistence: Persistence::Permanent,
            visibility: Visibility::Public,
            fork_sizes,
        };
        self.store_base(index, base)?;
        let catalog = &self.node.memory.catalog;
        catalog.initialize_entry(index, &descriptor, base.lsn);
        // Before the drop, so that a lookup finds one of the two.
        catalog.link_entry(index);
        self.drop_relation(number);
        let predecessor = (self.drops.get(&number)).map_or(Generation(0), |replayed| {
            replayed.generation.get_newest_known()
        });
        let replayed = ReplayedRelation {
            index,
            generation: match base {
                Base::EMPTY => StoredGeneration::After(predecessor),
                _ => StoredGeneration::Exact(base.generation),
            },
            truncations,
            is_exposed: false,
            has_replayed_change: false,
        };
        self.relations.insert(number, replayed);
        Ok(descriptor.relation)
    }
}

impl ReadOnlyNode {
    fn list_stored_relations(&self, lsn: Lsn) -> Result<Vec<RelationInfo>> {
        self.stop_on_store_error(self.manager.inner.list_relations_at_lsn(lsn))
    }

    /// The store refuses an LSN from the base on only after the loss of the lease or of that LSN. The replay
    /// can notice that before the service does, and the host must then reset the node too.
    fn stop_on_store_error<T>(&self, result: Result<T>) -> Result<T> {
        match result {
            // A reset would repeat this one.
            Err(Error::Store(StoreError::PermissionDenied { .. })) => result,
            Err(Error::Store(_)) => self.stop_on_error(result),
            result => result,
        }
    }
}

fn describe_base(relation: RelationId, fork_sizes: ForkSizes, lsn: Lsn) -> Base {
    Base {
        generation: relation.generation,
        lsn,
        block_counts: fork_sizes.map(|size| size.unwrap_or(0)),
        commit_block_counts: [0; FORK_COUNT],
    }
}

fn limit_base(mut base: Base, truncations: &[Truncation]) -> Base {
    for truncation in truncations {
        for counts in [&mut base.block_counts, &mut base.commit_block_counts] {
            let count = &mut counts[usize::from(truncation.fork.0)];
            *count = truncation.block_count.min(*count);
        }
    }
    base
}
