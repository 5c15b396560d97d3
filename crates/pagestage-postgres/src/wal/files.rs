//! Reads and writes the segment files in `pg_wal`. It does not call into the server.

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::time::Duration;

use pagestage_pgdata::{PathContext, state_file};

pub const DIRECTORY: &str = "pg_wal";

const OPEN_RETRY_DELAY: Duration = Duration::from_millis(10);

/// Makes all segments durable, except those that a restartpoint removes meanwhile.
pub fn sync_segments() -> pagestage_pgdata::Result<()> {
    for name in state_file::list_directory(DIRECTORY)? {
        let path = Path::new(DIRECTORY).join(name);
        // A subdirectory has no segment, and the `lost+found` of a file system's root is unreadable.
        if path.is_dir() {
            continue;
        }
        match File::open(&path).and_then(|file| file.sync_all()) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => result.with_path("fsync", &path)?,
        }
    }
    state_file::sync_directory(DIRECTORY)
}

/// Waits at the descriptor limit, because a failure of the WAL shipper resets the server.
fn open_segment(path: &str) -> io::Result<File> {
    loop {
        match File::open(path) {
            Err(error) if matches!(error.raw_os_error(), Some(libc::EMFILE | libc::ENFILE)) => {
                std::thread::sleep(OPEN_RETRY_DELAY)
            }
            result => return result,
        }
    }
}

pub struct WalFiles {
    timeline: u32,
    segment_bytes: u64,
    open_segment: Option<(u64, File)>,
}

impl WalFiles {
    pub fn new(timeline: u32, segment_bytes: u64) -> Self {
        Self {
            timeline,
            segment_bytes,
            open_segment: None,
        }
    }

    /// Returns the end of the segment that contains `position`.
    pub fn get_segment_end(&self, position: u64) -> u64 {
        (position + 1).next_multiple_of(self.segment_bytes)
    }

    /// Returns the positions of the segment that contains `position`.
    pub fn get_segment(&self, position: u64) -> Range<u64> {
        let end = self.get_segment_end(position);
        end - self.segment_bytes..end
    }

    pub fn get_timeline(&self) -> u32 {
        self.timeline
    }

    /// Returns the file name of the segment that contains `position`.
    pub fn format_name(&self, position: u64) -> String {
        format!(
            "{:08X}{:08X}{:08X}",
            self.timeline,
            position >> 32,
            u64::from(position as u32) / self.segment_bytes
        )
    }

    /// Returns the positions of the file `name`, or `None` unless it is a segment of this timeline.
    pub fn parse_name(&self, name: &str) -> Option<Range<u64>> {
        let number = u64::from_str_radix(name.get(8..)?, 16).ok()?;
        let position =
            (number >> 32 << 32).checked_add(u64::from(number as u32) * self.segment_bytes)?;
        (self.format_name(position) == name).then(|| self.get_segment(position))
    }

    fn get_path(&self, position: u64) -> String {
        format!("{DIRECTORY}/{}", self.format_name(position))
    }

    /// Fills `buffer`, which must not cross the end of a segment.
    pub fn read_at(&mut self, position: u64, buffer: &mut [u8]) -> io::Result<()> {
        let number = position / self.segment_bytes;
        let (_, file) = match &self.open_segment {
            Some(segment) if segment.0 == number => segment,
            _ => {
                self.open_segment = None;
                let file = open_segment(&self.get_path(position))?;
                self.open_segment.insert((number, file))
            }
        };
        file.read_exact_at(buffer, position % self.segment_bytes)
    }

    /// Creates the segments that are missing. Crash recovery syncs them before it reads them.
    pub fn write_at(&self, mut position: u64, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let length = bytes
                .len()
                .min((self.get_segment_end(position) - position) as usize);
            let file = File::options()
                .write(true)
                .create(true)
                .truncate(false)
                .open(self.get_path(position))?;
            file.set_len(self.segment_bytes)?;
            file.write_all_at(&bytes[..length], position % self.segment_bytes)?;
            (position, bytes) = (position + length as u64, &bytes[length..]);
        }
        Ok(())
    }
}
