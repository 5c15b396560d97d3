//! History files: one per process, with one JSON record per line.

use std::fs::{self, File};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use pagestage_proto::{DatabaseId, Epoch};
use serde::{Deserialize, Serialize};
use walkdir::WalkDir;

use super::{Event, Operation, Output, Timestamp, get_timestamp};

const FORMAT_VERSION: u32 = 1;
const FILE_EXTENSION: &str = "history";

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Record {
    Header { format_version: u32, host: Arc<str> },
    Invoke(Timestamp, DatabaseId, Epoch, Operation),
    Return(Timestamp, pagestage::Result<Output>),
}

/// Appends one process's calls to a new history file.
pub struct Recorder {
    file: File,
    path: PathBuf,
    is_synced: bool,
    /// The epoch that later events carry.
    pub epoch: Epoch,
}

impl Recorder {
    /// Every record survives SIGKILL. With `is_synced`, those that the checker depends on also
    /// survive a power loss.
    pub fn create(directory: &Path, name: &str, is_synced: bool) -> Result<Self> {
        let (time, pid) = (get_timestamp(), std::process::id());
        let path = directory.join(format!("{name}-{time}-{pid}.{FILE_EXTENSION}"));
        let file = File::options()
            .append(true)
            .create_new(true)
            .mode(0o600)
            .open(&path);
        let file = file.with_context(|| format!("cannot create {}", path.display()))?;
        if is_synced {
            // A power loss must not remove the name of a file with synced records.
            File::open(directory)?.sync_all()?;
        }
        let recorder = Self {
            file,
            path,
            is_synced,
            epoch: Epoch(0),
        };
        let read_identity = |name| fs::read_to_string(format!("/proc/sys/kernel/{name}"));
        let host = (read_identity("hostname")? + &read_identity("random/boot_id")?).into();
        recorder.append_record(
            &Record::Header {
                format_version: FORMAT_VERSION,
                host,
            },
            false,
        );
        Ok(recorder)
    }

    /// Records `operation`, runs `call`, and records its result as `describe` converts it.
    ///
    /// # Panics
    /// If the file cannot be written, because an unrecorded call would invalidate the history.
    pub fn record_call<T>(
        &self,
        database: DatabaseId,
        operation: Operation,
        call: impl FnOnce() -> pagestage::Result<T>,
        describe: impl FnOnce(&T) -> Output,
    ) -> pagestage::Result<T> {
        let must_sync = self.is_synced && operation.must_be_durable();
        self.append_record(
            &Record::Invoke(get_timestamp(), database, self.epoch, operation),
            must_sync,
        );
        let result = call();
        let end_time = get_timestamp();
        let output = result.as_ref().map(describe).map_err(Clone::clone);
        self.append_record(&Record::Return(end_time, output), must_sync);
        result
    }

    fn append_record(&self, record: &Record, must_sync: bool) {
        let mut line = serde_json::to_vec(record).expect("a record has no map");
        line.push(b'\n');
        (&self.file)
            .write_all(&line)
            .and_then(|()| {
                if must_sync {
                    self.file.sync_data()
                } else {
                    Ok(())
                }
            })
            .unwrap_or_else(|error| panic!("cannot write {}: {error}", self.path.display()));
    }
}

/// Reads all history files under `directory`, and sorts the events by start time.
pub fn read_history(directory: &Path) -> Result<Vec<Event>> {
    let mut events = Vec::new();
    for entry in WalkDir::new(directory) {
        let path = entry?.into_path();
        if path
            .extension()
            .is_some_and(|extension| extension == FILE_EXTENSION)
        {
            events.extend(
                read_file(&path).with_context(|| format!("cannot read {}", path.display()))?,
            );
        }
    }
    events.sort_by_key(|event| event.start_time);
    Ok(events)
}

fn read_file(path: &Path) -> Result<Vec<Event>> {
    let process: Arc<str> = path
        .file_stem()
        .unwrap_or_default()
        .to_string_lossy()
        .into();
    let (mut events, mut file_host) = (Vec::<Event>::new(), None);
    let contents = fs::read(path)?;
    // A crash leaves an incomplete last line, or zeros in the part that was not synced.
    let lines = contents
        .split_inclusive(|byte| *byte == b'\n')
        .take_while(|line| line.ends_with(b"\n") && !line.contains(&0));
    for (line_number, line) in (1..).zip(lines) {
        let record = serde_json::from_slice(line)
            .with_context(|| format!("record {line_number} is malformed"))?;
        match (record, &file_host, events.last_mut()) {
            (
                Record::Header {
                    format_version,
                    host,
                },
                None,
                _,
            ) => {
                ensure!(
                    format_version == FORMAT_VERSION,
                    "format_version is {format_version}, but this program supports {FORMAT_VERSION}"
                );
                file_host = Some(host);
            }
            (Record::Invoke(start_time, database, epoch, operation), Some(host), _) => {
                events.push(Event {
                    process: process.clone(),
                    host: host.clone(),
                    database,
                    epoch,
                    operation,
                    start_time,
                    end_time: Timestamp::MAX,
                    result: None,
                })
            }
            (Record::Return(end_time, result), _, Some(event)) if event.result.is_none() => {
                (event.end_time, event.result) = (end_time, Some(result));
            }
            _ => bail!("record {line_number} is out of order"),
        }
    }
    Ok(events)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record_eviction(directory: &Path) -> PathBuf {
        let recorder = Recorder::create(directory, "test", true).unwrap();
        recorder
            .record_call(
                DatabaseId(3),
                Operation::Evict,
                || Ok(()),
                |()| Output::Done,
            )
            .unwrap();
        recorder.path
    }

    #[test]
    fn torn_return_record_is_an_unknown_outcome() {
        let directory = tempfile::tempdir().unwrap();
        let path = record_eviction(directory.path());
        assert_eq!(
            read_history(directory.path()).unwrap()[0].result,
            Some(Ok(Output::Done))
        );
        let contents = fs::read(&path).unwrap();
        fs::write(&path, &contents[..contents.len() - 3]).unwrap();
        assert_eq!(read_history(directory.path()).unwrap()[0].result, None);
    }

    #[test]
    fn unknown_version_and_malformed_record_are_refused() {
        let directory = tempfile::tempdir().unwrap();
        let path = record_eviction(directory.path());
        let contents = fs::read_to_string(&path).unwrap();
        for (old, new, expected) in [
            ("version\":1", "version\":2", "format_version is 2"),
            ("evict", "other", "record 2 is malformed"),
        ] {
            fs::write(&path, contents.replace(old, new)).unwrap();
            let error = read_history(directory.path()).unwrap_err();
            assert!(format!("{error:#}").contains(expected), "{error:#}");
        }
    }
}
