//! The encoding of the [`State`] in checkpoints and snapshots. Integers are little-endian.
//!
//! ```text
//! header | body length u64 | CRC-32C of the body u32 | body (postcard)
//! ```
//!
//! The body is the catalog, followed by the extents of its rewrites, the digest and the history of
//! the log, the term of the last applied entry, the log's identifier, the last attach's LSN grant,
//! and the reports of the reader leases.

use std::io::{self, Read, Write};
use std::path::Path;

use pagestage_proto::{DatabaseHistory, DatabaseId, LogDigest, LogId, decode, try_encode_to};
use serde::Serialize;

use super::error::{IoContext, StorageError, StorageResult};
use super::header::{Magic, OLDEST_FORMAT_VERSION, encode_header, read_array, read_header};
use super::history::{END_LSN, LsnGrant};
use super::reader_leases::ReaderLeases;
use super::rewrite::{RewriteList, Rewrites};
use super::state::State;

const STATE_MAGIC: &Magic = b"PGSTSTAT";

/// Passes a stream to `write_chunk` in chunks of at least `chunk_bytes`.
struct ChunkWriter<F> {
    buffer: Vec<u8>,
    chunk_bytes: usize,
    write_chunk: F,
    /// The serializer does not return the error of a write.
    result: StorageResult<()>,
}

impl<F: FnMut(&[u8]) -> StorageResult<()>> Write for ChunkWriter<F> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.buffer.extend_from_slice(bytes);
        if self.buffer.len() >= self.chunk_bytes {
            self.flush()?;
        }
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        if !self.buffer.is_empty() && self.result.is_ok() {
            self.result = (self.write_chunk)(&self.buffer);
        }
        self.buffer.clear();
        (self.result.is_ok().then_some(())).ok_or(io::ErrorKind::Other.into())
    }
}

/// Passes `prefix` and the encoding of `body` to `write_chunk`.
fn write_chunks(
    prefix: Vec<u8>,
    body: &impl Serialize,
    chunk_bytes: usize,
    write_chunk: impl FnMut(&[u8]) -> StorageResult<()>,
) -> StorageResult<()> {
    let mut writer = ChunkWriter {
        buffer: prefix,
        chunk_bytes,
        write_chunk,
        result: Ok(()),
    };
    let is_complete = try_encode_to(body, &mut writer) && writer.flush().is_ok();
    writer.result?;
    assert!(is_complete, "a catalog serializes without error");
    Ok(())
}

/// Passes the encoding of `state` to `write_chunk`. It encodes the body twice, first for its length
/// and checksum, because a copy in memory would double that of the replica.
pub(super) fn write_state(
    state: &State,
    chunk_bytes: usize,
    write_chunk: impl FnMut(&[u8]) -> StorageResult<()>,
) -> StorageResult<()> {
    let body = (
        state,
        state.list_rewrites(),
        state.log_digest,
        &state.history,
        (state.applied_term, state.space_limits),
        state.log_id,
        state.lsn_grant,
        state.list_reader_reports(),
    );
    let (mut length, mut checksum) = (0u64, 0);
    write_chunks(Vec::new(), &body, chunk_bytes, |chunk| {
        length += chunk.len() as u64;
        checksum = crc32c::crc32c_append(checksum, chunk);
        Ok(())
    })?;
    let mut prefix = encode_header(STATE_MAGIC);
    prefix.extend(length.to_le_bytes());
    prefix.extend(checksum.to_le_bytes());
    write_chunks(prefix, &body, chunk_bytes, write_chunk)
}

/// Reads exactly the bytes that [`write_state`] produced for `database`.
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
    if version < 4 {
        pagestage_proto::encode_into(
            &(
                LogDigest::default(),
                DatabaseHistory::default(),
                (0_u64, State::default().space_limits),
                None::<LogId>,
                LsnGrant::default(),
                State::default().list_reader_reports(),
            ),
            &mut body,
        );
    }
    let (mut state, rewrites, log_digest, history, term_and_limits, log_id, lsn_grant, reports): (
        State,
        RewriteList,
        LogDigest,
        _,
        _,
        _,
        _,
        _,
    ) = decode(&body).map_err(|error| StorageError::new_corrupt(path, error))?;
    (state.log_digest, state.history) = (log_digest, history);
    (state.applied_term, state.space_limits) = term_and_limits;
    state.log_id = log_id;
    state.lsn_grant = lsn_grant;
    state.set_reader_reports(reports);
    if version < 4 {
        state.reset_log_digest();
    }
    if state.database != database {
        let detail = format!("it holds database {}, expected {database}", state.database);
        return Err(StorageError::new_corrupt(path, detail));
    }
    // The checksum does not reveal damage that happened in the memory of the catalog's writer.
    let is_well_formed = (state.horizon_lsn..END_LSN).contains(&state.last_lsn)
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
    use pagestage_proto::{ReaderLeaseId, ReaderLeaseTerms};

    use super::*;
    use crate::database::ReaderLeaseCommand;
    use crate::database::header::encode_versioned_header;

    const DATABASE: DatabaseId = DatabaseId(3);

    fn decode_state(mut bytes: &[u8]) -> StorageResult<State> {
        read_state(&mut bytes, DATABASE, Path::new("checkpoint"))
    }

    #[test]
    fn every_bit_flip_and_truncation_is_reported_as_corruption() {
        let mut encoded = Vec::new();
        write_state(&State::new(DATABASE), 3, |chunk| {
            encoded.extend(chunk);
            Ok(())
        })
        .unwrap();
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
    fn reports_of_reader_leases_are_stored() {
        let (mut state, id) = (State::new(DATABASE), ReaderLeaseId(7));
        let terms = ReaderLeaseTerms {
            id,
            lsn: None,
            name: "test".into(),
            timeout_ms: 1,
        };
        (state.apply_lease_command(ReaderLeaseCommand::Acquire(terms))).unwrap();
        state.set_reader_reports(vec![(id, "horizon".into())]);
        let mut encoded = Vec::new();
        write_state(&state, 3, |chunk| {
            encoded.extend(chunk);
            Ok(())
        })
        .unwrap();
        let reports = decode_state(&encoded).unwrap().list_reader_reports();
        assert_eq!(reports, [(id, "horizon".into())]);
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
