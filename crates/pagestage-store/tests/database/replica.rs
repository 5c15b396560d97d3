//! A replica with an in-memory stand-in for its Raft log, and constructors of records.

use std::collections::HashMap;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::rc::Rc;
use std::sync::LazyLock;
use std::time::Duration;

use bytesize::ByteSize;
use pagestage_fault::FaultController;
use pagestage_proto::extent_format::{ExtentEncoder, ExtentIndex};
use pagestage_proto::*;
use pagestage_store::PacingConfig;
use pagestage_store::database::SharedSpace;
use pagestage_store::database::{
    BuildExtents, Command, CommandResult, Database, DatabaseConfig, Reply,
};
use parking_lot::{Mutex, MutexGuard};
use tempfile::TempDir;

pub const DATABASE: DatabaseId = DatabaseId(7);
pub const WRITER: WriterId = WriterId(1);

/// Exclusive use of this process's fault directory. Every test holds one, because an armed fault
/// point affects all replicas in the process.
pub struct Environment {
    pub faults: FaultController,
    _lock: MutexGuard<'static, PathBuf>,
}

impl Environment {
    pub fn acquire() -> Rc<Self> {
        static DIRECTORY: LazyLock<Mutex<PathBuf>> = LazyLock::new(|| {
            let name = format!("database-faults-{}", std::process::id());
            let directory = Path::new(env!("CARGO_TARGET_TMPDIR")).join(name);
            pagestage_fault::set_directory(directory.clone());
            Mutex::new(directory)
        });
        let directory = DIRECTORY.lock();
        Rc::new(Self {
            faults: FaultController::new(&*directory).unwrap(),
            _lock: directory,
        })
    }
}

impl Drop for Environment {
    fn drop(&mut self) {
        std::fs::remove_dir_all(self.faults.directory()).unwrap();
    }
}

pub struct Replica {
    pub database: Database,
    pub directory: TempDir,
    pub environment: Rc<Environment>,
    pub config: DatabaseConfig,
    /// Applies from the next restart.
    pub pacing: PacingConfig,
    /// The entry at index `i` is `log[i - 1]`.
    pub log: Vec<Command>,
    pub epoch: Epoch,
    generation_count: u32,
    /// What the holders have of rewrites.
    pub rewritten_extents: HashMap<ExtentId, Vec<u8>>,
}

impl Replica {
    /// Returns a replica with an attached writer.
    pub fn new() -> Self {
        let mut replica = Self::new_empty(Environment::acquire());
        replica.attach_writer();
        replica
    }

    /// Returns another replica of the same database, which has applied nothing.
    pub fn create_peer(&self) -> Self {
        Self {
            log: self.log.clone(),
            epoch: self.epoch,
            generation_count: self.generation_count,
            rewritten_extents: self.rewritten_extents.clone(),
            ..Self::new_empty(self.environment.clone())
        }
    }

    fn new_empty(environment: Rc<Environment>) -> Self {
        let directory = TempDir::new_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
        let config = DatabaseConfig {
            image_file_size: ByteSize::kib(64),
            checkpoint_interval: Duration::MAX,
            extent_page_count: 2,
            ..DatabaseConfig::default()
        };
        let database =
            Database::open(directory.path(), DATABASE, &config, Default::default()).unwrap();
        Self {
            database,
            directory,
            environment,
            config,
            pacing: PacingConfig::default(),
            log: Vec::new(),
            epoch: Epoch(0),
            generation_count: 0,
            rewritten_extents: HashMap::new(),
        }
    }

    /// Closes the replica, discards its unsynced writes, reopens it and replays the log.
    pub fn restart_after_power_loss(self) -> Self {
        let durable_index = self.database.get_durable_index();
        drop(self.database);
        let (faults, loss) = (
            self.environment.faults.directory(),
            pagestage_fault::PowerLoss::DiscardAll,
        );
        pagestage_fault::discard_unsynced_writes(faults, self.directory.path(), loss).unwrap();
        let database = Database::open(
            self.directory.path(),
            DATABASE,
            &self.config,
            SharedSpace::new(0, self.pacing).into(),
        )
        .unwrap();
        assert!(database.get_applied_index() >= durable_index);
        let replica = Self { database, ..self };
        replica.replay_log();
        replica
    }

