//! Selects and packs the files of a running server (W3).
//!
//! Paths are relative to the data directory, which must be the working directory.

use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tar::{Builder, EntryType, Header};

use crate::key_files::is_key_file;
use crate::renewal::Renewal;
use crate::{Error, PathContext, Result, file_versions, page_lsns, stamps, state_file};

pub const CONTROL_FILE: &str = "global/pg_control";
pub const TABLESPACE_DIRECTORY: &str = "pg_tblspc";
pub(crate) const WAL_DIRECTORY: &str = "pg_wal";
/// Only root can open this directory of an ext4 file system, or change its mode.
pub(crate) const LOST_AND_FOUND: &str = "lost+found";

/// The fastest level that uses entropy coding.
const COMPRESSION_LEVEL: i32 = 1;

/// Recovery recreates or discards their contents. A replication slot would refer to reclaimed WAL.
const EMPTIED_DIRECTORIES: [&str; 8] = [
    "pg_dynshmem",
    "pg_notify",
    "pg_replslot",
    "pg_serial",
    "pg_snapshots",
    "pg_stat_tmp",
    "pg_subtrans",
    WAL_DIRECTORY,
];

/// The server's other directories. A restore needs all their files.
const COPIED_DIRECTORIES: [&str; 10] = [
    "base",
    "global",
    state_file::DIRECTORY,
    "pg_commit_ts",
    "pg_logical",
    "pg_multixact",
    "pg_stat",
    TABLESPACE_DIRECTORY,
    "pg_twophase",
    "pg_xact",
];

/// A running server has them at all times.
const PERMANENT_PATHS: [&str; 5] = [
    CONTROL_FILE,
    "PG_VERSION",
    "pagestage/intents",
    "pagestage/run",
    "pagestage/writer-id",
];

/// The first two are added after the walk. The others describe this process, machine or run.
const OMITTED_PATHS: [&str; 23] = [
    CONTROL_FILE,
    file_versions::ORIGIN_PATH,
    "current_logfiles",
    crate::CONTINUE_TIMELINE_PATH,
    "pagestage/delay-lease",
    "pagestage/followed-history",
    "pagestage/followed-run",
    "pagestage/foreign-base-copy",
    crate::last_location::RECORD_PATH,
    "pagestage/overlay",
    page_lsns::DIRECTORY,
    page_lsns::PENDING_DIRECTORY,
    "pagestage/required-wal",
    "pagestage/run",
    "pagestage/running",
    "pagestage/sequence",
    "pagestage/tablespace-mapping",
    "pagestage/unlogged",
    "pagestage/writer-id",
    "postmaster.opts",
    "postmaster.pid",
    "recovery.signal",
    state_file::STANDBY_SIGNAL_FILE,
];

/// Locations that the server's settings select. All are absolute.
pub struct ServerPaths {
    pub config_file: PathBuf,
    pub hba_file: PathBuf,
    pub ident_file: PathBuf,
    /// Directories whose files no restore needs, such as logs and staged builds.
    pub emptied_directories: Vec<PathBuf>,
    /// The key with which the server writes to the store. No archive has it.
    pub private_key: Option<PathBuf>,
    /// The subdirectory of each tablespace that belongs to this server version.
    pub tablespace_version_name: String,
}

impl ServerPaths {
    /// Returns whether `path` is the writer's key, or may be an earlier or later version of it: a
    /// private key in the same directory, or with the same name.
    pub(crate) fn is_private_key(&self, path: &Path) -> Result<bool> {
        let Some(key) = &self.private_key else {
            return Ok(false);
        };
        // A renewal can move a link, so it is resolved each time.
        let list_aliases = |path: &Path| [std::path::absolute(path), path.canonicalize()];
        let resolve_parent = |path: &Path| path.parent()?.canonicalize().ok();
        let is_related = list_aliases(key).iter().flatten().any(|key| {
            list_aliases(path).iter().flatten().any(|path| {
                key.file_name() == path.file_name() || resolve_parent(key) == resolve_parent(path)
            })
        });
        Ok(is_related && is_key_file(path)?)
    }

    /// Returns whether a base copy omits the contents of the directory `path`.
    fn is_emptied(&self, path: &Path) -> Result<bool> {
        let is_listed = |names: &[&str]| names.iter().any(|name| path == Path::new(name));
        Ok(is_listed(&EMPTIED_DIRECTORIES)
            || (!is_listed(&COPIED_DIRECTORIES) && self.is_in_emptied_list(path)?))
    }

