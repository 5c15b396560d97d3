//! Detects a disk that hangs. A job's heartbeats would continue, and a long sort shows no progress either.

use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::{Arc, Weak};
use std::thread;
use std::time::{Duration, Instant};

use pagestage_pgdata::PathContext;
use parking_lot::Mutex;

use crate::{Error, Result};

const PROBE_INTERVAL: Duration = Duration::from_secs(2);

pub(crate) struct DiskProbe {
    timeout: Duration,
    /// `None` between two writes.
    write_start_time: Arc<Mutex<Option<Instant>>>,
}

impl DiskProbe {
    /// Nothing joins its thread, which may never return from a write.
    pub fn start(directory: &Path, timeout: Duration) -> Result<Self> {
        let file = tempfile::tempfile_in(directory).with_path("create a file in", directory)?;
        let write_start_time = Arc::<Mutex<_>>::default();
        let shared_time = Arc::downgrade(&write_start_time);
        let repeat_write = move || {
            while let Some(start_time) = Weak::upgrade(&shared_time) {
                *start_time.lock() = Some(Instant::now());
                pagestage_fault::hit("builder.disk.probe");
                // A job reports the errors of its own writes.
                drop(file.write_all_at(&[0], 0).and_then(|()| file.sync_data()));
                *start_time.lock() = None;
                thread::sleep(PROBE_INTERVAL);
            }
        };
        let spawned = (thread::Builder::new().name("disk probe".into())).spawn(repeat_write);
        spawned.map_err(Error::Thread)?;
        Ok(Self {
            timeout,
            write_start_time,
        })
    }

    pub fn has_timed_out(&self) -> bool {
        (self.write_start_time.lock()).is_some_and(|time| time.elapsed() >= self.timeout)
    }
}
