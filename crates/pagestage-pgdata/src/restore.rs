//! Creates a data directory from the store alone (W3, W5).
//!
//! The result is a data directory that has crashed at its base copy and lost its WAL. Its first
//! start fetches the WAL from the store, like that of any directory that is behind.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io::Read;
use std::path::{Component, Path, PathBuf};

use pagestage::ClientConfig;
use pagestage_client::{ClientError, LeaseKeeper, StoreClient};
use pagestage_proto::{DatabaseHistory, DatabaseId, RelationId, StoreError, WriterId};
use serde::Serialize;

use crate::archive::{LOST_AND_FOUND, TABLESPACE_DIRECTORY, list_accessible};
use crate::configuration::normalize_path;
use crate::configuration_syntax::{LOCATION_SETTINGS, quote_value, split_setting};
use crate::stamps::Stamps;
use crate::start::restore::{RestoreState, Stage, Step};
use crate::start::{StoreState, plan_start};
use crate::state_file;
use crate::tablespace_mapping::create_private_directory;
use crate::tablespace_mapping::mark_complete;
use crate::unfinished_directory::{
    VERSION_FILE, check_available, create_version_directory, empty_directory, mark_unfinished,
    remove_owner_links,
};
use crate::wal_reader::TablespaceHistory;
use crate::{
    Archive, Attachment, BaseCopy, Control, Error, PathContext, Result, RunId, Snapshot,
    StoredControl, TablespaceMapping,
};

/// Replaces the pending version file by a rename, so that the directory stays marked as unfinished.
const UNPACKED_VERSION_FILE: &str = "PG_VERSION.unpacked";

pub struct RestoreOptions {
    /// Needs the database's writer certificate, or for a standby its `standby-N` one.
    pub store: ClientConfig,
    /// Creates a standby, which leaves the database's server running.
    pub is_standby: bool,
    /// Omits the sync of each file, for a directory that no server uses after a power loss.
    pub is_disposable: bool,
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
    /// Whether the server had changes without WAL, as by `pg_resetwal`, `pg_checksums` or a
    /// single-user session, and was lost before it had stored them.
    pub lacks_offline_changes: bool,
    /// Whether the server has key files that this standby's certificate may not read.
    pub lacks_key_files: bool,
}

/// Except for a standby, it fences the database's server, which can then neither commit nor start
/// again. After an error, the destination directories are empty.
pub fn restore_data_directory(options: &RestoreOptions) -> Result<RestoreReport> {
    fill_directory(options, check_import, |client, snapshot| {
        restore_files(options, client, snapshot)
    })
}

/// Fails where [`restore_data_directory`] would before its fence, and leaves the directories empty. It
/// needs only the hidden relations.
pub fn rehearse_restore(options: &RestoreOptions) -> Result<()> {
    fill_directory(
        options,
        |_| Ok(()),
        |client, snapshot| {
            let files = write_files(options, client, snapshot)?;
            let mut history = TablespaceHistory::new(files.archives.0.redo_position);
            snapshot.read_tablespace_changes(client, &mut history)?;
            prepare_new_locations(options, files.locations, &history)?;
            empty_directory(&options.data_directory)
        },
    )
}

fn check_import(snapshot: &Snapshot) -> Result<()> {
    match snapshot.is_import_incomplete() {
        true => Err(Error::IncompleteImport(snapshot.database)),
        false => Ok(()),
    }
}

/// Calls `write` with the store's latest state, while it holds the lock of the data directory, which
/// it has emptied of the files of an interrupted restore.
fn fill_directory<T>(
    options: &RestoreOptions,
    check_snapshot: fn(&Snapshot) -> Result<()>,
    write: impl FnOnce(&mut StoreClient, &Snapshot) -> Result<T>,
) -> Result<T> {
    let directory = &options.data_directory;
    check_available(directory)?;
    let mut client = StoreClient::new(&options.store)?;
    let mut snapshot = Snapshot::read_latest(&mut client, options.database)?;
    check_snapshot(&snapshot)?;
    snapshot.hide_unrestorable_wal();
    get_archives(&snapshot, !options.is_standby)?;
    let _lease = LeaseKeeper::acquire(
        &client,
        options.database,
        Some(snapshot.lsn),
        "postgres restore",
    )?;
    create_private_directory(directory)?;
    // The cleanup below must remove only the files of this restore.
    let lock_file = File::open(directory).with_path("open", directory)?;
    match lock_file.try_lock() {
        Ok(()) => check_available(directory)?,
        Err(TryLockError::WouldBlock) => return Err(Error::DirectoryLocked(directory.clone())),
        Err(TryLockError::Error(error)) => return Err(error).with_path("lock", directory),
    }
    empty_directory(directory)?;
    write(&mut client, &snapshot).inspect_err(|_| {
        // The first error is the one to report.
        let _ = empty_directory(directory);
    })
}

