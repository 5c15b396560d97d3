//! What a range of the WAL has done to the files, and what follows for each block (W10). Nothing
//! here does I/O.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::fmt;
use std::path::{Path, PathBuf};

use pagestage_proto::Page;

use super::entries::EntryChanges;
use super::files::{Relation, SEGMENT_BLOCK_COUNT, Segment, StatusLog, parse_database_path};
use super::record::FileChange;
use super::transactions::TransactionChanges;
use crate::page_lsns::get_page_lsn;

/// From `storage/bufpage.h`.
const PAGE_CHECKSUM_OFFSET: usize = 8;
const PAGE_UPPER_OFFSET: usize = 14;
/// `GistBuildLSN` from `access/gist.h`. Like 0, it marks a page that no record has written.
const GIST_BUILD_LSN: u64 = 1;

/// Returns the checksum of a page that is not new, at a block number.
pub type ChecksumFunction = fn(&Page, u32) -> u16;

fn read_header_field(page: &Page, offset: usize) -> u16 {
    u16::from_ne_bytes(page.as_chunks().0[offset / 2])
}

pub(crate) fn has_wrong_checksum(page: &Page, block: u32, compute: ChecksumFunction) -> bool {
    match read_header_field(page, PAGE_UPPER_OFFSET) {
        // A new page has no checksum, and consists of zeros.
        0 => page.iter().any(|&byte| byte != 0),
        _ => compute(page, block) != read_header_field(page, PAGE_CHECKSUM_OFFSET),
    }
}

/// `page` must not be new.
pub(crate) fn update_checksum(page: &mut Page, block: u32, compute: ChecksumFunction) {
    page.as_chunks_mut().0[PAGE_CHECKSUM_OFFSET / 2] = compute(page, block).to_ne_bytes();
}

/// The file that each database's directory has, and that maps its catalogs to files.
pub const RELATION_MAP_NAME: &str = "pg_filenode.map";
const VERSION_FILE_NAME: &str = "PG_VERSION";

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
enum Lifecycle {
    /// No record creates or drops the relation.
    #[default]
    Existing,
    /// Its files can be removed without a record, as after a crash.
    Uncommitted,
    Committed,
    Dropped,
}

#[derive(Debug, Default, Clone, Copy)]
struct BlockChanges {
    lsn_bound: u64,
    is_replaced: bool,
}

/// The truncations and drops of a relation number.
#[derive(Debug, Clone, Copy)]
struct Removal {
    /// The lowest block that one of them has removed.
    first_block: u32,
    /// The position of the last one's record.
    position: u64,
}

#[derive(Debug, Default)]
struct RelationChanges {
    lifecycle: Lifecycle,
    /// The lowest length to which the relation was truncated.
    truncation: Option<u32>,
    /// The blocks that were written, and not truncated afterwards.
    blocks: BTreeMap<u32, BlockChanges>,
    removal: Option<Removal>,
}

impl RelationChanges {
    /// Returns the position of the last removal if `block` was removed and not written again, or 0.
    fn get_removal_position(&self, block: u32) -> u64 {
        (self.removal)
            .filter(|removal| block >= removal.first_block && !self.blocks.contains_key(&block))
            .map_or(0, |removal| removal.position)
    }
}

/// Where a new base copy takes a block from.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum BlockSource {
    PreviousCopy,
    /// The WAL has written it, so it must exist, and have an LSN of at least this value.
    WrittenFile(u64),
    /// It is new, and need not exist. A page that a record before `removal_position` has written
    /// comes from a file that lacks a truncation or drop.
    File {
        removal_position: u64,
    },
    /// Like `File`, without a test of its checksum.
    UncommittedFile {
        removal_position: u64,
    },
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Defect {
    Missing,
    WrongChecksum,
    /// It lacks a change that the WAL has.
    Outdated,
}

impl fmt::Display for Defect {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(match self {
            Self::Missing => "is missing",
            Self::WrongChecksum => "has a wrong checksum",
            Self::Outdated => "lacks a change that the WAL has",
        })
    }
}

impl BlockSource {
    /// `page` is `None` beyond the end of the file.
    pub fn find_defect(
        self,
        page: Option<&Page>,
        block: u32,
        compute_checksum: Option<ChecksumFunction>,
    ) -> Option<Defect> {
        let (outdated_lsns, compute_checksum) = match self {
            Self::PreviousCopy => return None,
            Self::WrittenFile(_) if page.is_none() => return Some(Defect::Missing),
            Self::WrittenFile(lsn_bound) => (0..lsn_bound, compute_checksum),
            Self::File { removal_position } => {
                (GIST_BUILD_LSN + 1..removal_position, compute_checksum)
            }
            Self::UncommittedFile { removal_position } => {
                (GIST_BUILD_LSN + 1..removal_position, None)
            }
        };
        let page = page?;
        if compute_checksum.is_some_and(|compute| has_wrong_checksum(page, block, compute)) {
            Some(Defect::WrongChecksum)
        } else {
            let lsn = get_page_lsn(page);
            outdated_lsns.contains(&lsn).then_some(Defect::Outdated)
        }
    }
}

