//! Shows whether each directory of a server has the changes of the last checkpoint (W9).
//!
//! A stamp is an empty entry of a directory, whose name has the value. A checkpoint renames it, and
//! then the entry of the same name in a list beside the control file. The stamp moves with the
//! files, so no mount point or inode has to be recorded, and a rename needs no space on a full disk.

mod directory;
mod stamp;

use std::ffi::OsStr;
use std::fs::{self, File};
use std::path::{Path, PathBuf};

pub(crate) use directory::is_mount_point;
pub use directory::{MountId, StampedDirectory};
use stamp::Stamp;
pub use stamp::{DirectoryState, find_outdated_directory};

use crate::archive::list_accessible;
use crate::{Error, PathContext, Result, RunId, state_file};

/// Starts the name of each stamp, and that of the list.
const NAME_PREFIX: &str = "pagestage-stamp";

/// An older copy of `global` has an older control file, from which redo repeats the missing changes.
/// If that file is of a clean shutdown, the start finds later WAL and is refused.
const LIST_DIRECTORY: &str = "global/pagestage-stamps";

/// An earlier release recorded the mount points in these files.
const OBSOLETE_FILE_NAMES: [&str; 2] = ["mount-points", "tablespace-disks"];

/// Returns whether `name` is that of a stamp or of the list. No copy of the files may have it.
pub fn is_stamp_name(name: &OsStr) -> bool {
    name.as_encoded_bytes().starts_with(NAME_PREFIX.as_bytes())
}

/// The stamps of one server. A value excludes all other processes from them.
pub struct Stamps {
    data_directory: PathBuf,
    version_name: String,
    /// The names in `LIST_DIRECTORY`.
    listed_names: Vec<String>,
    _lock_file: File,
}

impl Stamps {
    /// `version_name` is the subdirectory of each tablespace.
    pub fn lock(data_directory: &Path, version_name: &str) -> Result<Self> {
        let path = data_directory.join("global");
        let lock_file = File::open(&path).with_path("open", &path)?;
        lock_file.lock().with_path("lock", &path)?;
        Ok(Self {
            data_directory: data_directory.to_owned(),
            version_name: version_name.to_owned(),
            listed_names: state_file::list_directory(data_directory.join(LIST_DIRECTORY))?,
            _lock_file: lock_file,
        })
    }

    /// Returns true until the first start of a release with stamps.
    pub fn is_list_empty(&self) -> bool {
        self.listed_names.is_empty()
    }

    pub fn list_directories(&self) -> Result<Vec<StampedDirectory>> {
        StampedDirectory::list_all(&self.data_directory)
    }

    pub fn get_path(&self, directory: StampedDirectory) -> PathBuf {
        (self.data_directory).join(directory.get_path(&self.version_name))
    }

    fn get_list_path(&self) -> PathBuf {
        self.data_directory.join(LIST_DIRECTORY)
    }

    /// Returns the stamps of `directory` in the list, and those in itself if it can be read.
    fn read_stamps(&self, directory: StampedDirectory) -> (Vec<Stamp>, Option<Vec<Stamp>>) {
        let path = self.get_path(directory);
        let names = (state_file::list_directory(&path).ok()).filter(|_| path.is_dir());
        (
            parse_names(directory, &self.listed_names),
            names.map(|names| parse_names(directory, &names)),
        )
    }

    /// Returns the state of each directory. Fails if the stamps cannot cover the layout of the disks.
    pub fn read_states(&self) -> Result<Vec<(PathBuf, DirectoryState)>> {
        let read_state = |directory: StampedDirectory| {
            let (path, (listed, found)) = (self.get_path(directory), self.read_stamps(directory));
            if found.is_some() {
                directory.check_layout(&path)?;
            }
            let state = DirectoryState::compare_stamps(&listed, found.as_deref());
            Ok((path, state))
        };
        self.list_directories()?
            .into_iter()
            .map(read_state)
            .collect()
    }

    /// Fails unless each listed directory is current.
    pub fn check_current(&self) -> Result<()> {
        find_outdated_directory(&self.read_states()?)?
            .map_or(Ok(()), |path| Err(Error::DirectoryOutdated(path)))
    }

    /// Returns this server's [`Stamp::owner`]. While [`Self::replace_all`] has emptied the list, the
    /// stamp of `global` has it.
    fn read_owner(&self) -> Result<Option<u64>> {
        if let Some(owner) = parse_owners(&self.listed_names).next() {
            return Ok(Some(owner));
        }
        let names = state_file::list_directory(self.data_directory.join("global"))?;
        Ok(parse_owners(&names).next())
    }

