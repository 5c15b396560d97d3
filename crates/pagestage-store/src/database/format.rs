//! The header of image files, checkpoints and snapshots, and the encoding of the [`State`].
//!
//! ```text
//! header: magic [8] | format version u32 | CRC-32C of the preceding 12 bytes u32
//! state:  header | body length u64 | CRC-32C of the body u32 | body (postcard)
//! ```
//!
//! Integers are little-endian.

use std::collections::BTreeMap;
use std::io::Read;
use std::path::Path;

use imbl::OrdMap;
use pagestage_proto::{DatabaseId, Lsn};
use serde::{Deserialize, Deserializer};

use super::error::{IoContext, StorageError, StorageResult};
use super::state::State;

const FORMAT_VERSION: u32 = 2;
const STATE_MAGIC: &Magic = b"PGSTSTAT";

pub(super) type Magic = [u8; 8];

pub(super) fn encode_header(magic: &Magic) -> Vec<u8> {
    encode_versioned_header(magic, FORMAT_VERSION)
}

fn encode_versioned_header(magic: &Magic, version: u32) -> Vec<u8> {
    let mut header = [magic.as_slice(), &version.to_le_bytes()].concat();
    header.extend(crc32c::crc32c(&header).to_le_bytes());
    header
}

/// Reads and checks a header. Its checksum tells a damaged version field from a newer format.
pub(super) fn read_header(input: &mut impl Read, magic: &Magic, path: &Path) -> StorageResult<()> {
    let header: [u8; 16] = read_array(input, path)?;
    let version = u32::from_le_bytes([header[8], header[9], header[10], header[11]]);
    if header.as_slice() != encode_versioned_header(magic, version) {
        return Err(StorageError::new_corrupt(
            path,
            "the header has a wrong magic number or checksum",
        ));
    }
    if version != FORMAT_VERSION {
        return Err(StorageError::UnsupportedVersion {
            path: path.to_owned(),
            version,
            supported: FORMAT_VERSION,
        });
    }
    Ok(())
}

pub(super) fn encode_state(state: &State) -> Vec<u8> {
    let mut output = encode_header(STATE_MAGIC);
    let fields = output.len()..output.len() + size_of::<u64>() + size_of::<u32>();
    output.resize(fields.end, 0);
    pagestage_proto::encode_into(state, &mut output);
    let body = &output[fields.end..];
    let (length, checksum) = (
        (body.len() as u64).to_le_bytes(),
        crc32c::crc32c(body).to_le_bytes(),
    );
    output[fields].copy_from_slice(&[length.as_slice(), &checksum].concat());
    output
}

/// Reads exactly the bytes that [`encode_state`] produced for `database`.
pub(super) fn read_state(
    input: &mut impl Read,
    database: DatabaseId,
    path: &Path,
) -> StorageResult<State> {
    read_header(input, STATE_MAGIC, path)?;
    let body_bytes = u64::from_le_bytes(read_array(input, path)?);
    let checksum = u32::from_le_bytes(read_array(input, path)?);
    // The buffer grows with the input, so a damaged length cannot cause a large allocation.
    let mut body = Vec::new();
    input
        .take(body_bytes)
        .read_to_end(&mut body)
        .with_path("read", path)?;
    if body.len() as u64 != body_bytes || crc32c::crc32c(&body) != checksum {
        return Err(StorageError::new_corrupt(
            path,
            "the catalog does not match its length and checksum",
        ));
    }
    let state: State =
        pagestage_proto::decode(&body).map_err(|error| StorageError::new_corrupt(path, error))?;
    if state.database != database {
        let detail = format!("it holds database {}, expected {database}", state.database);
        return Err(StorageError::new_corrupt(path, detail));
    }
    // The checksum does not reveal damage that happened in the memory of the catalog's writer.
    let is_well_formed = (state.horizon_lsn..Lsn(1 << 63)).contains(&state.last_lsn)
        && state
            .iter_page_indexes()
            .all(|(_, pages)| pages.is_well_formed());
    if !is_well_formed {
        return Err(StorageError::new_corrupt(
            path,
            "the catalog has an impossible LSN or page index",
        ));
    }
    Ok(state)
}

/// The deserializer of [`OrdMap`] allocates whatever length the input declares.
pub(super) fn deserialize_map<'de, D, K, V>(deserializer: D) -> Result<OrdMap<K, V>, D::Error>
where
    D: Deserializer<'de>,
    K: Deserialize<'de> + Ord + Clone,
    V: Deserialize<'de> + Clone,
{
    BTreeMap::<K, V>::deserialize(deserializer).map(OrdMap::from_iter)
}

fn read_array<const LENGTH: usize>(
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

#[cfg(test)]
mod tests {
    use super::*;

    const DATABASE: DatabaseId = DatabaseId(3);

    fn decode_state(mut bytes: &[u8]) -> StorageResult<State> {
        read_state(&mut bytes, DATABASE, Path::new("checkpoint"))
    }

    #[test]
    fn every_bit_flip_and_truncation_is_reported_as_corruption() {
        let encoded = encode_state(&State::new(DATABASE));
        assert_eq!(decode_state(&encoded).unwrap().database, DATABASE);
        for bit in 0..encoded.len() * 8 {
            let mut damaged = encoded.clone();
            damaged[bit / 8] ^= 1 << (bit % 8);
            assert!(
                matches!(decode_state(&damaged), Err(StorageError::Corrupt { .. })),
                "bit {bit}"
            );
            assert!(matches!(
                decode_state(&encoded[..bit / 8]),
                Err(StorageError::Corrupt { .. })
            ));
        }
    }

    #[test]
    fn unknown_version_is_not_reported_as_corruption() {
        let result = decode_state(&encode_versioned_header(STATE_MAGIC, 99));
        assert!(matches!(
            result,
            Err(StorageError::UnsupportedVersion { version: 99, .. })
        ));
    }
}