/// Only a restore that fences the server can use the fallback, because later WAL must be deleted.
pub(crate) fn get_archives(
    snapshot: &Snapshot,
    uses_fallback: bool,
) -> Result<(Control, BaseCopy, Archive)> {
    let control = match snapshot.control {
        StoredControl::Current(control) if uses_fallback => Some(control.apply_fallback()),
        StoredControl::Current(control) => Some(control),
        _ => None,
    };
    (control.and_then(|control| Some((control, control.base_copy?, control.configuration?))))
        .ok_or(Error::NoBaseCopy(snapshot.database))
}

/// Identifies the contents of the archives. Their relation numbers are reused, with new generations.
fn get_archive_relations(
    snapshot: &Snapshot,
    (base_copy, configuration): (BaseCopy, Archive),
) -> [Option<RelationId>; 2] {
    [base_copy.archive, configuration]
        .map(|archive| (snapshot.relations.get(&archive.number)).map(|info| info.relation))
}

/// Executes the plan of [`crate::start::restore`].
struct Restore<'a> {
    options: &'a RestoreOptions,
    writer_id: WriterId,
    new_run_id: Option<RunId>,
    files: UnpackedFiles,
    /// The changes of tablespaces since the unpacked base copy.
    history: TablespaceHistory,
}

impl Restore<'_> {
    /// `attachment` has `snapshot` once the server is fenced. Returns the result of [`Step::Attach`].
    fn execute_stage(
        &mut self,
        client: &mut StoreClient,
        stage: Stage,
        (snapshot, store): (&Snapshot, &StoreState),
        attachment: Option<&Attachment>,
    ) -> Result<Option<Attachment>> {
        let (options, directory) = (self.options, &self.options.data_directory);
        let (_, base_copy, configuration) = get_archives(snapshot, !options.is_standby)?;
        let local = RestoreState {
            stage,
            new_run_id: self.new_run_id,
            are_files_outdated: get_archive_relations(snapshot, (base_copy, configuration))
                != self.files.relations,
        };
        let mut new_attachment = None;
        let mut execute_step = |step| match step {
            Step::UnpackAgain => {
                empty_directory(directory)?;
                pagestage_fault::hit("postgres.restore.directory_emptied");
                self.files = write_files(options, client, snapshot)?;
                self.history = TablespaceHistory::new(base_copy.redo_position);
                Ok(())
            }
            Step::SaveWriterId => Ok(pagestage::save_writer_id(
                &directory.join(state_file::DIRECTORY),
                self.writer_id,
            )?),
            Step::CreateSignalFile => {
                let path = directory.join(state_file::STANDBY_SIGNAL_FILE);
                File::create(&path).map(drop).with_path("create", &path)
            }
            Step::WriteFile(file) => file.write(directory),
            Step::PrepareLocations => {
                snapshot.read_tablespace_changes(client, &mut self.history)?;
                prepare_new_locations(options, self.files.locations.clone(), &self.history)
            }
            Step::Attach => {
                pagestage_fault::hit("postgres.restore.files_written");
                let request = client.prepare_attach(options.database, self.writer_id, true)?;
                new_attachment = Some(Attachment::attach(client, &request)?);
                Ok(())
            }
            Step::WriteControl(control) => (attachment.expect("the plan attaches first"))
                .submit_restore(client, &control)?
                .wait_until_durable(options.store.timeout)
                .map(drop),
            Step::CompleteDirectory if options.is_disposable => {
                (list_tablespaces(directory)?.iter()).try_for_each(|link| mark_complete(link))?;
                let path = directory.join(VERSION_FILE);
                fs::rename(get_pending_path(&path), &path).with_path("create", &path)
            }
            Step::CompleteDirectory => complete_directory(directory, &[VERSION_FILE]),
        };
        let execute_step = |step| {
            execute_step(step).inspect(|()| pagestage_fault::hit("postgres.restore.step_executed"))
        };
        plan_start(&local, store).execute(execute_step, |_| Error::NoBaseCopy(options.database))?;
        Ok(new_attachment)
    }

    fn create_report(&self, snapshot: &Snapshot, store: &StoreState) -> RestoreReport {
        let (base_copy, configuration) = self.files.archives;
        RestoreReport {
            file_bytes: base_copy.archive.file_bytes + configuration.file_bytes,
            wal_bytes: store.wal_end.saturating_sub(base_copy.redo_position),
            lacks_offline_changes: snapshot.wal_limit != u64::MAX,
            lacks_key_files: self.files.lacks_key_files,
        }
    }
}