    fn is_in_emptied_list(&self, path: &Path) -> Result<bool> {
        let absolute_path =
            std::path::absolute(Path::new(".").join(path)).with_path("resolve", path)?;
        Ok(self.emptied_directories.contains(&absolute_path))
    }
}

pub(crate) fn is_configuration_file(path: &Path) -> bool {
    path.extension()
        .is_some_and(|extension| extension == "conf")
}

/// Returns whether the relative `path` is or is in one of the server's own directories.
pub(crate) fn is_server_path(path: &Path) -> bool {
    (EMPTIED_DIRECTORIES.iter().chain(&COPIED_DIRECTORIES)).any(|name| path.starts_with(name))
}

/// There can be millions of such files, and none is a key.
fn is_relation_path(path: &Path) -> bool {
    path.starts_with("base") || path.starts_with(TABLESPACE_DIRECTORY)
}

/// Returns whether `path` is a link to a directory that contains it.
pub(crate) fn is_cyclic_link(path: &Path) -> bool {
    path.is_symlink()
        && path.canonicalize().is_ok_and(|target| {
            (path.ancestors().skip(1))
                .flat_map(|ancestor| Path::new(".").join(ancestor).canonicalize())
                .any(|ancestor| ancestor.starts_with(&target))
        })
}

/// Fails if `link` in `pg_tblspc` exists without the subdirectory `version_name`, as when the
/// tablespace's disk is not mounted. The store's base copy may then be the only copy of its files.
pub fn check_tablespace(link: &Path, version_name: &str) -> Result<()> {
    let directory = link.join(version_name);
    if fs::read_dir(&directory).is_err() && link.is_symlink() {
        return Err(Error::DirectoryMissing(directory));
    }
    Ok(())
}

/// Fails if a part of the data directory has been deleted under the running server.
pub fn check_data_directory() -> Result<()> {
    (COPIED_DIRECTORIES.iter().chain(&PERMANENT_PATHS))
        .try_for_each(|path| fs::metadata(path).map(drop).with_path("stat", path))
}

/// Writes a base copy to `output`, and returns the sum of the file sizes.
///
/// `control_file` must have been read before this call. The other files may change meanwhile: redo
/// from its checkpoint repeats each change, and restores each torn page from a full-page image.
///
/// Without a `renewal`, the copy takes the files as they are.
pub fn pack_base_copy(
    paths: &ServerPaths,
    control_file: &[u8],
    renewal: Option<&mut Renewal<'_, '_>>,
    output: impl Write,
) -> Result<u64> {
    let mut walk = DirectoryWalk {
        paths,
        renewal,
        packer: Packer::new(output)?,
    };
    walk.add_children(Path::new(""))?;
    let mut packer = walk.packer;
    if let Some(renewal) = walk.renewal {
        renewal.add_missing_segments(&mut packer, None)?;
    }
    if let Some(contents) = file_versions::read_origins()? {
        packer.add_bytes(Path::new(file_versions::ORIGIN_PATH), &contents)?;
    }
    packer.add_bytes(Path::new(CONTROL_FILE), control_file)?;
    packer.finish()
}

/// The server does not depend on a file that has been removed, or that it may not read.
pub(crate) fn ignore_inaccessible<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error)
            if matches!(
                error.kind(),
                ErrorKind::NotFound | ErrorKind::PermissionDenied
            ) =>
        {
            Ok(None)
        }
        result => result.map(Some),
    }
}

/// Like [`ignore_inaccessible`], but one of the server's own files may only have been removed.
fn ignore_dispensable<T>(path: &Path, result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error)
            if is_server_path(path)
                && !path.ends_with(LOST_AND_FOUND)
                && (error.kind() != ErrorKind::NotFound || path.is_symlink()) =>
        {
            Err(error)
        }
        result => ignore_inaccessible(result),
    }
}

fn list_names(directory: &Path) -> io::Result<BTreeSet<OsString>> {
    let entries = fs::read_dir(Path::new(".").join(directory))?;
    entries.map(|entry| Ok(entry?.file_name())).collect()
}

