//! Reads TOML configuration files, with errors that name the line.

use std::fs;
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

use pagestage_client::{ClientConfig, TlsConfig};
use serde::de::DeserializeOwned;
use toml::de::{DeTable, DeValue, Deserializer, ValueDeserializer};
use toml::{Spanned, Table, Value};

use crate::error::{ClusterError, PathContext, Result};
use crate::files::write_private_file;

pub(crate) const CLIENT_FILE_NAME: &str = "client.toml";

/// Keys of the `pacing` table that store nodes also accept in the `bulk` table, as in earlier releases.
const RENAMED_KEYS: [&str; 2] = ["min_rate", "max_rate"];

/// Tables and keys of earlier releases that the scheduler has no use for.
const REMOVED_KEYS: [(&str, &str); 15] = [
    ("staging", "writeback_rate"),
    ("staging", "deletion_rate"),
    ("upload", "worker_nice"),
    ("replication", "snapshot_rate"),
    ("database", "compaction_rate"),
    ("database", "deletion_rate"),
    ("database", "scrub_rate"),
    ("bulk", "reclaim_rate"),
    ("bulk", "scrub_rate"),
    ("bulk", "adaptive_rate"),
    ("bulk", "latency_ratio"),
    ("bulk", "latency_slack"),
    ("pacing", "adaptive_rate"),
    ("pacing", "latency_ratio"),
    ("pacing", "latency_slack"),
];

/// Reads `client.toml` in `cluster_directory`. The file's owner is trusted, since it chooses the nodes.
pub fn load_client_config(cluster_directory: impl AsRef<Path>) -> Result<ClientConfig> {
    let path = cluster_directory.as_ref().join(CLIENT_FILE_NAME);
    if path.try_exists().is_ok_and(|exists| !exists) {
        return Err(ClusterError::Refused(format!(
            "{} is not a cluster directory: it has no {CLIENT_FILE_NAME}",
            cluster_directory.as_ref().display()
        )));
    }
    let file = ConfigFile::read(&path)?;
    let mut config: ClientConfig = file.deserialize()?;
    file.resolve_tls_paths(config.tls.as_mut());
    config.trusted_user = Some(fs::metadata(&path).with_path("read", &path)?.uid());
    Ok(config)
}

/// The text of a configuration file. It may have a byte order mark and CRLF line endings.
pub struct ConfigFile {
    path: PathBuf,
    /// The absolute path of the directory that holds the file.
    directory: PathBuf,
    text: String,
}

impl ConfigFile {
    /// Reads the file at `path`.
    pub fn read(path: &Path) -> Result<Self> {
        let text = fs::read_to_string(path).with_path("read", path)?;
        let mut directory = std::path::absolute(path).with_path("resolve", path)?;
        directory.pop();
        Ok(Self {
            path: path.to_owned(),
            directory,
            text: text.trim_start_matches('\u{feff}').to_owned(),
        })
    }

    /// Deserializes the whole file.
    pub fn deserialize<T: DeserializeOwned>(&self) -> Result<T> {
        toml::from_str(&self.text).map_err(|error| self.convert_error(&error))
    }

