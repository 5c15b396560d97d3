//! Connects the indexes to pagestage. This file is all that an engine needs to embed it.

use anyhow::{Context, Result};
use pagestage::{
    BlockNumber, BuildOptions, BuildReport, DatabaseId, Error, Fork, PAGE_SIZE, Page, ReadPoint,
    RelationId, RelationNumber,
};
use pagestage_buffer::{BufferPool, PageId, Snapshot};

use crate::page::{ReadPages, WritePages};

/// Builds relation `number` with `fill_relation`, and atomically replaces its previous generation.
///
/// Evicted pages go to local files. An error drops `build`, which aborts it and leaves the previous
/// generation untouched.
pub fn build_relation(
    pool: &BufferPool,
    number: RelationNumber,
    declared_bytes: u64,
    fill_relation: impl FnOnce(&mut LocalRelation<'_>) -> Result<()>,
) -> Result<BuildReport> {
    let options = BuildOptions {
        declared_bytes,
        replace: true,
        ..BuildOptions::default()
    };
    let build = pool.storage().begin_build(number, options)?;
    fill_relation(&mut LocalRelation {
        pool,
        relation: build.relation(),
    })?;
    Ok(pool.finish_build(build)?)
}

/// Runs `query` on the live generation of relation `number`, and repeats it if a build replaces
/// that generation meanwhile (F5).
pub fn query_relation<T>(
    pool: &BufferPool,
    number: RelationNumber,
    mut query: impl FnMut(&LocalRelation<'_>) -> Result<T>,
) -> Result<T> {
    loop {
        let descriptor = pool
            .storage()
            .lookup_relation(number)?
            .with_context(|| format!("relation {number} does not exist"))?;
        match query(&LocalRelation {
            pool,
            relation: descriptor.relation,
        }) {
            Err(error) if matches!(error.downcast_ref(), Some(Error::RelationNotFound(_))) => {}
            result => return result,
        }
    }
}

/// One generation of a relation in the node's own database.
pub struct LocalRelation<'a> {
    pool: &'a BufferPool,
    pub relation: RelationId,
}

impl ReadPages for LocalRelation<'_> {
    fn read_page<T>(&self, block: u32, read: impl FnOnce(&Page) -> T) -> Result<T> {
        let mut page = [0; PAGE_SIZE];
        self.pool
            .read_page(get_page_id(self.relation, block), &mut page)?;
        Ok(read(&page))
    }
}

impl WritePages for LocalRelation<'_> {
    fn append_page(&mut self) -> Result<u32> {
        Ok(self
            .pool
            .append_page(self.relation, Fork::MAIN, &[0; PAGE_SIZE])?
            .0)
    }

    fn modify_page<T>(&mut self, block: u32, modify: impl FnOnce(&mut Page) -> T) -> Result<T> {
        Ok(self
            .pool
            .modify_page(get_page_id(self.relation, block), modify)?)
    }
}

/// A relation of any database at one LSN.
pub struct RemoteRelation<'a> {
    pool: &'a BufferPool,
    snapshot: Snapshot,
    relation: RelationId,
}

impl<'a> RemoteRelation<'a> {
    /// Opens the latest committed state of relation `number` in `database`.
    pub fn open(
        pool: &'a BufferPool,
        database: DatabaseId,
        number: RelationNumber,
    ) -> Result<Self> {
        let (lsn, info) =
            pool.storage()
                .lookup_remote_relation(database, number, ReadPoint::Latest)?;
        let info =
            info.with_context(|| format!("relation {number} does not exist at LSN {lsn}"))?;
        Ok(Self {
            pool,
            snapshot: Snapshot { database, lsn },
            relation: info.relation,
        })
    }
}

impl ReadPages for RemoteRelation<'_> {
    fn read_page<T>(&self, block: u32, read: impl FnOnce(&Page) -> T) -> Result<T> {
        let mut page = [0; PAGE_SIZE];
        self.pool
            .read_remote_page(self.snapshot, get_page_id(self.relation, block), &mut page)?;
        Ok(read(&page))
    }
}

fn get_page_id(relation: RelationId, block: u32) -> PageId {
    PageId::new(relation, Fork::MAIN, BlockNumber(block))
}