fn restore_files(
    options: &RestoreOptions,
    client: &mut StoreClient,
    snapshot: &Snapshot,
) -> Result<RestoreReport> {
    let files = write_files(options, client, snapshot)?;
    let mut restore = Restore {
        options,
        writer_id: pagestage::generate_writer_id(),
        new_run_id: (!options.is_standby).then(RunId::generate),
        history: TablespaceHistory::new(files.archives.0.redo_position),
        files,
    };
    let history = match options.is_standby {
        true => client.confirm_lsn(snapshot.database, snapshot.lsn)?,
        false => DatabaseHistory::default(),
    };
    let store = StoreState::read(client, snapshot, history)?;
    let Some(mut attachment) =
        restore.execute_stage(client, Stage::Unpacked, (snapshot, &store), None)?
    else {
        return Ok(restore.create_report(snapshot, &store));
    };
    check_import(&attachment.snapshot)?;
    attachment.snapshot.hide_unrestorable_wal();
    let (snapshot, fence) = (&attachment.snapshot, Some(&attachment));
    let store = attachment.hold_lease(client, |client| -> Result<_> {
        let store = StoreState::read(client, snapshot, DatabaseHistory::default())?;
        restore.execute_stage(client, Stage::Attached, (snapshot, &store), fence)?;
        // The release of the lease tells the store that this writer appends nothing more (R14).
        restore.execute_stage(client, Stage::Prepared, (snapshot, &store), fence)?;
        Ok(store)
    })?;
    Ok(restore.create_report(snapshot, &store))
}

/// Creates the directories of the tablespaces that only the WAL has, and fails if one is in use.
fn prepare_new_locations(
    options: &RestoreOptions,
    mut locations: OwnLocations,
    history: &TablespaceHistory,
) -> Result<()> {
    let mapping = &options.tablespace_mapping;
    let links = options.data_directory.join(TABLESPACE_DIRECTORY);
    let mut created = BTreeMap::new();
    for (oid, location) in history.iterate_changes() {
        match (links.join(oid.to_string()).read_link().ok(), location) {
            (None, Some(location)) => {
                locations.claim_directory(&options.data_directory, mapping, &location)?;
                let new_location = &*mapping.map_location(&location);
                create_private_directory(new_location)?;
                created.insert(oid, new_location.to_owned());
            }
            (Some(_), Some(_)) => {}
            (target, None) => {
                let target = target.or(created.remove(&oid));
                locations.0.extend(target.map(|target| (target, None)));
            }
        }
    }
    Ok(())
}

/// The directories of this server's tablespaces, each with its original location, or with `None` if
/// any tablespace may use it.
#[derive(Default, Clone)]
pub(crate) struct OwnLocations(BTreeMap<PathBuf, Option<PathBuf>>);

impl OwnLocations {
    /// Fails if the new directory of `location` is that of another server or another location.
    fn claim_directory(
        &mut self,
        data_directory: &Path,
        mapping: &TablespaceMapping,
        location: &Path,
    ) -> Result<()> {
        let new_location = &*mapping.map_location(location);
        match self.0.insert(new_location.into(), Some(location.into())) {
            None => mapping.check_unused(data_directory, location),
            Some(Some(other)) if other != location => {
                Err(Error::SharedTablespaceDirectory(new_location.into()))
            }
            // The link of a dropped tablespace can have the location of a later one.
            Some(_) => Ok(()),
        }
    }

    /// Records the base copy's location of each link in `data_directory`. The copy's own files can be
    /// older than its links, because the server updates them only after it has stored the copy.
    fn write_location_files(&self, data_directory: &Path) -> Result<()> {
        for link in list_tablespaces(data_directory)? {
            if let (Some(oid), Ok(target)) = (link.file_name(), link.read_link())
                && let Some(Some(location)) = self.0.get(&target)
            {
                let name = format!("{}{}", state_file::LOCATION_PREFIX, oid.display());
                let path = state_file::get_path(data_directory, &name);
                state_file::replace_file(&path, location.as_os_str().as_encoded_bytes())?;
            }
        }
        Ok(())
    }
}

struct UnpackedFiles {
    /// The base copy and the configuration.
    archives: (BaseCopy, Archive),
    /// The result of [`get_archive_relations`].
    relations: [Option<RelationId>; 2],
    locations: OwnLocations,
    lacks_key_files: bool,
}

