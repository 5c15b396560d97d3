//! Collects the configuration files of a running server (W3).
//!
//! It follows the references that the server follows. A restore puts all files into the data
//! directory, so a reference that would not resolve there is rewritten.

use std::collections::BTreeMap;
use std::fs;
use std::io::Write;
use std::os::unix::ffi::OsStrExt;
use std::path::{Component, Path, PathBuf};

use crate::archive::{
    Packer, ServerPaths, WAL_DIRECTORY, ignore_inaccessible, is_configuration_file, is_cyclic_link,
    is_server_path, list_accessible,
};
use crate::configuration_syntax::{self, ReferenceKind, Syntax};
use crate::key_files::{is_key, is_key_file};
use crate::{PathContext, Result, state_file};

/// Holds the included files that are outside the directory of `config_file`, under their old paths.
const RELOCATED_DIRECTORY: &str = "pagestage-included";

/// `CONF_FILE_MAX_DEPTH` in `utils/conffiles.h`.
const MAX_INCLUDE_DEPTH: usize = 10;

/// The defaults of `ssl_cert_file` and `ssl_key_file`.
const DEFAULT_DATA_FILES: [&str; 2] = ["server.crt", "server.key"];

#[derive(Debug, PartialEq, Eq)]
pub struct Configuration {
    /// The contents by their path in a restored data directory; `None` for a directory.
    entries: BTreeMap<PathBuf, Option<Vec<u8>>>,
    /// The key files, which have their own archive (R9).
    keys: BTreeMap<PathBuf, Option<Vec<u8>>>,
    /// A missing or unreadable file without which a server does not start.
    pub missing_path: Option<PathBuf>,
}

impl Configuration {
    /// Reads the server's configuration files, the files that they refer to, the timeline
    /// histories, all other `*.conf` files below the data directory and that of `config_file`, and
    /// the key files below the data directory.
    pub fn read(paths: &ServerPaths) -> Result<Self> {
        let data_directory = std::path::absolute(".").with_path("resolve", ".")?;
        Self::read_in(paths, &data_directory)
    }

    fn read_in(paths: &ServerPaths, data_directory: &Path) -> Result<Self> {
        let auto_file = data_directory.join("postgresql.auto.conf");
        let main_files = [
            ("postgresql.conf", &paths.config_file, Syntax::Settings),
            ("postgresql.auto.conf", &auto_file, Syntax::Settings),
            ("pg_hba.conf", &paths.hba_file, Syntax::Authentication),
            ("pg_ident.conf", &paths.ident_file, Syntax::Authentication),
        ];
        let mut collector = Collector {
            paths,
            data_directory,
            root: paths.config_file.parent().unwrap_or(data_directory),
            sources: BTreeMap::from(
                main_files.map(|(name, source, _)| (name.into(), source.clone())),
            ),
            entries: BTreeMap::new(),
            missing_path: None,
        };
        let mut missing_path = None;
        for (name, source, syntax) in main_files {
            collector.add_included_file(Path::new(name), source, syntax, 0)?;
            let missing_reference = collector.missing_path.take();
            // The server starts without these two files, and with errors in `ident_file`.
            if ![&auto_file, &paths.ident_file].contains(&source) {
                let is_missing = !collector.entries.contains_key(Path::new(name));
                missing_path =
                    (missing_path.or(missing_reference)).or(is_missing.then(|| source.clone()));
            }
        }
        for name in DEFAULT_DATA_FILES {
            collector.add_data_path(Path::new(name))?;
        }
        let wal_directory = Path::new(WAL_DIRECTORY);
        let histories = (list_accessible(&data_directory.join(wal_directory))?.into_iter())
            .map(|name| wal_directory.join(name))
            .filter(|name| name.extension() == Some("history".as_ref()));
        let settings_file = state_file::get_path(Path::new(""), state_file::RECOVERY_SETTINGS_NAME);
        for name in histories.chain([settings_file]) {
            collector.add_plain_file(&name, &data_directory.join(&name))?;
        }
        if collector.root != data_directory {
            collector.add_unreferenced_files(collector.root, Path::new(""))?;
        }
        collector.add_unreferenced_files(data_directory, Path::new(""))?;
        let (keys, entries) = collector.entries.into_iter().partition(|(name, contents)| {
            !is_configuration_file(name) && contents.as_deref().is_some_and(is_key)
        });
        Ok(Self {
            entries,
            keys,
            missing_path,
        })
    }

