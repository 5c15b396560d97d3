//! The last written version of each relation map, of each replication slot's state file, and of the
//! progress of the replication origins (W17).
//!
//! The server replaces these files as a whole, and each contains a checksum, which identifies its
//! version. The record of a file has two checksums, which differ only during a replacement.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crate::page_lsns::{self, DIRECTORY};
use crate::renewal::changes::{RELATION_MAP_NAME, parse_map_path};
use crate::{Error, PathContext, Result, state_file};

const SLOT_DIRECTORY: &str = "pg_replslot";
const SLOT_FILE_NAME: &str = "state";
const SLOT_RECORD_PREFIX: &str = "slot-";
/// The record of a dropped slot, which admits no version. A WAL position after the drop follows it.
const DROPPED_SLOT_RECORD: [u32; 2] = [u32::MAX; 2];
const DROP_POSITION_OFFSET: u64 = 8;

/// Each checkpoint replaces it. It ends with its checksum.
pub(crate) const ORIGIN_PATH: &str = "pg_logical/replorigin_checkpoint";
const ORIGIN_RECORD_NAME: &str = "origins";

/// `offsetof(RelMapFile, crc)`.
const MAP_CHECKSUM_OFFSET: u64 = 520;
/// `offsetof(ReplicationSlotOnDisk, checksum)`.
const SLOT_CHECKSUM_OFFSET: u64 = 4;

/// A relation map, the state file of a slot, or the progress of the origins.
pub struct VersionedFile {
    path: PathBuf,
    record_path: PathBuf,
    /// `None` for the end of the file.
    checksum_offset: Option<u64>,
}

/// Returns `None` if `path` does not exist or ends before these bytes.
fn read_bytes<const N: usize>(path: &Path, offset: u64) -> Result<Option<[u8; N]>> {
    use ErrorKind::{NotADirectory, NotFound, UnexpectedEof};
    let mut bytes = [0; N];
    match File::open(path).and_then(|file| file.read_exact_at(&mut bytes, offset)) {
        Err(error) if matches!(error.kind(), NotFound | NotADirectory | UnexpectedEof) => Ok(None),
        result => result.map(|()| Some(bytes)).with_path("read", path),
    }
}

impl VersionedFile {
    /// `path` is relative to the data directory. Returns `None` for any other file.
    pub fn parse_path(path: &Path) -> Option<Self> {
        let (record_name, checksum_offset) = match parse_map_path(path) {
            // `page_lsns::remove_database` removes the files with this prefix.
            Some((tablespace, database)) => (
                format!("{database}-{tablespace}.map"),
                Some(MAP_CHECKSUM_OFFSET),
            ),
            None if path == Path::new(ORIGIN_PATH) => (ORIGIN_RECORD_NAME.to_owned(), None),
            None => {
                let name = path.strip_prefix(SLOT_DIRECTORY).ok()?.parent()?.to_str()?;
                // The server creates a slot's directory with this suffix, which no slot's name has.
                let name = name.trim_end_matches(".tmp");
                (
                    format!("{SLOT_RECORD_PREFIX}{name}"),
                    Some(SLOT_CHECKSUM_OFFSET),
                )
            }
        };
        Some(Self {
            path: path.to_owned(),
            record_path: Path::new(DIRECTORY).join(record_name),
            checksum_offset,
        })
    }

    fn read_checksum(&self) -> Result<Option<u32>> {
        let bytes = match self.checksum_offset {
            Some(offset) => read_bytes(&self.path, offset)?,
            None => (state_file::read_file(&self.path)?)
                .and_then(|contents| contents.last_chunk().copied()),
        };
        Ok(bytes.map(u32::from_ne_bytes))
    }

    /// Power loss can leave a new record empty, or filled with zeros.
    fn read_record(&self) -> Result<Option<[u32; 2]>> {
        let bytes = read_bytes::<8>(&self.record_path, 0)?.filter(|bytes| *bytes != [0; 8]);
        Ok(bytes.map(|bytes| [0, 1].map(|index| u32::from_le_bytes(bytes.as_chunks().0[index]))))
    }

    /// Overwrites a part of one sector, so a full disk refuses only a new record.
    fn write_record(&self, checksums: [u32; 2]) -> io::Result<File> {
        let file = page_lsns::open_for_writing(&self.record_path)?;
        file.write_all_at(checksums.map(u32::to_le_bytes).as_flattened(), 0)?;
        Ok(file)
    }

    fn write_record_durably(&self, checksums: [u32; 2]) -> Result<()> {
        (self.write_record(checksums))
            .and_then(|file| file.sync_data())
            .with_path("write", &self.record_path)
    }

    /// Precedes the rename that gives the file `checksum`. A crash can then leave either version.
    pub fn begin_replacement(&self, checksum: u32) -> Result<()> {
        if let Some(record) = self.read_record()? {
            // An earlier replacement may have been interrupted after its rename.
            let current = record[usize::from(self.read_checksum()? == Some(record[1]))];
            if self.write_record_durably([current, checksum]).is_ok() {
                return Ok(());
            }
            state_file::remove_file(&self.record_path)?;
        }
        // Power loss must not bring back a removed record, which lacks the new version.
        state_file::sync_directory(DIRECTORY)
    }

