//! The table of start times on disk. A restart needs a save, so that must work on a full disk.
//!
//! Two files are allocated at the first start and overwritten alternately. A torn write therefore
//! leaves the previous table.

use std::io;
use std::path::{Path, PathBuf};

use pagestage_consensus::StartTimes;

use super::record_file::RecordFile;
use crate::disk::sync_parent;

/// Enough for about 5,000 node ids.
const CAPACITY_BYTES: usize = 64 << 10;

/// The number of the save, and its table.
type Record = (u64, StartTimes);

pub(super) struct StartTimeFiles {
    paths: [PathBuf; 2],
    /// The number of the last durable save. Its parity is the index of its file.
    sequence: u64,
}

impl StartTimeFiles {
    /// Opens or creates `base_path` with the extensions 0 and 1, and returns the latest table.
    pub(super) fn open(base_path: &Path) -> io::Result<(Self, StartTimes)> {
        let paths = ["0", "1"].map(|extension| base_path.with_extension(extension));
        let mut latest_record = Record::default();
        for path in &paths {
            let file = RecordFile::open(path, CAPACITY_BYTES)?;
            // A killed process can have left its last record unsynced.
            file.sync_data()?;
            latest_record = latest_record.max(file.read_record()?.unwrap_or_default());
        }
        sync_parent(base_path)?;
        let (sequence, start_times) = latest_record;
        Ok((Self { paths, sequence }, start_times))
    }

    /// Durably replaces the older table. After a failure, the next call overwrites the same file.
    pub(super) fn save_table(&mut self, start_times: &StartTimes) -> io::Result<()> {
        let sequence = self.sequence + 1;
        let file = RecordFile::open(&self.paths[(sequence % 2) as usize], CAPACITY_BYTES)?;
        file.write_record(&(sequence, start_times))?;
        file.sync_data()?;
        self.sequence = sequence;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use pagestage_proto::StoreNodeId;

    use super::*;

    #[test]
    fn repeated_torn_saves_leave_the_last_complete_table() {
        let directory = tempfile::tempdir().unwrap();
        let base_path = directory.path().join("start-times");
        let build_table = |time| StartTimes::from([(StoreNodeId(1), time)]);
        let open_files = || StartTimeFiles::open(&base_path).unwrap();
        for time in 1..=3 {
            open_files().0.save_table(&build_table(time)).unwrap();
            for _ in 0..2 {
                let mut files = open_files().0;
                let read_file = |path| std::fs::read(path).unwrap();
                let paths = files.paths.clone();
                let previous_contents = paths.each_ref().map(read_file);
                files.save_table(&build_table(100)).unwrap();
                for (path, contents) in paths.iter().zip(previous_contents) {
                    if read_file(path) != contents {
                        std::fs::write(path, vec![1; CAPACITY_BYTES]).unwrap();
                    }
                }
                assert_eq!(open_files().1, build_table(time));
            }
        }
    }
}
