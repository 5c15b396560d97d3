//! Reads the previous base copy and the WAL from the store, against which a renewal is verified (W10).

use std::io::{self, BufReader, Read, Write};
use std::ops::Range;
use std::sync::{Mutex, PoisonError};
use std::time::{Duration, Instant};

use pagestage::StorageManager;
use pagestage_pgdata::archive::{self, ServerPaths};
use pagestage_pgdata::layout::{self, WAL_RELATION_BYTES};
use pagestage_pgdata::renewal::{self, ChecksumFunction, FileChanges, Findings, WalScan};
use pagestage_pgdata::{Archive, BaseCopy};
use pagestage_proto::{BlockNumber, Fork, PAGE_SIZE, Page, RelationNumber};
use pgrx::pg_sys;

use crate::error::Result;
use crate::shared::node::Node;
use crate::shared::page_checksum::compute_checksum;

const _: () = assert!(renewal::SEGMENT_BLOCK_COUNT == pg_sys::RELSEG_SIZE);

const READ_PAGE_COUNT: usize = 256;

/// The server writes some records only after it has changed the files, as those of a rollback and of
/// DROP DATABASE.
const LATE_RECORD_TIMEOUT: Duration = Duration::from_secs(5);
const LATE_RECORD_CHECK_INTERVAL: Duration = Duration::from_millis(250);

/// The damage that the last verification has found.
static DAMAGE: Mutex<Option<String>> = Mutex::new(None);

/// Fails while damaged local files keep the base copy from being renewed.
pub fn check_readiness() -> Result<(), String> {
    let damage = DAMAGE.lock().unwrap_or_else(PoisonError::into_inner);
    damage.clone().map_or(Ok(()), Err)
}

/// One renewal of a base copy that the WAL continues.
pub struct Verification<'a> {
    node: &'a Node,
    manager: &'a StorageManager,
    previous: Archive,
    /// Those from the previous copy's redo position to `redo_position`.
    changes: FileChanges,
    redo_position: u64,
    store_tablespace: u32,
    compute_checksum: Option<ChecksumFunction>,
    findings: Findings,
}

impl<'a> Verification<'a> {
    /// Reads the WAL up to the redo position of the new copy's `checkpoint`.
    pub fn begin(
        node: &'a Node,
        manager: &'a StorageManager,
        previous: BaseCopy,
        checkpoint: &pg_sys::CheckPoint,
    ) -> Result<Self> {
        let redo_position = checkpoint.redo;
        let store_tablespace = node.get_tablespace().to_u32();
        node.header.wal.wait_until_shipped(manager)?;
        let positions = previous.redo_position..redo_position;
        let mut scan = WalScan::new(positions.clone(), store_tablespace)
            .with_timestamps(checkpoint.oldestCommitTsXid.into_inner());
        scan_wal(manager, &mut scan, positions)?;
        Ok(Self {
            node,
            manager,
            previous: previous.archive,
            changes: scan.changes,
            redo_position,
            store_tablespace,
            compute_checksum: previous.has_checksums.then_some(compute_checksum),
            findings: Findings::default(),
        })
    }

    /// Like [`archive::pack_base_copy`].
    pub fn pack_copy(
        &mut self,
        paths: &ServerPaths,
        control_file: &[u8],
        output: impl Write,
    ) -> pagestage_pgdata::Result<u64> {
        let reader = RelationReader {
            manager: self.manager,
            number: self.previous.number,
            next_block: 0,
        };
        let input = BufReader::with_capacity(READ_PAGE_COUNT * PAGE_SIZE, reader);
        let (file_bytes, findings) = renewal::renew_copy(
            input.take(self.previous.compressed_bytes),
            &self.changes,
            self.compute_checksum,
            &paths.tablespace_version_name,
            |renewal| archive::pack_base_copy(paths, control_file, Some(renewal), output),
        )?;
        self.findings = findings;
        Ok(file_bytes)
    }