    /// Follows the sync of that rename.
    pub fn finish_replacement(&self, checksum: u32) -> Result<()> {
        self.write_record_durably([checksum; 2])
    }

    fn create_outdated_error(&self) -> Error {
        Error::FileOutdated {
            path: self.path.clone(),
            record_path: self.record_path.clone(),
        }
    }

    /// Fails unless `checksum` is of the last written version. Without a record, it becomes that version.
    pub fn check_checksum(&self, checksum: u32) -> Result<()> {
        match self.read_record()? {
            Some(record) if record.contains(&checksum) => {}
            Some(DROPPED_SLOT_RECORD) => {
                return Err(Error::SlotDropped {
                    path: self.path.with_file_name(""),
                    record_path: self.record_path.clone(),
                });
            }
            Some(_) => return Err(self.create_outdated_error()),
            // A full disk must not fail a connection. The next read tries again.
            None => _ = self.write_record([checksum; 2]),
        }
        Ok(())
    }
}

/// The server reports a missing or short file itself. No process may replace `path` meanwhile.
fn check_file(path: &Path) -> Result<()> {
    if let Some(file) = VersionedFile::parse_path(path)
        && let Some(checksum) = file.read_checksum()?
    {
        file.check_checksum(checksum)?;
    }
    Ok(())
}

/// `version_name` is the subdirectory of each tablespace.
pub fn check_relation_maps(version_name: &str) -> Result<()> {
    (page_lsns::list_database_directories(version_name)?.iter())
        .try_for_each(|directory| check_file(&directory.join(RELATION_MAP_NAME)))
}

pub fn check_slots() -> Result<()> {
    let is_slot_name = |name: &&String| !name.contains('.');
    (state_file::list_directory(SLOT_DIRECTORY)?.iter())
        .filter(is_slot_name)
        .try_for_each(|name| check_file(&Path::new(SLOT_DIRECTORY).join(name).join(SLOT_FILE_NAME)))
}

/// Returns the contents of [`ORIGIN_PATH`], and fails unless they are intact and the last written version.
/// Without that file, the server would start with no progress. A checkpoint may replace it meanwhile.
pub(crate) fn read_origins() -> Result<Option<Vec<u8>>> {
    let file = VersionedFile::parse_path(Path::new(ORIGIN_PATH)).expect("the path is versioned");
    loop {
        let (record, contents) = (file.read_record()?, state_file::read_file(&file.path)?);
        let checksum = (contents.as_ref().and_then(|bytes| bytes.split_last_chunk()))
            .map(|(state, checksum)| (crc32c::crc32c(state), u32::from_ne_bytes(*checksum)))
            .and_then(|(computed, stored)| (computed == stored).then_some(stored));
        let is_admitted = |record: [u32; 2]| checksum.is_some_and(|value| record.contains(&value));
        if record.is_none_or(is_admitted) {
            return Ok(contents);
        } else if file.read_record()? == record {
            return Err(file.create_outdated_error());
        }
    }
}

pub fn check_origins() -> Result<()> {
    read_origins()?;
    check_file(Path::new(ORIGIN_PATH))
}

/// Returns the state file of each slot that has a record.
fn list_recorded_slots() -> Result<Vec<VersionedFile>> {
    let parse_name = |name: &String| {
        let directory = Path::new(SLOT_DIRECTORY).join(name.strip_prefix(SLOT_RECORD_PREFIX)?);
        VersionedFile::parse_path(&directory.join(SLOT_FILE_NAME))
    };
    let names = state_file::list_directory(DIRECTORY)?;
    Ok(names.iter().filter_map(parse_name).collect())
}

/// Makes the record of each dropped slot refuse that slot's return, until `pg_wal` lacks the WAL that
/// it would need. `position` follows all drops, and `pg_wal` has no WAL before `removed_end`.
///
/// No process may create or drop a slot meanwhile.
pub fn record_dropped_slots(position: u64, removed_end: u64) -> Result<()> {
    for file in list_recorded_slots()? {
        if fs::exists(&file.path).with_path("stat", &file.path)? {
            continue;
        }
        let is_kept = match read_bytes(&file.record_path, DROP_POSITION_OFFSET)? {
            Some(bytes) if file.read_record()? == Some(DROPPED_SLOT_RECORD) => {
                u64::from_le_bytes(bytes) >= removed_end
            }
            // A full disk must not fail a checkpoint.
            _ => (file.write_record(DROPPED_SLOT_RECORD))
                .and_then(|record| {
                    record.write_all_at(&position.to_le_bytes(), DROP_POSITION_OFFSET)
                })
                .is_ok(),
        };
        if !is_kept {
            state_file::remove_file(&file.record_path)?;
        }
    }
    Ok(())
}

/// Lets each dropped slot return.
pub fn forget_dropped_slots() -> Result<()> {
    for file in list_recorded_slots()? {
        if file.read_record()? == Some(DROPPED_SLOT_RECORD) {
            state_file::remove_file(&file.record_path)?;
        }
    }
    Ok(())
}
