//! Refuses work for which the store has no space, before it enters the node's log (Q3, Q4).

use std::sync::atomic::Ordering::SeqCst;

use pagestage_proto::{PAGE_SIZE, SpaceDemand, SpaceGrant, SpaceState};

use super::{Attachment, StorageManager};
use crate::node::{Node, WAIT_SLICE};
use crate::{Error, Result};

impl Node {
    /// Replaces the previous grant. The caller notifies `lifecycle_changed`.
    pub(crate) fn set_space_grant(&self, grant: SpaceGrant) {
        let header = &self.header;
        header.space_state.store(grant.state as u32, SeqCst);
        (header.remaining_quota_bytes).store(grant.remaining_quota_bytes, SeqCst);
        let page_count = grant.granted_bytes.div_ceil(PAGE_SIZE as u64);
        header.granted_page_count.store(page_count, SeqCst);
    }

    fn get_space_state(&self) -> SpaceState {
        SpaceState::ALL[self.header.space_state.load(SeqCst) as usize]
    }

    /// Returns whether the grant had a page left. It then covers all of `page_count`.
    fn try_spend_grant(&self, page_count: u64) -> bool {
        let subtract_pages =
            |granted: u64| (granted > 0).then(|| granted.saturating_sub(page_count));
        page_count == 0
            || (self
                .header
                .granted_page_count
                .fetch_update(SeqCst, SeqCst, subtract_pages))
            .is_ok()
    }

    /// Returns false if the caller must wait for the next grant.
    pub(crate) fn try_acquire_space(&self, demand: SpaceDemand, page_count: u64) -> Result<bool> {
        match self.get_space_state() {
            state if state.admits_demand(demand) => Ok(self.try_spend_grant(page_count)),
            SpaceState::OverQuota => Err(Error::DatabaseQuotaExceeded),
            _ => Err(pagestage_proto::StoreError::StoreFull.into()),
        }
    }

    fn get_remaining_quota_bytes(&self) -> u64 {
        // The first grant precedes the first lease.
        match self.header.read_lease_end_ms.load(SeqCst) {
            0 => u64::MAX,
            _ => self.header.remaining_quota_bytes.load(SeqCst),
        }
    }

    /// Precedes the publish of `page_count` pages (Q5).
    pub(crate) fn check_database_quota(&self, page_count: u64) -> Result<()> {
        match page_count * PAGE_SIZE as u64 > self.get_remaining_quota_bytes() {
            true => Err(Error::DatabaseQuotaExceeded),
            false => Ok(()),
        }
    }
}

impl Attachment {
    /// Like [`Node::try_acquire_space`], and true if the host has that duty.
    pub(super) fn try_acquire_growth(&self, page_count: u64) -> Result<bool> {
        Ok(self.node.config.host_reservation.is_some()
            || (self.node).try_acquire_space(SpaceDemand::Growth, page_count)?)
    }

    /// An eviction cannot fail, so without a host's reservation it waits instead. It has no LSN yet,
    /// and so delays no drop.
    pub(super) fn try_acquire_write(&self, page_count: usize) -> bool {
        self.node.config.host_reservation.is_some() || self.node.try_spend_grant(page_count as u64)
    }

    /// Returns after the next heartbeat at the latest.
    pub(super) fn wait_for_grant(&self) -> Result<()> {
        let header = &self.node.header;
        let has_grant = || header.granted_page_count.load(SeqCst) > 0;
        match header.lifecycle_changed.wait_until(WAIT_SLICE, has_grant) {
            true => Ok(()),
            false => self.check_wait(),
        }
    }
}

impl StorageManager {
    /// Returns the state of the store's space at the last heartbeat.
    pub fn get_space_state(&self) -> SpaceState {
        self.inner.node.get_space_state()
    }

    /// Returns the bytes that the database's quota left at the last heartbeat, or `u64::MAX` without a quota.
    pub fn get_remaining_quota_bytes(&self) -> u64 {
        self.inner.node.get_remaining_quota_bytes()
    }

    /// Admits work that adds or changes `page_count` pages, or fails if the store has no space for
    /// `demand`. Close to a limit it can wait for the next heartbeat, unless `page_count` is 0.
    ///
    /// A host with a [`crate::NodeConfig::host_reservation`] must call it while its work can still fail.
    pub fn acquire_space(&self, demand: SpaceDemand, page_count: u64) -> Result<()> {
        while !self.inner.node.try_acquire_space(demand, page_count)? {
            self.inner.wait_for_grant()?;
        }
        Ok(())
    }
}