    /// Fails if the packed copy is worse than the previous one.
    pub fn check_copy(&self) -> Result<()> {
        let result = match self.findings.is_empty() {
            true => Ok(Vec::new()),
            false => self.compare_with_later_wal()?,
        };
        *DAMAGE.lock().unwrap_or_else(PoisonError::into_inner) =
            result.as_ref().err().map(ToString::to_string);
        for path in result? {
            tracing::warn!(
                ?path,
                "a file is missing, too short or outdated; the base copy keeps its blocks"
            );
        }
        Ok(())
    }

    /// Returns the result of [`Findings::check_copy`].
    fn compare_with_later_wal(&self) -> Result<pagestage_pgdata::Result<Vec<std::path::PathBuf>>> {
        let deadline = Instant::now() + LATE_RECORD_TIMEOUT;
        loop {
            let is_last_attempt = Instant::now() >= deadline;
            let progress = &self.node.header.wal;
            progress.wait_until_shipped(self.manager)?;
            let positions = self.redo_position..progress.get_shipped_end();
            let mut scan = WalScan::new(positions.clone(), self.store_tablespace);
            scan_wal(self.manager, &mut scan, positions)?;
            let result = self.findings.check_copy(&scan.changes);
            pagestage_fault::hit("postgres.base_copy.compared");
            if result.as_ref().is_ok_and(Vec::is_empty) || is_last_attempt {
                return Ok(result);
            }
            std::thread::sleep(LATE_RECORD_CHECK_INTERVAL);
        }
    }
}

/// Passes the pages that overlap `positions` to `scan`.
fn scan_wal(manager: &StorageManager, scan: &mut WalScan, positions: Range<u64>) -> Result<()> {
    let mut buffer = vec![[0; PAGE_SIZE]; READ_PAGE_COUNT];
    let mut position = layout::align_down(positions.start, PAGE_SIZE as u64);
    while position < positions.end {
        let end = (positions.end).min((position + 1).next_multiple_of(WAL_RELATION_BYTES));
        let page_count = ((end - position) as usize).div_ceil(PAGE_SIZE);
        let pages = &mut buffer[..page_count.min(READ_PAGE_COUNT)];
        let (number, block) = layout::locate_wal(position);
        // The store can lack the padding after a segment switch.
        let read_count = read_pages(manager, number, block, pages)?;
        for (page_position, page) in (position..).step_by(PAGE_SIZE).zip(&pages[..read_count]) {
            scan.add_page(page_position, page)?;
        }
        position += (pages.len() * PAGE_SIZE) as u64;
    }
    Ok(())
}

/// Reads the blocks that exist from `first_block` on, and returns their number.
fn read_pages(
    manager: &StorageManager,
    number: RelationNumber,
    first_block: BlockNumber,
    pages: &mut [Page],
) -> pagestage::Result<usize> {
    let Some(descriptor) = manager.lookup_relation(number)? else {
        return Ok(0);
    };
    let block_count = descriptor.fork_sizes[0].unwrap_or(0);
    let remaining_count = block_count.saturating_sub(first_block.0) as usize;
    let mut pages = Vec::from_iter(pages.iter_mut().take(remaining_count));
    if !pages.is_empty() {
        manager.read(descriptor.relation, Fork::MAIN, first_block, &mut pages)?;
    }
    Ok(pages.len())
}

/// Reads a relation sequentially, into buffers of at least one page.
struct RelationReader<'a> {
    manager: &'a StorageManager,
    number: RelationNumber,
    next_block: u32,
}

impl Read for RelationReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (block, pages) = (BlockNumber(self.next_block), buffer.as_chunks_mut().0);
        let page_count =
            read_pages(self.manager, self.number, block, pages).map_err(io::Error::other)?;
        self.next_block += page_count as u32;
        Ok(page_count * PAGE_SIZE)
    }
}