    /// Writes the archive without the key files to `output`, and returns the sum of the file sizes.
    pub fn pack(&self, output: impl Write) -> Result<u64> {
        pack_entries(&self.entries, output)
    }

    pub fn has_keys(&self) -> bool {
        !self.keys.is_empty()
    }

    /// Like [`Self::pack`], for the key files.
    pub fn pack_keys(&self, output: impl Write) -> Result<u64> {
        pack_entries(&self.keys, output)
    }
}

fn pack_entries(entries: &BTreeMap<PathBuf, Option<Vec<u8>>>, output: impl Write) -> Result<u64> {
    let mut packer = Packer::new(output)?;
    for (path, contents) in entries {
        match contents {
            Some(contents) => packer.add_bytes(path, contents)?,
            None => packer.add_directory(path)?,
        }
    }
    packer.finish()
}

/// Removes `.` and `..` without following links, as the server does in the name of an included file
/// and in a tablespace's location.
pub fn normalize_path(path: &Path) -> PathBuf {
    let mut output = PathBuf::new();
    for component in path.components() {
        match component {
            Component::ParentDir => drop(output.pop()),
            Component::CurDir => {}
            component => output.push(component),
        }
    }
    output
}

/// In its methods, `name` is a path in the archive, and `source` an absolute path on this machine.
struct Collector<'a> {
    paths: &'a ServerPaths,
    data_directory: &'a Path,
    /// The directory of `config_file`, which becomes the data directory.
    root: &'a Path,
    sources: BTreeMap<PathBuf, PathBuf>,
    entries: BTreeMap<PathBuf, Option<Vec<u8>>>,
    missing_path: Option<PathBuf>,
}