pub(crate) fn list_accessible(directory: &Path) -> Result<BTreeSet<OsString>> {
    Ok(ignore_inaccessible(list_names(directory))
        .with_path("list", directory)?
        .unwrap_or_default())
}

/// Returns whether the server discards the file `name`, one of `names`, after a crash.
fn is_transient(name: &str, names: &BTreeSet<OsString>) -> bool {
    let stem = name.split(['_', '.']).next().unwrap_or_default();
    let is_number = |text: &str| text.parse::<u32>().is_ok();
    let is_unlogged = is_number(stem)
        && !name.contains("_init")
        && names.contains(OsStr::new(&format!("{stem}_init")));
    let is_temporary = stem.strip_prefix('t').is_some_and(is_number) && name.contains('_');
    is_unlogged
        || is_temporary
        || name.starts_with("pgsql_tmp")
        || name.starts_with("pg_internal.init")
}

/// Adds the server's files to a base copy, in the order of their paths.
struct DirectoryWalk<'a, 'renewal, 'input, W: Write> {
    paths: &'a ServerPaths,
    renewal: Option<&'a mut Renewal<'renewal, 'input>>,
    packer: Packer<W>,
}

impl<W: Write> DirectoryWalk<'_, '_, '_, W> {
    fn add_children(&mut self, directory: &Path) -> Result<()> {
        let names = ignore_dispensable(directory, list_names(directory))
            .with_path("list", directory)?
            .unwrap_or_default();
        let may_have_segments = self.paths.is_in_emptied_list(directory)?;
        for name in &names {
            let path = directory.join(name);
            let is_omitted = is_transient(&name.to_string_lossy(), &names)
                || stamps::is_stamp_name(name)
                || (OMITTED_PATHS.iter()).any(|omitted| path == Path::new(omitted))
                || (may_have_segments
                    && path.extension() == Some(pagestage::SEGMENT_EXTENSION.as_ref()))
                // A tablespace inside the data directory is copied through its link.
                || (*name == *self.paths.tablespace_version_name && !is_server_path(&path));
            if !is_omitted {
                self.add_entry(&path)?;
            }
        }
        Ok(())
    }

    fn add_entry(&mut self, path: &Path) -> Result<()> {
        if let Some(renewal) = &mut self.renewal {
            renewal.add_missing_segments(&mut self.packer, Some(path))?;
        }
        let Some(mut metadata) =
            ignore_dispensable(path, path.symlink_metadata()).with_path("stat", path)?
        else {
            return Ok(());
        };
        if self.paths.is_emptied(path)? {
            return self.packer.add_directory(path);
        }
        if metadata.is_symlink() {
            let Some(target) = ignore_inaccessible(fs::read_link(path)).with_path("read", path)?
            else {
                return Ok(());
            };
            if path.parent() == Some(Path::new(TABLESPACE_DIRECTORY)) {
                return self.add_tablespace(path, &target);
            }
            // An administrator has moved this part of the data directory to another disk.
            let is_moved = is_server_path(path)
                || (path.is_dir() && !target.starts_with(TABLESPACE_DIRECTORY));
            if is_moved && !is_cyclic_link(path) {
                metadata = path.metadata().with_path("follow the link", path)?;
            } else if is_configuration_file(path) {
                return Ok(());
            } else {
                return self.packer.add_link(path, &target);
            }
        }
        if metadata.is_dir() {
            // A tablespace has its version directory here, also if it is in place and has no link.
            if let Some(renewal) = &mut self.renewal
                && let Some(link) = path.parent()
                && link.parent() == Some(Path::new(TABLESPACE_DIRECTORY))
            {
                renewal.record_tablespace(link);
            }
            self.packer.add_directory(path)?;
            self.add_children(path)
        } else if !metadata.is_file() {
            Ok(())
        } else if path.starts_with("pg_twophase") {
            self.add_prepared_transaction(path)
        } else if (!is_server_path(path) && (is_configuration_file(path) || is_key_file(path)?))
            || (!is_relation_path(path) && self.paths.is_private_key(path)?)
        {
            Ok(())
        } else {
            self.add_file(path, metadata.permissions().mode())
        }
    }

    fn add_tablespace(&mut self, link: &Path, target: &Path) -> Result<()> {
        check_tablespace(link, &self.paths.tablespace_version_name)?;
        // In another data directory, a relative target would select another directory.
        let location = match target.is_absolute() {
            true => target.to_owned(),
            false => link.canonicalize().with_path("resolve", link)?,
        };
        self.packer.add_link(link, &location)?;
        self.add_entry(&link.join(&self.paths.tablespace_version_name))?;
        // The files of a disk that was removed meanwhile have counted as deleted.
        check_tablespace(link, &self.paths.tablespace_version_name)
    }

    /// A later checkpoint may be writing the file. Redo then recreates it, but fails on a partial one.
    fn add_prepared_transaction(&mut self, path: &Path) -> Result<()> {
        let contents = state_file::read_file(path)?.unwrap_or_default();
        match contents.split_last_chunk() {
            Some((state, checksum)) if crc32c::crc32c(state) == u32::from_ne_bytes(*checksum) => {
                if let Some(renewal) = &mut self.renewal {
                    renewal.record_state_file(path);
                }
                self.packer.add_bytes(path, &contents)
            }
            _ => Ok(()),
        }
    }

    fn add_file(&mut self, path: &Path, mode: u32) -> Result<()> {
        let Some(file) = ignore_dispensable(path, File::open(path)).with_path("open", path)? else {
            return Ok(());
        };
        let size = file.metadata().with_path("stat", path)?.len();
        if let Some(renewal) = &mut self.renewal
            && renewal.add_file(&mut self.packer, path, &file, size)?
        {
            return Ok(());
        }
        // The header has the size, so a file that is truncated meanwhile is padded.
        self.packer
            .add_contents(path, mode, size, file.chain(io::repeat(0)).take(size))
    }
}