    /// Returns a new replica that was installed from a snapshot of this one.
    pub fn copy_by_snapshot(&self) -> Self {
        let peer = self.create_peer();
        let index = peer
            .database
            .install_snapshot(self.encode_snapshot().as_slice())
            .unwrap();
        assert_eq!(
            (index, peer.database.get_durable_index()),
            (self.log.len() as u64, index)
        );
        peer
    }

    pub fn encode_snapshot(&self) -> Vec<u8> {
        let mut stream = Vec::new();
        self.database
            .export_snapshot()
            .write_to(&mut stream)
            .unwrap();
        stream
    }

    pub fn replay_log(&self) {
        for (index, command) in (1..)
            .zip(&self.log)
            .skip(self.database.get_applied_index() as usize)
        {
            let _result = self.database.apply(1, index, command.clone()).unwrap();
        }
    }

    pub fn apply_command(&mut self, command: Command) -> CommandResult {
        self.log.push(command.clone());
        self.database
            .apply(1, self.log.len() as u64, command)
            .unwrap()
    }

    pub fn attach_writer(&mut self) {
        let command = Command::Attach {
            writer: WRITER,
            token: self.epoch.0.into(),
            expected_epoch: self.epoch,
            conditions: Default::default(),
        };
        self.epoch.0 += 1;
        let expected = Reply::Attached {
            epoch: self.epoch,
            last_lsn: self.database.get_last_lsn(),
        };
        assert_eq!(self.apply_command(command), Ok(expected));
    }

    pub fn make_append(&self, records: impl Into<Vec<Record>>) -> AppendRequest {
        let writer = WriterEpoch {
            database: DATABASE,
            epoch: self.epoch,
            token: (self.epoch.0 - 1).into(),
        };
        AppendRequest {
            writer,
            start: self.database.get_log_end(writer).unwrap(),
            records: records.into(),
        }
    }

    /// Appends records that must be accepted, and returns the LSN of the last.
    #[track_caller]
    pub fn append_records(&mut self, records: impl Into<Vec<Record>>) -> Lsn {
        let request = self.make_append(records);
        let log_end = request.start.add_records(&request.records);
        assert_eq!(
            self.apply_command(Command::Append(request)),
            Ok(Reply::Appended(log_end))
        );
        log_end.lsn
    }

    /// Asserts that `record` is rejected, takes no LSN and ends the epoch.
    #[track_caller]
    pub fn assert_rejected(&mut self, record: Record) {
        let request = self.make_append([record]);
        let result = self.apply_command(Command::Append(request.clone()));
        let is_rejected = matches!(result, Err(StoreError::RecordRejected { lsn, .. }) if lsn == request.start.lsn.next());
        assert!(is_rejected, "{request:?} returned {result:?}");
        assert_eq!(self.database.get_last_lsn(), request.start.lsn);
        assert!(!self.database.get_writer().unwrap().is_open);
    }

    pub fn allocate_relation(&mut self, number: u64) -> RelationId {
        self.generation_count += 1;
        RelationId {
            number: RelationNumber(number),
            generation: Generation::new(self.epoch, self.generation_count),
        }
    }

    /// Creates a relation with one page per element of `fills`.
    pub fn create_relation(&mut self, number: u64, fills: &[u8]) -> RelationId {
        let relation = self.allocate_relation(number);
        let create = Record::CreateRelation {
            relation,
            visibility: Visibility::Public,
        };
        self.append_records([create, make_write(relation, 0, fills)]);
        relation
    }

    pub fn begin_build(&mut self, number: u64) -> RelationId {
        let relation = self.allocate_relation(number);
        self.append_records([Record::BeginBuild { relation }]);
        relation
    }

    pub fn prepare_build(&mut self, relation: RelationId, manifest: Manifest) -> CommandResult {
        self.apply_command(Command::Prepare {
            build: get_build_id(relation),
            manifest,
        })
    }

    pub fn advance_horizon(&mut self, lsn: Lsn) {
        self.apply_command(Command::AdvanceHorizon {
            lsn,
            outcome_limit: 1000,
        })
        .unwrap();
    }