    /// Deserializes the table `name` as `U` and the rest of the file as `T`.
    pub fn deserialize_with_table<T: DeserializeOwned, U: DeserializeOwned + Default>(
        &self,
        name: &str,
    ) -> Result<(T, U)> {
        self.check_removed_keys()?;
        let deserialize_parts = |mut root: Spanned<DeTable<'_>>| {
            move_renamed_keys(root.get_mut());
            let table = root
                .get_mut()
                .remove(name)
                .map(|table| U::deserialize(ValueDeserializer::from(table)));
            Ok((
                T::deserialize(Deserializer::from(root))?,
                table.transpose()?.unwrap_or_default(),
            ))
        };
        DeTable::parse(&self.text)
            .and_then(deserialize_parts)
            .map_err(|error| self.convert_error(&error))
    }

    fn check_removed_keys(&self) -> Result<()> {
        let root: Table = self.deserialize()?;
        let has_key = |table, key| root.get(table).and_then(|table| table.get(key)).is_some();
        if let Some(key) = RENAMED_KEYS
            .iter()
            .find(|key| has_key("bulk", **key) && has_key("pacing", **key))
        {
            let message =
                format!("bulk.{key} is the former name of pacing.{key}; set only one of them");
            return Err(self.create_key_error(&format!("bulk.{key}"), message));
        }
        match REMOVED_KEYS.iter().find(|(table, key)| has_key(*table, *key)) {
            Some((table, key)) => Err(self.create_key_error(
                &format!("{table}.{key}"),
                format!(
                    "{table}.{key} no longer exists, because one scheduler admits all background work; \
                     delete it, and set pacing.max_rate if the node needs a fixed limit"
                ),
            )),
            None => Ok(()),
        }
    }

    /// Merges `overrides` into the file and saves it if `validate` accepts the result. A file that
    /// already has those values is not rewritten.
    pub(crate) fn apply_overrides(
        mut self,
        overrides: &Table,
        validate: impl FnOnce(&Self) -> Result<()>,
    ) -> Result<()> {
        let original: Table = self.deserialize()?;
        let mut table = original.clone();
        merge_tables(&mut table, overrides);
        if table == original {
            return Ok(());
        }
        self.text = table.to_string();
        validate(&self)?;
        write_private_file(&self.path, &self.text)
    }

    /// Makes a `path` that is relative to the file's directory absolute.
    pub fn resolve_path(&self, path: &mut PathBuf) {
        *path = self.directory.join(&*path);
    }

    /// Applies [`resolve_path`](Self::resolve_path) to each path of `tls`.
    pub fn resolve_tls_paths(&self, tls: Option<&mut TlsConfig>) {
        if let Some(TlsConfig {
            ca_certificate,
            certificate,
            private_key,
        }) = tls
        {
            for path in [ca_certificate, certificate, private_key] {
                self.resolve_path(path);
            }
        }
    }

    /// Creates an error on the line of the dotted `key`. If the file does not set the key, the
    /// line is that of the innermost table on its path.
    pub fn create_key_error(&self, key: &str, message: impl ToString) -> ClusterError {
        let root = DeTable::parse(&self.text).ok();
        let mut table = root.as_ref().map(Spanned::get_ref);
        let mut span = None;
        for name in key.split('.') {
            let Some((key, value)) = table.and_then(|table| table.get_key_value(name)) else {
                break;
            };
            span = Some(key.span());
            table = value.get_ref().as_table();
        }
        self.create_error(span, message.to_string())
    }

    fn convert_error(&self, error: &toml::de::Error) -> ClusterError {
        self.create_error(error.span(), error.message().to_owned())
    }

    fn create_error(&self, span: Option<Range<usize>>, mut message: String) -> ClusterError {
        let mut location = self.path.display().to_string();
        // The empty span at offset 0 stands for the whole file, as for a missing key.
        if let Some(span) = span.filter(|span| span.end > 0) {
            let line_index = self
                .text
                .bytes()
                .take(span.start)
                .filter(|&byte| byte == b'\n')
                .count();
            let line = self.text.lines().nth(line_index).unwrap_or_default();
            location += &format!(", line {}", line_index + 1);
            message += &format!("\n  {} | {line}", line_index + 1);
        }
        ClusterError::Config { location, message }
    }
}

fn move_renamed_keys(root: &mut DeTable<'_>) {
    for name in RENAMED_KEYS {
        if let Some(DeValue::Table(bulk)) = root.get_mut("bulk").map(Spanned::get_mut)
            && let Some((key, value)) = bulk.remove_entry(name)
        {
            let empty_table = Spanned::new(key.span(), DeValue::Table(DeTable::new()));
            let pacing = root.entry(Spanned::new(key.span(), "pacing".into()));
            if let DeValue::Table(pacing) = pacing.or_insert(empty_table).get_mut() {
                pacing.insert(key, value);
            }
        }
    }
}

/// Sets every key of `overrides` in `table`. Nested tables are merged, not replaced.
pub fn merge_tables(table: &mut Table, overrides: &Table) {
    for (key, value) in overrides {
        match (table.get_mut(key), value) {
            (Some(Value::Table(nested)), Value::Table(nested_overrides)) => {
                merge_tables(nested, nested_overrides)
            }
            _ => drop(table.insert(key.clone(), value.clone())),
        }
    }
}
