//! The LSN that each block of a local relation had at its last write (W13).
//!
//! Each main fork has one file, with 8 bytes for each block. An entry is only a lower bound, and a
//! missing entry is 0. A lost write of an entry therefore never makes an intact page look outdated,
//! unless that write has lowered or removed the entry.

use std::fs::{self, File};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use pagestage_proto::{PAGE_SIZE, Page};

use crate::archive::{TABLESPACE_DIRECTORY, ignore_inaccessible, list_accessible};
pub use crate::renewal::files::{Relation, Segment};
use crate::visibility_masks::{self, MaskFile};
use crate::{PathContext, Result, state_file};

/// Relative to the data directory. If it exists, it describes the local files of that directory.
pub const DIRECTORY: &str = "pagestage/page-lsns";
/// Has the files while they are created or removed.
pub(crate) const PENDING_DIRECTORY: &str = "pagestage/page-lsns.pending";

const ENTRY_BYTES: u64 = size_of::<u64>() as u64;
const READ_PAGE_COUNT: usize = 128;

fn format_name(relation: Relation) -> String {
    let Relation {
        tablespace,
        database,
        number,
    } = relation;
    format!("{database}-{tablespace}-{number}")
}

pub fn get_path(relation: Relation) -> PathBuf {
    Path::new(DIRECTORY).join(format_name(relation))
}

/// Decodes the first field of a page's header.
pub fn decode_lsn(bytes: [u8; 8]) -> u64 {
    let read_word = |index: usize| u64::from(u32::from_ne_bytes(bytes.as_chunks().0[index]));
    read_word(0) << 32 | read_word(1)
}

pub fn get_page_lsn(page: &Page) -> u64 {
    decode_lsn(page.as_chunks().0[0])
}

/// Returns whether a block with `page_lsn` lacks a change, if its entry is `recorded_lsn`.
///
/// `replay_position` is `None` after recovery. Until then, a block can lack each later change,
/// because power loss can keep an entry without its page.
pub fn is_outdated(page_lsn: u64, recorded_lsn: u64, replay_position: Option<u64>) -> bool {
    page_lsn < recorded_lsn && replay_position.is_none_or(|position| recorded_lsn <= position)
}

/// Returns the number of entries of `relation`. Its main fork has at least that many blocks.
pub fn count_entries(relation: Relation) -> Result<u32> {
    let path = get_path(relation);
    match fs::metadata(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(0),
        result => Ok(
            u32::try_from(result.with_path("stat", path)?.len() / ENTRY_BYTES).unwrap_or(u32::MAX),
        ),
    }
}

/// The entries of one relation.
pub struct LsnFile(pub File);

impl LsnFile {
    pub fn read_entries(&self, first_block: u32, block_count: usize) -> io::Result<Vec<u64>> {
        let mut entries = vec![[0; ENTRY_BYTES as usize]; block_count];
        // Only the end of the file makes the read short.
        (self.0).read_at(
            entries.as_flattened_mut(),
            u64::from(first_block) * ENTRY_BYTES,
        )?;
        Ok(entries.into_iter().map(u64::from_le_bytes).collect())
    }

    pub fn write_entries(&self, first_block: u32, lsns: &[u64]) -> io::Result<()> {
        let entries = Vec::from_iter(lsns.iter().map(|lsn| lsn.to_le_bytes()));
        (self.0).write_all_at(entries.as_flattened(), u64::from(first_block) * ENTRY_BYTES)
    }

    /// Removes the entries from `block_count` on.
    pub fn truncate_entries(&self, block_count: u32) -> io::Result<()> {
        let length = u64::from(block_count) * ENTRY_BYTES;
        match self.0.metadata()?.len() > length {
            true => self.0.set_len(length),
            false => Ok(()),
        }
    }
}

/// Removes the files of the relations of `database`.
pub fn remove_database(database: u32) -> Result<()> {
    let prefix = format!("{database}-");
    (state_file::list_directory(DIRECTORY)?.iter())
        .filter(|name| name.starts_with(&prefix))
        .try_for_each(|name| state_file::remove_file(&Path::new(DIRECTORY).join(name)))
}

/// Precedes or follows changes of the local files that have bypassed the entries.
pub fn remove_directory() -> Result<()> {
    remove_pending_directory()?;
    match fs::rename(DIRECTORY, PENDING_DIRECTORY) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        result => result.with_path("rename", DIRECTORY)?,
    }
    // Power loss must not bring back the entries of other files.
    state_file::sync_directory(state_file::DIRECTORY)?;
    remove_pending_directory()
}

fn remove_pending_directory() -> Result<()> {
    match fs::remove_dir_all(PENDING_DIRECTORY) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => result.with_path("remove", PENDING_DIRECTORY),
    }
}

