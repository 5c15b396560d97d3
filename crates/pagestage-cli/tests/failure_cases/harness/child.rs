//! The database process: it attaches to a compute node and runs the test's commands.

use std::collections::HashMap;
use std::io::{BufRead, BufReader, Write};
use std::ops::Range;
use std::os::fd::AsFd;
use std::os::unix::net::UnixStream;

use pagestage::*;
use pagestage_buffer::{BufferPool, PageId, Snapshot};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::cluster::DATABASE;
use super::pages::{Version, identify_page, identify_pages, make_page};

pub const NODE_DIRECTORY_VARIABLE: &str = "PAGESTAGE_TEST_NODE_DIRECTORY";
pub const ENTRY_POINT: &str = "harness::child::serve_commands";

/// An operation on main forks. Unless noted, its reply is `()`.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Command {
    /// Creates relations with this many zero pages; replies `Vec<RelationId>`.
    Create(Range<u64>, RelationKind, u32),
    Drop(RelationId),
    /// Replies `Option<RelationDescriptor>`.
    Lookup(u64),
    /// Consults the persistence cache; replies `(Persistence, u32)`, the latter the block count.
    Describe(RelationId),
    /// Replies `Persistence`.
    GetCachedPersistence(RelationId),
    /// Resolves each relation, and writes block 0 of those with a version through the pool;
    /// replies `Vec<Persistence>`.
    Sweep(Vec<(RelationId, Option<Version>)>),
    /// Begins a build that may replace a live relation; replies `RelationId`.
    Begin(u64),
    Join(RelationId),
    Leave,
    /// Replies `BuildReport`.
    Finish(RelationId),
    Abort(RelationId),
    /// Adds this many pages through the pool, one at a time.
    Append(RelationId, u32, Version),
    /// Grows the relation to this many pages.
    Extend(RelationId, u32),
    /// Adds this many zero pages; replies `BlockNumber`, the first of them.
    Allocate(RelationId, u32),
    Truncate(RelationId, u32),
    /// Dirties pages in the pool.
    Write(RelationId, Range<u32>, Version),
    /// Replaces each page in the pool with its next version.
    Increment(RelationId, Range<u32>),
    /// Writes past the pool, like an eviction that the host's flush does not wait for.
    WriteDirect(RelationId, u32, Version),
    /// Rewrites the blocks in turn, past the pool, for as long as the relation is building.
    /// Each starts at version 1; replies their last `Vec<Version>`.
    WriteWhileBuilding(RelationId, Range<u32>),
    /// Writes back and removes every page of the node's database from the pool.
    EvictAll,
    /// Reads every page through the pool; replies `Vec<Version>`.
    Read(RelationId),
    /// Like `Read`, for the latest relation with this number in the first node's database.
    ReadRemote(u64),
    FlushLog,
    /// Replies `bool`: whether the log has capacity for one page.
    HasLogSpace,
    /// Replies `Statistics`.
    GetStatistics,
}

#[test]
#[ignore = "the entry point of the child processes that the other tests start"]
fn serve_commands() {
    let Some(node_directory) = std::env::var_os(NODE_DIRECTORY_VARIABLE) else {
        return;
    };
    let socket = UnixStream::from(std::io::stdin().as_fd().try_clone_to_owned().unwrap());
    let attachment = pagestage_compute::attach(node_directory).unwrap();
    let mut session = Session {
        pool: attachment.pool(),
        builds: HashMap::new(),
        worker: None,
    };
    for line in BufReader::new(&socket).lines() {
        let reply = session.run_command(serde_json::from_str(&line.unwrap()).unwrap());
        (&socket)
            .write_all(format!("{}\n", json!(reply)).as_bytes())
            .unwrap();
    }
}

struct Session<'a> {
    pool: &'a BufferPool,
    builds: HashMap<RelationId, Build>,
    worker: Option<BuildWorker>,
}

fn get_page_id(relation: RelationId, block: u32) -> PageId {
    PageId::new(relation, Fork::MAIN, BlockNumber(block))
}

