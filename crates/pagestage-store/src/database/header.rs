//! The header of image files, checkpoints and snapshots. Integers are little-endian.
//!
//! ```text
//! magic [8] | format version u32 | CRC-32C of the preceding 12 bytes u32
//! ```

use std::io::Read;
use std::path::Path;

use super::error::{IoContext, StorageError, StorageResult};

const FORMAT_VERSION: u32 = 4;
/// Version 2 has no compressed images, reader leases or rewrites. Version 3 has no log digest.
pub(super) const OLDEST_FORMAT_VERSION: u32 = 2;

pub(super) type Magic = [u8; 8];

pub(super) fn encode_header(magic: &Magic) -> Vec<u8> {
    encode_versioned_header(magic, FORMAT_VERSION)
}

pub(super) fn encode_versioned_header(magic: &Magic, version: u32) -> Vec<u8> {
    let mut header = [magic.as_slice(), &version.to_le_bytes()].concat();
    header.extend(crc32c::crc32c(&header).to_le_bytes());
    header
}

/// Reads a header and returns its version. Its checksum tells a damaged version field from a newer format.
pub(super) fn read_header(input: &mut impl Read, magic: &Magic, path: &Path) -> StorageResult<u32> {
    let header: [u8; 16] = read_array(input, path)?;
    let version = u32::from_le_bytes([header[8], header[9], header[10], header[11]]);
    if header.as_slice() != encode_versioned_header(magic, version) {
        return Err(StorageError::new_corrupt(
            path,
            "the header has a wrong magic number or checksum",
        ));
    }
    if !(OLDEST_FORMAT_VERSION..=FORMAT_VERSION).contains(&version) {
        return Err(StorageError::UnsupportedVersion {
            path: path.to_owned(),
            version,
            supported: FORMAT_VERSION,
        });
    }
    Ok(version)
}

pub(super) fn read_array<const LENGTH: usize>(
    input: &mut impl Read,
    path: &Path,
) -> StorageResult<[u8; LENGTH]> {
    let mut bytes = [0; LENGTH];
    match input.read_exact(&mut bytes) {
        Err(error) if error.kind() == std::io::ErrorKind::UnexpectedEof => {
            Err(StorageError::new_corrupt(path, "the header is truncated"))
        }
        result => result.map(|()| bytes).with_path("read", path),
    }
}
