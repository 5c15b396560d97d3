//! Lists what a repository has of a database.

use pagestage_proto::{DatabaseId, HistoryId, Lsn};
use serde::Serialize;

use crate::names::{
    CommitName, HeadName, Point, SegmentName, Series, SnapshotName, format_database_path,
};
use crate::parallel::map_tasks;
use crate::window::{Listing, Window};
use crate::{Error, Repository, Result, WalPosition};

impl Repository {
    /// Returns `selected`, or every database that has a directory.
    pub(crate) fn list_databases(&self, selected: Option<DatabaseId>) -> Result<Vec<DatabaseId>> {
        let numbers = self.list_numbered_directories("", "database-")?;
        let mut databases =
            Vec::from_iter(numbers.into_iter().flat_map(u32::try_from).map(DatabaseId));
        if let Some(database) = selected {
            databases.retain(|other| *other == database);
            if databases.is_empty() {
                let url = self.get_url().into();
                return Err(Error::NoBackup { url, database });
            }
        }
        Ok(databases)
    }

    /// Returns each history that has a directory, oldest first.
    pub(crate) fn list_histories(&self, database: DatabaseId) -> Result<Vec<HistoryId>> {
        let numbers =
            self.list_numbered_directories(&format_database_path(database), "history-")?;
        Ok(numbers.into_iter().map(HistoryId).collect())
    }

    /// Returns the listing of each history, oldest first.
    pub(crate) fn load_listings(&self, database: DatabaseId) -> Result<Vec<Listing>> {
        (self.list_histories(database)?.into_iter())
            .map(|history| self.load_listing(Series { database, history }))
            .collect()
    }

    /// An agent writes in the reverse order, and pruning deletes snapshots before their segments. Neither
    /// can therefore make this listing show a loss.
    pub(crate) fn load_listing(&self, series: Series) -> Result<Listing> {
        let heads = map_tasks(&self.list_objects::<HeadName>(series)?, |(name, _)| {
            self.find_object(&series.format_path(name))
        })?;
        let segments = self.list_objects::<SegmentName>(series)?;
        Ok(Listing {
            series,
            heads: heads.into_iter().flatten().collect(),
            segments: segments.into_iter().map(|(name, _)| name).collect(),
            snapshots: self.list_snapshots(series)?.1,
        })
    }

    /// Returns the last sequence number that has a commit, or 0, and the committed snapshots up to it.
    pub(crate) fn list_snapshots(&self, series: Series) -> Result<(u64, Vec<SnapshotName>)> {
        let commits = self.list_objects::<CommitName>(series)?;
        let last_sequence = commits.iter().map(|(name, _)| name.0).max().unwrap_or(0);
        let mut names = self.list_objects::<SnapshotName>(series)?;
        names.retain(|(name, _)| name.sequence <= last_sequence);
        names.sort_unstable_by_key(|(name, _)| name.sequence);
        let snapshots = map_tasks(&names, |(name, _)| {
            let point: Option<Point> =
                self.find_object(&series.format_path(&CommitName(name.sequence)))?;
            Ok((point == Some(name.point)).then_some(*name))
        })?;
        Ok((last_sequence, snapshots.into_iter().flatten().collect()))
    }

    /// Describes an element of [`Listing::find_losses`].
    pub(crate) fn create_loss_error(
        &self,
        series: Series,
        (head, after_lsn): (Point, Option<Lsn>),
    ) -> Error {
        let pattern = match after_lsn {
            Some(lsn) => format!(
                "{}/{:020}-*",
                series.format_directory::<SegmentName>(),
                lsn.0
            ),
            None => format!(
                "{}/* or {}/*",
                series.format_directory::<SnapshotName>(),
                series.format_directory::<CommitName>()
            ),
        };
        Error::MissingManifest {
            objects: self.format_url(&pattern),
            lsn: head.lsn,
        }
    }
}

/// A restorable window. Its bounds are inclusive, and are valid targets.
#[derive(Debug, Serialize)]
pub struct WindowReport {
    pub database: DatabaseId,
    pub history: HistoryId,
    pub start_time: String,
    pub end_time: String,
    pub start_lsn: Lsn,
    pub end_lsn: Lsn,
    /// Both are `None` unless the database is that of a PostgreSQL server.
    pub start_wal_position: Option<String>,
    pub end_wal_position: Option<String>,
    pub snapshot_count: usize,
    /// The size of the newest snapshot, including the ranges that it shares with earlier ones.
    pub snapshot_bytes: u64,
    /// The size of the archived page writes, without builds.
    pub log_bytes: u64,
}

impl From<&Window> for WindowReport {
    fn from(window: &Window) -> Self {
        let (start, end) = (window.get_start(), window.get_end());
        let format_position =
            |point: Point| (point.wal_end > 0).then(|| WalPosition(point.wal_end).to_string());
        Self {
            database: window.series.database,
            history: window.series.history,
            start_time: start.get_time().to_string(),
            end_time: window.end_time.to_string(),
            start_lsn: start.lsn,
            end_lsn: end.lsn,
            start_wal_position: format_position(start),
            end_wal_position: format_position(end),
            snapshot_count: window.snapshots.len(),
            snapshot_bytes: window
                .snapshots
                .last()
                .map_or(0, |snapshot| snapshot.byte_count),
            log_bytes: window
                .segments
                .iter()
                .map(|segment| segment.byte_count)
                .sum(),
        }
    }
}

/// Returns the windows of `database`, or of all databases, oldest first.
pub fn list_windows(
    repository: &Repository,
    database: Option<DatabaseId>,
) -> Result<Vec<WindowReport>> {
    let mut reports = Vec::new();
    for database in repository.list_databases(database)? {
        for listing in repository.load_listings(database)? {
            reports.extend(listing.find_windows().iter().map(WindowReport::from));
        }
    }
    Ok(reports)
}
