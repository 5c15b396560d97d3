//! Creates a data directory from the store alone (W3, W5).
//!
//! The result is a data directory that has crashed at its base copy and lost its WAL. Its first
//! start fetches the WAL from the store, like that of any directory that is behind.

use std::collections::BTreeSet;
use std::fs::{self, File};
use std::io::Read;
use std::path::{Component, Path, PathBuf};

use pagestage::ClientConfig;
use pagestage_client::{LeaseKeeper, StoreClient};
use pagestage_proto::DatabaseId;
use serde::Serialize;

use crate::archive::TABLESPACE_DIRECTORY;
use crate::state_file::{self, RunState};
use crate::tablespace_mapping::create_private_directory;
use crate::{
    Archive, Attachment, BaseCopy, Control, Error, PathContext, Result, RunId, Snapshot,
    StoredControl, TablespaceMapping,
};

/// They would direct the restored server to the files of the original.
const LOCATION_SETTINGS: [&str; 4] = [
    "data_directory",
    "hba_file",
    "ident_file",
    "external_pid_file",
];

/// The server refuses a directory without it, so it is written last.
const VERSION_FILE: &str = "PG_VERSION";
const PENDING_VERSION_FILE: &str = "PG_VERSION.pending";

pub struct RestoreOptions {
    /// Needs the database's writer certificate, or for a standby a reader's.
    pub store: ClientConfig,
    /// Creates a standby, which leaves the database's server running.
    pub is_standby: bool,
    pub database: DatabaseId,
    pub data_directory: PathBuf,
    pub tablespace_mapping: TablespaceMapping,
    /// Names and values that replace those in `postgresql.auto.conf`.
    pub settings: Vec<(&'static str, String)>,
}

#[derive(Debug, Serialize)]
pub struct RestoreReport {
    /// The size of the restored files.
    pub file_bytes: u64,
    /// The WAL that the first start fetches and replays.
    pub wal_bytes: u64,
}

/// Except for a standby, it fences the database's server, which can then neither commit nor start
/// again. After an error, the destination directories are empty.
pub fn restore_data_directory(options: &RestoreOptions) -> Result<RestoreReport> {
    let directory = &options.data_directory;
    if !state_file::list_directory(directory)?.is_empty() {
        return Err(Error::DirectoryNotEmpty(directory.clone()));
    }
    let mut client = StoreClient::new(&options.store)?;
    let snapshot = Snapshot::read_latest(&mut client, options.database)?;
    get_archives(&snapshot)?;
    let _lease = LeaseKeeper::acquire(
        &client,
        options.database,
        Some(snapshot.lsn),
        "postgres restore",
    )?;
    create_private_directory(directory)?;
    restore_files(options, &mut client, &snapshot).inspect_err(|_| {
        // The first error is the one to report.
        let _ = empty_directory(directory);
    })
}

pub(crate) fn get_archives(snapshot: &Snapshot) -> Result<(Control, BaseCopy, Archive)> {
    match snapshot.control {
        StoredControl::Current(
            control @ Control {
                base_copy: Some(base_copy),
                configuration: Some(configuration),
                ..
            },
        ) => Ok((control, base_copy, configuration)),
        _ => Err(Error::NoBaseCopy(snapshot.database)),
    }
}

fn restore_files(
    options: &RestoreOptions,
    client: &mut StoreClient,
    snapshot: &Snapshot,
) -> Result<RestoreReport> {
    let directory = &options.data_directory;
    // Before the fence, so that a full disk or an occupied tablespace leaves the server running.
    let unpack = |client: &mut StoreClient, snapshot: &Snapshot, archive| {
        let input = snapshot.open_archive(client, archive);
        unpack_archive(directory, &options.tablespace_mapping, input, |name| {
            let is_version_file = name == Path::new(VERSION_FILE);
            Some(if is_version_file {
                PENDING_VERSION_FILE.into()
            } else {
                name.to_owned()
            })
        })
    };
    let (_, first_copy, _) = get_archives(snapshot)?;
    unpack(client, snapshot, first_copy.archive)?;

    let attachment;
    let (snapshot, state) = if options.is_standby {
        let path = directory.join(state_file::STANDBY_SIGNAL_FILE);
        File::create(&path).with_path("create", &path)?;
        let state = RunState {
            checkpoint_lsn: snapshot.lsn,
            is_standby: true,
            ..RunState::default()
        };
        (snapshot, state)
    } else {
        let writer_id = pagestage::generate_writer_id();
        let request = client.prepare_attach(options.database, writer_id, true)?;
        attachment = Attachment::attach(client, &request)?;
        let (control, base_copy, _) = get_archives(&attachment.snapshot)?;
        let run_id = RunId::generate();
        let checkpoint_lsn = attachment
            .submit_control(client, [], &Control { run_id, ..control })
            .wait_until_durable(options.store.timeout)?;
        if base_copy != first_copy {
            // The server has replaced the copy meanwhile, and reclaimed the WAL that the first needs.
            empty_directory(directory)?;
            unpack(client, &attachment.snapshot, base_copy.archive)?;
        }
        pagestage::save_writer_id(&directory.join(state_file::DIRECTORY), writer_id)?;
        let state = RunState {
            run_id,
            next_run_id: run_id,
            checkpoint_lsn,
            checkpoint_wal_end: base_copy.redo_position,
            is_restored: true,
            is_standby: false,
        };
        (&attachment.snapshot, state)
    };
    let (_, base_copy, configuration) = get_archives(snapshot)?;
    unpack(client, snapshot, configuration)?;
    edit_settings(&directory.join("postgresql.conf"), &LOCATION_SETTINGS, &[])?;
    edit_settings(
        &directory.join("postgresql.auto.conf"),
        &LOCATION_SETTINGS,
        &options.settings,
    )?;

    options.tablespace_mapping.write(directory)?;
    state.write(directory)?;
    let report = RestoreReport {
        file_bytes: base_copy.archive.file_bytes + configuration.file_bytes,
        wal_bytes: (snapshot.find_wal_end(client)?).saturating_sub(base_copy.redo_position),
    };
    complete_directory(directory, PENDING_VERSION_FILE, VERSION_FILE).map(|()| report)
}

/// `select_name` returns the name under which an entry is created, if at all.
pub(crate) fn unpack_archive(
    directory: &Path,
    mapping: &TablespaceMapping,
    input: impl Read,
    mut select_name: impl FnMut(&Path) -> Option<PathBuf>,
) -> Result<()> {
    let mut archive =
        tar::Archive::new(zstd::Decoder::new(input).with_path("unpack into", directory)?);
    archive.set_preserve_mtime(false);
    let mut own_locations = BTreeSet::new();
    for entry in archive.entries().with_path("unpack into", directory)? {
        let mut entry = entry.with_path("unpack into", directory)?;
        let name = entry
            .path()
            .with_path("unpack into", directory)?
            .into_owned();
        // `Entry::unpack_in` would check this, but also refuses the links to tablespaces.
        if !name
            .components()
            .all(|component| matches!(component, Component::Normal(_)))
        {
            return Err(Error::UnknownFormat(format!(
                "the archive with the path {name:?}"
            )));
        }
        let Some(path) = select_name(&name).map(|name| directory.join(name)) else {
            continue;
        };
        match entry.link_name().with_path("unpack", &path)? {
            Some(location) if name.parent() == Some(Path::new(TABLESPACE_DIRECTORY)) => {
                // A standby keeps its own link: after a promotion, the mapping lacks `location`.
                if let Ok(own_location) = path.read_link() {
                    own_locations.insert(own_location);
                    continue;
                }
                // Redo keeps the link of a dropped tablespace if a later one has its location.
                if own_locations.insert(mapping.map_location(&location).to_owned()) {
                    mapping.check_unused(&location)?;
                }
                mapping.create_link(&location, &path)?;
            }
            _ => {
                // The configuration's archive has no entries for directories.
                fs::create_dir_all(path.with_file_name(""))
                    .and_then(|()| entry.unpack(&path))
                    .with_path("unpack", &path)?;
            }
        }
    }
    Ok(())
}

/// Removes the assignments of `removed_names` and `settings` from a file, and appends `settings`.
fn edit_settings(path: &Path, removed_names: &[&str], settings: &[(&str, String)]) -> Result<()> {
    let contents = state_file::read_file(path)?.unwrap_or_default();
    let is_kept = |line: &&[u8]| {
        let is_name_byte = |byte: &u8| byte.is_ascii_alphanumeric() || b"_.".contains(byte);
        let name = line
            .trim_ascii_start()
            .split(|byte| !is_name_byte(byte))
            .next()
            .unwrap_or_default();
        let mut names = removed_names
            .iter()
            .chain(settings.iter().map(|(name, _)| name));
        !names.any(|removed| name.eq_ignore_ascii_case(removed.as_bytes()))
    };
    let lines = contents.split_inclusive(|&byte| byte == b'\n');
    let mut output = lines.filter(is_kept).collect::<Vec<_>>().concat();
    if output.last().is_some_and(|&byte| byte != b'\n') {
        output.push(b'\n');
    }
    for (name, value) in settings {
        output.extend(format_setting(name, value).bytes());
    }
    fs::write(path, output).with_path("write", path)
}

/// Returns a line of a PostgreSQL configuration file.
pub fn format_setting(name: &str, value: &str) -> String {
    let escaped = value
        .replace('\\', r"\\")
        .replace('\'', "''")
        .replace('\n', r"\n");
    format!("{name} = '{escaped}'\n")
}

/// Returns the directories that the links in `pg_tblspc` select.
fn list_tablespaces(directory: &Path) -> Result<Vec<PathBuf>> {
    let links = directory.join(TABLESPACE_DIRECTORY);
    Ok(state_file::list_directory(&links)?
        .iter()
        .map(|name| links.join(name))
        .collect())
}

/// Makes all files durable, and then renames `pending_name`, which marks the directory as complete.
pub(crate) fn complete_directory(directory: &Path, pending_name: &str, name: &str) -> Result<()> {
    (list_tablespaces(directory)?.iter()).try_for_each(|tablespace| sync_tree(tablespace))?;
    sync_tree(directory)?;
    let path = directory.join(name);
    fs::rename(directory.join(pending_name), &path).with_path("create", &path)?;
    state_file::sync_directory(path.with_file_name(""))
}

/// Follows no link below `path`. `syncfs` would also wait for the writes of all other programs.
fn sync_tree(path: &Path) -> Result<()> {
    for name in state_file::list_directory(path)? {
        let path = path.join(name);
        let file_type = path
            .symlink_metadata()
            .with_path("stat", &path)?
            .file_type();
        if file_type.is_dir() {
            sync_tree(&path)?;
        } else if file_type.is_file() {
            File::open(&path)
                .and_then(|file| file.sync_all())
                .with_path("fsync", &path)?;
        }
    }
    // The target of a stale link has been removed.
    if path.exists() {
        state_file::sync_directory(path)
    } else {
        Ok(())
    }
}

/// Removes this server's subdirectory of each tablespace.
pub(crate) fn empty_tablespaces(directory: &Path) -> Result<()> {
    // A link exists only if its target had no such entry.
    (list_tablespaces(directory)?.iter())
        .try_for_each(|tablespace| remove_entries(tablespace, |name| name.starts_with("PG_")))
}

pub(crate) fn remove_entries(directory: &Path, is_selected: impl Fn(&str) -> bool) -> Result<()> {
    let names = state_file::list_directory(directory)?;
    names
        .iter()
        .filter(|name| is_selected(name))
        .try_for_each(|name| {
            let path = directory.join(name);
            if path.is_dir() {
                fs::remove_dir_all(&path)
            } else {
                fs::remove_file(&path)
            }
            .with_path("remove", path)
        })
}

/// Removes what the restore has created in `directory` and in its tablespaces.
fn empty_directory(directory: &Path) -> Result<()> {
    empty_tablespaces(directory)?;
    remove_entries(directory, |_| true)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn edit_replaces_whole_names_and_quotes_values() {
        let file = tempfile::NamedTempFile::new().unwrap();
        fs::write(
            &file,
            " Data_Directory='/old'\r\na.b 1\n# a.b = 2\na.bc = 3",
        )
        .unwrap();
        edit_settings(
            file.path(),
            &LOCATION_SETTINGS,
            &[("a.b", "it's\\\n".into())],
        )
        .unwrap();
        let expected = "# a.b = 2\na.bc = 3\na.b = 'it''s\\\\\\n'\n";
        assert_eq!(fs::read_to_string(&file).unwrap(), expected);
    }

    #[test]
    fn kept_link_does_not_admit_the_directory_of_another_server() {
        let root = tempfile::tempdir().unwrap();
        let [own, other, links] =
            ["own", "other", TABLESPACE_DIRECTORY].map(|name| root.path().join(name));
        for path in [&own.join("PG_17"), &other.join("PG_17"), &links] {
            fs::create_dir_all(path).unwrap();
        }
        std::os::unix::fs::symlink(&own, links.join("1")).unwrap();
        let mut builder = tar::Builder::new(Vec::new());
        for name in ["pg_tblspc/1", "pg_tblspc/2"] {
            let mut header = tar::Header::new_gnu();
            header.set_entry_type(tar::EntryType::Symlink);
            header.set_size(0);
            builder.append_link(&mut header, name, &other).unwrap();
        }
        let archive = zstd::encode_all(&builder.into_inner().unwrap()[..], 1).unwrap();
        let unpack_with_mapping = |arguments: &[String]| {
            let mapping = TablespaceMapping::parse(arguments).unwrap();
            unpack_archive(root.path(), &mapping, &archive[..], |name| {
                Some(name.into())
            })
        };
        assert!(matches!(
            unpack_with_mapping(&[]),
            Err(Error::TablespaceInUse(_))
        ));
        unpack_with_mapping(&[format!("{}={}", other.display(), own.display())]).unwrap();
        assert_eq!(links.join("2").read_link().unwrap(), own);
    }
}
