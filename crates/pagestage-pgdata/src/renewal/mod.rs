//! Renews a base copy without trusting the local files (W10).
//!
//! The previous copy and the WAL since its redo position describe every block of a main fork. The new
//! copy takes an unchanged block from the previous one, and verifies a changed one. A block that fails
//! is harmless only if the WAL after the new redo position replaces it.

pub(crate) mod changes;
mod entries;
pub(crate) mod files;
pub(crate) mod record;
mod scan;
mod segment;
mod transactions;

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use pagestage_proto::{PAGE_SIZE, Page};

pub use changes::{ChecksumFunction, FileChanges};
use changes::{Defect, FileSizes, is_size_tracked, parse_map_path};
pub(crate) use changes::{has_wrong_checksum, update_checksum};
pub use files::SEGMENT_BLOCK_COUNT;
use files::{Relation, Segment, StatusLog};
pub use scan::WalScan;
use segment::SegmentReader;
use transactions::CommitSegment;
pub use transactions::parse_state_path;

use crate::archive::{Packer, TABLESPACE_DIRECTORY};
use crate::{Error, PathContext, Result, visibility_masks};

/// The name of the previous copy in errors.
const PREVIOUS_COPY: &str = "the previous base copy";

/// The parts of the local files that are not as the previous copy and the WAL describe them.
#[derive(Debug, Default)]
pub struct Findings {
    version_name: String,
    defective_blocks: Vec<(Relation, u32, Defect)>,
    short_files: Vec<PathBuf>,
    /// The last block with data of each segment that the disk lacks, and that the previous copy has supplied.
    supplied_blocks: Vec<(Relation, u32)>,
    /// The files of the status logs that lack an entry on the disk, but not in the new copy.
    repaired_files: Vec<PathBuf>,
    /// The relation maps that differ on the disk. A later record can explain that.
    replaced_maps: Vec<PathBuf>,
    /// The prepared transactions that have neither an intact state file nor an outcome.
    lost_xids: Vec<u32>,
}

impl Findings {
    pub fn is_empty(&self) -> bool {
        self.defective_blocks.is_empty()
            && self.short_files.is_empty()
            && self.supplied_blocks.is_empty()
            && self.repaired_files.is_empty()
            && self.replaced_maps.is_empty()
            && self.lost_xids.is_empty()
    }

    fn get_path(&self, relation: Relation, block: u32) -> PathBuf {
        Segment::find_for_block(relation, block).get_path(&self.version_name)
    }

    /// Fails if the new copy is worse than the previous one. `later_changes` are those from the new
    /// copy's redo position to after its end.
    ///
    /// Otherwise returns the files that are complete in the new copy, but not on the disk.
    pub fn check_copy(&self, later_changes: &FileChanges) -> Result<Vec<PathBuf>> {
        let is_needed = |relation, block| !later_changes.replaces_block(relation, block);
        let mut blocks = self.defective_blocks.iter();
        if let Some(&(relation, block, defect)) =
            blocks.find(|&&(relation, block, _)| is_needed(relation, block))
        {
            return Err(Error::FileDamaged {
                path: self.get_path(relation, block),
                defect: format!("block {block} {defect}"),
            });
        }
        if let Some(path) = (self.short_files.iter()).find(|path| !later_changes.removes_file(path))
        {
            return Err(Error::FileDamaged {
                path: path.clone(),
                defect: "it is missing or too short".into(),
            });
        }
        if let Some(xid) =
            (self.lost_xids.iter()).find(|&&xid| !later_changes.transactions.is_finished(xid))
        {
            return Err(Error::FileDamaged {
                path: "pg_twophase".into(),
                defect: format!("prepared transaction {xid} has no intact state file"),
            });
        }
        Ok((self.supplied_blocks.iter())
            .filter(|&&(relation, block)| is_needed(relation, block))
            .map(|&(relation, block)| self.get_path(relation, block))
            .chain(self.repaired_files.iter().cloned())
            .chain(
                (self.replaced_maps.iter())
                    .filter(|path| !later_changes.replaces_relation_map(path))
                    .cloned(),
            )
            .collect())
    }
}

