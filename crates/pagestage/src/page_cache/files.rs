//! Names of cache files, and a process's bounded set of open ones.

use std::fs::{self, File, OpenOptions};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;

use pagestage_fault::check_io;
use pagestage_proto::{Fork, Generation, RelationId, RelationNumber};
use rustix::fs::OFlags;

use super::{ForkId, PageCache};
use crate::staging::file::OpenMode;
use crate::staging::file_cache::FileCache;
use crate::staging::segment::{Run, SegmentNumber, convert_to_bytes};

/// Extension of a cache file. Cleanup deletes no other file.
pub(crate) const FILE_EXTENSION: &str = "cache";

/// Returns the instance and the relation of a cache file.
pub(crate) fn parse_path(path: &Path) -> Option<(u32, RelationId)> {
    let fields = path.file_stem()?.to_str()?.split('-');
    let mut fields = fields.map(|field| field.parse::<u64>().ok());
    let instance = fields.next()??.try_into().ok()?;
    let relation = RelationId {
        number: RelationNumber(fields.next()??),
        generation: Generation(fields.next()??),
    };
    Some((instance, relation))
}

/// Returns the path of the same file in another instance.
pub(super) fn replace_instance(path: &Path, instance: u32) -> Option<PathBuf> {
    let (_, suffix) = path.file_name()?.to_str()?.split_once('-')?;
    Some(path.with_file_name(format!("{instance}-{suffix}")))
}

/// The size of a file beyond the blocks that an adoption can cover, in staged segments.
const LARGE_SEGMENT_FACTOR: u32 = 64;

impl PageCache {
    /// Splits `blocks` at file boundaries and after `max_blocks` blocks. As far as the cache's size
    /// reaches, the files are a build's segments. The others are larger, so that a table of many
    /// times that size needs few descriptors.
    #[inline]
    pub(super) fn split_blocks(
        &self,
        fork: Fork,
        mut blocks: Range<u32>,
        max_blocks: usize,
    ) -> impl Iterator<Item = Run> + use<> {
        let small_blocks = u64::from(self.segments.blocks_per_segment);
        let small_count = self.max_pages.div_ceil(small_blocks);
        std::iter::from_fn(move || {
            let start = blocks.start;
            let (first_segment, file_blocks, offset) =
                match u64::from(start).checked_sub(small_count * small_blocks) {
                    None => (0, small_blocks, start.into()),
                    Some(offset) => (
                        small_count,
                        small_blocks * u64::from(LARGE_SEGMENT_FACTOR),
                        offset,
                    ),
                };
            let remaining_count = file_blocks - offset % file_blocks;
            blocks.start += (blocks.len().min(max_blocks) as u64).min(remaining_count) as u32;
            (blocks.start > start).then(|| Run {
                fork,
                segment: SegmentNumber((first_segment + offset / file_blocks) as u32),
                blocks: start..blocks.start,
                file_offset: convert_to_bytes(offset % file_blocks),
            })
        })
    }

    /// Returns `DIRECTORY/INSTANCE-NUMBER-GENERATION-FORK-SEGMENT.cache`. The directory is the one
    /// that belongs to the staging directory of the same segment.
    pub(super) fn get_path(&self, relation: RelationId, run: &Run) -> PathBuf {
        let name = format!(
            "{}-{}-{}-{}-{}.{FILE_EXTENSION}",
            self.file_state.instance.load(SeqCst),
            relation.number.0,
            relation.generation.0,
            run.fork.0,
            run.segment.0
        );
        self.segments.get_directory(relation, run).join(name)
    }

    /// Lists the files with their relations. A file of an earlier instance has none.
    pub fn list_files(&self) -> impl Iterator<Item = (PathBuf, Option<RelationId>)> {
        let directories = self.segments.directories.iter().flat_map(fs::read_dir);
        let paths = directories.flatten().flatten().map(|entry| entry.path());
        (paths.filter(|path| path.extension() == Some(FILE_EXTENSION.as_ref()))).map(|path| {
            let is_current = |(instance, _): &_| *instance == self.file_state.instance.load(SeqCst);
            let relation = parse_path(&path)
                .filter(is_current)
                .map(|(_, relation)| relation);
            (path, relation)
        })
    }

    /// Makes every process check its handles before its next access.
    pub(super) fn announce_unlink(&self) {
        self.file_state.unlink_count.fetch_add(1, SeqCst);
    }
}

pub(super) struct OpenFiles {
    files: FileCache<(ForkId, SegmentNumber), File>,
    observed_unlink_count: u32,
}

impl OpenFiles {
    pub fn new(capacity: usize) -> Self {
        Self {
            files: FileCache::new(capacity),
            observed_unlink_count: 0,
        }
    }

    #[inline]
    pub fn get_file(
        &mut self,
        cache: &PageCache,
        fork: ForkId,
        run: &Run,
        mode: OpenMode,
    ) -> io::Result<Arc<File>> {
        self.close_unlinked_files(cache);
        self.files.get_file((fork, run.segment), || {
            check_io("manager.page_cache.open")?;
            OpenOptions::new()
                .custom_flags(OFlags::NOATIME.bits() as i32)
                .read(true)
                .write(true)
                .create(mode == OpenMode::Create)
                .mode(0o600)
                .open(cache.get_path(fork.relation, run))
        })
    }

    /// Other processes could not read what this one writes to a deleted or replaced file.
    #[inline]
    pub fn close_unlinked_files(&mut self, cache: &PageCache) {
        let unlink_count = cache.file_state.unlink_count.load(SeqCst);
        if unlink_count != self.observed_unlink_count {
            self.observed_unlink_count = unlink_count;
            (self.files)
                .retain_files(|_, file| file.metadata().is_ok_and(|metadata| metadata.nlink() > 0));
        }
    }
}