/// Returns the tablespace and the database, if `path` is a relation map.
pub fn parse_map_path(path: &Path) -> Option<(u32, u32)> {
    let (tablespace, database, name) = parse_database_path(path)?;
    (name == RELATION_MAP_NAME).then_some((tablespace, database))
}

/// The sizes of the files for which [`is_size_tracked`] is true.
pub type FileSizes = BTreeMap<PathBuf, u64>;

/// Returns whether [`FileChanges::list_short_files`] needs the size of `path`.
pub fn is_size_tracked(path: &Path) -> bool {
    StatusLog::find_for_path(path).is_some()
        || path.ends_with(RELATION_MAP_NAME)
        || path.ends_with(VERSION_FILE_NAME)
}

/// The net effect of consecutive records.
#[derive(Debug, Default)]
pub struct FileChanges {
    /// The tablespace whose relations are in the store.
    ignored_tablespace: u32,
    relations: BTreeMap<Relation, RelationChanges>,
    /// The new relations that each running transaction has written.
    uncommitted_relations: HashMap<u32, BTreeSet<Relation>>,
    reset_directories: BTreeSet<(u32, Option<u32>)>,
    /// The last contents of each relation map, by its tablespace and database.
    relation_maps: BTreeMap<(u32, u32), Vec<u8>>,
    /// The sizes that the files of the status logs have reached.
    log_sizes: FileSizes,
    truncated_logs: BTreeSet<StatusLog>,
    pub(super) transactions: TransactionChanges,
    pub(super) entries: EntryChanges,
}

impl FileChanges {
    pub fn new(ignored_tablespace: u32) -> Self {
        Self {
            ignored_tablespace,
            ..Self::default()
        }
    }

    /// Returns whether the records that name `relation` count.
    pub fn is_tracked(&self, relation: Relation) -> bool {
        relation.tablespace != self.ignored_tablespace
    }

    pub fn apply_change(&mut self, change: FileChange) {
        self.transactions.apply_change(change);
        self.entries.apply_change(change);
        match change {
            FileChange::CreateRelation(relation)
            | FileChange::TruncateRelation { relation, .. }
            | FileChange::DropRelation { relation, .. }
            | FileChange::WriteBlock { relation, .. }
                if !self.is_tracked(relation) => {}
            FileChange::CreateRelation(relation) => {
                self.reset_relation(relation, Lifecycle::Uncommitted)
            }
            FileChange::DropRelation { relation, position } => {
                self.reset_relation(relation, Lifecycle::Dropped);
                self.record_removal(relation, 0, position);
            }
            FileChange::TruncateRelation {
                relation,
                block_count,
                position,
            } => {
                self.record_removal(relation, block_count, position);
                let changes = self.relations.entry(relation).or_default();
                changes.truncation = Some(changes.truncation.unwrap_or(u32::MAX).min(block_count));
                changes.blocks.split_off(&block_count);
            }
            FileChange::WriteBlock {
                relation,
                block,
                xid,
                lsn_bound,
                replaces_page,
            } => {
                let changes = self.relations.entry(relation).or_default();
                let block = changes.blocks.entry(block).or_default();
                block.lsn_bound = block.lsn_bound.max(lsn_bound);
                block.is_replaced |= replaces_page;
                if changes.lifecycle == Lifecycle::Uncommitted && xid != 0 {
                    (self.uncommitted_relations.entry(xid).or_default()).insert(relation);
                }
            }
            FileChange::FinishPrepared(_)
            | FileChange::WriteOffset { .. }
            | FileChange::WriteMember { .. }
            | FileChange::WriteTimestamp { .. } => {}
            FileChange::CommitTransaction(xid) | FileChange::PrepareTransaction(xid) => {
                for relation in self.uncommitted_relations.remove(&xid).unwrap_or_default() {
                    if let Some(changes) = self.relations.get_mut(&relation)
                        && changes.lifecycle == Lifecycle::Uncommitted
                    {
                        changes.lifecycle = Lifecycle::Committed;
                    }
                }
            }
            FileChange::ResetDirectory {
                tablespace,
                database,
            } => {
                self.reset_directories.insert((tablespace, database));
                let is_kept = |directory: (u32, u32)| {
                    directory.0 != tablespace || database.is_some_and(|oid| directory.1 != oid)
                };
                (self.relations)
                    .retain(|relation, _| is_kept((relation.tablespace, relation.database)));
                (self.relation_maps).retain(|&directory, _| is_kept(directory));
            }
            FileChange::WriteRelationMap {
                tablespace,
                database,
                contents,
            } => _ = (self.relation_maps).insert((tablespace, database), contents.to_vec()),
            FileChange::ExtendLog(log, page) => {
                let (path, end) = log.locate_page(page);
                let size = self.log_sizes.entry(path).or_default();
                *size = end.max(*size);
            }
            FileChange::TruncateLog(log) => _ = self.truncated_logs.insert(log),
        }
    }

