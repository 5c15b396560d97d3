//! The witnesses of a shutdown during which the log accepted no write, as on a full disk.
//!
//! An override must know of a witness before that has a final state. This file is allocated in
//! advance, and the next process moves its contents to the log with its first batch.

use std::io;
use std::path::Path;

use pagestage_consensus::Witness;
use pagestage_proto::admin::GroupId;
use parking_lot::Mutex;

use super::record_file::RecordFile;

const FILE_NAME: &str = "witnesses";

/// Enough for about 5,000 groups.
const CAPACITY_BYTES: usize = 64 << 10;

pub(super) type Witnesses = Vec<(GroupId, Witness)>;

pub(super) struct WitnessFile {
    record: RecordFile,
    /// What the file had at the start, until it is replaced.
    recovered_witnesses: Mutex<Witnesses>,
}

impl WitnessFile {
    pub(super) fn open(directory: &Path) -> io::Result<Self> {
        let record = RecordFile::open(&directory.join(FILE_NAME), CAPACITY_BYTES)?;
        Ok(Self {
            recovered_witnesses: Mutex::new(record.read_record()?.unwrap_or_default()),
            record,
        })
    }

    pub(super) fn get_recovered_witnesses(&self) -> Witnesses {
        self.recovered_witnesses.lock().clone()
    }

    /// Must follow a durable write of [`Self::get_recovered_witnesses`] to the log.
    pub(super) fn clear_recovered_witnesses(&self) -> io::Result<()> {
        let mut recovered_witnesses = self.recovered_witnesses.lock();
        if !recovered_witnesses.is_empty() {
            self.write_witnesses(&Witnesses::new())?;
            recovered_witnesses.clear();
        }
        Ok(())
    }

    /// Durably replaces the file's contents with the `witnesses` of all replicas.
    pub(super) fn save_witnesses(&self, witnesses: &Witnesses) -> io::Result<()> {
        let mut recovered_witnesses = self.recovered_witnesses.lock();
        self.write_witnesses(witnesses)?;
        recovered_witnesses.clear();
        Ok(())
    }

    fn write_witnesses(&self, witnesses: &Witnesses) -> io::Result<()> {
        self.record.write_record(witnesses)?;
        self.record.sync_data()
    }
}
