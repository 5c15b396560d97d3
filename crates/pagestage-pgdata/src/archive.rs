//! Selects and packs the files of a running server (W3).
//!
//! Paths are relative to the data directory, which must be the working directory.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, ErrorKind, Read, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use tar::{Builder, EntryType, Header};

use crate::{PathContext, Result, state_file};

pub const CONTROL_FILE: &str = "global/pg_control";
pub const TABLESPACE_DIRECTORY: &str = "pg_tblspc";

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
    "pg_wal",
];

/// They describe this process, machine or run.
const OMITTED_PATHS: [&str; 9] = [
    CONTROL_FILE,
    "current_logfiles",
    "pagestage/overlay",
    "pagestage/run",
    "pagestage/sequence",
    "pagestage/tablespace-mapping",
    "pagestage/writer-id",
    "postmaster.opts",
    "postmaster.pid",
];

/// Locations that the server's settings select. All are absolute.
pub struct ServerPaths {
    pub config_file: PathBuf,
    pub hba_file: PathBuf,
    pub ident_file: PathBuf,
    /// Directories whose files no restore needs, such as logs and staged builds.
    pub emptied_directories: Vec<PathBuf>,
    /// The key with which the server writes to the store. Every reader can fetch the base copy.
    pub private_key: Option<PathBuf>,
    /// The subdirectory of each tablespace that belongs to this server version.
    pub tablespace_version_name: String,
}

impl ServerPaths {
    fn is_private_key(&self, path: &Path) -> bool {
        (self.private_key.as_ref()).is_some_and(|key| {
            key.file_name() == path.file_name()
                && key.canonicalize().ok() == path.canonicalize().ok()
        })
    }
}

/// The contents of the configuration files, by their path in a restored data directory.
#[derive(Debug, PartialEq, Eq)]
pub struct Configuration(BTreeMap<PathBuf, Vec<u8>>);

impl Configuration {
    /// Reads the `*.conf` files in and below the data directory and that of `config_file`.
    pub fn read(paths: &ServerPaths) -> Result<Self> {
        let mut sources = BTreeMap::new();
        let data_directory = std::path::absolute(".").with_path("resolve", ".")?;
        for root in BTreeSet::from_iter(
            paths
                .config_file
                .parent()
                .into_iter()
                .chain([&*data_directory]),
        ) {
            find_configuration_files(paths, root, Path::new(""), &mut sources)?;
        }
        sources.extend([
            ("postgresql.conf".into(), paths.config_file.clone()),
            ("postgresql.auto.conf".into(), "postgresql.auto.conf".into()),
            ("pg_hba.conf".into(), paths.hba_file.clone()),
            ("pg_ident.conf".into(), paths.ident_file.clone()),
        ]);
        let mut files = BTreeMap::new();
        for (path, source) in sources {
            let contents = ignore_inaccessible(fs::read(&source)).with_path("read", &source)?;
            files.extend(contents.map(|contents| (path, contents)));
        }
        Ok(Self(files))
    }

    /// Writes the archive to `output`, and returns the sum of the file sizes.
    pub fn pack(&self, output: impl Write) -> Result<u64> {
        let mut packer = Packer::new(output)?;
        for (path, contents) in &self.0 {
            packer.add_bytes(path, contents)?;
        }
        packer.finish()
    }
}

fn is_configuration_file(path: &Path) -> bool {
    path.extension()
        .is_some_and(|extension| extension == "conf")
}

fn find_configuration_files(
    paths: &ServerPaths,
    root: &Path,
    directory: &Path,
    sources: &mut BTreeMap<PathBuf, PathBuf>,
) -> Result<()> {
    for name in list_accessible(&root.join(directory))? {
        let path = directory.join(&name);
        let source = root.join(&path);
        // These hold no configuration, and can hold millions of files.
        let is_server_directory =
            name.starts_with("pg_") || ["base", "global", state_file::DIRECTORY].contains(&&*name);
        if is_configuration_file(&path) && source.is_file() {
            sources.insert(path, source);
        } else if !is_server_directory
            && !paths.emptied_directories.contains(&source)
            && source.is_dir()
            && !source.is_symlink()
        {
            find_configuration_files(paths, root, &path, sources)?;
        }
    }
    Ok(())
}

/// Writes a base copy to `output`, and returns the sum of the file sizes.
///
/// `control_file` must have been read before this call. The other files may change meanwhile: redo
/// from its checkpoint repeats each change, and restores each torn page from a full-page image.
pub fn pack_base_copy(paths: &ServerPaths, control_file: &[u8], output: impl Write) -> Result<u64> {
    let mut packer = Packer::new(output)?;
    packer.add_children(paths, Path::new(""))?;
    packer.add_bytes(Path::new(CONTROL_FILE), control_file)?;
    packer.finish()
}

/// The server does not depend on a file that has been removed, or that it may not read.
fn ignore_inaccessible<T>(result: io::Result<T>) -> io::Result<Option<T>> {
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

fn list_accessible(directory: &Path) -> Result<BTreeSet<String>> {
    let list_names = || {
        let entries = fs::read_dir(Path::new(".").join(directory))?;
        entries
            .map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned()))
            .collect()
    };
    Ok(ignore_inaccessible(list_names())
        .with_path("list", directory)?
        .unwrap_or_default())
}