    /// Begins the rewrite that is due first, stores its extents, and returns its end command.
    pub fn begin_rewrite(&mut self) -> Option<Command> {
        let plan = self.database.iter_rewrite_plans().next()?;
        self.log.push(plan.to_begin_command());
        let result = (self.database).apply(1, self.log.len() as u64, plan.to_begin_command());
        let Ok(Ok(Reply::RewriteBegun(build))) = result else {
            panic!("the begin command returned {result:?}");
        };
        let (mut encoder, mut extents) = (ExtentEncoder::new(Codec::Zstd), Vec::new());
        for index in 0..plan.count_ranges() {
            let fetch_extent = |extent: &_| Ok(self.fetch_extent(extent));
            let (header, bytes) =
                (plan.encode_range(build, index, &mut encoder, fetch_extent)).unwrap();
            self.rewritten_extents.insert(header.id, bytes.to_vec());
            extents.push(header.to_descriptor(vec![StoreNodeId(0), StoreNodeId(1)]));
        }
        Some(plan.into_end_command(build, extents))
    }

    /// Runs rewrites until none is due, and returns the number of pages in their extents.
    pub fn rewrite_cold_pages(&mut self) -> u32 {
        let mut page_count = 0;
        while let Some(command) = self.begin_rewrite() {
            if let Command::EndRewrite { extents, .. } = &command {
                page_count += extents.iter().map(|extent| extent.block_count).sum::<u32>();
            }
            self.apply_command(command).unwrap();
        }
        self.reclaim_extents();
        page_count
    }

    /// Deletes every rewritten extent that a holder may delete.
    pub fn reclaim_extents(&mut self) {
        (self.rewritten_extents).retain(|id, _| match self.database.get_build_extents(id.build) {
            BuildExtents::Undecided => true,
            BuildExtents::Reclaimable => false,
            BuildExtents::Retained(manifest) => {
                manifest.extents.iter().any(|extent| extent.id == *id)
            }
        });
    }

    fn fetch_extent(&self, extent: &ExtentDescriptor) -> Vec<u8> {
        if extent.id.build.generation.is_rewrite() {
            return self.rewritten_extents[&extent.id].clone();
        }
        let blocks = extent.first_block.0..extent.first_block.0 + extent.block_count;
        let mut encoder = ExtentEncoder::new(Codec::Zstd);
        let mut writer = encoder.begin_extent(extent.id, extent.fork, blocks.clone());
        blocks.for_each(|_| writer.push_image(&make_image(extent.id.sequence as u8)));
        writer.finish().1.to_vec()
    }

    fn read_extent(
        &self,
        extent: &ExtentDescriptor,
        first_block: BlockNumber,
        block_count: u32,
    ) -> Vec<PageImage> {
        assert!(extent.first_block <= first_block);
        assert!(first_block.0 + block_count <= extent.first_block.0 + extent.block_count);
        if !extent.id.build.generation.is_rewrite() {
            return vec![make_image(extent.id.sequence as u8); block_count as usize];
        }
        let bytes = &self.rewritten_extents[&extent.id];
        let index = ExtentIndex::parse(bytes).unwrap();
        assert_eq!(index.header, extent.into());
        let frames = index.locate_blocks(first_block, block_count).unwrap();
        frames.to_images(&bytes[frames.bytes.clone()]).unwrap()
    }

    pub fn get_outcome(&self, relation: RelationId) -> Result<BuildOutcome, StoreError> {
        self.database
            .get_build_status(get_build_id(relation))
            .map(|status| status.outcome)
    }

