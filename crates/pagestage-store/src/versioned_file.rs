//! Small files with a format version and a checksum, which are replaced atomically.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use pagestage_disk::DurableFile;
use pagestage_proto::encode;
use serde::Serialize;

use crate::NodeError;
use crate::disk::sync_parent;

/// Version of the directory layout, of the versioned files and of the Raft log's contents.
pub(crate) const FORMAT_VERSION: u32 = 4;
/// Version 1 has no compressed page images in the Raft log, and no zones in the metadata. Version 2
/// has no addresses of former members. Version 3 has no digests in the appends of the Raft log.
const OLDEST_FORMAT_VERSION: u32 = 1;

/// Atomically replaces `path` with the format version, the body's CRC-32C and the body.
pub(crate) fn write_versioned_file(path: &Path, value: &impl Serialize) -> Result<(), NodeError> {
    let body = encode(value);
    let contents = [
        &FORMAT_VERSION.to_le_bytes()[..],
        &crc32c::crc32c(&body).to_le_bytes(),
        &body,
    ]
    .concat();
    let temporary_path = path.with_extension("new");
    let replace_file = || {
        let file = DurableFile::open(
            &temporary_path,
            File::options().create(true).truncate(true).write(true),
        )?;
        file.write_all_at(&contents, 0)?;
        // Without this sync, a power loss could leave the new name on an empty file.
        file.sync_data()?;
        pagestage_disk::rename_entry(&temporary_path, path)?;
        // Without this sync, the old file could return after the log behind it was compacted.
        sync_parent(path)
    };
    replace_file().map_err(NodeError::for_file("write", path))
}

/// Returns the version and the body of what [`write_versioned_file`] wrote, or `None` if there is
/// no file.
pub(crate) fn read_versioned_file(path: &Path) -> Result<Option<(u32, Vec<u8>)>, NodeError> {
    let contents = match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.map_err(NodeError::for_file("read", path))?,
    };
    let ([version, checksum, ..], _) = contents.as_chunks() else {
        return Err(NodeError::CorruptFile(path.to_owned()));
    };
    let found = u32::from_le_bytes(*version);
    if !(OLDEST_FORMAT_VERSION..=FORMAT_VERSION).contains(&found) {
        return Err(NodeError::UnsupportedVersion {
            path: path.to_owned(),
            found,
            supported: FORMAT_VERSION,
        });
    }
    let body = &contents[version.len() + checksum.len()..];
    if crc32c::crc32c(body) != u32::from_le_bytes(*checksum) {
        return Err(NodeError::CorruptFile(path.to_owned()));
    }
    Ok(Some((found, body.to_vec())))
}
