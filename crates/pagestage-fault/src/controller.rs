//! The test's side of a fault point.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use crate::point::{HEADER_BYTES, PID_BYTES, POLL_INTERVAL, Rule};

/// Arms fault points for all processes that share a fault directory.
#[derive(Debug, Clone)]
pub struct FaultController {
    directory: PathBuf,
}

impl FaultController {
    /// Creates `directory` if needed.
    pub fn new(directory: impl Into<PathBuf>) -> io::Result<Self> {
        let directory = directory.into();
        fs::create_dir_all(&directory)?;
        Ok(Self { directory })
    }

    /// Returns the value for [`crate::DIRECTORY_VARIABLE`].
    pub fn directory(&self) -> &Path {
        &self.directory
    }

    /// Arms the point `name` until the result is dropped. Fails if it is already armed.
    pub fn arm_point(&self, name: &str, rule: Rule) -> io::Result<ArmedFault> {
        let mut header = [0; HEADER_BYTES];
        postcard::to_slice(&rule, &mut header).map_err(io::Error::other)?;
        // Linking a complete file keeps an arriving process from reading half a rule.
        let temporary_path = self.directory.join(format!(".{name}"));
        fs::write(&temporary_path, header)?;
        let path = self.directory.join(name);
        let link_result = fs::hard_link(&temporary_path, &path);
        fs::remove_file(temporary_path)?;
        link_result?;
        Ok(ArmedFault {
            file: File::open(&path)?,
            path,
            rule,
        })
    }
}

/// An armed fault point. Dropping it disarms the point and resumes the threads paused there.
#[derive(Debug)]
#[must_use = "dropping it disarms the fault point"]
pub struct ArmedFault {
    file: File,
    path: PathBuf,
    rule: Rule,
}

impl ArmedFault {
    /// Returns how many arrivals have run the action.
    pub fn count_hits(&self) -> u64 {
        let file_bytes = self
            .file
            .metadata()
            .expect("fstat succeeds on an open file")
            .len();
        let arrival_count = (file_bytes - HEADER_BYTES as u64) / PID_BYTES;
        arrival_count
            .saturating_sub(self.rule.skip_count)
            .min(self.rule.hit_limit)
    }

    /// Waits until an arrival runs the action, and returns the pid of the first that did.
    pub fn wait_for_hit(&self, timeout: Duration) -> io::Result<u32> {
        let deadline = Instant::now() + timeout;
        while self.count_hits() == 0 {
            if Instant::now() >= deadline {
                let message = format!(
                    "fault point {} was not reached in {timeout:?}",
                    self.path.display()
                );
                return Err(io::Error::new(io::ErrorKind::TimedOut, message));
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        let mut pid = [0; PID_BYTES as usize];
        self.file.read_exact_at(
            &mut pid,
            HEADER_BYTES as u64 + self.rule.skip_count * PID_BYTES,
        )?;
        Ok(u32::from_le_bytes(pid))
    }
}

impl Drop for ArmedFault {
    fn drop(&mut self) {
        // The test may already have removed the whole directory.
        let _ = fs::remove_file(&self.path);
    }
}
