//! Digests of the data files that an index's functions can read (B8).

use std::fs::File;
use std::hash::Hasher;
use std::io::{self, BufRead, BufReader};
use std::path::{Path, PathBuf};

use twox_hash::XxHash3_64;
use walkdir::{DirEntry, WalkDir};

use crate::Version;

const READ_BUFFER_BYTES: usize = 256 << 10;

/// Documentation, messages, and the time zones, which [`describe_directories`] covers.
const SKIPPED_SHARED_ENTRIES: [&str; 4] = ["doc", "locale", "man", "timezone"];
/// Only `initdb` and `CREATE EXTENSION` read these, and the result is in the catalogs.
const SKIPPED_SHARED_EXTENSIONS: [&str; 5] = ["bki", "control", "pl", "sample", "sql"];
/// The machine's own time zone, which is a component of its own, and the cache of PROJ's downloads.
const SKIPPED_DATA_ENTRIES: [&str; 2] = ["localtime", "cache.db"];

/// Returns a version for each data file in the server's share `directory`. A builder may have other
/// files too, such as the dictionaries of other databases.
pub fn describe_shared_files(directory: &Path) -> Vec<Version> {
    let is_skipped = |entry: &DirEntry| {
        let extension = entry.path().extension().unwrap_or_default();
        entry.depth() == 1 && (SKIPPED_SHARED_ENTRIES.iter()).any(|name| entry.file_name() == *name)
            || (SKIPPED_SHARED_EXTENSIONS.iter()).any(|name| extension == *name)
    };
    let files = hash_files(directory, is_skipped).map(|(path, version)| Version {
        component: format!("file share/{}", path.display()),
        version,
    });
    files.collect()
}

/// Returns one version for all files of a search path, whose reader silently continues without a
/// missing file. It does not depend on where the directories are.
pub fn describe_directories(component: &str, directories: &[PathBuf]) -> Version {
    let is_skipped =
        |entry: &DirEntry| (SKIPPED_DATA_ENTRIES.iter()).any(|name| entry.file_name() == *name);
    let mut hasher = XxHash3_64::new();
    for (path, digest) in (directories.iter()).flat_map(|root| hash_files(root, is_skipped)) {
        hasher.write(format!("{path:?} {digest}\n").as_bytes());
    }
    Version {
        component: component.into(),
        version: format_digest(hasher),
    }
}

/// Returns the digest of the concatenated `parts`.
pub fn hash_bytes<'a>(parts: impl IntoIterator<Item = &'a [u8]>) -> String {
    let mut hasher = XxHash3_64::new();
    parts.into_iter().for_each(|part| hasher.write(part));
    format_digest(hasher)
}

fn format_digest(hasher: XxHash3_64) -> String {
    format!("{:016x}", hasher.finish())
}

/// Returns each file's path relative to `root`, and its digest or why it is unreadable.
fn hash_files(
    root: &Path,
    is_skipped: impl Fn(&DirEntry) -> bool,
) -> impl Iterator<Item = (PathBuf, String)> {
    let entries = WalkDir::new(root).follow_links(true).sort_by_file_name();
    // The server cannot read a broken link or an unreadable directory either.
    let entries = (entries.into_iter())
        .filter_entry(move |entry| entry.depth() == 0 || !is_skipped(entry))
        .flatten();
    (entries.filter(|entry| entry.file_type().is_file())).map(move |entry| {
        let path = entry.path();
        let digest = hash_file(path).unwrap_or_else(|error| error.kind().to_string());
        (path.strip_prefix(root).unwrap_or(path).into(), digest)
    })
}

fn hash_file(path: &Path) -> io::Result<String> {
    let mut reader = BufReader::with_capacity(READ_BUFFER_BYTES, File::open(path)?);
    let mut hasher = XxHash3_64::new();
    loop {
        let bytes = reader.fill_buf()?;
        if bytes.is_empty() {
            return Ok(format_digest(hasher));
        }
        hasher.write(bytes);
        let byte_count = bytes.len();
        reader.consume(byte_count);
    }
}