    fn read_or_generate_owner(&self) -> Result<u64> {
        Ok(self.read_owner()?.unwrap_or_else(|| RunId::generate().0))
    }

    /// Fails if a directory that is not current has the stamp of another server.
    pub(crate) fn check_owner(&self) -> Result<()> {
        let own = self.read_owner()?;
        for (path, state) in self.read_states()? {
            if state != DirectoryState::Current && path.is_dir() {
                let names = state_file::list_directory(&path)?;
                if parse_owners(&names).any(|owner| Some(owner) != own) {
                    return Err(Error::DirectoryForeign(path));
                }
            }
        }
        Ok(())
    }

    /// Gives the listed directories new stamps, after a checkpoint has synced their files. `writer`
    /// is random, and the same in all calls of one process.
    ///
    /// A directory that cannot be reached or written keeps its stamp, so that the failure of an idle
    /// disk stops no checkpoint. Returns the errors of those writes.
    pub fn advance(self, writer: u64) -> Result<Vec<Error>> {
        let (mut changes, owner) = (Vec::new(), self.read_or_generate_owner()?);
        for directory in self.list_directories()? {
            let (path, (listed, found)) = (self.get_path(directory), self.read_stamps(directory));
            match DirectoryState::compare_stamps(&listed, found.as_deref()) {
                DirectoryState::Unlisted | DirectoryState::Unreachable => {}
                DirectoryState::Outdated | DirectoryState::Unstamped => {
                    return Err(Error::DirectoryReplaced(path));
                }
                DirectoryState::Current => {
                    let (listed, found) = (listed[0], found.unwrap_or_default()[0]);
                    let next = found.create_successor(listed, writer).with_owner(owner);
                    let stamps = [listed, found, next];
                    changes.push((path, stamps.map(|stamp| format_name(directory, stamp))));
                }
            }
        }
        let mut errors = Vec::new();
        let mut is_success =
            |result: Result<()>| result.map_err(|error| errors.push(error)).is_ok();
        // All renames precede the syncs, so a file system commits its journal once.
        changes.retain(|(path, [_, found, next])| is_success(rename_entry(path, found, next)));
        // Power loss must not leave the list ahead of a directory.
        changes.retain(|(path, _)| is_success(state_file::sync_directory(path)));
        pagestage_fault::hit("postgres.stamps.directories_stamped");
        let list_path = self.get_list_path();
        for (_, [listed, _, next]) in &changes {
            rename_entry(&list_path, listed, next)?;
        }
        if !changes.is_empty() {
            state_file::sync_directory(list_path)?;
        }
        Ok(errors)
    }

    /// Takes the visible files of each unlisted directory as current.
    pub fn add_unlisted(&mut self) -> Result<()> {
        (self.list_directories()?.into_iter()).try_for_each(|directory| self.add(directory))?;
        OBSOLETE_FILE_NAMES.iter().try_for_each(|name| {
            state_file::remove_file(&state_file::get_path(&self.data_directory, name))
        })
    }

    /// Takes the visible files of `directory` as current, if it exists and is unlisted.
    pub fn add(&mut self, directory: StampedDirectory) -> Result<()> {
        let (path, (listed, found)) = (self.get_path(directory), self.read_stamps(directory));
        let Some(found) = found.filter(|_| listed.is_empty()) else {
            return Ok(());
        };
        let owner = self.read_or_generate_owner()?;
        for stamp in found {
            remove_entry(&path.join(format_name(directory, stamp)))?;
        }
        let stamp = Stamp::create_first(RunId::generate().0).with_owner(owner);
        let name = format_name(directory, stamp);
        match directory {
            // DROP TABLESPACE removes an empty subdirectory, and fails on a file.
            StampedDirectory::Tablespace(_) => fs::create_dir(path.join(&name)),
            // The server takes a subdirectory of `pg_replslot` for a slot.
            StampedDirectory::Fixed(_) => File::create(path.join(&name)).map(drop),
        }
        .with_path("create", path.join(&name))?;
        // Power loss must not leave the list ahead of the directory.
        state_file::sync_directory(&path)?;
        let list_path = self.get_list_path();
        if self.is_list_empty() {
            fs::create_dir_all(&list_path).with_path("create", &list_path)?;
            state_file::sync_directory(list_path.with_file_name(""))?;
        }
        File::create(list_path.join(&name)).with_path("create", list_path.join(&name))?;
        self.listed_names.push(name);
        state_file::sync_directory(list_path)
    }

    /// Takes the visible files of all directories as current, and all other copies as outdated.
    pub(crate) fn replace_all(&mut self) -> Result<()> {
        self.remove_from_list(|_| true)?;
        self.add_unlisted()
    }