/// Passes a [`Renewal`] to `pack`, and returns its result. `previous_copy` is the compressed archive,
/// and `changes` are those from its redo position to that of the new copy.
pub fn renew_copy<T>(
    previous_copy: impl Read,
    changes: &FileChanges,
    compute_checksum: Option<ChecksumFunction>,
    version_name: &str,
    pack: impl FnOnce(&mut Renewal<'_, '_>) -> Result<T>,
) -> Result<(T, Findings)> {
    let mut decoder = zstd::Decoder::new(previous_copy).with_path("read", PREVIOUS_COPY)?;
    let mut archive = tar::Archive::new(&mut decoder as &mut dyn Read);
    let mut renewal = Renewal {
        changes,
        compute_checksum,
        previous_entries: archive.entries().with_path("read", PREVIOUS_COPY)?,
        next_previous: None,
        tablespace_links: BTreeSet::new(),
        segments: BTreeSet::new(),
        previous_sizes: FileSizes::new(),
        sizes: FileSizes::new(),
        previous_prepared_xids: BTreeSet::new(),
        prepared_xids: BTreeSet::new(),
        findings: Findings {
            version_name: version_name.to_owned(),
            ..Findings::default()
        },
    };
    let result = pack(&mut renewal)?;
    let mut findings = renewal.findings;
    for (relation, block) in changes.iterate_required_blocks() {
        if !(renewal.segments).contains(&Segment::find_for_block(relation, block)) {
            (findings.defective_blocks).push((relation, block, Defect::Missing));
        }
    }
    findings.short_files = changes.list_short_files(&renewal.previous_sizes, &renewal.sizes);
    Ok((result, findings))
}

type PreviousEntry<'a, 'input> = tar::Entry<'a, &'input mut dyn Read>;

/// Reads the previous copy in step with the walk of the directories. Both are sorted by path.
pub struct Renewal<'a, 'input> {
    changes: &'a FileChanges,
    compute_checksum: Option<ChecksumFunction>,
    previous_entries: tar::Entries<'a, &'input mut dyn Read>,
    /// The next relation map, or segment of a relation or of a status log, in the previous copy, if it has been read.
    next_previous: Option<(PathBuf, PreviousEntry<'a, 'input>)>,
    /// The entries of `pg_tblspc`, and the segments, that the new copy has.
    tablespace_links: BTreeSet<PathBuf>,
    segments: BTreeSet<Segment>,
    previous_sizes: FileSizes,
    sizes: FileSizes,
    /// The transactions that have a state file in the previous copy, and in the new one.
    previous_prepared_xids: BTreeSet<u32>,
    prepared_xids: BTreeSet<u32>,
    findings: Findings,
}

impl<'a, 'input> Renewal<'a, 'input> {
    fn parse_segment(&self, path: &Path) -> Option<Segment> {
        Segment::parse_path(path).filter(|segment| self.changes.is_tracked(segment.relation))
    }

    /// Returns the next segment of the previous copy if its path passes `is_selected`.
    fn take_previous(
        &mut self,
        is_selected: impl Fn(&Path) -> bool,
    ) -> Result<Option<(PathBuf, PreviousEntry<'a, 'input>)>> {
        while self.next_previous.is_none()
            && let Some(entry) = self.previous_entries.next()
        {
            let entry = entry.with_path("read", PREVIOUS_COPY)?;
            let path = entry.path().with_path("read", PREVIOUS_COPY)?.into_owned();
            if !entry.header().entry_type().is_file() {
                continue;
            }
            if is_size_tracked(&path) {
                self.previous_sizes.insert(path.clone(), entry.size());
            }
            self.previous_prepared_xids.extend(parse_state_path(&path));
            if self.parse_segment(&path).is_some()
                || StatusLog::parse_path(&path).is_some()
                || parse_map_path(&path).is_some()
            {
                self.next_previous = Some((path, entry));
            }
        }
        Ok(self.next_previous.take_if(|(path, _)| is_selected(path)))
    }

