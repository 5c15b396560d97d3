//! Page reads and writes that keep the model up to date and are checked against it.

use std::ops::RangeInclusive;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};

use pagestage::Result;
use pagestage_buffer::{BufferPool, PageId};
use pagestage_proto::{BlockNumber, DatabaseId, Fork, PAGE_SIZE, Page, ReadPoint, RelationId};
use pagestage_shmem::shared_struct;

use super::{Model, Promise};
use crate::content::{PageGenerator, PageKey};

shared_struct! {
    /// The versions of one page. They differ while a write is in progress.
    #[derive(Default)]
    pub struct PageVersions {
        /// The newest version that a reader can see.
        started: AtomicU32,
        /// The oldest version that a new read can return.
        completed: AtomicU32,
        /// The oldest version that the store can return at its latest LSN.
        durable: AtomicU32,
        /// For an index page, the version at the commit LSN.
        committed: AtomicU32,
    }
}

impl PageVersions {
    /// Returns the version of the last completed write.
    pub fn get_completed(&self) -> u32 {
        self.completed.load(SeqCst)
    }

    /// Returns the version of the last started write.
    pub fn get_started(&self) -> u32 {
        self.started.load(SeqCst)
    }

    /// Returns the version of the last write that was acknowledged as durable.
    pub fn get_durable(&self) -> u32 {
        self.durable.load(SeqCst)
    }

    /// Returns the version at the build's commit LSN.
    pub fn get_committed(&self) -> u32 {
        self.committed.load(Relaxed)
    }

    /// Sets all versions. No other process may be using the page.
    pub(super) fn reset(&self, version: u32) {
        for field in [
            &self.started,
            &self.completed,
            &self.durable,
            &self.committed,
        ] {
            field.store(version, Relaxed);
        }
    }
}

/// The main fork of one relation generation, with the expected contents of its pages.
#[derive(Clone, Copy)]
pub struct TrackedRelation<'a> {
    pub(super) model: &'a Model,
    pub database: DatabaseId,
    pub id: RelationId,
    pub(super) seed: u64,
    pub(super) generator: &'a PageGenerator,
    /// One element per block of the complete relation.
    pub versions: &'a [PageVersions],
}

impl TrackedRelation<'_> {
    pub fn get_page_count(&self) -> u32 {
        self.versions.len() as u32
    }

    pub fn get_page_id(&self, block: u32) -> PageId {
        PageId::new(self.id, Fork::MAIN, BlockNumber(block))
    }

    fn get_page_key(&self, block: u32, version: u32) -> PageKey {
        PageKey {
            seed: self.seed,
            block: BlockNumber(block),
            version,
        }
    }

    /// Records a violation of `promise` unless `page` is `block` at one of `versions`.
    pub fn check_page(
        &self,
        promise: Promise,
        block: u32,
        versions: RangeInclusive<u32>,
        page: &Page,
    ) {
        let version = PageKey::decode(page)
            .version
            .clamp(*versions.start(), *versions.end());
        if let Err(mismatch) = self
            .generator
            .check_page(self.get_page_key(block, version), page)
        {
            self.record_violation(promise, mismatch);
        }
    }

    pub fn record_violation(&self, promise: Promise, detail: impl std::fmt::Display) {
        let Self { database, id, .. } = self;
        self.model.record_violation(
            promise,
            format_args!("database {database}, relation {id}: {detail}"),
        );
    }

    /// Reads consecutive pages, and checks that each is a version that was current during the call.
    pub fn read_pages(
        &self,
        pool: &BufferPool,
        first_block: u32,
        pages: &mut [Page],
    ) -> Result<()> {
        let versions = &self.versions[first_block as usize..][..pages.len()];
        let oldest_versions: Vec<u32> = versions.iter().map(PageVersions::get_completed).collect();
        pool.read_pages(self.get_page_id(first_block), pages)?;
        for (offset, page) in pages.iter().enumerate() {
            let valid_versions = oldest_versions[offset]..=versions[offset].get_started();
            self.check_page(
                Promise::P5,
                first_block + offset as u32,
                valid_versions,
                page,
            );
        }
        Ok(())
    }

    /// Reads a page from the store at "latest", and checks that it has every acknowledged write.
    pub fn read_latest_page(&self, pool: &BufferPool, block: u32, page: &mut Page) -> Result<()> {
        let versions = &self.versions[block as usize];
        let durable_version = versions.get_durable();
        pool.storage().read_remote(
            self.database,
            self.id,
            Fork::MAIN,
            BlockNumber(block),
            ReadPoint::Latest,
            &mut [&mut *page],
        )?;
        self.check_page(
            Promise::P5,
            block,
            durable_version..=versions.get_started(),
            page,
        );
        Ok(())
    }

    /// Checks the page and replaces it with its next version, under the buffer lock.
    pub fn update_page(&self, pool: &BufferPool, block: u32) -> Result<()> {
        let versions = &self.versions[block as usize];
        let new_version = pool.modify_page(self.get_page_id(block), |page| {
            let old_version = versions.started.fetch_add(1, SeqCst);
            self.check_page(Promise::P5, block, old_version..=old_version, page);
            self.generator
                .fill_page(self.get_page_key(block, old_version + 1), page);
            old_version + 1
        })?;
        versions.completed.fetch_max(new_version, SeqCst);
        Ok(())
    }

    /// Like [`Self::update_page`], but also logs the page and waits until the log is durable.
    pub fn update_page_durably(&self, pool: &BufferPool, block: u32) -> Result<()> {
        let versions = &self.versions[block as usize];
        self.update_page(pool, block)?;
        let flushed_version = versions.get_completed();
        pool.flush_page(self.get_page_id(block))?;
        pool.storage().flush_log()?;
        versions.durable.fetch_max(flushed_version, SeqCst);
        Ok(())
    }

    /// Writes version 1 of a page that no other process is writing.
    pub fn initialize_page(&self, pool: &BufferPool, block: u32) -> Result<()> {
        let versions = &self.versions[block as usize];
        let mut page = [0; PAGE_SIZE];
        self.generator
            .fill_page(self.get_page_key(block, 1), &mut page);
        versions.started.store(1, SeqCst);
        pool.write_page(self.get_page_id(block), &page)?;
        versions.completed.store(1, SeqCst);
        Ok(())
    }

    /// Generates version 1 of consecutive pages, which the caller then writes to the storage
    /// manager before any other process uses them.
    pub fn generate_new_pages<'p>(&self, first_block: u32, pages: &'p mut [Page]) -> Vec<&'p Page> {
        for (block, page) in (first_block..).zip(&mut *pages) {
            self.generator.fill_page(self.get_page_key(block, 1), page);
            self.versions[block as usize].reset(1);
        }
        pages.iter().collect()
    }
}
