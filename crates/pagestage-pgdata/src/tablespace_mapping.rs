//! New locations for the tablespaces of a restored server.
//!
//! The restore applies them to the base copy. It also leaves them in the data directory, because
//! the WAL creates the tablespaces that are newer than that copy.

use std::borrow::Cow;
use std::fs::DirBuilder;
use std::os::unix::fs::{DirBuilderExt, PermissionsExt};
use std::path::{Component, Path, PathBuf};

use pagestage_client::StoreClient;
use serde::{Deserialize, Serialize};

use crate::archive::TABLESPACE_DIRECTORY;
use crate::restore::get_archives;
use crate::stamps::is_unused_mount_point;
use crate::{Error, PathContext, Result, Snapshot, state_file};

const FILE_NAME: &str = "tablespace-mapping";
const FORMAT_VERSION: u8 = 1;

/// Exists in a tablespace's location while its version directory is being created or replaced. An
/// empty mount point has neither.
const MARKER_NAME: &str = "pagestage-incomplete";

#[derive(Debug, Default, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TablespaceMapping(Vec<(PathBuf, PathBuf)>);

impl TablespaceMapping {
    /// Parses arguments of the form `OLD=NEW`. As in `pg_basebackup`, `\=` is an `=` in a path.
    pub fn parse(arguments: &[String]) -> Result<Self> {
        let parse_argument = |argument: &String| {
            // A command-line argument cannot contain NUL.
            let escaped = argument.replace("\\=", "\0");
            let paths: Vec<_> = (escaped.split('='))
                .map(|path| PathBuf::from(path.replace('\0', "=")))
                .collect();
            match <[PathBuf; 2]>::try_from(paths) {
                Ok([old, new]) if old.is_absolute() && new.is_absolute() => Ok((old, new)),
                _ => Err(Error::InvalidMapping(argument.clone())),
            }
        };
        arguments
            .iter()
            .map(parse_argument)
            .collect::<Result<_>>()
            .map(Self)
    }

    /// Returns a mapping of every location to the same path below the absolute `root`.
    pub fn relocate_all(root: PathBuf) -> Self {
        // No location is empty, so the file keeps its format.
        Self(vec![(PathBuf::new(), root)])
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn map_location<'a>(&'a self, location: &'a Path) -> Cow<'a, Path> {
        let map_with_entry = |(old, new): &'a (PathBuf, PathBuf)| match old.as_os_str().is_empty() {
            false => (old == location).then(|| new.into()),
            true => {
                let is_name = |part: &Component| matches!(part, Component::Normal(_));
                let names = PathBuf::from_iter(location.components().filter(is_name));
                Some(new.join(names).into())
            }
        };
        (self.0.iter().find_map(map_with_entry)).unwrap_or(location.into())
    }

    /// Fails if the new directory of `location` may belong to another server than that in `data_directory`.
    pub fn check_unused(&self, data_directory: &Path, location: &Path) -> Result<()> {
        let location = &*self.map_location(location);
        let names = state_file::list_directory(location)?;
        for name in names.iter().filter(|name| name.starts_with("PG_")) {
            if !is_unused_mount_point(data_directory, &location.join(name))? {
                return Err(Error::TablespaceInUse(location.to_owned()));
            }
        }
        Ok(())
    }

    /// Creates the new directory of `location`, and `link` to it. The caller creates the version
    /// directory, and then calls [`mark_complete`].
    pub fn create_link(&self, location: &Path, link: &Path) -> Result<()> {
        let location = &*self.map_location(location);
        create_private_directory(location)?;
        mark_incomplete(location)?;
        std::os::unix::fs::symlink(location, link).with_path("create", link)?;
        // Without the link, the version directory would look like that of another server.
        state_file::sync_directory(link.with_file_name("."))
    }