impl Session<'_> {
    fn run_command(&mut self, command: Command) -> Result<Value> {
        let (pool, storage) = (self.pool, self.pool.storage());
        Ok(match command {
            Command::Create(numbers, kind, block_count) => {
                json!(self.create_relations(numbers, kind, block_count)?)
            }
            Command::Drop(relation) => json!(pool.drop_relation(relation)?),
            Command::Lookup(number) => json!(storage.lookup_relation(RelationNumber(number))?),
            Command::Describe(relation) => {
                json!((
                    storage.get_persistence(relation)?,
                    storage.get_block_count(relation, Fork::MAIN)?
                ))
            }
            Command::GetCachedPersistence(relation) => {
                json!(storage.get_cached_persistence(relation))
            }
            Command::Sweep(relations) => json!(self.sweep_relations(relations)?),
            Command::Begin(number) => {
                let options = BuildOptions {
                    replace: true,
                    ..BuildOptions::default()
                };
                let build = storage.begin_build(RelationNumber(number), options)?;
                json!(
                    self.builds
                        .entry(build.relation())
                        .or_insert(build)
                        .relation()
                )
            }
            Command::Join(RelationId { generation, .. }) => {
                self.worker = Some(storage.join_build(BuildId {
                    database: DATABASE,
                    generation,
                })?);
                Value::Null
            }
            Command::Leave => json!(self.worker.take().unwrap().leave()?),
            Command::Finish(relation) => {
                json!(pool.finish_build(self.builds.remove(&relation).unwrap())?)
            }
            Command::Abort(relation) => {
                json!(pool.abort_build(self.builds.remove(&relation).unwrap())?)
            }
            Command::Append(relation, page_count, version) => {
                json!((0..page_count).try_for_each(|_| {
                    self.write_page(
                        relation,
                        storage.allocate_blocks(relation, Fork::MAIN, 1)?.0,
                        version,
                    )
                })?)
            }
            Command::Extend(relation, block_count) => {
                json!(storage.zero_extend(relation, Fork::MAIN, block_count)?)
            }
            Command::Allocate(relation, block_count) => {
                json!(storage.allocate_blocks(relation, Fork::MAIN, block_count)?)
            }
            Command::Truncate(relation, block_count) => {
                json!(pool.truncate_fork(relation, Fork::MAIN, block_count)?)
            }
            Command::Write(relation, mut blocks, version) => {
                json!(blocks.try_for_each(|block| self.write_page(relation, block, version))?)
            }
            Command::Increment(relation, mut blocks) => {
                json!(blocks.try_for_each(|block| self.increment_page(relation, block))?)
            }
            Command::WriteDirect(relation, block, version) => {
                json!(self.write_direct(relation, block, version)?)
            }
            Command::WriteWhileBuilding(relation, blocks) => {
                json!(self.write_while_building(relation, blocks)?)
            }
            Command::EvictAll => json!(pool.evict_pages(|_| true)?),
            Command::Read(relation) => json!(self.read_relation(relation)?),
            Command::ReadRemote(number) => {
                json!(self.read_remote_relation(RelationNumber(number))?)
            }
            Command::FlushLog => json!(storage.flush_log().map(drop)?),
            Command::HasLogSpace => json!(storage.has_log_space(1)?),
            Command::GetStatistics => json!(storage.get_statistics()),
        })
    }

    fn create_relations(
        &self,
        numbers: Range<u64>,
        kind: RelationKind,
        block_count: u32,
    ) -> Result<Vec<RelationId>> {
        let create_relation = |number| {
            let relation = self.pool.storage().create(RelationNumber(number), kind)?;
            self.pool
                .storage()
                .zero_extend(relation, Fork::MAIN, block_count)?;
            Ok(relation)
        };
        numbers.map(create_relation).collect()
    }

    fn sweep_relations(
        &self,
        relations: Vec<(RelationId, Option<Version>)>,
    ) -> Result<Vec<Persistence>> {
        let visit_relation = |(relation, version)| {
            if let Some(version) = version {
                self.write_page(relation, 0, version)?;
            }
            self.pool.storage().get_persistence(relation)
        };
        relations.into_iter().map(visit_relation).collect()
    }

    fn write_page(&self, relation: RelationId, block: u32, version: Version) -> Result<()> {
        self.pool.write_page(
            get_page_id(relation, block),
            &make_page(relation.number, block, version),
        )
    }

    fn increment_page(&self, relation: RelationId, block: u32) -> Result<()> {
        self.pool.modify_page(get_page_id(relation, block), |page| {
            let version = identify_page(relation.number, block, page);
            *page = make_page(relation.number, block, version.saturating_add(1));
        })
    }

    fn write_direct(&self, relation: RelationId, block: u32, version: Version) -> Result<()> {
        let page = make_page(relation.number, block, version);
        self.pool
            .storage()
            .write(relation, Fork::MAIN, BlockNumber(block), &[&page])
    }

    fn write_while_building(
        &self,
        relation: RelationId,
        blocks: Range<u32>,
    ) -> Result<Vec<Version>> {
        let mut versions = vec![1; blocks.len()];
        // It stops at once, because later logged writes would hide a lost late write.
        for (index, block) in blocks.enumerate().cycle() {
            if self.pool.storage().get_persistence(relation)? != Persistence::Building {
                break;
            }
            versions[index] += 1;
            self.write_direct(relation, block, versions[index])?;
        }
        Ok(versions)
    }

    fn read_relation(&self, relation: RelationId) -> Result<Vec<Version>> {
        let block_count = self.pool.storage().get_block_count(relation, Fork::MAIN)?;
        let mut pages = vec![[0; PAGE_SIZE]; block_count as usize];
        self.pool.read_pages(get_page_id(relation, 0), &mut pages)?;
        Ok(identify_pages(relation.number, &pages))
    }

    fn read_remote_relation(&self, number: RelationNumber) -> Result<Vec<Version>> {
        let (lsn, info) =
            self.pool
                .storage()
                .lookup_remote_relation(DATABASE, number, ReadPoint::Latest)?;
        let info = info.expect("the relation exists");
        let mut pages = vec![[0; PAGE_SIZE]; info.fork_sizes[0].unwrap() as usize];
        let snapshot = Snapshot {
            database: DATABASE,
            lsn,
        };
        self.pool
            .read_remote_pages(snapshot, get_page_id(info.relation, 0), &mut pages)?;
        Ok(identify_pages(number, &pages))
    }
}
