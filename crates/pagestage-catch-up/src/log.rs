//! An append-only log whose last block is in shared memory, and whose full blocks are in a file.
//!
//! The file is never synced, because a crash ends the build. A failed write-back can therefore lose
//! a block unnoticed, so each block has a checksum that also covers its position and its log (V5).

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU32, AtomicU64};

use pagestage_shmem::shared_struct;

use crate::record::{RECORD_WORDS, Record};

const BLOCK_RECORDS: usize = 1024;
const RECORD_BYTES: usize = RECORD_WORDS * size_of::<u32>();
const PAYLOAD_BYTES: usize = BLOCK_RECORDS * RECORD_BYTES;
const BLOCK_BYTES: usize = PAYLOAD_BYTES + size_of::<u32>();

#[derive(Debug, thiserror::Error)]
pub enum LogError {
    #[error("a writer could not append to the insertion log")]
    Incomplete,
    #[error("could not access the file of the insertion log: {0}")]
    Io(#[from] io::Error),
    #[error("block {0} of the insertion log has a wrong checksum")]
    Corrupt(u64),
}

shared_struct! {
    /// The caller holds an exclusive lock during each method.
    pub struct InsertionLog {
        log_id: AtomicU64,
        record_count: AtomicU64,
        is_incomplete: AtomicU32,
        last_block: [[AtomicU32; RECORD_WORDS]; BLOCK_RECORDS],
    }
}

impl InsertionLog {
    /// Empties the log. `log_id` must differ from that of any earlier log with the same file.
    pub fn reset(&self, log_id: u64) {
        self.log_id.store(log_id, Relaxed);
        self.record_count.store(0, Relaxed);
        self.is_incomplete.store(0, Relaxed);
    }

    /// Makes each later [`Self::create_view`] fail, and each later append do nothing.
    pub fn mark_incomplete(&self) {
        self.is_incomplete.store(1, Relaxed);
    }

    /// Appends `record`. An error has marked the log as incomplete.
    pub fn append<P: AsRef<Path>>(
        &self,
        record: Record,
        get_path: impl FnOnce() -> P,
    ) -> io::Result<()> {
        if self.is_incomplete.load(Relaxed) != 0 {
            return Ok(());
        }
        let position = self.record_count.load(Relaxed);
        let record_index = position as usize % BLOCK_RECORDS;
        for (word, value) in self.last_block[record_index].iter().zip(record.encode()) {
            word.store(value, Relaxed);
        }
        self.record_count.store(position + 1, Relaxed);
        if record_index + 1 < BLOCK_RECORDS {
            return Ok(());
        }
        self.write_block(get_path().as_ref(), position / BLOCK_RECORDS as u64)
            .inspect_err(|_| self.mark_incomplete())
    }

    fn write_block(&self, path: &Path, block_index: u64) -> io::Result<()> {
        pagestage_fault::check_io("catch_up.log.write")?;
        let mut block = self.copy_records(BLOCK_RECORDS);
        let checksum = compute_checksum(self.log_id.load(Relaxed), block_index, &block);
        block.extend(checksum.to_le_bytes());
        let is_first = block_index == 0;
        if is_first && let Some(directory) = path.parent() {
            fs::create_dir_all(directory)?;
        }
        (File::options().write(true).create(is_first))
            .truncate(is_first)
            .open(path)?
            .write_all_at(&block, block_index * BLOCK_BYTES as u64)
    }

    fn copy_records(&self, record_count: usize) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(BLOCK_BYTES);
        for word in self.last_block[..record_count].as_flattened() {
            bytes.extend(word.load(Relaxed).to_le_bytes());
        }
        bytes
    }

    /// Returns the records so far. The view needs no lock, because full blocks never change.
    pub fn create_view(&self) -> Result<LogView, LogError> {
        if self.is_incomplete.load(Relaxed) != 0 {
            return Err(LogError::Incomplete);
        }
        let record_count = self.record_count.load(Relaxed);
        Ok(LogView {
            log_id: self.log_id.load(Relaxed),
            full_block_count: record_count / BLOCK_RECORDS as u64,
            last_block: self.copy_records(record_count as usize % BLOCK_RECORDS),
        })
    }
}

pub struct LogView {
    log_id: u64,
    full_block_count: u64,
    last_block: Vec<u8>,
}

