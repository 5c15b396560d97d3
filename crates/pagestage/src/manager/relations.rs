//! Creating, finding and removing relations.

use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use pagestage_proto::{BlockNumber, Fork, RelationId, RelationNumber};

use super::{Attachment, StorageManager, check_fork};
use crate::catalog::CatalogIndex;
use crate::mailbox::{Request, Response};
use crate::state::State;
use crate::{Error, Persistence, RelationDescriptor, RelationKind, Result};

impl StorageManager {
    /// Creates a relation with an empty main fork. Like every logged change, it is durable after
    /// [`Self::flush_log`].
    pub fn create(&self, number: RelationNumber, kind: RelationKind) -> Result<RelationId> {
        self.inner
            .call_service(Request::Create { number, kind })?
            .into_relation()
    }

    /// Shrinks a fork to at most `block_count`. The host first discards the buffers past it.
    ///
    /// It also succeeds for a local-only relation whose write has failed (C6), because a host may
    /// truncate where it cannot handle an error. The relation's reads still fail.
    pub fn truncate(&self, relation: RelationId, fork: Fork, block_count: u32) -> Result<()> {
        check_fork(fork)?;
        self.flush_overlay(relation, fork, BlockNumber(block_count), usize::MAX)?;
        // See `wait_for_other_threads`.
        let _handles = self.inner.handles.lock();
        match self.check_modifiable(relation) {
            Err(Error::LocalRelationFailed { .. }) => {}
            result => result?,
        }
        self.inner
            .call_service(Request::Truncate {
                relation,
                fork,
                block_count,
            })
            .map(drop)
    }

    /// Drops a permanent or local-only relation. Later writes of its pages are discarded.
    pub fn drop_relation(&self, relation: RelationId) -> Result<()> {
        self.inner.call_service(Request::Drop(relation)).map(drop)
    }

    /// Makes a provisional relation visible to other nodes. It has no effect on a public one.
    pub fn expose(&self, relation: RelationId) -> Result<()> {
        self.inner.call_service(Request::Expose(relation)).map(drop)
    }

    /// Returns the permanent or local-only relation with `number`; never a building one.
    pub fn lookup_relation(&self, number: RelationNumber) -> Result<Option<RelationDescriptor>> {
        self.inner
            .find_number(number, |persistence| persistence != Persistence::Building)
    }

    /// Like [`Self::lookup_relation`], but prefers a running build of `number`.
    pub fn lookup_newest_relation(
        &self,
        number: RelationNumber,
    ) -> Result<Option<RelationDescriptor>> {
        self.inner.find_number(number, |_| true)
    }

    /// Returns all relations and running builds, ordered by number. It is not an atomic snapshot.
    pub fn list_relations(&self) -> Result<Vec<RelationDescriptor>> {
        self.inner.wait_for_admission()?;
        let entries = self.inner.node.catalog.entries.iter();
        for index in 0..entries.len() as u32 {
            self.inner.resolve_pending_extension(CatalogIndex(index))?;
        }
        let mut descriptors: Vec<_> = entries.filter_map(|entry| entry.get_descriptor()).collect();
        descriptors.sort_unstable_by_key(|descriptor| descriptor.relation);
        self.inner.confirm_result(Ok(descriptors), |_| true)
    }

    /// Consults the persistence cache, and the catalog on a miss.
    pub fn get_persistence(&self, relation: RelationId) -> Result<Persistence> {
        self.inner
            .node
            .check_live(relation, self.inner.get_state(relation)?)
    }

    /// Returns whether `relation` is being built in overlapped mode (F7). A host should then write
    /// appended pages soon, because an extent is uploaded only once its pages are in the files.
    pub fn is_uploading_early(&self, relation: RelationId) -> bool {
        self.inner.resolve_relation(relation).is_ok_and(|cached| {
            let entry = self.inner.node.catalog.get_entry(cached.index);
            cached.persistence == Persistence::Building && entry.is_overlapped.load(Relaxed) != 0
        })
    }

