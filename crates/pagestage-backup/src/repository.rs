//! Blocking access to the objects of a repository.

use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures_util::{StreamExt, TryStreamExt, stream};
use object_store::aws::AmazonS3Builder;
use object_store::client::{HttpError, HttpErrorKind};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use tokio::runtime::Runtime;
use url::Url;

use crate::manifest::{Contents, Defect};
use crate::names::{ObjectName, Series};
use crate::{Error, Result};

/// They only move bytes. The callers' threads compute checksums and encodings.
const RUNTIME_THREAD_COUNT: usize = 4;

const MAX_ATTEMPTS: usize = 10;
const RETRY_TIMEOUT: Duration = Duration::from_mins(3);

/// The limit of one S3 request.
const MAX_DELETED_OBJECTS: usize = 1000;

/// A bucket's prefix or a directory. Paths are relative to it.
pub struct Repository {
    url: String,
    store: Arc<dyn ObjectStore>,
    runtime: Runtime,
    written_bytes: AtomicU64,
}

impl Repository {
    /// Opens `s3://BUCKET/PREFIX` or `file:///DIRECTORY`. The `AWS_*` variables configure the former.
    pub fn open(url: &str) -> Result<Self> {
        Self::open_url(url, false)
    }

    /// Like [`Self::open`], and creates a missing directory, which only its owner can enter (K6).
    pub fn open_or_create(url: &str) -> Result<Self> {
        Self::open_url(url, true)
    }

    fn open_url(text: &str, creates_directory: bool) -> Result<Self> {
        let refuse = |detail: &dyn std::fmt::Display| Error::InvalidRepository {
            url: text.into(),
            detail: detail.to_string(),
        };
        let refuse_form = || {
            refuse(
                &"expected s3://BUCKET/PREFIX or file:///DIRECTORY, with `?` as %3F and `#` as %23",
            )
        };
        let url = (Url::parse(text).ok())
            .filter(|url| url.query().is_none() && url.fragment().is_none())
            .filter(|url| text.starts_with(&format!("{}://", url.scheme())))
            .ok_or_else(refuse_form)?;
        let store: Arc<dyn ObjectStore> = match url.scheme() {
            "s3" => {
                let prefix = Path::from_url_path(url.path()).map_err(|error| refuse(&error))?;
                let bucket = AmazonS3Builder::from_env().with_url(text).build();
                Arc::new(PrefixStore::new(
                    bucket.map_err(|error| refuse(&error))?,
                    prefix,
                ))
            }
            "file" => {
                let directory = url.to_file_path().map_err(|()| refuse_form())?;
                if creates_directory && !directory.exists() {
                    pagestage_pgdata::create_private_directory(&directory)?;
                }
                std::fs::read_dir(&directory).map_err(|error| refuse(&error))?;
                let files =
                    LocalFileSystem::new_with_prefix(directory).map_err(|error| refuse(&error))?;
                // A manifest must not outlast a power loss without its objects (K1).
                Arc::new(files.with_fsync(true).with_automatic_cleanup(true))
            }
            _ => return Err(refuse_form()),
        };
        let runtime = tokio::runtime::Builder::new_multi_thread()
            .worker_threads(RUNTIME_THREAD_COUNT)
            .thread_name("object-store")
            .enable_all()
            .build();
        Ok(Self {
            url: text.trim_end_matches('/').into(),
            store,
            runtime: runtime.map_err(|error| refuse(&error))?,
            written_bytes: AtomicU64::new(0),
        })
    }

    pub fn get_url(&self) -> &str {
        &self.url
    }

    /// Returns the size of the objects that this handle has written.
    pub fn count_written_bytes(&self) -> u64 {
        self.written_bytes.load(Relaxed)
    }

    pub(crate) fn format_url(&self, path: &str) -> String {
        format!("{}/{path}", self.url)
    }

    pub(crate) fn create_damage_error(&self, path: &str, defect: &'static str) -> Error {
        let object = self.format_url(path);
        Error::DamagedObject { object, defect }
    }

    /// `object_store` repeats a request, but not the read of a listing's or a deletion's response, and not a
    /// conditional write that has timed out.
    fn send_request<T>(
        &self,
        operation: &'static str,
        path: &str,
        mut request: impl AsyncFnMut() -> object_store::Result<T>,
    ) -> Result<T> {
        let (start_time, mut attempt_count) = (Instant::now(), 0);
        let cause = loop {
            attempt_count += 1;
            match self.runtime.block_on(request()) {
                Ok(output) => return Ok(output),
                Err(error)
                    if is_interrupted(&error)
                        && attempt_count < MAX_ATTEMPTS
                        && start_time.elapsed() < RETRY_TIMEOUT => {}
                Err(error) => break Box::new(error),
            }
        };
        let object = self.format_url(path);
        Err(match *cause {
            object_store::Error::NotFound { .. } if operation == "read" => {
                Error::MissingObject(object)
            }
            _ => Error::ObjectStore {
                operation,
                object,
                cause,
            },
        })
    }

    fn put_bytes(&self, path: &str, bytes: Bytes, mode: PutMode) -> Result<u64> {
        pagestage_fault::hit("backup.object.write");
        let byte_count = bytes.len() as u64;
        self.send_request("write", path, async || {
            (self
                .store
                .put_opts(&path.into(), bytes.clone().into(), mode.clone().into()))
            .await
        })?;
        self.written_bytes.fetch_add(byte_count, Relaxed);
        Ok(byte_count)
    }