    /// Returns `None` unless `data_directory` is from a restore, and redo may still need the mapping.
    pub fn read(data_directory: &Path) -> Result<Option<Self>> {
        let path = state_file::get_path(data_directory, FILE_NAME);
        match state_file::read_file(&path)?.map(|bytes| postcard::from_bytes(&bytes)) {
            None => Ok(None),
            Some(Ok((FORMAT_VERSION, mapping))) => Ok(Some(mapping)),
            Some(_) => Err(Error::UnknownFormat(format!("file {path:?}"))),
        }
    }

    pub fn write(&self, data_directory: &Path) -> Result<()> {
        let bytes = pagestage_proto::encode(&(FORMAT_VERSION, self));
        state_file::replace_file(&state_file::get_path(data_directory, FILE_NAME), &bytes)
    }

    pub fn remove(data_directory: &Path) -> Result<()> {
        state_file::remove_file(&state_file::get_path(data_directory, FILE_NAME))?;
        state_file::sync_directory(data_directory.join(state_file::DIRECTORY))
    }
}

impl Snapshot {
    /// Returns the links in `pg_tblspc` of the base copy that a restore would use, with their targets.
    pub fn list_tablespace_links(
        &self,
        client: &mut StoreClient,
    ) -> Result<Vec<(PathBuf, PathBuf)>> {
        let (_, base_copy, _) = get_archives(self, true)?;
        self.read_archive(client, base_copy.archive, |input| {
            let list_links = || {
                let mut links = Vec::new();
                for entry in tar::Archive::new(zstd::Decoder::new(input)?).entries()? {
                    let entry = entry?;
                    if let (name, Some(location)) = (entry.path()?, entry.link_name()?)
                        && name.parent() == Some(Path::new(TABLESPACE_DIRECTORY))
                    {
                        links.push((name.into_owned(), location.into_owned()));
                    }
                }
                Ok(links)
            };
            list_links().with_path("list the base copy's", TABLESPACE_DIRECTORY)
        })
    }
}

/// Records durably that the disk of `location` is mounted, although it may lack the version directory.
pub fn mark_incomplete(location: &Path) -> Result<()> {
    let path = location.join(MARKER_NAME);
    std::fs::File::create(&path).with_path("create", &path)?;
    state_file::sync_directory(location)
}

/// The version directory in `location` must be durable, or no longer needed.
pub fn mark_complete(location: &Path) -> Result<()> {
    state_file::remove_file(&location.join(MARKER_NAME))
}

/// Returns whether this server has yet to create the version directory in `location`.
pub fn is_incomplete(location: &Path) -> bool {
    location.join(MARKER_NAME).exists()
}

/// Creates `path` and its parents durably, and gives `path` the mode that the server requires.
pub fn create_private_directory(path: &Path) -> Result<()> {
    let absolute_path = std::path::absolute(path).with_path("resolve", path)?;
    let new_count = (absolute_path.ancestors())
        .take_while(|path| !path.exists())
        .count();
    (DirBuilder::new().recursive(true).mode(0o700).create(path))
        .and_then(|()| std::fs::set_permissions(path, PermissionsExt::from_mode(0o700)))
        .with_path("create", path)?;
    (absolute_path.ancestors().take(new_count + 1)).try_for_each(state_file::sync_directory)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn relocation_keeps_every_location_below_its_root() {
        let mapping = TablespaceMapping::relocate_all("/job".into());
        assert_eq!(
            mapping.map_location(Path::new("/a/b")),
            Path::new("/job/a/b")
        );
        assert_eq!(
            mapping.map_location(Path::new("/../../a")),
            Path::new("/job/a")
        );
    }

    #[test]
    fn arguments_need_two_absolute_paths() {
        let mapping = TablespaceMapping::parse(&[r"/a\=b/=/c".into()]).unwrap();
        assert_eq!(mapping.map_location(Path::new("/a=b")), Path::new("/c"));
        assert_eq!(mapping.map_location(Path::new("/a")), Path::new("/a"));
        for argument in ["", "/a", "/a=", "a=/b", "/a=/b=/c"] {
            assert!(
                TablespaceMapping::parse(&[argument.into()]).is_err(),
                "{argument}"
            );
        }
    }
}
