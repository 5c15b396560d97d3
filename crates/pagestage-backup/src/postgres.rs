//! All that depends on the database being that of a PostgreSQL server.

use pagestage_client::StoreClient;
use pagestage_pgdata::layout::{
    self, CONTROL_RELATION, TIMELINE_OWNER_BLOCK, UNARCHIVED_WAL_BLOCK, WAL_STREAM_BLOCK,
};
use pagestage_pgdata::{Control, MarkScan, RunId, Snapshot, StoredControl, TimelineOwner};
use pagestage_proto::{BlockNumber, DatabaseId, Fork, Lsn, PAGE_SIZE, Page, PageImage, Visibility};

use crate::layout::{ForkLayout, Layout, truncate_image};
use crate::manifest::{Mark, PackedImage};
use crate::names::Series;
use crate::{Error, Repository, Result, Timestamp};

/// Returns the position of an image's page, if it can be one of the WAL.
pub fn locate_wal_page(image: &PackedImage) -> Option<u64> {
    let positions =
        layout::get_wal_range(image.relation.number).filter(|_| image.fork == Fork::MAIN)?;
    Some(positions.start + u64::from(image.block.0) * PAGE_SIZE as u64)
}

/// Continues `scan` with the writes of `images`. Returns `None` if an image does not match its hash.
pub fn find_marks(scan: &mut MarkScan, images: &[(PackedImage, PageImage)]) -> Option<Vec<Mark>> {
    let mut writes = Vec::new();
    for (index, (entry, _)) in images.iter().enumerate() {
        let position = locate_wal_page(entry)?;
        writes.extend(
            entry
                .writes
                .iter()
                .map(|&(lsn, length)| (lsn, position, usize::from(length), index)),
        );
    }
    writes.sort_unstable();
    let (mut marks, mut page) = (Vec::new(), [0; PAGE_SIZE]);
    for writes in writes.chunk_by(|first, second| first.3 == second.3) {
        let data = images[writes[0].3].1.decompress()?.data;
        for &(lsn, position, length, _) in writes {
            page[..length].copy_from_slice(&data[..length]);
            page[length..].fill(0);
            scan.add_page(position, &page, |record| {
                let (wal_end, time, name) =
                    (record.end, Timestamp(record.unix_microseconds), record.name);
                marks.push(Mark {
                    lsn,
                    wal_end,
                    time,
                    name,
                })
            });
        }
    }
    Some(marks)
}

/// Returns the scan of the WAL that the store has at `lsn`. Fails if no restore could use that state (P8).
pub fn scan_stored_wal(
    client: &mut StoreClient,
    database: DatabaseId,
    lsn: Lsn,
) -> Result<MarkScan> {
    let mut scan = MarkScan::default();
    let snapshot = match Snapshot::read(client, database, lsn) {
        // Another host has the number of the control page's relation.
        Err(pagestage_pgdata::Error::UnknownFormat(_)) => return Ok(scan),
        result => result?,
    };
    let is_complete = match snapshot.control {
        StoredControl::Current(control) => {
            control.apply_fallback().base_copy.is_some() && control.configuration.is_some()
        }
        _ => !snapshot.relations.is_empty(),
    };
    if !is_complete || snapshot.is_import_incomplete() {
        return Err(Error::DatabaseNotReady(database));
    }
    if let StoredControl::Current(control) = snapshot.control {
        let positions = control.wal_start..snapshot.find_wal_end(client)?;
        snapshot.read_wal(client, positions, |start, bytes| {
            for (position, page) in (start..).step_by(PAGE_SIZE).zip(bytes.as_chunks().0) {
                scan.add_page(position, page, drop);
            }
            Ok(())
        })?;
    }
    Ok(scan)
}

/// Changes the pages of a restored server.
pub struct ServerEditor<'a> {
    pub repository: &'a Repository,
    pub series: Series,
}

impl ServerEditor<'_> {
    /// Returns the page with zeros from `length` on.
    fn read_page(&self, fork: &ForkLayout, block: BlockNumber, length: usize) -> Result<Page> {
        let images = fork.read_blocks(self.repository, self.series, block.0..block.0 + 1, 1)?;
        let page =
            truncate_image(&images[0], length).and_then(|image| image.data[..].try_into().ok());
        page.ok_or_else(|| {
            let path = self.series.format_directory::<crate::names::RangeName>();
            self.repository.create_damage_error(
                &path,
                "a page of the WAL or the control relation does not match its hash",
            )
        })
    }

    /// Removes the WAL from `wal_end` on.
    pub fn truncate_wal(&self, state: &mut Layout, wal_end: u64) -> Result<()> {
        (state.relations).retain(|id, _| {
            layout::get_wal_range(id.number).is_none_or(|range| range.start < wal_end)
        });
        let (number, block) = layout::locate_wal(wal_end - 1);
        let relations = state
            .relations
            .iter_mut()
            .filter(|(id, _)| id.number == number);
        for fork in relations.filter_map(|(_, relation)| relation.forks[0].as_mut()) {
            let page =
                self.read_page(fork, block, ((wal_end - 1) % PAGE_SIZE as u64) as usize + 1)?;
            fork.resize(block.0 + 1);
            fork.replace_page(block.0, PageImage::new(page.to_vec().into()));
        }
        Ok(())
    }

    /// Separates the server from its source (K3). Returns false if `state` is not that of a server.
    pub fn detach_server(&self, state: &mut Layout) -> Result<bool> {
        let control_fork = (state.relations.iter_mut())
            .find(|(id, relation)| {
                id.number == CONTROL_RELATION && relation.visibility == Visibility::Provisional
            })
            .and_then(|(_, relation)| relation.forks[0].as_mut());
        let Some(fork) = control_fork else {
            return Ok(false);
        };
        let Ok(StoredControl::Current(control)) =
            StoredControl::decode(&self.read_page(fork, BlockNumber(0), PAGE_SIZE)?)
        else {
            return Ok(false);
        };
        // No data directory of the source may start on this database, also not that of a standby.
        let control = Control {
            run_id: RunId::generate(),
            ended_runs: Default::default(),
            ..control
        };
        let owner =
            TimelineOwner::decode(&self.read_page(fork, TIMELINE_OWNER_BLOCK, PAGE_SIZE)?)?;
        for (block, page) in [
            (BlockNumber(0), control.encode()),
            (UNARCHIVED_WAL_BLOCK, [0; PAGE_SIZE]),
            (
                TIMELINE_OWNER_BLOCK,
                owner.map_or([0; PAGE_SIZE], |owner| owner.fork_timeline().encode()),
            ),
            (WAL_STREAM_BLOCK, [0; PAGE_SIZE]),
        ] {
            fork.replace_page(block.0, PageImage::new(page.to_vec().into()));
        }
        Ok(true)
    }
}
