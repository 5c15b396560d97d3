//! Keeps the recovery of `raft-engine` from destroying intact batches.
//!
//! The engine takes any error in the last file of a queue for a torn tail and truncates the file, even
//! after a failed read. It also skips a file whose `stat` fails, and then ignores all earlier files.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use pagestage_disk::DurableFile;
use pagestage_fault::{Mutation, is_mutated};

/// The extension of the append queue's files. Each of their batches is synced before the next is written.
pub(super) const APPEND_EXTENSION: &str = "raftlog";
pub(super) const REWRITE_EXTENSION: &str = "rewrite";

/// Each file starts with this, and then has its format version as `u64` BE.
pub(super) const FILE_MAGIC: &[u8] = b"RAFT-LOG-FILE-HEADER-9986AB3E47F320B394C8E84916EB0ED5";

/// [`FILE_MAGIC`], the format version and the batch alignment.
pub(super) const FILE_HEADER_BYTES: usize = FILE_MAGIC.len() + 2 * size_of::<u64>();

const SEQUENCE_DIGIT_COUNT: usize = 16;
const BATCH_HEADER_BYTES: usize = 16;

/// The file in the log's directory with the random bytes that end the footer of each appended batch.
/// A recycled file has old pages after its last batch, and a user's row could otherwise imitate a batch.
const MARKER_FILE_NAME: &str = "batch-marker";

pub(super) type BatchMarker = [u8; 16];

/// Returns the marker of the log in `directory`, or a new one. The caller syncs `directory`.
pub(super) fn load_batch_marker(directory: &Path) -> io::Result<BatchMarker> {
    let path = directory.join(MARKER_FILE_NAME);
    if let Ok(marker) = read_optional_file(&path)?.try_into() {
        return Ok(marker);
    }
    let marker: BatchMarker = rand::random();
    let file = DurableFile::open(
        &path,
        File::options().write(true).create(true).truncate(true),
    )?;
    file.write_all_at(&marker, 0)?;
    file.sync_data()?;
    Ok(marker)
}

/// Returns no bytes for a missing file.
fn read_optional_file(path: &Path) -> io::Result<Vec<u8>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(Vec::new()),
        result => result,
    }
}

/// Returns the sequence number in the name of a log file with `extension`.
pub(super) fn parse_sequence(path: &Path, extension: &str) -> Option<u64> {
    let stem = path.file_stem()?.to_str()?;
    (path.extension()? == extension && stem.len() == SEQUENCE_DIGIT_COUNT).then_some(())?;
    stem.parse().ok()
}

pub(super) fn list_paths(directory: &Path) -> io::Result<Vec<PathBuf>> {
    (fs::read_dir(directory)?.map(|entry| Ok(entry?.path()))).collect()
}

/// What the engine has seen of the log while it opens.
pub(super) struct RecoveryGuard {
    unopened_paths: BTreeSet<PathBuf>,
    read_failure: Option<String>,
    batch_marker: BatchMarker,
}

impl RecoveryGuard {
    pub(super) fn new(directory: &Path, batch_marker: BatchMarker) -> io::Result<Self> {
        let mut unopened_paths = BTreeSet::from_iter(list_paths(directory)?);
        unopened_paths.retain(|path| {
            (parse_sequence(path, APPEND_EXTENSION).or(parse_sequence(path, REWRITE_EXTENSION)))
                .is_some()
        });
        Ok(Self {
            unopened_paths,
            read_failure: None,
            batch_marker,
        })
    }

    pub(super) fn record_open(&mut self, path: &Path) {
        self.unopened_paths.remove(path);
    }

    pub(super) fn record_read_failure(&mut self, path: &Path, error: &io::Error) {
        if !is_mutated(Mutation::TruncateAfterReadError) {
            self.read_failure = Some(format!("cannot read {}: {error}", path.display()));
        }
    }

    /// Fails unless the engine has opened every file and no read has failed. The error is not one of
    /// corruption, so the node exits and its next start reads the unchanged log again.
    pub(super) fn check_reads(&self) -> io::Result<()> {
        let describe_skip = |path: &PathBuf| format!("recovery has skipped {}", path.display());
        let message =
            (self.read_failure.clone()).or(self.unopened_paths.first().map(describe_skip));
        message.map_or(Ok(()), |message| Err(io::Error::other(message)))
    }

    /// Fails if the batch at `offset` cannot be a torn tail. A shortened log would look intact to an
    /// override of the quarantine, so it is corrupt even if peers could replace the later batches.
    pub(super) fn check_truncation(
        &self,
        path: &Path,
        offset: usize,
        synced_length: u64,
    ) -> io::Result<()> {
        let evidence = if let Some(sequence) = parse_sequence(path, APPEND_EXTENSION) {
            let contents = fs::read(path)?;
            // The engine recreates a file without a header in version 1, whose checksums are plain.
            let is_version_1 = contents.starts_with(&[FILE_MAGIC, &1_u64.to_be_bytes()].concat());
            let sequence = if is_version_1 { 0 } else { sequence };
            let is_intact = |start: &usize| {
                is_intact_batch(&contents[*start..], sequence, &self.batch_marker) == Some(true)
            };
            ((offset + 1..contents.len()).find(is_intact))
                .map(|start| format!("has an intact batch at offset {start}"))
        } else {
            None
        };
        let evidence = evidence.or_else(|| {
            (synced_length > offset as u64)
                .then(|| format!("was synced up to offset {synced_length}"))
        });
        match evidence.filter(|_| !is_mutated(Mutation::TruncateAfterReadError)) {
            None => Ok(()),
            Some(evidence) => Err(io::Error::new(
                io::ErrorKind::InvalidData,
                format!(
                    "{} is corrupt at offset {offset}, and {evidence}",
                    path.display()
                ),
            )),
        }
    }
}

/// Returns whether the append queue's file at `path`, with `sequence`, starts with an intact batch.
pub(super) fn has_first_batch(path: &Path, sequence: u64) -> io::Result<bool> {
    let contents = fs::read(path)?;
    let batch = contents.get(FILE_HEADER_BYTES..).unwrap_or_default();
    Ok(is_intact_batch(batch, sequence, &[]) == Some(true))
}

/// Checks the footer of the batch at the start of `bytes`. Its checksum includes the file's
/// `sequence`, which excludes the old batches of a recycled file.
///
/// ```text
/// length u56 BE | compression u8 | footer offset u64 BE | entries | footer | CRC-32 of the footer u32 LE
/// ```
fn is_intact_batch(bytes: &[u8], sequence: u64, marker: &[u8]) -> Option<bool> {
    let ([length, footer_offset, ..], _) = bytes.as_chunks() else {
        return None;
    };
    let length = (u64::from_be_bytes(*length) >> u8::BITS) as usize;
    let footer_offset = u64::from_be_bytes(*footer_offset) as usize;
    let (footer, checksum) = bytes.get(footer_offset..length)?.split_last_chunk()?;
    Some(
        footer_offset >= BATCH_HEADER_BYTES
            && footer.ends_with(marker)
            && crc32fast::hash(footer) == u32::from_le_bytes(*checksum) ^ sequence as u32,
    )
}
