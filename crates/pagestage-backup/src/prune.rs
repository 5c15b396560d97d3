//! Deletes the objects that no retained point needs (K5).

use std::collections::BTreeSet;
use std::time::Duration;

use pagestage_proto::DatabaseId;
use serde::Serialize;

use crate::manifest::SnapshotManifest;
use crate::names::{
    CommitName, HeadName, ObjectName, PackName, RangeName, SegmentName, Series, SnapshotName,
};
use crate::retention::{Retained, plan_retention};
use crate::window::Listing;
use crate::{Repository, Result, Timestamp};

#[derive(Debug, Default, Serialize)]
pub struct PruneReport {
    pub deleted_object_count: u64,
    pub deleted_bytes: u64,
}

/// Keeps every point of the last `retention`, and the latest one, of `database` or of each database.
pub fn prune_repository(
    repository: &Repository,
    database: Option<DatabaseId>,
    retention: Duration,
) -> Result<PruneReport> {
    let cutoff = Timestamp::now().saturating_sub(retention);
    let mut report = PruneReport::default();
    for database in repository.list_databases(database)? {
        let listings = repository.load_listings(database)?;
        let windows = Vec::from_iter(listings.iter().map(Listing::find_windows));
        for (listing, retained) in listings.iter().zip(plan_retention(&windows, cutoff)) {
            prune_series(repository, listing, retained, &mut report)?;
        }
    }
    Ok(report)
}

/// Each kind of object is gone before those that it needs, so an interruption damages no window (K1).
fn prune_series(
    repository: &Repository,
    listing: &Listing,
    retained: Retained,
    report: &mut PruneReport,
) -> Result<()> {
    let series = listing.series;
    // A later snapshot reuses only ranges of the newest one, or with a retained LSN.
    let mut used_ranges = BTreeSet::new();
    for snapshot in
        (listing.snapshots.iter()).filter(|snapshot| retained.keeps_sequence(snapshot.sequence))
    {
        let manifest: SnapshotManifest = repository.read_object(&series.format_path(snapshot))?;
        let ranges = manifest
            .relations
            .iter()
            .flat_map(|relation| relation.iter_ranges());
        used_ranges.extend(ranges.filter(|range| !retained.keeps_lsn(range.lsn)));
    }
    let mut pruner = Pruner {
        repository,
        series,
        report,
    };
    pruner.delete_unless(|name: &HeadName| {
        !(listing.heads.iter())
            .any(|head| head.origin_lsn == name.0 && !retained.keeps_lsn(head.lsn))
    })?;
    pruner.delete_unless(|name: &SnapshotName| retained.keeps_sequence(name.sequence))?;
    pruner.delete_unless(|name: &SegmentName| retained.keeps_lsn(name.point.lsn))?;
    pruner.delete_unless(|name: &PackName| retained.keeps_lsn(name.lsn))?;
    pruner.delete_unless(|name: &RangeName| {
        retained.keeps_lsn(name.lsn) || used_ranges.contains(name)
    })?;
    // Without an old commit, a paused agent could commit a snapshot of deleted ranges.
    pruner.delete_unless(|_: &CommitName| retained != Retained::Nothing)
}

struct Pruner<'a> {
    repository: &'a Repository,
    series: Series,
    report: &'a mut PruneReport,
}

impl Pruner<'_> {
    fn delete_unless<N: ObjectName>(&mut self, is_kept: impl Fn(&N) -> bool) -> Result<()> {
        let objects = self.repository.list_objects::<N>(self.series)?;
        let (names, sizes): (Vec<_>, Vec<_>) = objects
            .into_iter()
            .filter(|(name, _)| !is_kept(name))
            .unzip();
        pagestage_fault::hit("backup.prune.listed");
        self.repository.delete_objects(self.series, &names)?;
        self.report.deleted_object_count += names.len() as u64;
        self.report.deleted_bytes += sizes.iter().sum::<u64>();
        Ok(())
    }
}
