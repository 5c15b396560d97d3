//! The service's side of create, grow, truncate, drop and expose.
//!
//! Each reserves log capacity before it takes a lock, and appends its record under the lock that
//! covers the catalog change, so that the log and the catalog see the changes in the same order.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use pagestage_fault::{Mutation, hit, is_mutated};
use pagestage_proto::{Fork, Lsn, Record, RelationId, RelationNumber, Visibility};

use super::Core;
use super::caller::Caller;
use super::cleanup::CleanupStep;
use super::page_cache::CacheDemand;
use super::registry::Registry;
use super::shrink::ForkShrink;
use super::space::GrantOutcome;
use crate::catalog::CatalogIndex;
use crate::fence::ExclusiveAttempts;
use crate::log::{LogClass, Reservation};
use crate::node::WAIT_SLICE;
use crate::page_cache::ForkId;
use crate::staging::usage::FileSystem;
use crate::state::State;
use crate::{Error, Persistence, RelationKind, Result};

impl Core {
    pub(super) fn create_relation(
        &self,
        caller: Caller<'_>,
        number: RelationNumber,
        kind: RelationKind,
    ) -> Result<RelationId> {
        let (persistence, visibility) = match kind {
            RelationKind::Permanent => (Persistence::Permanent, Visibility::Public),
            RelationKind::Provisional => (Persistence::Permanent, Visibility::Provisional),
            RelationKind::LocalOnly => (Persistence::LocalOnly, Visibility::Public),
        };
        self.abort_orphaned_builds(|relation| relation.number == number);
        let reservation = self.reserve_record(caller, persistence)?;
        let mut registry = self.registry.lock();
        self.check_number_available(number, false)?;
        let _change = caller.begin_change()?;
        let (index, descriptor) =
            registry.allocate_relation(&self.node, number, persistence, visibility)?;
        let relation = descriptor.relation;
        let lsn = match reservation {
            Some(mut reservation) => reservation.append(&Record::CreateRelation {
                relation,
                visibility,
            }),
            None => {
                registry.space.open_account(&self.node, relation, None);
                Lsn(0)
            }
        };
        self.node.catalog.initialize_entry(index, &descriptor, lsn);
        self.node.catalog.link_entry(index);
        Ok(relation)
    }

    /// Fails if `number` is in use, unless it names a permanent relation and `may_replace` is set.
    pub(super) fn check_number_available(
        &self,
        number: RelationNumber,
        may_replace: bool,
    ) -> Result<()> {
        let Some((_, existing)) = self.node.catalog.find_number(number, |_| true) else {
            return Ok(());
        };
        match existing.persistence {
            Persistence::Building => Err(Error::RelationBuilding(existing.relation)),
            _ if !may_replace => Err(Error::RelationExists(existing.relation)),
            Persistence::LocalOnly => Err(Error::RelationLocalOnly(existing.relation)),
            _ => Ok(()),
        }
    }

    pub(super) fn drop_relation(&self, caller: Caller<'_>, relation: RelationId) -> Result<()> {
        let reserve =
            |timeout| (self.node.log).reserve(&self.process, LogClass::Foreground, 1, timeout);
        let reservation = (self.find_built(relation)?.1 == Persistence::Permanent)
            .then(|| self.node.wait_for_log(|| caller.check_wait(), reserve))
            .transpose()?;
        let registry = self.registry.lock();
        // Found again under the lock: another request may have dropped or replaced it meanwhile.
        let (index, persistence) = self.find_built(relation)?;
        let change = caller.begin_change()?;
        if let Some(mut reservation) = reservation {
            reservation.append(&Record::DropRelation { relation });
        }
        self.node.catalog.get_entry(index).state.mark_dropped();
        drop((change, registry));
        hit("manager.drop.marked");
        if persistence == Persistence::LocalOnly {
            self.run_or_defer([CleanupStep::DeleteFiles { relation, index }]);
        } else if self.node.page_cache.is_enabled_for(relation) {
            self.node.page_cache.record_drop();
        }
        self.run_or_defer([CleanupStep::FreeEntry(index)]);
        Ok(())
    }

