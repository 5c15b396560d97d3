//! Writes the relations of a [`Layout`] to a database, as its writer.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::{Duration, Instant};

use pagestage_client::bulk::{
    BlockRange, ImageSource, SourceError, UploadConfig, UploadError, Uploader,
};
use pagestage_client::{ClientError, LogAppender, StoreClient};
use pagestage_proto::{
    BlockNumber, BuildId, Fork, Generation, Lsn, MAX_READ_BLOCKS, Manifest, PageHash, PageImage,
    Record, RelationId, RelationNumber, StoreError, Visibility, WriterEpoch,
};
use parking_lot::Mutex;

use crate::layout::{PageLocation, RelationLayout, read_pack_pages};
use crate::names::{PackName, RANGE_BLOCKS, Series};
use crate::parallel::{map_tasks, map_with_workers};
use crate::{Error, Repository, Result};

/// A smaller relation goes through the log, which takes fewer syncs and round trips.
const MIN_BUILD_PAGES: u64 = 128;

/// Each has the threads of one publish.
const CONCURRENT_BUILD_COUNT: usize = 4;

/// A pack with fewer pages of one range is not worth a request of that range. Its pages follow through the
/// log, so that scattered updates cost one request for each pack, and not for each page.
const MIN_GROUP_PAGES: usize = 8;

const MAX_IN_FLIGHT_BYTES: usize = 32 << 20;
const MAX_PREPARE_ATTEMPTS: usize = 8;

/// Each relation is provisional until [`Importer::load_relations`] has all its pages.
pub struct Importer<'a> {
    repository: &'a Repository,
    series: Series,
    writer: WriterEpoch,
    client: Mutex<StoreClient>,
    appender: Mutex<LogAppender>,
    /// How long the store may refuse or ignore a record.
    timeout: Duration,
    generation_count: AtomicU32,
    /// Receives the number of pages that each step has read.
    add_progress: &'a (dyn Fn(u64) + Sync),
}

/// A relation of the destination, with its contents.
type Task<'a> = (RelationId, &'a RelationLayout);