impl Collector<'_> {
    fn read_source(&self, source: &Path) -> Result<Option<Vec<u8>>> {
        let key = (self.paths.private_key.as_ref()).and_then(|key| key.canonicalize().ok());
        if key.is_some() && key == source.canonicalize().ok() {
            return Ok(None);
        }
        ignore_inaccessible(fs::read(source)).with_path("read", source)
    }

    fn add_plain_file(&mut self, name: &Path, source: &Path) -> Result<()> {
        if !self.entries.contains_key(name)
            && let Some(contents) = self.read_source(source)?
        {
            self.entries.insert(name.into(), Some(contents));
        }
        Ok(())
    }

    fn assign_name(&mut self, source: &Path) -> PathBuf {
        let is_free = |name: &&Path| {
            !name.as_os_str().is_empty()
                && !is_server_path(name)
                && self.sources.get(*name).is_none_or(|other| other == source)
        };
        let name = match source.strip_prefix(self.root).ok().filter(is_free) {
            Some(name) => name.to_owned(),
            None => Path::new(RELOCATED_DIRECTORY).join(source.strip_prefix("/").unwrap_or(source)),
        };
        self.sources.insert(name.clone(), source.into());
        name
    }

    fn add_included_file(
        &mut self,
        name: &Path,
        source: &Path,
        syntax: Syntax,
        depth: usize,
    ) -> Result<()> {
        if self.entries.contains_key(name) || depth > MAX_INCLUDE_DEPTH || source.is_dir() {
            return Ok(());
        }
        let Some(contents) = self.read_source(source)? else {
            return Ok(());
        };
        // Ends a recursion.
        self.entries.insert(name.into(), Some(Vec::new()));
        let contents =
            configuration_syntax::rewrite_references(&contents, syntax, |kind, path| {
                if kind == ReferenceKind::DataPath {
                    return self.add_data_path(path).map(|()| None);
                }
                let target = normalize_path(&source.with_file_name("").join(path));
                let target_name = self.assign_name(&target);
                if kind == ReferenceKind::IncludedDirectory {
                    self.add_included_directory(&target_name, &target, syntax, depth + 1)?;
                } else {
                    self.add_included_file(&target_name, &target, syntax, depth + 1)?;
                }
                if kind != ReferenceKind::OptionalFile && !self.entries.contains_key(&target_name) {
                    self.missing_path = Some(target);
                }
                // A path with more parent steps can leave the data directory, whose name may change.
                let parent_count = path.iter().filter(|step| *step == "..").count();
                let is_resolved = parent_count < name.iter().count()
                    && normalize_path(&name.with_file_name("").join(path)) == target_name;
                let is_rewritten = !is_resolved && self.entries.contains_key(&target_name);
                let parents = name.iter().skip(1).map(|_| Path::new(".."));
                Ok(is_rewritten.then(|| parents.chain([&*target_name]).collect()))
            })?;
        self.entries.insert(name.into(), Some(contents));
        Ok(())
    }

    fn add_included_directory(
        &mut self,
        name: &Path,
        source: &Path,
        syntax: Syntax,
        depth: usize,
    ) -> Result<()> {
        if !source.is_dir() {
            return Ok(());
        }
        self.entries.insert(name.into(), None);
        for file_name in list_accessible(source)? {
            if is_configuration_file(file_name.as_ref()) && !file_name.as_bytes().starts_with(b".")
            {
                let (name, source) = (name.join(&file_name), source.join(&file_name));
                self.add_included_file(&name, &source, syntax, depth)?;
            }
        }
        Ok(())
    }

    /// Adds a file or a directory that a setting names, if it is inside the data directory.
    fn add_data_path(&mut self, path: &Path) -> Result<()> {
        let source = normalize_path(&self.data_directory.join(path));
        let is_inside = matches!(
            (source.canonicalize(), self.data_directory.canonicalize()),
            (Ok(source), Ok(directory)) if source.starts_with(&directory)
        );
        match source.strip_prefix(self.data_directory) {
            Ok(name) if is_inside && source.is_file() => self.add_plain_file(name, &source),
            Ok(name) if is_inside && !name.as_os_str().is_empty() && source.is_dir() => {
                self.entries.insert(name.into(), None);
                (list_accessible(&source)?.iter())
                    .filter(|file_name| source.join(file_name).is_file())
                    .try_for_each(|file_name| self.add_data_path(&name.join(file_name)))
            }
            _ => Ok(()),
        }
    }

    /// Below the data directory, it adds exactly the `*.conf` and key files that a base copy omits,
    /// except the versions of the writer's key.
    fn add_unreferenced_files(&mut self, root: &Path, directory: &Path) -> Result<()> {
        // The server would read a file that is added to an included directory.
        let is_included = self.entries.get(directory) == Some(&None);
        for file_name in list_accessible(&root.join(directory))? {
            let name = directory.join(&file_name);
            let source = root.join(&name);
            if is_configuration_file(&name) && source.is_file() {
                if !is_included {
                    self.add_plain_file(&name, &source)?;
                }
                continue;
            }
            if root == self.data_directory
                && source
                    .symlink_metadata()
                    .is_ok_and(|metadata| metadata.is_file())
                && is_key_file(&source)?
                && !self.paths.is_private_key(&source)?
            {
                self.add_plain_file(&name, &source)?;
            }
            // These hold no configuration, and can hold millions of files.
            let is_skipped = is_server_path(&name)
                || file_name == *self.paths.tablespace_version_name
                || self.paths.emptied_directories.contains(&source)
                || if root == self.data_directory {
                    is_cyclic_link(&source)
                } else {
                    source.is_symlink() || source.join("PG_VERSION").exists()
                };
            if !is_skipped && source.is_dir() {
                self.add_unreferenced_files(root, &name)?;
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Creates `files` below a new directory, with `ROOT` replaced by its path. A name that ends
    /// with a slash is a directory. The data directory is `data`.
    fn read_configuration(config_file: &str, files: &[(&str, &str)]) -> Vec<(String, String)> {
        let directory = tempfile::tempdir().unwrap();
        let (root, root_text) = (directory.path(), directory.path().to_str().unwrap());
        for (name, contents) in files {
            let path = root.join(name);
            if name.ends_with('/') {
                fs::create_dir_all(path).unwrap();
            } else {
                fs::create_dir_all(path.parent().unwrap()).unwrap();
                fs::write(path, contents.replace("ROOT", root_text)).unwrap();
            }
        }
        let paths = ServerPaths {
            config_file: root.join(config_file),
            hba_file: root.join("data/pg_hba.conf"),
            ident_file: root.join("data/pg_ident.conf"),
            emptied_directories: Vec::new(),
            private_key: None,
            tablespace_version_name: "PG_17".into(),
        };
        let configuration = Configuration::read_in(&paths, &root.join("data")).unwrap();
        let relocated = format!("{RELOCATED_DIRECTORY}{root_text}");
        let format_text = |bytes: &[u8]| String::from_utf8_lossy(bytes).replace(&relocated, "NEW");
        (configuration.entries.iter())
            .map(|(name, contents)| {
                let contents = contents.as_deref().unwrap_or(b"directory");
                (
                    format_text(name.as_os_str().as_bytes()),
                    format_text(contents),
                )
            })
            .collect()
    }

    fn assert_entries(actual: Vec<(String, String)>, expected: &[(&str, &str)]) {
        let actual = BTreeMap::from_iter(actual.iter().map(|(name, text)| (&**name, &**text)));
        assert_eq!(actual, BTreeMap::from_iter(expected.iter().copied()));
    }

    #[test]
    fn references_inside_the_data_directory_are_followed_unchanged() {
        let kept = [
            ("postgresql.conf", "include 'a.inc'\nssl_ca_file = ca.pem"),
            ("a.inc", "include 'a.inc'\ninclude_if_exists 'missing'"),
            ("ca.pem", "authority"),
            (
                "pg_hba.conf",
                "include_dir pg_hba.d\nlocal all @admins peer",
            ),
            ("pg_hba.d/a.conf", "local all x,@../blocked reject"),
            ("admins", "postgres"),
            ("blocked", "guest"),
            ("pg_extra/base/b.conf", "unreferenced"),
            ("pg_wal/00000002.history", "1"),
        ];
        let omitted = [("logfile", ""), ("base/c.conf", "")];
        let names =
            Vec::from_iter((kept.iter().chain(&omitted)).map(|(name, _)| format!("data/{name}")));
        let files = (names.iter().zip(kept.iter().chain(&omitted)))
            .map(|(name, (_, contents))| (&**name, *contents));
        assert_entries(
            read_configuration("data/postgresql.conf", &Vec::from_iter(files)),
            &[&kept[..], &[("pg_hba.d", "directory")]].concat(),
        );
    }

    #[test]
    fn references_to_other_directories_are_rewritten() {
        let files = [
            (
                "etc/main.conf",
                "include_dir 'conf.d'\ninclude = 'ROOT/data/postgresql.conf' # stock",
            ),
            ("etc/conf.d/", ""),
            ("data/conf.d/unused.conf", "ssl = off"),
            (
                "data/postgresql.conf",
                "data_directory = 'ROOT/data'\nssl = on",
            ),
            ("data/pg_hba.conf", "include_if_exists \\\n ../data/rules"),
            ("data/rules", "local all @ROOT/etc/blocked reject"),
            ("etc/blocked", "guest"),
        ];
        let mut entries = read_configuration("etc/main.conf", &files);
        entries.retain(|(name, _)| name != "main.conf");
        for (_, contents) in &mut entries {
            *contents = contents.replace("../", "");
        }
        let expected = [
            (
                "postgresql.conf",
                "include_dir 'conf.d'\ninclude = 'NEW/data/postgresql.conf' # stock",
            ),
            ("conf.d", "directory"),
            ("NEW/data/postgresql.conf", "ssl = on"),
            ("pg_hba.conf", "include_if_exists  \"NEW/data/rules\"\n"),
            ("NEW/data/rules", "local all @\"blocked\" reject\n"),
            ("blocked", "guest"),
        ];
        assert_entries(entries, &expected);
    }
}