/// Unless [`DIRECTORY`] exists, creates it from the local files as they are. No process may use them
/// meanwhile. `version_name` is the subdirectory of each tablespace.
pub fn create_directory(version_name: &str) -> Result<()> {
    if fs::exists(DIRECTORY).with_path("stat", DIRECTORY)? {
        return Ok(());
    }
    remove_pending_directory()?;
    fs::create_dir(PENDING_DIRECTORY).with_path("create", PENDING_DIRECTORY)?;
    if let Err(error) = record_all_segments(version_name) {
        // The disk may be full.
        return remove_pending_directory().and(Err(error));
    }
    fs::rename(PENDING_DIRECTORY, DIRECTORY).with_path("rename", PENDING_DIRECTORY)
}

fn list_paths(directory: &Path) -> Result<Vec<PathBuf>> {
    let names = list_accessible(directory)?.into_iter();
    Ok(names.map(|name| directory.join(name)).collect())
}

/// Returns `global`, and the directories of all databases in all tablespaces.
pub(crate) fn list_database_directories(version_name: &str) -> Result<Vec<PathBuf>> {
    let mut directories = list_paths(Path::new("base"))?;
    directories.push("global".into());
    for link in list_paths(Path::new(TABLESPACE_DIRECTORY))? {
        if link.is_dir() {
            directories.extend(list_paths(&link.join(version_name))?);
        }
    }
    directories.retain(|path| path.is_dir());
    Ok(directories)
}

fn record_all_segments(version_name: &str) -> Result<()> {
    let mut buffer = Vec::with_capacity(READ_PAGE_COUNT * PAGE_SIZE);
    for directory in list_database_directories(version_name)? {
        for path in list_paths(&directory)? {
            if let Some(segment) = Segment::parse_path(&path).filter(|_| path.is_file()) {
                record_segment(&path, segment, &mut buffer)?;
            } else if let Some(segment) =
                visibility_masks::parse_map_path(&path).filter(|_| path.is_file())
            {
                record_visibility_map(&path, segment)?;
            }
        }
    }
    Ok(())
}

fn record_segment(path: &Path, segment: Segment, buffer: &mut Vec<u8>) -> Result<()> {
    let Some(file) = ignore_inaccessible(File::open(path)).with_path("open", path)? else {
        return Ok(());
    };
    let mut lsns = Vec::new();
    loop {
        buffer.clear();
        let mut input = (&file).take((READ_PAGE_COUNT * PAGE_SIZE) as u64);
        if input.read_to_end(buffer).with_path("read", path)? == 0 {
            break;
        }
        lsns.extend(buffer.as_chunks().0.iter().map(get_page_lsn));
    }
    let Some(last_index) = lsns.iter().rposition(|&lsn| lsn != 0) else {
        return Ok(());
    };
    let lsn_path = Path::new(PENDING_DIRECTORY).join(format_name(segment.relation));
    open_for_writing(&lsn_path)
        .and_then(|file| LsnFile(file).write_entries(segment.first_block, &lsns[..=last_index]))
        .with_path("write", lsn_path)
}

fn record_visibility_map(path: &Path, segment: Segment) -> Result<()> {
    let contents = ignore_inaccessible(fs::read(path)).with_path("read", path)?;
    let lsn_path = Path::new(PENDING_DIRECTORY).join(format_name(segment.relation));
    let mask_path = visibility_masks::convert_path(&lsn_path);
    let write_masks = || {
        let file = MaskFile(open_for_writing(&mask_path)?);
        ((segment.first_block..).zip(contents.unwrap_or_default().as_chunks().0))
            .try_for_each(|(block, page)| file.record_page(block, page))
    };
    write_masks().with_path("write", &mask_path)
}

pub(crate) fn open_for_writing(path: &Path) -> io::Result<File> {
    (File::options().create(true).truncate(false).write(true)).open(path)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn file_has_the_last_entry_of_each_kept_block(
            operations in prop::collection::vec(
                (0..8u32, prop::option::of(prop::collection::vec(any::<u64>(), 1..4))),
                0..8,
            ),
        ) {
            let file = LsnFile(tempfile::tempfile()?);
            let mut expected = [0; 12];
            for (block, lsns) in operations {
                let entries = &mut expected[block as usize..];
                if let Some(lsns) = lsns {
                    file.write_entries(block, &lsns)?;
                    entries[..lsns.len()].copy_from_slice(&lsns);
                } else {
                    let old_length = file.0.metadata()?.len();
                    file.truncate_entries(block)?;
                    prop_assert!(file.0.metadata()?.len() <= old_length);
                    entries.fill(0);
                }
                prop_assert_eq!(file.read_entries(1, 11)?, &expected[1..]);
            }
        }
    }

    #[test]
    fn entry_counts_only_once_redo_has_reached_it() {
        assert!(is_outdated(10, 20, None) && is_outdated(0, 20, Some(20)));
        assert!(!is_outdated(10, 20, Some(19)));
        assert!(!is_outdated(20, 20, None) && !is_outdated(30, 20, None));
    }
}