    /// Returns the object's size once it is durable. A reader sees all of it or nothing.
    pub(crate) fn write_bytes(&self, path: &str, bytes: Bytes) -> Result<u64> {
        self.put_bytes(path, bytes, PutMode::Overwrite)
    }

    pub(crate) fn write_object(&self, path: &str, contents: &impl Contents) -> Result<u64> {
        self.write_bytes(path, contents.encode(path))
    }

    /// Creates the object unless it exists, and returns what it then holds.
    pub(crate) fn create_object<C: Contents>(&self, path: &str, contents: C) -> Result<C> {
        match self.put_bytes(path, contents.encode(path), PutMode::Create) {
            Ok(_) => Ok(contents),
            // Also after a lost response, the object may exist.
            Err(error) => self.find_object(path)?.ok_or(error),
        }
    }

    pub(crate) fn read_bytes(&self, path: &str) -> Result<Bytes> {
        self.send_request("read", path, async || {
            self.store.get(&path.into()).await?.bytes().await
        })
    }

    /// Returns fewer bytes if the object ends inside `range`.
    pub(crate) fn read_range(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        let request = async || self.store.get_range(&path.into(), range.clone()).await;
        match self.send_request("read", path, request) {
            // The error for a range after the end has no variant of its own.
            Err(Error::ObjectStore { .. })
                if (self.runtime.block_on(self.store.head(&path.into())))
                    .is_ok_and(|object| object.size <= range.start) =>
            {
                Ok(Bytes::new())
            }
            result => result,
        }
    }

    pub(crate) fn read_object<C: Contents>(&self, path: &str) -> Result<C> {
        C::decode(path, &self.read_bytes(path)?).map_err(|defect| match defect {
            Defect::Damaged(defect) => self.create_damage_error(path, defect),
            Defect::UnknownVersion(version) => Error::UnknownVersion {
                object: self.format_url(path),
                version,
            },
        })
    }

    /// Like [`Self::read_object`], and returns `None` if the object is missing.
    pub(crate) fn find_object<C: Contents>(&self, path: &str) -> Result<Option<C>> {
        match self.read_object(path) {
            Err(Error::MissingObject(_)) => Ok(None),
            result => result.map(Some),
        }
    }

    /// Returns the name and the size of each object of one kind, in no order. It ignores other names.
    pub(crate) fn list_objects<N: ObjectName>(&self, series: Series) -> Result<Vec<(N, u64)>> {
        let directory = format!("{}/", series.format_directory::<N>());
        let (prefix, mut objects, mut last_path) =
            (Path::from(directory.as_str()), Vec::new(), None);
        // Only S3 has interruptions, and it lists in order. Each part has its own attempts.
        let mut list_part = async || {
            let mut stream = match &last_path {
                Some(offset) => self.store.list_with_offset(Some(&prefix), offset),
                None => self.store.list(Some(&prefix)),
            };
            let mut has_progress = false;
            while let Some(result) = stream.next().await {
                let object = match result {
                    Err(error) if has_progress && is_interrupted(&error) => return Ok(false),
                    result => result?,
                };
                let name =
                    (object.location.as_ref().strip_prefix(&directory)).and_then(N::parse_name);
                objects.extend(name.map(|name| (name, object.size)));
                (last_path, has_progress) = (Some(object.location), true);
            }
            Ok(true)
        };
        while !self.send_request("list", &directory, &mut list_part)? {}
        Ok(objects)
    }

    /// Returns each N for which `path` has a directory `{prefix}N`, in order.
    pub(crate) fn list_numbered_directories(&self, path: &str, prefix: &str) -> Result<Vec<u64>> {
        let request = async || self.store.list_with_delimiter(Some(&path.into())).await;
        let listing = self.send_request("list", path, request)?;
        let parse_number = |path: &Path| path.filename()?.strip_prefix(prefix)?.parse().ok();
        let mut numbers = Vec::from_iter(listing.common_prefixes.iter().filter_map(parse_number));
        numbers.sort_unstable();
        Ok(numbers)
    }

    /// Deletes the objects, in no order. A missing one is no error.
    pub(crate) fn delete_objects<N: ObjectName>(&self, series: Series, names: &[N]) -> Result<()> {
        for names in names.chunks(MAX_DELETED_OBJECTS) {
            self.send_request("delete from", &series.format_directory::<N>(), async || {
                let paths =
                    Vec::from_iter(names.iter().map(|name| Ok(series.format_path(name).into())));
                let results = self.store.delete_stream(stream::iter(paths).boxed());
                let results = results.map(|result| match result {
                    Ok(_) | Err(object_store::Error::NotFound { .. }) => Ok(()),
                    Err(error) => Err(error),
                });
                results.try_collect::<()>().await
            })?;
        }
        Ok(())
    }
}

/// Returns whether a connection to the object store has failed after it was established.
fn is_interrupted(error: &object_store::Error) -> bool {
    std::iter::successors(Some(error as &dyn std::error::Error), |error| {
        error.source()
    })
    .filter_map(|error| error.downcast_ref::<HttpError>())
    .any(|error| error.kind() != HttpErrorKind::Connect)
}
