//! Finds the extents in the files of an earlier run. The files are the only record of them.

use std::collections::HashMap;
use std::fs::{self, DirBuilder, File};
use std::io;
use std::os::unix::fs::{DirBuilderExt, FileExt};
use std::path::Path;

use pagestage_fault::DurableFile;
use pagestage_proto::BuildId;
use pagestage_proto::extent_format::{EXTENT_ALIGNMENT, ExtentFormatError, ExtentIndex};
use rustix::fs::SeekFrom;
use rustix::io::Errno;

use super::StoredExtent;
use super::file::{FileId, describe_error, open_for_random_reads};
use crate::disk::sync_directory;

/// The files of one build.
#[derive(Default)]
pub(super) struct BuildListing {
    pub files: Vec<FileId>,
    pub total_bytes: u64,
}

/// Creates `directory` if needed and lists its extent files. Fails on an unknown format version.
pub(super) fn list_files(directory: &Path) -> io::Result<HashMap<BuildId, BuildListing>> {
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(directory)?;
    // Without these, a power loss could remove the directory, or the name of a file that the last
    // run created just before it was killed.
    sync_directory(&directory.join(".."))?;
    sync_directory(directory)?;

    let mut builds = HashMap::<_, BuildListing>::new();
    for entry in fs::read_dir(directory)? {
        let entry = entry?;
        let Some(id) = entry.file_name().to_str().and_then(FileId::from_name) else {
            continue;
        };
        check_version(&entry.path()).map_err(describe_error("use", &entry.path()))?;
        let listing = builds.entry(id.build).or_default();
        listing.files.push(id);
        listing.total_bytes += entry.metadata()?.len();
    }
    Ok(builds)
}

fn check_version(path: &Path) -> io::Result<()> {
    match read_index(&open_for_random_reads(path)?, 0) {
        Ok(Err(error @ ExtentFormatError::UnknownVersion(_))) => {
            Err(io::Error::new(io::ErrorKind::InvalidData, error))
        }
        // Damage is left to `scan_file`.
        _ => Ok(()),
    }
}

fn read_index(file: &File, offset: u64) -> io::Result<Result<ExtentIndex, ExtentFormatError>> {
    let mut block = [0; EXTENT_ALIGNMENT];
    file.read_exact_at(&mut block, offset)?;
    Ok(ExtentIndex::parse(&block))
}

/// Returns the extents of a file in order, with one small read for each. After a hole or a damaged
/// header the scan continues at the next valid header.
pub(super) fn scan_file(directory: &Path, id: FileId) -> io::Result<Vec<StoredExtent>> {
    pagestage_fault::check_io("bulk.recovery.scan")?;
    let file = DurableFile::from_file(open_for_random_reads(&id.to_path(directory))?)?;
    // The last run may have been killed between its last write and the sync. That extent is about
    // to count as a durable copy.
    file.sync_data()?;
    let file = file.as_file();
    let file_bytes = file.metadata()?.len();
    let mut extents = Vec::new();
    let mut offset = 0;
    while offset < file_bytes {
        if let Ok(Ok(index)) = read_index(file, offset)
            && index.header.id.build == id.build
        {
            let extent = StoredExtent::new(index, id, offset);
            offset += extent.get_stored_bytes();
            extents.push(extent);
            continue;
        }
        match rustix::fs::seek(file, SeekFrom::Data(offset + EXTENT_ALIGNMENT as u64)) {
            Ok(data_offset) => offset = data_offset - data_offset % EXTENT_ALIGNMENT as u64,
            Err(Errno::NXIO) => break,
            Err(errno) => return Err(errno.into()),
        }
    }
    Ok(extents)
}
