//! Reads every object that a window needs.

use std::collections::BTreeSet;

use pagestage_proto::{ChangeKind, DatabaseHistory, DatabaseId, HistoryId};
use parking_lot::Mutex;
use serde::Serialize;

use crate::layout::{PageLocation, read_pack_pages, read_range_pages};
use crate::manifest::{SegmentManifest, SnapshotManifest, Source, split_relation};
use crate::names::{Series, format_source_path};
use crate::parallel::map_tasks;
use crate::window::Window;
use crate::{Error, Repository, Result};

#[derive(Debug, Default, Serialize)]
pub struct VerifyReport {
    pub window_count: u64,
    pub object_count: u64,
    /// One message for each missing or damaged object.
    pub problems: Vec<String>,
}

/// Checks the objects of `database`, or of each database. It decompresses and hashes every page.
pub fn verify_repository(
    repository: &Repository,
    database: Option<DatabaseId>,
) -> Result<VerifyReport> {
    let mut total = VerifyReport::default();
    for database in repository.list_databases(database)? {
        let report = loop {
            let verifier = Verifier {
                repository,
                report: Mutex::default(),
            };
            let windows = verifier.verify_database(database)?;
            let report = verifier.report.into_inner();
            if report.problems.is_empty() || !is_pruned(repository, &windows)? {
                break report;
            }
        };
        total.window_count += report.window_count;
        total.object_count += report.object_count;
        total.problems.extend(report.problems);
    }
    total.problems.sort();
    Ok(total)
}

/// Returns whether pruning has begun to delete the objects of `windows` since they were listed.
fn is_pruned(repository: &Repository, windows: &[Window]) -> Result<bool> {
    for window in windows {
        let (_, snapshots) = repository.list_snapshots(window.series)?;
        if !window
            .snapshots
            .iter()
            .all(|snapshot| snapshots.contains(snapshot))
        {
            return Ok(true);
        }
    }
    Ok(false)
}

struct Verifier<'a> {
    repository: &'a Repository,
    report: Mutex<VerifyReport>,
}

impl Verifier<'_> {
    /// Counts an object, and records its loss or damage. Other errors end the verification.
    fn record_result<T>(&self, result: Result<T>) -> Result<Option<T>> {
        let mut report = self.report.lock();
        report.object_count += 1;
        match result {
            Err(
                error @ (Error::MissingObject(_)
                | Error::DamagedObject { .. }
                | Error::MissingManifest { .. }),
            ) => {
                report.problems.push(error.to_string());
                Ok(None)
            }
            result => result.map(Some),
        }
    }

    fn verify_database(&self, database: DatabaseId) -> Result<Vec<Window>> {
        let repository = self.repository;
        self.record_result(repository.read_object::<Source>(&format_source_path(database)))?;
        let mut all_windows = Vec::new();
        for listing in self
            .record_result(repository.load_listings(database))?
            .into_iter()
            .flatten()
        {
            if listing.series.history != HistoryId::ORIGINAL {
                let path = listing.series.format_overrides_path();
                self.record_result(repository.read_object::<DatabaseHistory>(&path))?;
            }
            let windows = listing.find_windows();
            for loss in listing.find_losses(&windows) {
                self.record_result::<()>(Err(repository.create_loss_error(listing.series, loss)))?;
            }
            self.verify_windows(listing.series, &windows)?;
            all_windows.extend(windows);
        }
        self.report.lock().window_count = all_windows.len() as u64;
        Ok(all_windows)
    }

    fn verify_windows(&self, series: Series, windows: &[Window]) -> Result<()> {
        let (repository, ranges) = (self.repository, Mutex::new(BTreeSet::new()));
        for window in windows {
            for name in &window.snapshots {
                let manifest =
                    repository.read_object::<SnapshotManifest>(&series.format_path(name));
                for relation in self.record_result(manifest)?.unwrap_or_default().relations {
                    ranges.lock().extend(relation.iter_ranges());
                }
            }
            map_tasks(&window.segments, |name| {
                let manifest = repository.read_object::<SegmentManifest>(&series.format_path(name));
                let manifest = self.record_result(manifest)?.unwrap_or_default();
                for change in manifest
                    .changes
                    .iter()
                    .filter(|change| change.lsn > window.get_start().lsn)
                {
                    if let ChangeKind::Create { fork_sizes, .. } = change.kind {
                        ranges.lock().extend(split_relation(
                            change.relation,
                            fork_sizes,
                            change.lsn,
                        ));
                    }
                }
                manifest.packs.iter().try_for_each(|pack| {
                    let locations =
                        Vec::from_iter(PageLocation::iter_pack(pack).map(|(_, location)| location));
                    let result =
                        read_pack_pages(repository, series, &locations).and_then(|images| {
                            self.check_images(&series.format_path(&pack.name), &images)
                        });
                    self.record_result(result).map(drop)
                })
            })?;
        }
        map_tasks(&Vec::from_iter(ranges.into_inner()), |name| {
            let result = read_range_pages(repository, series, name)
                .and_then(|images| self.check_images(&series.format_path(name), &images));
            self.record_result(result).map(drop)
        })?;
        Ok(())
    }

    fn check_images(&self, path: &str, images: &[pagestage_proto::PageImage]) -> Result<()> {
        match images.iter().all(|image| image.decompress().is_some()) {
            true => Ok(()),
            false => Err(self
                .repository
                .create_damage_error(path, "a page does not match its hash")),
        }
    }
}