    /// Like [`Self::replace_all`], but with a new owner. The original of a copied data directory then
    /// takes the directories that the two share for those of another server (S13).
    pub fn change_owner(&mut self) -> Result<()> {
        self.remove_from_list(|_| true)?;
        let directories = self.list_directories()?;
        let mut paths = Vec::from_iter(
            directories
                .iter()
                .map(|&directory| self.get_path(directory)),
        );
        // After a crash, `read_owner` must find the owner of the remaining stamps.
        paths.sort_by_key(|path| path.ends_with("global"));
        for path in paths.iter().filter(|path| path.is_dir()) {
            remove_stamps(path)?;
            state_file::sync_directory(path)?;
        }
        self.add_unlisted()
    }

    /// Precedes the removal of the version directory of `tablespace`. Also unlists the other links
    /// to that directory, and returns all that it has unlisted.
    pub fn remove_tablespace(&mut self, tablespace: u32) -> Result<Vec<StampedDirectory>> {
        let removed = StampedDirectory::Tablespace(tablespace);
        let target = self.get_path(removed).canonicalize().ok();
        let mut directories = self.list_directories()?;
        directories.retain(|&other| {
            other != removed
                && target.is_some()
                && self.get_path(other).canonicalize().ok() == target
        });
        directories.push(removed);
        self.remove_from_list(|name| {
            (directories.iter()).any(|&directory| parse_name(directory, name).is_some())
        })?;
        Ok(directories)
    }

    fn remove_from_list(&mut self, is_selected: impl Fn(&str) -> bool) -> Result<()> {
        let list_path = self.get_list_path();
        let names = Vec::from_iter(self.listed_names.extract_if(.., |name| is_selected(name)));
        (names.iter()).try_for_each(|name| remove_entry(&list_path.join(name)))?;
        // Power loss must not bring back the entry of a directory that has lost its stamp.
        (names.first()).map_or(Ok(()), |_| state_file::sync_directory(&list_path))
    }
}

/// Removes the stamps in the unlisted directory `path`.
pub(crate) fn remove_stamps(path: &Path) -> Result<()> {
    (list_accessible(path)?.iter())
        .filter(|name| is_stamp_name(name))
        .try_for_each(|name| remove_entry(&path.join(name)))
}

/// Returns whether `name` is that of a stamp of the server in `data_directory`.
pub(crate) fn is_listed_stamp(data_directory: &Path, name: &OsStr) -> bool {
    is_stamp_name(name) && data_directory.join(LIST_DIRECTORY).join(name).exists()
}

/// Returns whether the version directory `path` is a mount point that has no file, and no stamp of
/// another server than that in `data_directory`. The redo of DROP TABLESPACE leaves it in that state.
pub(crate) fn is_unused_mount_point(data_directory: &Path, path: &Path) -> Result<bool> {
    let is_foreign = |name: &OsStr| is_stamp_name(name) && !is_listed_stamp(data_directory, name);
    Ok(is_mount_point(path)
        && !list_accessible(path)?.iter().any(|name| is_foreign(name))
        && !has_files(path)?)
}

fn has_files(directory: &Path) -> Result<bool> {
    for name in list_accessible(directory)? {
        let path = directory.join(name);
        if path.is_symlink() || !path.is_dir() || has_files(&path)? {
            return Ok(true);
        }
    }
    Ok(false)
}

fn format_name(directory: StampedDirectory, stamp: Stamp) -> String {
    format!("{NAME_PREFIX}-{}-{stamp}", directory.get_label())
}

/// Returns the directory's label and the stamp.
fn split_name(name: &str) -> Option<(&str, Stamp)> {
    let (label, text) = name.strip_prefix(NAME_PREFIX)?.get(1..)?.split_once('-')?;
    Some((label, Stamp::parse(text)?))
}

fn parse_name(directory: StampedDirectory, name: &str) -> Option<Stamp> {
    split_name(name).and_then(|(label, stamp)| (label == directory.get_label()).then_some(stamp))
}

fn parse_owners(names: &[String]) -> impl Iterator<Item = u64> {
    names.iter().filter_map(|name| split_name(name)?.1.owner)
}

fn parse_names(directory: StampedDirectory, names: &[String]) -> Vec<Stamp> {
    (names.iter())
        .filter_map(|name| parse_name(directory, name))
        .collect()
}

fn rename_entry(directory: &Path, old_name: &str, new_name: &str) -> Result<()> {
    let path = directory.join(old_name);
    fs::rename(&path, directory.join(new_name)).with_path("rename", path)
}

fn remove_entry(path: &Path) -> Result<()> {
    match path.is_dir() {
        true => fs::remove_dir(path).with_path("remove", path),
        false => state_file::remove_file(path),
    }
}