    pub(super) fn expose_relation(&self, caller: Caller<'_>, relation: RelationId) -> Result<()> {
        let reservation = self.reserve_record(caller, self.find_built(relation)?.1)?;
        let mut reservation = reservation.ok_or(Error::RelationLocalOnly(relation))?;
        let _registry = self.registry.lock();
        let entry = self.node.catalog.get_entry(self.find_built(relation)?.0);
        if entry.get_visibility() == Visibility::Provisional {
            let _change = caller.begin_change()?;
            reservation.append(&Record::ExposeRelation { relation });
            entry.set_visibility(Visibility::Public);
        }
        Ok(())
    }

    /// Takes the fence exclusive: a write in flight would otherwise restore a removed block. A
    /// staged fork also loses the surplus of its grant, even if `block_count` exceeds its size.
    pub(super) fn truncate_fork(
        &self,
        caller: Caller<'_>,
        relation: RelationId,
        fork: Fork,
        block_count: u32,
    ) -> Result<()> {
        let (index, persistence) = self.node.find_live(relation)?;
        let reservation = self.reserve_record(caller, persistence)?;
        let mut shrink = (persistence != Persistence::Permanent)
            .then(|| ForkShrink::begin(self, caller, relation, fork))
            .transpose()?;
        let build = (self.registry.lock().builds.get(&relation.generation))
            .filter(|_| shrink.is_some() && fork == Fork::MAIN)
            .map(|record| Arc::clone(&record.context));
        // F7: the publisher holds no fence, and would read page table nodes that this frees.
        let mut truncated_size = build.as_ref().map(|build| build.truncated_size.write());
        let mut attempts = ExclusiveAttempts::new(&self.node, &self.process, index);
        let fence = loop {
            match attempts.try_acquire() {
                Ok(fence) => break fence,
                Err(blocked) => caller.check_wait().map(|()| attempts.back_off(blocked))?,
            }
        };
        let change = caller.begin_change()?;
        // No extension is pending: recovery resolves one before it releases the extender's hold.
        let entry = self.node.catalog.get_entry(index);
        let (state, removed_blocks) = (
            entry.get_state_of(relation),
            block_count..entry.get_size(fork).unwrap_or(0),
        );
        match (state, reservation) {
            (State::Dropped | State::Aborted { .. }, _) => {
                return Err(self.node.describe_ended(relation, state));
            }
            (State::Sealed, _) | (State::Permanent, None) => {
                return Err(Error::BuildSealed(self.node.get_build_id(relation)));
            }
            _ if removed_blocks.is_empty() => {
                if let Some(shrink) = &mut shrink {
                    shrink.revoke_blocks(entry, removed_blocks.end, &fence);
                }
            }
            (_, Some(mut reservation)) => {
                let lsn = reservation.append(&Record::TruncateFork {
                    relation,
                    fork,
                    block_count,
                });
                entry.base_lsn.fetch_max(lsn.0, SeqCst);
                // S9: the files still have the truncated pages.
                entry.has_retained_files.store(0, SeqCst);
                // L2: after a later extension, these blocks are zeros.
                if !is_mutated(Mutation::SkipTruncateInvalidation) {
                    (self.node.page_cache)
                        .invalidate_blocks(ForkId { relation, fork }, removed_blocks.clone());
                }
            }
            (_, None) => {
                let shrink = shrink.as_mut().expect("an unlogged relation is staged");
                shrink.revoke_blocks(entry, block_count, &fence);
                if let Some(size) = truncated_size.as_deref_mut() {
                    *size = Some(block_count.min(size.unwrap_or(u32::MAX)));
                }
            }
        }
        if !removed_blocks.is_empty() {
            entry.set_size(fork, Some(block_count));
        }
        drop((change, fence, truncated_size));
        if let Some(shrink) = shrink {
            shrink.free_disk_space();
        }
        Ok(())
    }