/// Writes all files from `snapshot`, except those that tie the directory to a run.
fn write_files(
    options: &RestoreOptions,
    client: &mut StoreClient,
    snapshot: &Snapshot,
) -> Result<UnpackedFiles> {
    let directory = &options.data_directory;
    let (_, base_copy, configuration) = get_archives(snapshot, !options.is_standby)?;
    let mapping = &options.tablespace_mapping;
    mark_unfinished(directory)?;
    let select_base_name = |name: &Path| {
        pagestage_fault::hit("postgres.restore.entry_selected");
        if name == Path::new(VERSION_FILE) {
            return Ok(Some(UNPACKED_VERSION_FILE.into()));
        }
        // The archive has `pg_tblspc/OID/PG_*` before the entries inside it.
        if name.ancestors().nth(2) == Some(Path::new(TABLESPACE_DIRECTORY)) {
            create_version_directory(directory, &directory.join(name))?;
        }
        Ok(Some(name.to_owned()))
    };
    let locations = snapshot.read_archive(client, base_copy.archive, |input| {
        unpack_archive(directory, mapping, input, select_base_name)
    })?;
    let path = directory.join(UNPACKED_VERSION_FILE);
    fs::rename(&path, get_pending_path(&path)).with_path("rename", &path)?;
    let select_configuration_name = |name: &Path| {
        // A link of the base copy must not lead a file out of the data directory.
        let ancestors = name.ancestors().filter(|path| !path.as_os_str().is_empty());
        let paths = ancestors.map(|path| directory.join(path));
        if let Some(link) = paths.filter(|path| path.is_symlink()).last() {
            state_file::remove_file(&link)?;
        }
        Ok(Some(name.to_owned()))
    };
    let mut unpack_configuration = |archive| {
        snapshot.read_archive(client, archive, |input| {
            unpack_archive(directory, mapping, input, select_configuration_name)
        })
    };
    unpack_configuration(configuration)?;
    let lacks_key_files = match snapshot
        .find_key_archive(configuration)
        .map(unpack_configuration)
    {
        Some(Err(Error::Client(ClientError::Store(StoreError::PermissionDenied { .. }))))
            if options.is_standby =>
        {
            true
        }
        result => result.transpose().map(|_| false)?,
    };
    edit_settings(&directory.join("postgresql.conf"), &LOCATION_SETTINGS, &[])?;
    edit_settings(
        &directory.join("postgresql.auto.conf"),
        &LOCATION_SETTINGS,
        &options.settings,
    )?;

    options.tablespace_mapping.write(directory)?;
    locations.write_location_files(directory)?;
    pagestage_fault::hit("postgres.restore.files_unpacked");
    add_stamps(directory)?;
    remove_owner_links(directory)?;
    let archives = (base_copy, configuration);
    Ok(UnpackedFiles {
        archives,
        relations: get_archive_relations(snapshot, archives),
        locations,
        lacks_key_files,
    })
}

/// Makes the first start notice a disk that it lacks.
fn add_stamps(directory: &Path) -> Result<()> {
    // The restore has created the only such entry of each location.
    let first_link = list_tablespaces(directory)?.into_iter().next();
    let names = first_link.map_or(Ok(Vec::new()), state_file::list_directory)?;
    let version_name = names.into_iter().find(|name| name.starts_with("PG_"));
    Stamps::lock(directory, &version_name.unwrap_or_default())?.add_unlisted()
}

/// `select_name` returns the name under which an entry is created, if at all.
pub(crate) fn unpack_archive(
    directory: &Path,
    mapping: &TablespaceMapping,
    input: impl Read,
    mut select_name: impl FnMut(&Path) -> Result<Option<PathBuf>>,
) -> Result<OwnLocations> {
    let mut archive =
        tar::Archive::new(zstd::Decoder::new(input).with_path("unpack into", directory)?);
    archive.set_preserve_mtime(false);
    let mut own_locations = OwnLocations::default();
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
        let Some(path) = select_name(&name)?.map(|name| directory.join(name)) else {
            continue;
        };
        match entry.link_name().with_path("unpack", &path)? {
            Some(location) if name.parent() == Some(Path::new(TABLESPACE_DIRECTORY)) => {
                // A standby keeps its own link: after a promotion, the mapping lacks `location`.
                if let Ok(own_location) = path.read_link() {
                    own_locations.0.insert(own_location, None);
                    continue;
                }
                // The base copy of an earlier release can have a relative link.
                let links = directory.join(TABLESPACE_DIRECTORY);
                let location = match location.is_absolute() {
                    true => location.into_owned(),
                    false => normalize_path(
                        &links
                            .canonicalize()
                            .with_path("resolve", &links)?
                            .join(location),
                    ),
                };
                own_locations.claim_directory(directory, mapping, &location)?;
                mapping.create_link(&location, &path)?;
            }
            _ => {
                // The configuration's archive has entries only for included directories.
                fs::create_dir_all(path.with_file_name(""))
                    .and_then(|()| entry.unpack(&path))
                    .with_path("unpack", &path)?;
            }
        }
    }
    Ok(own_locations)
}

