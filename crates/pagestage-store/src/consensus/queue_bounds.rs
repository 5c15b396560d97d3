//! Records which files and bytes each queue of the Raft log must have.
//!
//! `raft-engine` takes a damaged end for a torn write, and a missing file for a purged one. The
//! shortened log would look intact to an override of the quarantine. A record claims only what is
//! durable, and gives up a file before its deletion, so an older or torn record only detects less.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::{Path, PathBuf};

use pagestage_disk::{Directory, DurableFile};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::record_file::RecordFile;
use super::recovery_guard::{
    APPEND_EXTENSION, REWRITE_EXTENSION, has_first_batch, list_paths, parse_sequence,
};

/// The extension of each queue's files, and the name of its record.
const QUEUES: [(&str, &str); 2] = [
    (APPEND_EXTENSION, "append-end"),
    (REWRITE_EXTENSION, "rewrite-end"),
];

const RECORD_CAPACITY_BYTES: usize = 64;

#[derive(Clone, Copy, Serialize, Deserialize)]
struct Bounds {
    first_sequence: u64,
    last_sequence: u64,
    /// The synced length of the file with `last_sequence`.
    last_length: u64,
}

pub(super) struct QueueBounds {
    extension: &'static str,
    directory_path: PathBuf,
    directory: Directory,
    record: RecordFile,
    /// The record is synced after each batch, and not only for a new file.
    syncs_each_batch: bool,
    /// Held during a write of `record`, but not during a sync.
    bounds: Mutex<Option<Bounds>>,
}

impl QueueBounds {
    /// Opens or creates the records of both queues of the log in `directory_path`.
    ///
    /// With `has_peers`, the quarantine restores a damaged last batch that recovery has taken for a
    /// torn one, so a commit needs only one fsync. Without peers, that batch is the only copy.
    pub(super) fn open_all(directory_path: &Path, has_peers: bool) -> io::Result<Vec<Self>> {
        let open_queue = |(extension, name)| {
            let record = RecordFile::open(&directory_path.join(name), RECORD_CAPACITY_BYTES)?;
            Ok(Self {
                extension,
                directory_path: directory_path.to_owned(),
                directory: Directory::open(directory_path)?,
                bounds: Mutex::new(record.read_record()?),
                record,
                syncs_each_batch: !has_peers || extension == REWRITE_EXTENSION,
            })
        };
        QUEUES.into_iter().map(open_queue).collect()
    }

    /// Returns the sequence number of the file at `path`, if it is of this queue.
    pub(super) fn parse_sequence(&self, path: &Path) -> Option<u64> {
        parse_sequence(path, self.extension)
    }

    pub(super) fn list_files(&self) -> io::Result<BTreeMap<u64, PathBuf>> {
        let paths = list_paths(&self.directory_path)?.into_iter();
        Ok((paths.filter_map(|path| Some((self.parse_sequence(&path)?, path)))).collect())
    }

    /// Returns a length up to which the file at `path` was synced.
    pub(super) fn get_synced_length(&self, path: &Path) -> u64 {
        (*self.bounds.lock())
            .filter(|bounds| self.parse_sequence(path) == Some(bounds.last_sequence))
            .map_or(0, |bounds| bounds.last_length)
    }

    /// Returns whether a version without `append-end` has continued the log, and so may have purged
    /// recorded files. This version syncs the record of a new file before that gets its first batch.
    fn is_outdated(&self, bounds: Bounds, files: &BTreeMap<u64, PathBuf>) -> io::Result<bool> {
        if self.extension == APPEND_EXTENSION {
            for (&sequence, path) in files.range(bounds.last_sequence + 1..) {
                if has_first_batch(path, sequence)? {
                    return Ok(true);
                }
            }
        }
        Ok(false)
    }

    /// Describes a recorded file that is missing or too short, if there is one.
    pub(super) fn find_missing_data(&self) -> io::Result<Option<String>> {
        let Some(bounds) = *self.bounds.lock() else {
            return Ok(None);
        };
        let files = self.list_files()?;
        if self.is_outdated(bounds, &files)? {
            tracing::warn!(
                last_sequence = bounds.last_sequence,
                "ignoring append-end, because the log has batches in a later file"
            );
            return Ok(None);
        }
        for sequence in bounds.first_sequence..=bounds.last_sequence {
            let Some(path) = files.get(&sequence) else {
                let name = format!("{sequence:016}.{}", self.extension);
                let path = self.directory_path.join(name);
                return Ok(Some(format!("{} is missing", path.display())));
            };
            let (length, synced_length) = (fs::metadata(path)?.len(), self.get_synced_length(path));
            if length < synced_length {
                return Ok(Some(format!(
                    "{} has {length} bytes, but was synced up to offset {synced_length}",
                    path.display()
                )));
            }
        }
        Ok(None)
    }

    /// Records the files that the engine has recovered, and deletes those before a gap in the
    /// sequence numbers, which it neither reads nor deletes. It renames its recycled files only at
    /// shutdown, so SIGKILL leaves them before the gap of the files that it has deleted since.
    pub(super) fn adopt_recovered_files(&self) -> io::Result<()> {
        let files = self.list_files()?;
        let is_after_gap = |sequence: &u64| !files.contains_key(&sequence.wrapping_sub(1));
        let (Some(first_sequence), Some((&last_sequence, last_path))) = (
            files.keys().copied().rfind(is_after_gap),
            files.last_key_value(),
        ) else {
            return Ok(());
        };
        for (_, path) in files.range(..first_sequence) {
            pagestage_disk::remove_file(path)?;
        }
        // The engine syncs neither the header nor the name of a file that it creates while it opens.
        let last_file = DurableFile::open(last_path, File::options().read(true))?;
        last_file.sync_data()?;
        self.directory.sync_all()?;
        *self.bounds.lock() = Some(Bounds {
            first_sequence,
            last_sequence,
            last_length: 0,
        });
        self.record_synced_length(last_sequence, last_file.as_file().metadata()?.len())
    }

    /// Records that the first `length` bytes of the file with `sequence` are synced.
    pub(super) fn record_synced_length(&self, sequence: u64, length: u64) -> io::Result<()> {
        let is_new_file =
            (*self.bounds.lock()).is_some_and(|bounds| sequence > bounds.last_sequence);
        if is_new_file {
            self.directory.sync_all()?;
        }
        self.update_record(|bounds| {
            (bounds.last_sequence, bounds.last_length) = (sequence, length)
        })?;
        if is_new_file || self.syncs_each_batch {
            self.record.sync_data()?;
        }
        Ok(())
    }

    /// Must precede the deletion or renaming of the file with `sequence`.
    pub(super) fn release_file(&self, sequence: u64) -> io::Result<()> {
        self.update_record(|bounds| {
            bounds.first_sequence = bounds.first_sequence.max(sequence + 1)
        })?;
        self.record.sync_data()
    }

    fn update_record(&self, update_bounds: impl FnOnce(&mut Bounds)) -> io::Result<()> {
        (self.bounds.lock().as_mut()).map_or(Ok(()), |bounds| {
            update_bounds(bounds);
            self.record.write_record(bounds)
        })
    }
}