impl LogView {
    /// Calls `visit_record` with each record from `first_position` on, in order.
    pub fn read_records(
        &self,
        path: &Path,
        first_position: u64,
        mut visit_record: impl FnMut(Record),
    ) -> Result<(), LogError> {
        let mut visit_block = |block_index: u64, bytes: &[u8]| {
            let skip_count = first_position.saturating_sub(block_index * BLOCK_RECORDS as u64);
            let (words, _) = bytes.as_chunks();
            for record in words.as_chunks().0.iter().skip(skip_count as usize) {
                visit_record(Record::decode(record.map(u32::from_le_bytes)));
            }
        };
        let block_indexes = first_position / BLOCK_RECORDS as u64..self.full_block_count;
        if !block_indexes.is_empty() {
            let file = File::open(path)?;
            let mut block = vec![0; BLOCK_BYTES];
            for block_index in block_indexes {
                file.read_exact_at(&mut block, block_index * BLOCK_BYTES as u64)?;
                let (payload, checksum) = block.split_at(PAYLOAD_BYTES);
                if checksum != compute_checksum(self.log_id, block_index, payload).to_le_bytes() {
                    return Err(LogError::Corrupt(block_index));
                }
                visit_block(block_index, payload);
            }
        }
        visit_block(self.full_block_count, &self.last_block);
        Ok(())
    }
}

fn compute_checksum(log_id: u64, block_index: u64, payload: &[u8]) -> u32 {
    let header = [log_id.to_le_bytes(), block_index.to_le_bytes()];
    crc32c::crc32c_append(crc32c::crc32c(header.as_flattened()), payload)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::RowId;

    fn create_log(path: &Path, log_id: u64, records: &[Record]) -> InsertionLog {
        let log = InsertionLog {
            log_id: log_id.into(),
            record_count: 0.into(),
            is_incomplete: 0.into(),
            last_block: std::array::from_fn(|_| Default::default()),
        };
        for &record in records {
            drop(log.append(record, || path));
        }
        log
    }

    fn create_records(seed: u32, record_count: usize) -> Vec<Record> {
        let create_record = |index: u32| {
            let value = (index ^ seed).wrapping_mul(0x9e37_79b9);
            let row = RowId {
                block: !value,
                offset: (value >> 8) as u16,
            };
            match value % 3 {
                0 => Record::IndexEntry {
                    row,
                    index_oid: value,
                },
                _ => Record::Row { row, xid: value },
            }
        };
        (0..record_count as u32).map(create_record).collect()
    }

    fn read_view(view: &LogView, path: &Path, position: usize) -> Result<Vec<Record>, LogError> {
        let mut records = Vec::new();
        view.read_records(path, position as u64, |record| records.push(record))?;
        Ok(records)
    }

    /// Favors the boundaries of blocks.
    fn generate_position() -> impl Strategy<Value = usize> {
        let offset = prop_oneof![0..2usize, 0..BLOCK_RECORDS, Just(BLOCK_RECORDS - 1)];
        (0..3usize, offset).prop_map(|(block_index, offset)| block_index * BLOCK_RECORDS + offset)
    }

    proptest! {
        #[test]
        fn view_returns_the_records_before_its_creation(
            seed: u32,
            mut positions in prop::array::uniform3(generate_position()),
        ) {
            positions.sort_unstable();
            let [first_position, view_end, log_end] = positions;
            let directory = tempfile::tempdir()?;
            let path = directory.path().join("missing/log");
            let records = create_records(seed, log_end);
            let log = create_log(&path, 1, &records[..view_end]);
            let view = log.create_view()?;
            for &record in &records[view_end..] {
                log.append(record, || &path)?;
            }
            let actual = read_view(&view, &path, first_position)?;
            prop_assert_eq!(actual, &records[first_position..view_end]);
        }

        #[test]
        fn damaged_file_is_an_error(offset in 0..2 * BLOCK_BYTES, damage_kind in 0..5) {
            let directory = tempfile::tempdir()?;
            let path = directory.path().join("log");
            let records = create_records(0, 2 * BLOCK_RECORDS);
            create_log(&path, 1, &records);
            let previous_bytes = fs::read(&path)?;
            let view = create_log(&path, 2, &records).create_view()?;
            let mut bytes = fs::read(&path)?;
            match damage_kind {
                0 => bytes[offset] ^= 1,
                1 => bytes.truncate(offset),
                2 => bytes[..BLOCK_BYTES].fill(0),
                3 => bytes.rotate_left(BLOCK_BYTES),
                _ => bytes = previous_bytes,
            }
            fs::write(&path, bytes)?;
            prop_assert!(read_view(&view, &path, 0).is_err());
        }
    }

    #[test]
    fn failed_write_makes_the_log_incomplete_until_its_reset() {
        let directory = tempfile::tempdir().unwrap();
        let log = create_log(directory.path(), 1, &create_records(0, BLOCK_RECORDS + 1));
        assert!(matches!(log.create_view(), Err(LogError::Incomplete)));
        log.reset(2);
        let view = log.create_view().unwrap();
        assert_eq!(read_view(&view, directory.path(), 0).unwrap(), []);
    }
}