    fn reset_relation(&mut self, relation: Relation, lifecycle: Lifecycle) {
        let changes = RelationChanges {
            lifecycle,
            removal: (self.relations.get(&relation)).and_then(|changes| changes.removal),
            ..RelationChanges::default()
        };
        self.relations.insert(relation, changes);
    }

    fn record_removal(&mut self, relation: Relation, first_block: u32, position: u64) {
        let removal = &mut self.relations.entry(relation).or_default().removal;
        let first_block =
            removal.map_or(first_block, |earlier| earlier.first_block.min(first_block));
        *removal = Some(Removal {
            first_block,
            position,
        });
    }

    fn is_directory_reset(&self, tablespace: u32, database: u32) -> bool {
        [Some(database), None]
            .iter()
            .any(|&database| self.reset_directories.contains(&(tablespace, database)))
    }

    fn get_lifecycle(&self, relation: Relation) -> Lifecycle {
        (self.relations.get(&relation)).map_or(Lifecycle::Existing, |changes| changes.lifecycle)
    }

    /// Returns whether the files of `relation` from before these records have been removed.
    fn is_removed(&self, relation: Relation) -> bool {
        self.get_lifecycle(relation) != Lifecycle::Existing
            || self.is_directory_reset(relation.tablespace, relation.database)
    }

    /// Returns how many of the relation's earlier blocks have not been removed.
    fn count_kept_blocks(&self, relation: Relation) -> u32 {
        let truncation = (self.relations.get(&relation)).and_then(|changes| changes.truncation);
        match self.is_removed(relation) {
            true => 0,
            false => truncation.unwrap_or(u32::MAX),
        }
    }

    /// Returns the written blocks that must be in the files of `relation`.
    fn get_required_blocks(&self, relation: Relation) -> Option<&BTreeMap<u32, BlockChanges>> {
        (self.relations.get(&relation))
            .filter(|changes| {
                matches!(
                    changes.lifecycle,
                    Lifecycle::Existing | Lifecycle::Committed
                )
            })
            .map(|changes| &changes.blocks)
    }

    /// Returns the length of `segment` in the new copy, or `None` if the copy omits it. The
    /// arguments are its lengths in the previous copy and on the disk, if it exists there.
    pub fn count_segment_blocks(
        &self,
        segment: Segment,
        previous_count: Option<u32>,
        file_count: Option<u32>,
    ) -> Option<u32> {
        let (relation, first_block) = (segment.relation, segment.first_block);
        // The server keeps an empty file until the next checkpoint, and then removes it without a record.
        if self.get_lifecycle(relation) == Lifecycle::Dropped {
            return None;
        }
        let kept_count = self.count_kept_blocks(relation).saturating_sub(first_block);
        let previous_count = previous_count
            .filter(|_| !self.is_removed(relation) && (first_block == 0 || kept_count > 0))
            .map(|count| count.min(kept_count));
        let last_written_block = self.get_required_blocks(relation).and_then(|blocks| {
            let last_block = first_block + (SEGMENT_BLOCK_COUNT - 1);
            blocks.range(first_block..=last_block).next_back()
        });
        let written_count = last_written_block.map_or(0, |(block, _)| block - first_block + 1);
        Some(previous_count.max(file_count)?.max(written_count))
    }

    /// `is_in_previous_copy` tells whether that copy has a block of this number.
    pub fn get_block_source(
        &self,
        relation: Relation,
        block: u32,
        is_in_previous_copy: bool,
    ) -> BlockSource {
        let removal_position = (self.relations.get(&relation))
            .map_or(0, |changes| changes.get_removal_position(block));
        if self.get_lifecycle(relation) == Lifecycle::Uncommitted {
            return BlockSource::UncommittedFile { removal_position };
        }
        match (self.get_required_blocks(relation)).and_then(|blocks| blocks.get(&block)) {
            Some(changes) => BlockSource::WrittenFile(changes.lsn_bound),
            None if is_in_previous_copy && block < self.count_kept_blocks(relation) => {
                BlockSource::PreviousCopy
            }
            None => BlockSource::File { removal_position },
        }
    }

    /// Returns the written blocks that must exist.
    pub fn iterate_required_blocks(&self) -> impl Iterator<Item = (Relation, u32)> {
        self.relations.keys().flat_map(|&relation| {
            let blocks = self.get_required_blocks(relation).into_iter().flatten();
            blocks.map(move |(&block, _)| (relation, block))
        })
    }

