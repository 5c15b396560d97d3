//! Finds the extents in the files of an earlier run. The files are the only record of them.

use std::collections::{HashMap, HashSet};
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;

use pagestage_disk::DurableFile;
use pagestage_proto::BuildId;
use pagestage_proto::extent_format::{EXTENT_ALIGNMENT, ExtentFormatError, ExtentIndex};
use rustix::fs::SeekFrom;
use rustix::io::Errno;

use super::StoredExtent;
use super::file::{FileId, describe_error, open_for_random_reads};
use crate::disk::sync_directory;

/// A file of an earlier run that no scan has read completely.
pub(super) struct UnscannedFile {
    pub id: FileId,
    pub size_bytes: u64,
    /// The extents that an incomplete scan has handled. A second insertion of one would free it.
    pub loaded_offsets: HashSet<u64>,
    /// A later fsync could succeed although the kernel has dropped the data (R7).
    pub has_failed_sync: bool,
}

/// The files of one build.
pub(super) type BuildListing = Vec<UnscannedFile>;

/// Creates `directory` if needed and lists its extent files. Fails on an unknown format version.
pub(super) fn list_files(directory: &Path) -> io::Result<HashMap<BuildId, BuildListing>> {
    pagestage_disk::create_directory(directory)?;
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
        builds.entry(id.build).or_default().push(UnscannedFile {
            id,
            size_bytes: entry.metadata()?.len(),
            loaded_offsets: HashSet::new(),
            has_failed_sync: false,
        });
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

/// Adds the extents of a file to `extents` in order, with one small read for each. After a hole, a
/// damaged header or a failed read the scan continues at the next valid header. It then returns the
/// error of that read.
pub(super) fn scan_file(
    directory: &Path,
    unscanned: &mut UnscannedFile,
    extents: &mut Vec<StoredExtent>,
) -> io::Result<()> {
    let id = unscanned.id;
    pagestage_fault::check_io("bulk.recovery.scan")?;
    let file = DurableFile::from_file(open_for_random_reads(&id.to_path(directory))?)?;
    // The last run may have been killed between its last write and the sync. That extent is about
    // to count as a durable copy.
    unscanned.has_failed_sync |= file.sync_data().is_err();
    let file = file.as_file();
    let file_bytes = file.metadata()?.len();
    let mut result = Ok(());
    let mut offset = 0;
    while offset < file_bytes {
        match pagestage_fault::check_io("bulk.recovery.header")
            .and_then(|()| read_index(file, offset))
        {
            Ok(Ok(index)) if index.header.id.build == id.build => {
                let extent = StoredExtent::new(index, id, offset);
                offset += extent.get_stored_bytes();
                extents.push(extent);
                continue;
            }
            Err(error) if error.kind() != io::ErrorKind::UnexpectedEof => result = Err(error),
            _ => {}
        }
        match rustix::fs::seek(file, SeekFrom::Data(offset + EXTENT_ALIGNMENT as u64)) {
            Ok(data_offset) => offset = data_offset - data_offset % EXTENT_ALIGNMENT as u64,
            Err(Errno::NXIO) => break,
            Err(errno) => return Err(errno.into()),
        }
    }
    result
}
