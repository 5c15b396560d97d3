//! Listing and copying of directory trees.

use std::fs::{self, DirBuilder};
use std::io::ErrorKind;
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use walkdir::WalkDir;

/// Lists the files under `directories`, in which running nodes may be deleting entries.
pub fn list_files(directories: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let mut paths = Vec::new();
    for entry in directories.iter().flat_map(WalkDir::new) {
        match entry {
            Ok(entry) if entry.file_type().is_file() => paths.push(entry.into_path()),
            Err(error)
                if error
                    .io_error()
                    .is_none_or(|cause| cause.kind() != ErrorKind::NotFound) =>
            {
                return Err(error.into());
            }
            _ => {}
        }
    }
    Ok(paths)
}

/// Replaces `target` with a copy of the files under `source`.
pub fn copy_directory(source: &Path, target: &Path) -> Result<()> {
    if target.exists() {
        fs::remove_dir_all(target)?;
    }
    for path in list_files(&[source.to_owned()])? {
        let copy_path = target.join(path.strip_prefix(source)?);
        DirBuilder::new()
            .recursive(true)
            .mode(0o700)
            .create(copy_path.parent().unwrap_or(target))?;
        fs::copy(&path, &copy_path).with_context(|| format!("cannot copy {}", path.display()))?;
    }
    Ok(())
}