    /// Adds the segments that only the previous copy has, up to `end_path` or else to its end.
    pub(crate) fn add_missing_segments(
        &mut self,
        packer: &mut Packer<impl Write>,
        end_path: Option<&Path>,
    ) -> Result<()> {
        while let Some((path, entry)) =
            self.take_previous(|path| end_path.is_none_or(|end_path| path < end_path))?
        {
            // A link without a tablespace is removed without a record. The caller checks the others.
            let lacks_link = path.starts_with(TABLESPACE_DIRECTORY)
                && !(path.ancestors()).any(|link| self.tablespace_links.contains(link));
            // The previous copy can have listed an unlogged relation before its init fork existed.
            let is_unlogged =
                Path::new(&format!("{}_init", path.with_extension("").display())).exists();
            if !lacks_link && !is_unlogged {
                self.add_segment(packer, &path, Some(entry), None)?;
            }
        }
        Ok(())
    }

    /// Follows the addition of the entry `link` of `pg_tblspc`.
    pub(crate) fn record_tablespace(&mut self, link: &Path) {
        self.tablespace_links.insert(link.to_owned());
    }

    /// Follows the addition of the intact file `path` of `pg_twophase`.
    pub(crate) fn record_state_file(&mut self, path: &Path) {
        self.prepared_xids.extend(parse_state_path(path));
    }

    /// Adds `file`, which has `size` bytes, if it can be verified or repaired. Returns false if the caller must add it.
    pub(crate) fn add_file(
        &mut self,
        packer: &mut Packer<impl Write>,
        path: &Path,
        file: &File,
        size: u64,
    ) -> Result<bool> {
        if is_size_tracked(path) {
            self.sizes.insert(path.to_owned(), size);
        }
        let read_contents = || -> Result<Vec<u8>> {
            let mut contents = Vec::new();
            (file.take(size).read_to_end(&mut contents)).with_path("read", path)?;
            Ok(contents)
        };
        if let Some((log, first_page)) = StatusLog::parse_path(path) {
            let contents = self.repair_log(path, log, first_page, read_contents()?)?;
            return packer.add_bytes(path, &contents).map(|()| true);
        }
        if parse_map_path(path).is_some() {
            let contents = self.repair_relation_map(path, read_contents()?)?;
            return packer.add_bytes(path, &contents).map(|()| true);
        }
        if let Some(segment) = visibility_masks::parse_map_path(path) {
            // A concurrent write can also clear bits here. Redo sets those again from an image.
            let mut contents = read_contents()?;
            visibility_masks::repair_segment(segment, &mut contents, self.compute_checksum)?;
            return packer.add_bytes(path, &contents).map(|()| true);
        }
        if self.parse_segment(path).is_none() {
            return Ok(false);
        }
        let previous = self.take_previous(|other| other == path)?;
        self.add_segment(
            packer,
            path,
            previous.map(|(_, entry)| entry),
            Some((file, size)),
        )?;
        Ok(true)
    }

    /// Returns the contents of the file `path` in the previous copy, if it is there.
    fn read_previous(&mut self, path: &Path) -> Result<Option<Vec<u8>>> {
        let Some((_, mut entry)) = self.take_previous(|other| other == path)? else {
            return Ok(None);
        };
        let mut contents = Vec::new();
        (entry.read_to_end(&mut contents)).with_path("read", PREVIOUS_COPY)?;
        Ok(Some(contents))
    }

