//! The last written version of each relation map and of each replication slot's state file (W17).
//!
//! The server replaces these files as a whole, and each contains a checksum, which identifies its
//! version. The record of a file has two checksums, which differ only during a replacement.

use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crate::page_lsns::{self, DIRECTORY};
use crate::renewal::changes::{RELATION_MAP_NAME, parse_map_path};
use crate::{Error, PathContext, Result, state_file};

const SLOT_DIRECTORY: &str = "pg_replslot";
const SLOT_FILE_NAME: &str = "state";
const SLOT_RECORD_PREFIX: &str = "slot-";

/// `offsetof(RelMapFile, crc)`.
const MAP_CHECKSUM_OFFSET: u64 = 520;
/// `offsetof(ReplicationSlotOnDisk, checksum)`.
const SLOT_CHECKSUM_OFFSET: u64 = 4;

/// A relation map or the state file of a slot.
pub struct VersionedFile {
    path: PathBuf,
    record_path: PathBuf,
    checksum_offset: u64,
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
            Some((tablespace, database)) => {
                (format!("{database}-{tablespace}.map"), MAP_CHECKSUM_OFFSET)
            }
            None => {
                let name = path.strip_prefix(SLOT_DIRECTORY).ok()?.parent()?.to_str()?;
                // The server creates a slot's directory with this suffix, which no slot's name has.
                let name = name.trim_end_matches(".tmp");
                (format!("{SLOT_RECORD_PREFIX}{name}"), SLOT_CHECKSUM_OFFSET)
            }
        };
        Some(Self {
            path: path.to_owned(),
            record_path: Path::new(DIRECTORY).join(record_name),
            checksum_offset,
        })
    }

    fn read_checksum(&self) -> Result<Option<u32>> {
        Ok(read_bytes(&self.path, self.checksum_offset)?.map(u32::from_ne_bytes))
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

    /// Fails unless `checksum` is of the last written version. Without a record, it becomes that version.
    pub fn check_checksum(&self, checksum: u32) -> Result<()> {
        match self.read_record()? {
            Some(record) if record.contains(&checksum) => {}
            Some(_) => {
                return Err(Error::FileOutdated {
                    path: self.path.clone(),
                    record_path: self.record_path.clone(),
                });
            }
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

/// A slot that is created meanwhile can lose its record, until its next write.
pub fn remove_records_of_dropped_slots() -> Result<()> {
    for name in state_file::list_directory(DIRECTORY)? {
        if let Some(slot_name) = name.strip_prefix(SLOT_RECORD_PREFIX)
            && !Path::new(SLOT_DIRECTORY).join(slot_name).exists()
        {
            state_file::remove_file(&Path::new(DIRECTORY).join(name))?;
        }
    }
    Ok(())
}