    pub(super) fn grant_blocks(
        &self,
        caller: Caller<'_>,
        relation: RelationId,
        fork: Fork,
        block_count: u32,
    ) -> Result<()> {
        let try_grant = |registry: &mut Registry, file_systems: &[FileSystem]| {
            match self.node.find_live(relation)? {
                (_, Persistence::Permanent) => {
                    Err(Error::BuildSealed(self.node.get_build_id(relation)))
                }
                // The truncation would cut off pages written to the granted blocks.
                _ if registry.space.is_shrinking(relation) => Ok(None),
                (index, _) => {
                    let entry = self.node.catalog.get_entry(index);
                    (registry.space)
                        .grant_blocks(&self.node, entry, fork, block_count, file_systems)
                        .map(Some)
                }
            }
        };
        loop {
            match self.claim_space(caller, try_grant)? {
                Some(GrantOutcome::Granted) => return Ok(()),
                Some(GrantOutcome::HeldBy(other_fork)) => {
                    self.truncate_fork(caller, relation, other_fork, u32::MAX)?
                }
                None => {
                    self.registry_changed.wait_while_for(
                        &mut self.registry.lock(),
                        |registry| registry.space.is_shrinking(relation),
                        WAIT_SLICE,
                    );
                }
            }
            caller.check_wait()?;
        }
    }

    /// Runs `claim` with the disks' free bytes. If it lacks space that a deletion is about to
    /// free, or that the page cache can give up, it runs again.
    pub(super) fn claim_space<T>(
        &self,
        caller: Caller<'_>,
        mut claim: impl FnMut(&mut Registry, &[FileSystem]) -> Result<T>,
    ) -> Result<T> {
        // The measurement lists the directories, so it is left out unless it decides the result.
        let mut needs_occupied_bytes = false;
        let mut cache_demand = None;
        loop {
            // Read before the free space, which includes whatever the cache frees in between.
            let cache_bytes = self.node.page_cache.get_used_bytes();
            let deletion_count = self.node.header.deletion_count.load(SeqCst);
            let file_systems = self
                .directories
                .measure_file_systems(needs_occupied_bytes)?;
            let mut registry = self.registry.lock();
            let result = claim(&mut registry, &file_systems);
            if !needs_occupied_bytes && matches!(result, Err(Error::StagingFull { .. })) {
                needs_occupied_bytes = true;
                continue;
            }
            if let Err(Error::StagingFull {
                requested_bytes,
                available_bytes,
            }) = result
                && let Some(max_bytes) = cache_bytes.checked_sub(requested_bytes - available_bytes)
            {
                drop(registry);
                (cache_demand.get_or_insert_with(|| CacheDemand::new(self)))
                    .await_shrink(max_bytes);
                caller.check_wait()?;
                continue;
            }
            let lacks_space = matches!(
                result,
                Err(Error::QuotaExceeded { .. } | Error::StagingFull { .. })
            );
            let is_measurement_stale =
                self.node.header.deletion_count.load(SeqCst) != deletion_count;
            let expects_space =
                registry.space.has_pending_deletion() || registry.starting_cleanup_count > 0;
            if !lacks_space || !(is_measurement_stale || expects_space) {
                return result;
            }
            registry.space_waiter_count += 1;
            self.registry_changed.wait_for(&mut registry, WAIT_SLICE);
            registry.space_waiter_count -= 1;
            drop(registry);
            caller.check_wait()?;
        }
    }

    /// Waits briefly for the files of `relation` to be deleted, and returns whether they are.
    pub(super) fn await_cleanup(&self, relation: RelationId) -> bool {
        let mut registry = self.registry.lock();
        registry.space.mark_cleanup_awaited(relation);
        self.registry_changed.wait_while_for(
            &mut registry,
            |registry| registry.space.has_account(relation),
            WAIT_SLICE,
        );
        !registry.space.has_account(relation)
    }

    /// Reserves capacity for one record, if a relation with `persistence` is logged.
    fn reserve_record(
        &self,
        caller: Caller<'_>,
        persistence: Persistence,
    ) -> Result<Option<Reservation<'_>>> {
        let reserve = || self.reserve_log(LogClass::Foreground, 1, || caller.check_wait());
        (persistence == Persistence::Permanent)
            .then(reserve)
            .transpose()
    }

    fn find_built(&self, relation: RelationId) -> Result<(CatalogIndex, Persistence)> {
        match self.node.find_live(relation)? {
            (_, Persistence::Building) => Err(Error::RelationBuilding(relation)),
            found => Ok(found),
        }
    }
}