/// Returns whether the server discards the file `name`, one of `names`, after a crash.
fn is_transient(name: &str, names: &BTreeSet<String>) -> bool {
    let stem = name.split(['_', '.']).next().unwrap_or_default();
    let is_number = |text: &str| text.parse::<u32>().is_ok();
    let is_unlogged =
        is_number(stem) && !name.contains("_init") && names.contains(&format!("{stem}_init"));
    let is_temporary = stem.strip_prefix('t').is_some_and(is_number) && name.contains('_');
    is_unlogged
        || is_temporary
        || name.starts_with("pgsql_tmp")
        || name.starts_with("pg_internal.init")
}

struct Packer<W: Write> {
    builder: Builder<zstd::Encoder<'static, W>>,
    file_bytes: u64,
}

impl<W: Write> Packer<W> {
    fn new(output: W) -> Result<Self> {
        let encoder = zstd::Encoder::new(output, COMPRESSION_LEVEL).with_path("archive", ".")?;
        Ok(Self {
            builder: Builder::new(encoder),
            file_bytes: 0,
        })
    }

    fn finish(self) -> Result<u64> {
        (self.builder.into_inner())
            .and_then(zstd::Encoder::finish)
            .with_path("archive", ".")?;
        Ok(self.file_bytes)
    }

    fn add_children(&mut self, paths: &ServerPaths, directory: &Path) -> Result<()> {
        let names = list_accessible(directory)?;
        for name in &names {
            let path = directory.join(name);
            if !is_transient(name, &names)
                && !OMITTED_PATHS
                    .iter()
                    .any(|omitted| path == Path::new(omitted))
            {
                self.add_entry(paths, &path)?;
            }
        }
        Ok(())
    }

    fn add_entry(&mut self, paths: &ServerPaths, path: &Path) -> Result<()> {
        let Some(metadata) =
            ignore_inaccessible(path.symlink_metadata()).with_path("stat", path)?
        else {
            return Ok(());
        };
        let absolute_path = std::path::absolute(path).with_path("resolve", path)?;
        if EMPTIED_DIRECTORIES
            .iter()
            .any(|emptied| path == Path::new(emptied))
            || paths.emptied_directories.contains(&absolute_path)
        {
            self.add_directory(path)
        } else if metadata.is_symlink() {
            self.add_link(paths, path)
        } else if metadata.is_dir() {
            self.add_directory(path)?;
            self.add_children(paths, path)
        } else if !metadata.is_file() || is_configuration_file(path) || paths.is_private_key(path) {
            Ok(())
        } else if path.starts_with("pg_twophase") {
            self.add_prepared_transaction(path)
        } else {
            self.add_file(path, metadata.permissions().mode())
        }
    }

    fn add_link(&mut self, paths: &ServerPaths, path: &Path) -> Result<()> {
        let Some(target) = ignore_inaccessible(fs::read_link(path)).with_path("read", path)? else {
            return Ok(());
        };
        let is_tablespace = path.parent() == Some(Path::new(TABLESPACE_DIRECTORY));
        // An administrator has moved this part of the data directory to another disk.
        if !is_tablespace && !target.starts_with(TABLESPACE_DIRECTORY) && path.is_dir() {
            self.add_directory(path)?;
            return self.add_children(paths, path);
        }
        if is_configuration_file(path) {
            return Ok(());
        }
        let mut header = create_header(EntryType::Symlink, 0o777, 0);
        self.builder
            .append_link(&mut header, path, target)
            .with_path("archive", path)?;
        if is_tablespace {
            self.add_entry(paths, &path.join(&paths.tablespace_version_name))?;
        }
        Ok(())
    }

    /// A later checkpoint may be writing the file. Redo then recreates it, but fails on a partial one.
    fn add_prepared_transaction(&mut self, path: &Path) -> Result<()> {
        let contents = state_file::read_file(path)?.unwrap_or_default();
        match contents.split_last_chunk() {
            Some((state, checksum)) if crc32c::crc32c(state) == u32::from_ne_bytes(*checksum) => {
                self.add_bytes(path, &contents)
            }
            _ => Ok(()),
        }
    }

    fn add_file(&mut self, path: &Path, mode: u32) -> Result<()> {
        let Some(file) = ignore_inaccessible(File::open(path)).with_path("open", path)? else {
            return Ok(());
        };
        let size = file.metadata().with_path("stat", path)?.len();
        // The header has the size, so a file that is truncated meanwhile is padded.
        self.add_contents(path, mode, size, file.chain(io::repeat(0)).take(size))
    }

    fn add_bytes(&mut self, path: &Path, contents: &[u8]) -> Result<()> {
        self.add_contents(path, 0o600, contents.len() as u64, contents)
    }

    fn add_contents(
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

    fn add_directory(&mut self, path: &Path) -> Result<()> {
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
        let names = kept
            .iter()
            .chain(&transient)
            .map(|name| name.to_string())
            .collect();
        assert_eq!(kept.map(|name| is_transient(name, &names)), [false; 8]);
        assert_eq!(transient.map(|name| is_transient(name, &names)), [true; 6]);
    }
}