impl<'a> Importer<'a> {
    pub fn new(
        (repository, series): (&'a Repository, Series),
        client: &StoreClient,
        (writer, last_lsn): (WriterEpoch, Lsn),
        timeout: Duration,
        add_progress: &'a (dyn Fn(u64) + Sync),
    ) -> Self {
        Self {
            repository,
            series,
            writer,
            client: Mutex::new(client.clone()),
            appender: Mutex::new(LogAppender::new(client, writer, last_lsn)),
            timeout,
            generation_count: AtomicU32::new(0),
            add_progress,
        }
    }

    pub fn allocate_relation(&self, number: RelationNumber) -> RelationId {
        let generation = Generation::new(
            self.writer.epoch,
            self.generation_count.fetch_add(1, Relaxed) + 1,
        );
        RelationId { number, generation }
    }

    /// Appends `records`, and waits until the log is durable.
    pub fn append_durably(&self, records: Vec<Record>) -> Result<()> {
        self.append_records(records, 0)
    }

    fn append_records(&self, records: Vec<Record>, max_in_flight_bytes: usize) -> Result<()> {
        let mut appender = self.appender.lock();
        appender.submit_records(records);
        let (mut durable_lsn, mut progress_time) = (appender.get_durable_lsn(), Instant::now());
        while appender.get_in_flight_bytes() > max_in_flight_bytes {
            let lsn = appender.wait_for_progress(self.timeout, None)?;
            if lsn > durable_lsn {
                (durable_lsn, progress_time) = (lsn, Instant::now());
            } else if progress_time.elapsed() >= self.timeout {
                return Err(match appender.is_store_full() {
                    true => Error::StoreFull(self.writer.database),
                    false => ClientError::Timeout {
                        timeout: self.timeout,
                        last_error: None,
                    }
                    .into(),
                });
            }
        }
        Ok(())
    }

    /// Returns once the relations are durable.
    pub fn load_relations(&self, relations: &[(&RelationId, &RelationLayout)]) -> Result<()> {
        let tasks = Vec::from_iter(
            relations
                .iter()
                .map(|&(id, layout)| (self.allocate_relation(id.number), layout)),
        );
        let (large, small): (Vec<Task<'_>>, Vec<_>) = tasks
            .iter()
            .partition(|(_, layout)| layout.count_pages() >= MIN_BUILD_PAGES);
        map_tasks(&small, |&task| self.log_relation(task))?;
        map_with_workers(&mut [(); CONCURRENT_BUILD_COUNT], &large, |(), &task| {
            self.build_relation(task)
        })?;
        pagestage_fault::hit("backup.restore.built");
        self.log_scattered_pages(&tasks)?;
        let public = tasks
            .iter()
            .filter(|(_, layout)| layout.visibility == Visibility::Public);
        self.append_durably(
            public
                .map(|&(relation, _)| Record::ExposeRelation { relation })
                .collect(),
        )
    }

    fn read_blocks(
        &self,
        layout: &RelationLayout,
        fork: Fork,
        blocks: Range<u32>,
    ) -> Result<Vec<PageImage>> {
        let fork = layout.forks[usize::from(fork.0)]
            .as_ref()
            .expect("the caller has listed the fork");
        let images = fork.read_blocks(self.repository, self.series, blocks, MIN_GROUP_PAGES)?;
        (self.add_progress)(images.len() as u64);
        Ok(images)
    }

    fn log_relation(&self, (relation, layout): Task<'_>) -> Result<()> {
        let visibility = Visibility::Provisional;
        let mut records = vec![Record::CreateRelation {
            relation,
            visibility,
        }];
        for (fork, fork_layout) in layout.iter_forks() {
            let block_count = fork_layout.block_count;
            records.push(Record::ExtendFork {
                relation,
                fork,
                block_count,
            });
            let pages = (0..).zip(self.read_blocks(layout, fork, 0..block_count)?);
            let pages = pages.filter(|(_, image)| image.hash != PageHash::ZERO_PAGE);
            pages
                .for_each(|(block, image)| add_write(&mut records, (relation, fork, block), image));
        }
        self.append_records(records, MAX_IN_FLIGHT_BYTES)
    }

    fn build_relation(&self, (relation, layout): Task<'_>) -> Result<()> {
        let (database, fork_sizes) = (self.writer.database, layout.get_fork_sizes());
        let build = BuildId {
            database,
            generation: relation.generation,
        };
        self.append_durably(vec![Record::BeginBuild { relation }])?;
        let mut client = self.client.lock().clone();
        let config = UploadConfig {
            extent_page_count: RANGE_BLOCKS,
            store_full_timeout: self.timeout,
            ..UploadConfig::default()
        };
        let mut uploader = Uploader::new(client.clone(), &config, build, Arc::default());
        let mut ranges: Vec<BlockRange> = layout
            .iter_forks()
            .map(|(fork, layout)| (fork, 0..layout.block_count))
            .collect();
        for attempt in 1.. {
            match uploader.upload_images(
                &ranges,
                &BuildSource {
                    importer: self,
                    layout,
                },
            ) {
                Err(UploadError::StoreFull(_)) => return Err(Error::StoreFull(database)),
                result => result?,
            }
            let extents = uploader.get_extents();
            let digest = extents.iter().map(|extent| extent.digest).sum();
            let unreachable_nodes = match client.prepare_build(
                build,
                Manifest {
                    fork_sizes,
                    extents,
                    digest,
                },
            ) {
                Ok(()) => {
                    let (replaces, visibility) = (None, Visibility::Provisional);
                    let commit = Record::CommitBuild {
                        relation,
                        fork_sizes,
                        digest,
                        replaces,
                        visibility,
                    };
                    return self.append_records(vec![commit], MAX_IN_FLIGHT_BYTES);
                }
                Err(error) if attempt == MAX_PREPARE_ATTEMPTS => return Err(error.into()),
                Err(ClientError::Store(StoreError::HoldersUnreachable { nodes, .. })) => nodes,
                Err(ClientError::Store(StoreError::BuildIncomplete { .. })) => Vec::new(),
                Err(error) => return Err(error.into()),
            };
            ranges = uploader.find_lost_ranges(&unreachable_nodes);
        }
        unreachable!("the last attempt returns")
    }

    /// Writes the pages that [`Self::read_blocks`] has omitted.
    fn log_scattered_pages(&self, tasks: &[Task<'_>]) -> Result<()> {
        let mut packs: BTreeMap<PackName, (Vec<_>, Vec<PageLocation>)> = BTreeMap::new();
        for &(relation, layout) in tasks {
            for (fork, layout) in layout.iter_forks() {
                let starts = (0..layout.block_count).step_by(RANGE_BLOCKS as usize);
                let groups = starts.flat_map(|start| {
                    layout.group_logged_pages(start..start.saturating_add(RANGE_BLOCKS))
                });
                for (block, location) in groups
                    .filter(|group| group.len() < MIN_GROUP_PAGES)
                    .flatten()
                {
                    packs
                        .entry(location.pack)
                        .or_default()
                        .extend([((relation, fork, block), location)]);
                }
            }
        }
        map_tasks(
            &Vec::from_iter(packs.into_values()),
            |(pages, locations)| {
                let mut records = Vec::new();
                for (page, image) in
                    pages
                        .iter()
                        .zip(read_pack_pages(self.repository, self.series, locations)?)
                {
                    add_write(&mut records, *page, image);
                }
                self.append_records(records, MAX_IN_FLIGHT_BYTES)
            },
        )
        .map(drop)
    }
}

/// Adds `image` to the last record if it continues that record's pages.
fn add_write(records: &mut Vec<Record>, page: (RelationId, Fork, u32), image: PageImage) {
    if let Some(Record::WritePages {
        relation,
        fork,
        first_block,
        images,
    }) = records.last_mut()
        && page == (*relation, *fork, first_block.0 + images.len() as u32)
        && images.len() < MAX_READ_BLOCKS as usize
    {
        return images.push(image);
    }
    let (relation, fork, block) = page;
    records.push(Record::WritePages {
        relation,
        fork,
        first_block: BlockNumber(block),
        images: vec![image],
    });
}

struct BuildSource<'a> {
    importer: &'a Importer<'a>,
    layout: &'a RelationLayout,
}

impl ImageSource for BuildSource<'_> {
    fn read_images(&self, fork: Fork, blocks: Range<u32>) -> Result<Vec<PageImage>, SourceError> {
        Ok(self.importer.read_blocks(self.layout, fork, blocks)?)
    }
}