/// Removes the assignments of `removed_names` and `settings` from a file, and appends `settings`.
fn edit_settings(path: &Path, removed_names: &[&str], settings: &[(&str, String)]) -> Result<()> {
    let contents = state_file::read_file(path)?.unwrap_or_default();
    let is_kept = |line: &&[u8]| {
        let (name, _) = split_setting(line);
        !removed_names.contains(&&*name) && settings.iter().all(|(other, _)| name != *other)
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
    let quoted = quote_value(value.as_bytes());
    format!("{name} = {}\n", String::from_utf8_lossy(&quoted))
}

/// Returns the directories that the links in `pg_tblspc` select.
pub(crate) fn list_tablespaces(directory: &Path) -> Result<Vec<PathBuf>> {
    let links = directory.join(TABLESPACE_DIRECTORY);
    Ok(state_file::list_directory(&links)?
        .iter()
        .map(|name| links.join(name))
        .collect())
}

/// Returns the name under which a file waits for [`complete_directory`].
pub(crate) fn get_pending_path(name: &Path) -> PathBuf {
    name.with_extension("pending")
}

/// Makes all files durable, and then gives the pending files their `names`, in order. The last one
/// marks the directory as complete.
pub(crate) fn complete_directory(directory: &Path, names: &[impl AsRef<Path>]) -> Result<()> {
    for tablespace in list_tablespaces(directory)? {
        sync_tree(&tablespace)?;
        mark_complete(&tablespace)?;
    }
    sync_tree(directory)?;
    names.iter().try_for_each(|name| {
        let path = directory.join(name);
        fs::rename(get_pending_path(&path), &path).with_path("create", &path)?;
        state_file::sync_directory(path.with_file_name(""))
    })
}

/// Follows no link below `path`. `syncfs` would also wait for the writes of all other programs.
pub(crate) fn sync_tree(path: &Path) -> Result<()> {
    for name in list_accessible(path)? {
        if name == LOST_AND_FOUND {
            continue;
        }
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

pub(crate) fn remove_entries(directory: &Path, is_selected: impl Fn(&str) -> bool) -> Result<()> {
    list_accessible(directory)?
        .iter()
        .filter(|name| is_selected(&name.to_string_lossy()))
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

    /// Returns an archive with a link in `pg_tblspc` for each of `locations`.
    fn pack_links(locations: &[&Path]) -> Vec<u8> {
        let mut builder = tar::Builder::new(Vec::new());
        for (oid, location) in (1..).zip(locations) {
            let mut header = tar::Header::new_gnu();
            header.set_entry_type(tar::EntryType::Symlink);
            header.set_size(0);
            (builder.append_link(&mut header, format!("pg_tblspc/{oid}"), location)).unwrap();
        }
        zstd::encode_all(&builder.into_inner().unwrap()[..], 1).unwrap()
    }

    #[test]
    fn relative_link_and_shared_directory_are_refused() {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir_all(root.path().join("other/PG_17")).unwrap();
        let unpack_links = |name, arguments: &[String], locations: &[&Path]| {
            let directory = root.path().join(name);
            fs::create_dir_all(directory.join(TABLESPACE_DIRECTORY)).unwrap();
            let mapping = TablespaceMapping::parse(arguments).unwrap();
            let archive = pack_links(locations);
            unpack_archive(&directory, &mapping, &archive[..], |name| {
                Ok(Some(name.into()))
            })
        };
        assert!(matches!(
            unpack_links("relative", &[], &[Path::new("../../other")]),
            Err(Error::TablespaceInUse(_))
        ));
        let [first, second] = ["first", "second"].map(|name| root.path().join(name));
        let argument = format!("{}={}", first.display(), second.display());
        assert!(matches!(
            unpack_links("shared", &[argument], &[&first, &second]),
            Err(Error::SharedTablespaceDirectory(_))
        ));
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
        let archive = pack_links(&[&other, &other]);
        let unpack_with_mapping = |arguments: &[String]| {
            let mapping = TablespaceMapping::parse(arguments).unwrap();
            unpack_archive(root.path(), &mapping, &archive[..], |name| {
                Ok(Some(name.into()))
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