    /// Returns what the cache holds, without resolving [`Persistence::Unknown`].
    pub fn get_cached_persistence(&self, relation: RelationId) -> Persistence {
        let cached = self
            .inner
            .node
            .cache
            .find_relation(&self.inner.node.catalog, relation);
        cached.map_or(Persistence::Unknown, |cached| cached.persistence)
    }

    /// Returns the size of a fork, or 0 if the fork does not exist.
    pub fn get_block_count(&self, relation: RelationId, fork: Fork) -> Result<u32> {
        Ok(self.inner.get_size(relation, fork)?.unwrap_or(0))
    }

    /// Returns whether a fork exists. [`Self::zero_extend`] creates one, even with no blocks.
    pub fn has_fork(&self, relation: RelationId, fork: Fork) -> Result<bool> {
        Ok(self.inner.get_size(relation, fork)?.is_some())
    }

    /// Fails if the host must not dirty a page of `relation`: another's build, or a sealed one.
    pub fn check_modifiable(&self, relation: RelationId) -> Result<()> {
        self.inner
            .check_modify_access(relation, self.inner.get_state(relation)?)
    }

    /// Fails if [`Self::read`] would refuse `relation`: it is gone, or it is another's build (P4).
    pub fn check_readable(&self, relation: RelationId) -> Result<()> {
        self.inner
            .check_read_access(relation, self.inner.get_state(relation)?)
    }

    /// Waits until the segment files of a committed, aborted or dropped `relation` are deleted.
    /// Returns `false` if `timeout` expires first. Under load, the call speeds up a build's deletion.
    pub fn wait_for_cleanup(&self, relation: RelationId, timeout: Duration) -> Result<bool> {
        let start_time = Instant::now();
        loop {
            match self.inner.call_service(Request::AwaitCleanup(relation))? {
                Response::IsStaged(true) if start_time.elapsed() < timeout => {
                    self.inner.check_wait()?
                }
                Response::IsStaged(is_staged) => return Ok(!is_staged),
                other => return Err(other.into_protocol_error()),
            }
        }
    }
}

impl Attachment {
    fn find_number(
        &self,
        number: RelationNumber,
        is_match: impl Fn(Persistence) -> bool,
    ) -> Result<Option<RelationDescriptor>> {
        self.confirm_result(self.find_in_catalog(number, is_match), |found| {
            found.is_none_or(|descriptor| descriptor.persistence == Persistence::Permanent)
        })
    }

    fn find_in_catalog(
        &self,
        number: RelationNumber,
        is_match: impl Fn(Persistence) -> bool,
    ) -> Result<Option<RelationDescriptor>> {
        self.wait_for_admission()?;
        let catalog = &self.node.catalog;
        let Some((index, descriptor)) = catalog.find_number(number, &is_match) else {
            return Ok(None);
        };
        self.resolve_pending_extension(index)?;
        let entry = catalog.get_entry(index);
        // The relation is checked last: if the entry was reused, the sizes are another relation's.
        if entry.get_fork_sizes() == descriptor.fork_sizes
            && entry.get_relation() == descriptor.relation
        {
            return Ok(Some(descriptor));
        }
        Ok((catalog.find_number(number, is_match)).map(|(_, descriptor)| descriptor))
    }

    #[inline]
    fn get_state(&self, relation: RelationId) -> Result<State> {
        let state = (self.resolve_relation(relation))
            .map(|cached| (self.node.catalog.get_entry(cached.index)).get_state_of(relation));
        self.confirm_result(state, |state| *state == State::Permanent)
    }

    fn get_size(&self, relation: RelationId, fork: Fork) -> Result<Option<u32>> {
        check_fork(fork)?;
        let index = self.resolve_relation(relation)?.index;
        self.resolve_pending_extension(index)?;
        let entry = self.node.catalog.get_entry(index);
        let size = entry.get_size(fork);
        // No fence is held, so `size` counts only if the entry has not been reused since.
        let persistence = self.node.check_live(relation, entry.get_state_of(relation));
        self.confirm_result(persistence, |&persistence| {
            persistence == Persistence::Permanent
        })
        .map(|_| size)
    }
}