pub(crate) struct Packer<W: Write> {
    builder: Builder<zstd::Encoder<'static, W>>,
    file_bytes: u64,
}

impl<W: Write> Packer<W> {
    pub fn new(output: W) -> Result<Self> {
        let encoder = zstd::Encoder::new(output, COMPRESSION_LEVEL).with_path("archive", ".")?;
        Ok(Self {
            builder: Builder::new(encoder),
            file_bytes: 0,
        })
    }

    pub fn finish(self) -> Result<u64> {
        (self.builder.into_inner())
            .and_then(zstd::Encoder::finish)
            .with_path("archive", ".")?;
        Ok(self.file_bytes)
    }

    fn add_link(&mut self, path: &Path, target: &Path) -> Result<()> {
        let mut header = create_header(EntryType::Symlink, 0o777, 0);
        self.builder
            .append_link(&mut header, path, target)
            .with_path("archive", path)
    }

    pub fn add_bytes(&mut self, path: &Path, contents: &[u8]) -> Result<()> {
        self.add_contents(path, 0o600, contents.len() as u64, contents)
    }

    pub fn add_contents(
        &mut self,
        path: &Path,
        mode: u32,
        size: u64,
        contents: impl Read,
    ) -> Result<()> {
        self.file_bytes += size;
        let mut header = create_header(EntryType::Regular, mode, size);
        let contents = io::BufReader::with_capacity(128 << 10, contents);
        self.builder
            .append_data(&mut header, path, contents)
            .with_path("archive", path)
    }

    pub fn add_directory(&mut self, path: &Path) -> Result<()> {
        let mut header = create_header(EntryType::Directory, 0o700, 0);
        self.builder
            .append_data(&mut header, path, io::empty())
            .with_path("archive", path)
    }
}

fn create_header(entry_type: EntryType, mode: u32, size: u64) -> Header {
    let mut header = Header::new_gnu();
    header.set_entry_type(entry_type);
    header.set_mode(mode & 0o777);
    header.set_size(size);
    header
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_unlogged_and_temporary_files_are_transient() {
        let kept = [
            "16384",
            "16384.1",
            "16384_fsm",
            "16385_init",
            "16385_init.1",
            "PG_VERSION",
            "tablespace",
            "0000",
        ];
        let transient = [
            "16385",
            "16385.2",
            "16385_vm",
            "t3_16390",
            "t3_16390_fsm",
            "pgsql_tmp",
        ];
        let names = kept.iter().chain(&transient).map(OsString::from).collect();
        assert_eq!(kept.map(|name| is_transient(name, &names)), [false; 8]);
        assert_eq!(transient.map(|name| is_transient(name, &names)), [true; 6]);
    }
}
