//! Searches the store's, the staging and the page cache directories for pages and files that must not exist.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pagestage_proto::{BuildId, DatabaseId};

use super::builds::Builds;
use super::{CheckOptions, CheckReport, Property, retry_until_timeout};
use crate::files::list_files;
use crate::history::page::find_labels;

type Databases<'a> = BTreeMap<DatabaseId, Builds<'a>>;

pub fn inspect_directories(
    options: &CheckOptions,
    databases: &Databases<'_>,
    report: &mut CheckReport,
) -> Result<()> {
    for directory in options
        .store_directories
        .iter()
        .chain(&options.staging_directories)
    {
        ensure!(
            directory.is_dir(),
            "{} is not a directory",
            directory.display()
        );
        report.add_count("directories_inspected", 1);
    }
    for path in list_files(&options.store_directories)? {
        inspect_store_file(&path, databases, report)?;
    }
    for path in list_files(&options.page_cache_directories)? {
        inspect_cache_file(&path, databases, report);
    }
    // Both kinds of file are deleted in the background.
    let find_leftovers = || -> Result<Vec<PathBuf>> {
        let mut paths = list_files(&options.store_directories)?;
        paths.retain(|path| is_aborted_extent_file(path, databases));
        paths.extend(list_files(&options.staging_directories)?);
        // A configured staging directory contains a part of the page cache.
        paths.retain(|path| {
            !path
                .parent()
                .is_some_and(|parent| parent.ends_with("page-cache"))
        });
        Ok(paths)
    };
    let _ = retry_until_timeout(options.timeout, || {
        find_leftovers().ok().filter(Vec::is_empty).ok_or(())
    });
    for path in find_leftovers()? {
        report.add_violation(
            Property::P2,
            format!(
                "{} still exists after {:?}",
                path.display(),
                options.timeout
            ),
        );
    }
    Ok(())
}

/// An extent file's name starts with its build.
fn parse_extent_build(path: &Path) -> Option<BuildId> {
    path.file_prefix()?.to_str()?.parse().ok()
}

fn is_aborted_extent_file(path: &Path, databases: &Databases<'_>) -> bool {
    parse_extent_build(path).is_some_and(|build| {
        databases
            .get(&build.database)
            .is_some_and(|builds| builds.is_aborted(build.generation))
    })
}

/// The page cache never adopts an aborted build (L4), and a restart empties it.
fn inspect_cache_file(path: &Path, databases: &Databases<'_>, report: &mut CheckReport) {
    // The cache deletes and truncates its files at any time.
    for label in find_labels(&fs::read(path).unwrap_or_default()) {
        report.add_count("pages_in_cache_files", 1);
        if (databases.get(&label.database))
            .is_some_and(|builds| builds.is_aborted(label.relation.generation))
        {
            let detail = format!("{} holds the aborted page {label:?}", path.display());
            report.add_violation(Property::P2, detail);
        }
    }
}

/// No page of a local-only relation leaves its node, and none of a build before `finish` (P3), except
/// in the extents of an overlapped build (F7). Those of an aborted one must then be deleted.
fn inspect_store_file(
    path: &Path,
    databases: &Databases<'_>,
    report: &mut CheckReport,
) -> Result<()> {
    let contents = match fs::read(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(()),
        result => result.with_context(|| format!("cannot read {}", path.display()))?,
    };
    for label in find_labels(&contents) {
        let Some(builds) = databases.get(&label.database) else {
            continue;
        };
        report.add_count("pages_on_store_disks", 1);
        let generation = label.relation.generation;
        let is_own_extent_file = parse_extent_build(path).is_some_and(|build| {
            (build.database, build.generation) == (label.database, generation)
        });
        if builds.is_local_only(generation)
            || builds.find_build(generation).is_some_and(|build| {
                build.finish.is_none() && !(build.is_overlapped && is_own_extent_file)
            })
        {
            report.add_violation(
                Property::P3,
                format!("{} holds the unlogged page {label:?}", path.display()),
            );
        }
    }
    Ok(())
}
