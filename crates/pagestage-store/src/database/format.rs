//! The encoding of the [`State`] in checkpoints and snapshots. Integers are little-endian.
//!
//! ```text
//! header | body length u64 | CRC-32C of the body u32 | body (postcard)
//! ```
//!
//! The body is the catalog, followed by the extents of its rewrites.

use std::io::Read;
use std::path::Path;

use pagestage_proto::{DatabaseId, Lsn, decode};

use super::error::{IoContext, StorageError, StorageResult};
use super::header::{Magic, OLDEST_FORMAT_VERSION, encode_header, read_array, read_header};
use super::reader_leases::ReaderLeases;
use super::rewrite::{RewriteList, Rewrites};
use super::state::State;

const STATE_MAGIC: &Magic = b"PGSTSTAT";

pub(super) fn encode_state(state: &State) -> Vec<u8> {
    let mut output = encode_header(STATE_MAGIC);
    let fields = output.len()..output.len() + size_of::<u64>() + size_of::<u32>();
    output.resize(fields.end, 0);
    pagestage_proto::encode_into(&(state, state.list_rewrites()), &mut output);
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
    let version = read_header(input, STATE_MAGIC, path)?;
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
    if version == OLDEST_FORMAT_VERSION {
        // It ends before these fields.
        let fields = (
            ReaderLeases::default(),
            Rewrites::default(),
            State::default().build_histories,
            RewriteList::new(),
        );
        pagestage_proto::encode_into(&fields, &mut body);
    }
    let (mut state, rewrites): (State, RewriteList) =
        decode(&body).map_err(|error| StorageError::new_corrupt(path, error))?;
    if state.database != database {
        let detail = format!("it holds database {}, expected {database}", state.database);
        return Err(StorageError::new_corrupt(path, detail));
    }
    // The checksum does not reveal damage that happened in the memory of the catalog's writer.
    let is_well_formed = (state.horizon_lsn..Lsn(1 << 63)).contains(&state.last_lsn)
        && state
            .iter_page_indexes()
            .all(|(_, pages)| pages.is_well_formed())
        && state.restore_rewrites(rewrites);
    if !is_well_formed {
        return Err(StorageError::new_corrupt(
            path,
            "the catalog has an impossible LSN, page index or rewrite",
        ));
    }
    Ok(state)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::database::header::encode_versioned_header;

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