    /// Returns whether the redo of these records makes the earlier contents of a block irrelevant.
    pub fn replaces_block(&self, relation: Relation, block: u32) -> bool {
        block >= self.count_kept_blocks(relation)
            || (self.relations.get(&relation))
                .and_then(|changes| changes.blocks.get(&block))
                .is_some_and(|changes| changes.is_replaced)
    }

    /// Returns whether these records can have removed the file `path`, which is not of a relation.
    pub fn removes_file(&self, path: &Path) -> bool {
        StatusLog::find_for_path(path).is_some_and(|log| self.truncated_logs.contains(&log))
            || parse_database_path(path).is_some_and(|(tablespace, database, _)| {
                self.is_directory_reset(tablespace, database)
            })
    }

    /// Returns the contents of the relation map `path` after these records, if they or
    /// `previous_contents` determine them. A copy of a database's directory has no record of its map.
    pub fn select_relation_map<'a>(
        &'a self,
        path: &Path,
        previous_contents: Option<&'a [u8]>,
    ) -> Option<&'a [u8]> {
        let (tablespace, database) = parse_map_path(path)?;
        let logged_contents = self.relation_maps.get(&(tablespace, database));
        (logged_contents.map(Vec::as_slice))
            .or(previous_contents.filter(|_| !self.is_directory_reset(tablespace, database)))
    }

    /// Returns whether these records replace or remove the relation map `path`.
    pub fn replaces_relation_map(&self, path: &Path) -> bool {
        self.select_relation_map(path, None).is_some() || self.removes_file(path)
    }

    /// Returns the status logs' segments and the relation maps that are missing or too short in `sizes`.
    pub fn list_short_files(&self, previous_sizes: &FileSizes, sizes: &FileSizes) -> Vec<PathBuf> {
        // A failed creation or move of a database removes its whole directory without a record.
        let is_required = |path: &Path| {
            StatusLog::find_for_path(path).is_some()
                || (path.ends_with(RELATION_MAP_NAME)
                    && sizes.contains_key(&path.with_file_name(VERSION_FILE_NAME)))
        };
        (previous_sizes.iter().chain(&self.log_sizes))
            .filter(|&(path, expected)| {
                is_required(path)
                    && (sizes.get(path)).map_or(!self.removes_file(path), |size| size < expected)
            })
            .map(|(path, _)| path.clone())
            .collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relation_map_is_the_last_one_since_the_creation_of_its_directory() {
        let (path, previous_contents) = (Path::new("base/5/pg_filenode.map"), Some(&[1][..]));
        let write_map = |database, contents| FileChange::WriteRelationMap {
            tablespace: 1663,
            database,
            contents,
        };
        let reset_directory = |database| FileChange::ResetDirectory {
            tablespace: 1663,
            database: Some(database),
        };
        let mut changes = FileChanges::new(0);
        for (change, expected) in [
            (write_map(6, &[2]), previous_contents),
            (write_map(5, &[3]), Some(&[3])),
            (reset_directory(6), Some(&[3])),
            (reset_directory(5), None),
            (write_map(5, &[4]), Some(&[4])),
        ] {
            changes.apply_change(change);
            assert_eq!(
                changes.select_relation_map(path, previous_contents),
                expected
            );
        }
    }

    #[test]
    fn status_log_and_relation_map_disappear_only_by_a_record() {
        let create_sizes = |files: &[(&str, u64)]| {
            FileSizes::from_iter(files.iter().map(|&(path, size)| (path.into(), size)))
        };
        let previous_sizes = create_sizes(&[
            ("base/5/pg_filenode.map", 524),
            ("base/6/pg_filenode.map", 524),
            ("pg_multixact/offsets/0000", 16384),
            ("pg_xact/0000", 262_144),
        ]);
        let sizes = create_sizes(&[
            ("base/5/PG_VERSION", 3),
            ("pg_multixact/offsets/0000", 8192),
        ]);
        let mut changes = FileChanges::new(0);
        changes.apply_change(FileChange::ExtendLog(StatusLog::Members, 32));
        let expected = [
            "base/5/pg_filenode.map",
            "pg_multixact/offsets/0000",
            "pg_xact/0000",
            "pg_multixact/members/0001",
        ]
        .map(PathBuf::from);
        assert_eq!(changes.list_short_files(&previous_sizes, &sizes), expected);

        changes.apply_change(FileChange::TruncateLog(StatusLog::Commits));
        changes.apply_change(FileChange::TruncateLog(StatusLog::Members));
        assert_eq!(
            changes.list_short_files(&previous_sizes, &sizes),
            expected[..2]
        );
    }
}