    /// Returns the fill byte of each block of a fork. A built extent's pages are filled with its
    /// sequence.
    pub fn read_fork(
        &self,
        at: ReadPoint,
        relation: RelationId,
        fork: Fork,
        blocks: Range<u32>,
    ) -> Result<Vec<u8>, StoreError> {
        let (first_block, block_count) = (BlockNumber(blocks.start), blocks.len() as u32);
        let range = PageRange {
            database: DATABASE,
            relation,
            fork,
            first_block,
            block_count,
        };
        let runs = self.database.get_view(at, Duration::ZERO)?.read_pages(
            &range,
            |extent, first_block, block_count| {
                assert_eq!(extent.fork, fork);
                // Only extents with an even sequence are local, which exercises both kinds of answer.
                (extent.id.sequence.is_multiple_of(2))
                    .then(|| self.read_extent(extent, first_block, block_count))
            },
        )?;
        let mut fills = Vec::new();
        for run in runs {
            let block = BlockNumber(blocks.start + fills.len() as u32);
            let images = match run {
                PageRun::Zero => vec![PageImage::ZERO_PAGE],
                PageRun::InExtent {
                    extent,
                    block_count,
                } => self.read_extent(&extent, block, block_count),
                PageRun::Image(image) => vec![image],
            };
            for image in images {
                let image = image.decompress().unwrap();
                assert_eq!(image, make_image(image.data[0]));
                fills.push(image.data[0]);
            }
        }
        Ok(fills)
    }

    pub fn read_latest(
        &self,
        relation: RelationId,
        blocks: Range<u32>,
    ) -> Result<Vec<u8>, StoreError> {
        self.read_fork(ReadPoint::Latest, relation, Fork::MAIN, blocks)
    }

    pub fn list_image_files(&self) -> Vec<PathBuf> {
        let paths = std::fs::read_dir(self.directory.path())
            .unwrap()
            .map(|entry| entry.unwrap().path());
        paths
            .filter(|path| {
                path.extension()
                    .is_some_and(|extension| extension == "images")
            })
            .collect()
    }
}

pub fn get_build_id(relation: RelationId) -> BuildId {
    BuildId {
        database: DATABASE,
        generation: relation.generation,
    }
}

pub fn make_image(fill: u8) -> PageImage {
    PageImage::new(vec![fill; PAGE_SIZE].into())
}

pub fn compress_image(mut image: PageImage) -> PageImage {
    image.compress(&mut PageCompressor::new(Codec::Zstd));
    image
}

pub fn compute_digest(first_block: u32, fills: &[u8]) -> Digest {
    Digest::from_range(
        Fork::MAIN,
        BlockNumber(first_block),
        fills.iter().map(|fill| make_image(*fill).hash),
    )
}

pub fn make_write(relation: RelationId, first_block: u32, fills: &[u8]) -> Record {
    let images = fills.iter().copied().map(make_image).collect();
    Record::WritePages {
        relation,
        fork: Fork::MAIN,
        first_block: BlockNumber(first_block),
        images,
    }
}

pub fn make_build_page(
    relation: RelationId,
    block: u32,
    fill: u8,
    extent_fill: Option<u8>,
) -> Record {
    let extent_hash = extent_fill.map(|fill| make_image(fill).hash);
    let page = BuildPage {
        fork: Fork::MAIN,
        block: BlockNumber(block),
        image: make_image(fill),
        extent_hash,
    };
    Record::BuildPages {
        relation,
        pages: vec![page],
    }
}

/// Returns the commit record of a build whose writer wrote `fills`.
pub fn make_commit(relation: RelationId, fills: &[u8], replaces: Option<RelationId>) -> Record {
    Record::CommitBuild {
        relation,
        fork_sizes: [Some(fills.len() as u32), None, None, None],
        digest: compute_digest(0, fills),
        replaces: replaces.map(|replaced| replaced.generation),
        visibility: Visibility::Public,
    }
}

/// Returns a manifest with one extent per run of equal `fills`; the fill is its sequence.
pub fn make_manifest(relation: RelationId, fills: &[u8]) -> Manifest {
    let mut next_block = 0;
    let make_extent = |run: &[u8]| {
        let first_block = next_block;
        next_block += run.len() as u32;
        ExtentDescriptor {
            id: ExtentId {
                build: get_build_id(relation),
                sequence: run[0].into(),
            },
            fork: Fork::MAIN,
            first_block: BlockNumber(first_block),
            block_count: run.len() as u32,
            digest: compute_digest(first_block, run),
            stored_bytes: 4096,
            holders: vec![StoreNodeId(0), StoreNodeId(1)],
        }
    };
    Manifest {
        fork_sizes: [Some(fills.len() as u32), None, None, None],
        extents: fills.chunk_by(PartialEq::eq).map(make_extent).collect(),
        digest: compute_digest(0, fills),
    }
}
