//! Copies the ranges of a database that the repository lacks, and commits a snapshot (K1, K5).

use std::collections::BTreeMap;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use pagestage_client::StoreClient;
use pagestage_pgdata::MarkScan;
use pagestage_proto::{
    BlockNumber, Fork, Lsn, PageHash, PageRange, ReadPoint, RelationId, RelationInfo,
};

use crate::agent::Archive;
use crate::manifest::{RangePages, SnapshotManifest, SnapshotRelation};
use crate::names::{CommitName, Point, RangeName, SnapshotName};
use crate::parallel::{REQUEST_COUNT, map_with_workers};
use crate::{Error, Result};

/// Range objects with their sizes.
type Ranges = BTreeMap<RangeName, u64>;

/// Returns the newest of `reusable` that has the pages of `range`, which last changed at `change_lsn`.
fn find_equal_range(
    reusable: &Ranges,
    range: RangeName,
    change_lsn: Lsn,
) -> Option<(RangeName, u64)> {
    let oldest = RangeName {
        lsn: change_lsn.min(range.lsn),
        ..range
    };
    (reusable.range(oldest..=range).next_back()).map(|(name, size)| (*name, *size))
}

impl Archive<'_> {
    fn create_page_range(
        &self,
        relation: RelationId,
        fork: Fork,
        first_block: u32,
        block_count: u32,
    ) -> PageRange {
        PageRange {
            database: self.series.database,
            relation,
            fork,
            first_block: BlockNumber(first_block),
            block_count,
        }
    }

    /// Returns the size of the object.
    pub fn copy_range(
        &self,
        client: &mut StoreClient,
        relation: RelationId,
        name: RangeName,
    ) -> Result<u64> {
        let range = self.create_page_range(relation, name.fork, name.first_block, name.block_count);
        let images = client.read_stored_images(range, name.lsn)?;
        // Later snapshots trust the name, also if this one fails.
        self.confirm_log(client)?;
        let pages = images
            .into_iter()
            .map(|image| (image.hash != PageHash::ZERO_PAGE).then_some(image));
        (self.repository).write_object(
            &self.series.format_path(&name),
            &RangePages(pages.collect()),
        )
    }

    /// Returns the newest committed snapshot, which is another agent's if that was first. The caller holds
    /// a lease on `point`.
    pub fn take_snapshot(
        &self,
        client: &StoreClient,
        point: Point,
        scan: MarkScan,
        is_cancelled: &AtomicBool,
    ) -> Result<Option<SnapshotName>> {
        let (repository, series) = (self.repository, self.series);
        let (last_sequence, mut snapshots) = repository.list_snapshots(series)?;
        let previous = snapshots.pop();
        if previous.is_some_and(|previous| previous.point.lsn > point.lsn) {
            return Ok(previous);
        }
        let mut reusable = self.list_reusable_ranges(previous)?;
        let clients = &mut vec![client.clone(); REQUEST_COUNT];
        // An interrupted snapshot can have read them at an LSN that older disks of the store lack (R14).
        let history = self.confirm_log(&mut clients[0])?.history;
        reusable.retain(|name, _| history.round_down(name.lsn) == name.lsn);
        let (_, infos) =
            clients[0].list_relations(series.database, ReadPoint::ProvisionalAt(point.lsn))?;
        let planned = map_with_workers(clients, &infos, |client, info| {
            self.plan_ranges(client, info, point.lsn, &reusable)
        })?;
        let ranges = Vec::from_iter(
            (infos.iter().zip(&planned))
                .flat_map(|(info, ranges)| ranges.iter().map(|range| (info.relation, *range))),
        );
        let sizes =
            map_with_workers(
                clients,
                &ranges,
                |client, &(relation, (name, size))| match size {
                    Some(size) => Ok(size),
                    None if is_cancelled.load(Relaxed) => Err(Error::Cancelled),
                    None => self.copy_range(client, relation, name),
                },
            )?;
        let describe_relation =
            |(info, ranges): (&RelationInfo, &Vec<(RangeName, _)>)| SnapshotRelation {
                relation: info.relation,
                visibility: info.visibility,
                fork_sizes: info.fork_sizes,
                range_lsns: Fork::ALL.map(|fork| {
                    Vec::from_iter(
                        ranges
                            .iter()
                            .filter(|(name, _)| name.fork == fork)
                            .map(|(name, _)| name.lsn),
                    )
                }),
            };
        let relations = infos.iter().zip(&planned).map(describe_relation).collect();
        let name = SnapshotName {
            sequence: last_sequence + 1,
            byte_count: sizes.iter().sum(),
            point,
        };
        self.confirm_log(&mut clients[0])?;
        repository.write_object(
            &series.format_path(&name),
            &SnapshotManifest { relations, scan },
        )?;
        pagestage_fault::hit("backup.snapshot.written");
        // If this succeeds, `previous` has been the newest snapshot until now, so pruning has kept `reusable`.
        match repository.create_object(&series.format_path(&CommitName(name.sequence)), point)?
            == point
        {
            true => Ok(Some(name)),
            false => Ok(repository.list_snapshots(series)?.1.pop()),
        }
    }

    /// Returns the ranges that pruning keeps while `previous` is the newest snapshot. They include those of
    /// later builds and of interrupted snapshots.
    fn list_reusable_ranges(&self, previous: Option<SnapshotName>) -> Result<Ranges> {
        let mut ranges = Ranges::from_iter(self.repository.list_objects(self.series)?);
        if let Some(previous) = previous {
            let manifest = match self
                .repository
                .read_object(&self.series.format_path(&previous))
            {
                // The new snapshot repairs the backup.
                Err(Error::DamagedObject { .. }) => SnapshotManifest::default(),
                result => result?,
            };
            let used = manifest
                .relations
                .iter()
                .flat_map(SnapshotRelation::iter_ranges);
            let used = Ranges::from_iter(used.filter_map(|name| ranges.remove_entry(&name)));
            ranges.retain(|name, _| name.lsn >= previous.point.lsn);
            ranges.extend(used);
        }
        Ok(ranges)
    }

    /// Returns the ranges of a relation at `lsn`, each with its size if it exists.
    fn plan_ranges(
        &self,
        client: &mut StoreClient,
        info: &RelationInfo,
        lsn: Lsn,
        reusable: &Ranges,
    ) -> Result<Vec<(RangeName, Option<u64>)>> {
        let mut planned = Vec::new();
        for (fork, size) in Fork::ALL.into_iter().zip(info.fork_sizes) {
            let block_count = size.unwrap_or(0);
            let ranges = Vec::from_iter(RangeName::split_fork(
                info.relation.generation,
                fork,
                block_count,
                lsn,
            ));
            let mut change_lsns = Vec::new();
            if (ranges.iter()).any(|range| find_equal_range(reusable, *range, Lsn(0)).is_some()) {
                let range = self.create_page_range(info.relation, fork, 0, block_count);
                change_lsns = client.list_last_changes(range, lsn)?;
            }
            planned.extend(ranges.iter().enumerate().map(|(index, &range)| {
                let equal = (change_lsns.get(index))
                    .and_then(|&change_lsn| find_equal_range(reusable, range, change_lsn));
                equal.map_or((range, None), |(name, size)| (name, Some(size)))
            }));
        }
        Ok(planned)
    }
}