    /// Returns what a restore from the previous copy would have in place of `contents`.
    fn repair_relation_map(&mut self, path: &Path, contents: Vec<u8>) -> Result<Vec<u8>> {
        let previous_contents = self.read_previous(path)?;
        match (self.changes).select_relation_map(path, previous_contents.as_deref()) {
            Some(expected) if expected != contents => {
                self.findings.replaced_maps.push(path.to_owned());
                Ok(expected.to_vec())
            }
            _ => Ok(contents),
        }
    }

    /// Returns the `contents` of the file `path` of `log`, with the entries that they lack.
    fn repair_log(
        &mut self,
        path: &Path,
        log: StatusLog,
        first_page: u64,
        mut contents: Vec<u8>,
    ) -> Result<Vec<u8>> {
        let previous_contents = self.read_previous(path)?.unwrap_or_default();
        let is_repaired;
        if log == StatusLog::Commits {
            let mut segment = CommitSegment {
                first_page,
                contents,
            };
            is_repaired = self.repair_commits(&mut segment, &previous_contents);
            contents = segment.contents;
        } else {
            let changes = &self.changes.entries;
            is_repaired =
                changes.restore_entries(log, first_page, &mut contents, &previous_contents);
        }
        if is_repaired {
            self.findings.repaired_files.push(path.to_owned());
        }
        Ok(contents)
    }

    /// Returns whether `segment` has lacked a commit. The walk has passed `pg_twophase` by then.
    fn repair_commits(&mut self, segment: &mut CommitSegment, previous_contents: &[u8]) -> bool {
        let changes = &self.changes.transactions;
        let is_repaired = changes.restore_commits(segment, previous_contents);
        // The previous copy can have the state file of a transaction that ended before its checkpoint.
        let expected_xids = changes.list_prepared(&self.previous_prepared_xids);
        let missing_xids = expected_xids.difference(&self.prepared_xids);
        (self.findings.lost_xids).extend(missing_xids.filter(|&&xid| segment.is_in_progress(xid)));
        is_repaired
    }

    fn add_segment(
        &mut self,
        packer: &mut Packer<impl Write>,
        path: &Path,
        previous: Option<PreviousEntry<'_, '_>>,
        file: Option<(&File, u64)>,
    ) -> Result<()> {
        let count_blocks =
            |size: u64| (size / PAGE_SIZE as u64).min(SEGMENT_BLOCK_COUNT.into()) as u32;
        let previous_count = previous.as_ref().map(|entry| count_blocks(entry.size()));
        let file_count = file.map(|(_, size)| count_blocks(size));
        let Some((segment, block_count)) = self.parse_segment(path).and_then(|segment| {
            let block_count =
                (self.changes).count_segment_blocks(segment, previous_count, file_count);
            Some((segment, block_count?))
        }) else {
            return Ok(());
        };
        let read_block = |index: u32, page: &mut Page| {
            let offset = u64::from(index) * PAGE_SIZE as u64;
            match file.map(|(file, _)| file.read_exact_at(page, offset)) {
                None => Ok(false),
                Some(Err(error)) if error.kind() == ErrorKind::UnexpectedEof => Ok(false),
                Some(result) => io::Result::map(result, |()| true),
            }
        };
        let previous = previous.zip(previous_count);
        let mut reader = SegmentReader::new(
            self.changes,
            self.compute_checksum,
            segment,
            previous,
            read_block,
        );
        let size = u64::from(block_count) * PAGE_SIZE as u64;
        packer.add_contents(path, 0o600, size, (&mut reader).take(size))?;
        self.segments.insert(segment);
        let (relation, file_count) = (segment.relation, file_count.unwrap_or(0));
        let defects = reader.defects.into_iter();
        (self.findings.defective_blocks)
            .extend(defects.map(|(block, defect)| (relation, block, defect)));
        // No record adds blocks of zeros to a file, so a promoted standby lacks those of its primary.
        if let Some(block) =
            (reader.last_kept_block).filter(|&block| block >= segment.first_block + file_count)
        {
            self.findings.supplied_blocks.push((relation, block));
        }
        Ok(())
    }
}
