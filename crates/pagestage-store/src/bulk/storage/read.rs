//! Reads of stored extents, and detection of damaged copies (R4).

use std::fmt::Display;
use std::io;
use std::os::unix::fs::FileExt;
use std::sync::Arc;
use std::sync::atomic::Ordering;

use pagestage_proto::extent_format::ExtentIndex;
use pagestage_proto::{BlockNumber, ExtentId, PageImage, StoreError};

use super::file::{open_direct, open_for_random_reads};
use super::{ExtentStorage, StoredExtent};

/// A whole copy is read in chunks of this size, so that no foreground request queues behind more.
const COPY_READ_CHUNK_BYTES: usize = 256 << 10;

impl ExtentStorage {
    /// Reads consecutive pages with one system call and checks their frames. They stay compressed.
    pub fn read_pages(
        &self,
        id: ExtentId,
        first_block: BlockNumber,
        block_count: u32,
    ) -> Result<Vec<PageImage>, StoreError> {
        let extent = self.find_extent(id).ok_or(StoreError::ExtentNotFound(id))?;
        let Some(range) = extent.index.locate_blocks(first_block, block_count) else {
            let detail = format!(
                "{block_count} blocks from block {first_block} are not all in extent {} of build {}",
                id.sequence, id.build
            );
            return Err(StoreError::InvalidRequest { detail });
        };
        let open_file = || open_for_random_reads(&extent.file.to_path(&self.directory));
        let file = (self.open_files)
            .get_or_insert_with(&extent.file, || open_file().map(Arc::new))
            .map_err(|error| self.report_open_error(&extent, error))?;

        let mut frames = vec![0; range.bytes.len()];
        pagestage_fault::check_io("bulk.extent.read")
            .and_then(|()| {
                file.read_exact_at(&mut frames, extent.offset + range.bytes.start as u64)
            })
            .map_err(|error| match error.kind() {
                io::ErrorKind::UnexpectedEof => self.report_damage(&extent, error),
                _ => self.report_damage(&extent, error).into_read_failure(),
            })?;
        let images =
            (range.to_images(&frames)).map_err(|error| self.report_damage(&extent, error))?;
        self.metrics.read_pages.inc_by(block_count.into());
        Ok(images)
    }

    /// Reads the whole copy from the disk into the aligned `buffer`, which has its size. Unreadable
    /// chunks become zeros, so that a repair can still use the others.
    pub fn read_copy(&self, extent: &StoredExtent, buffer: &mut [u8]) -> Result<(), StoreError> {
        let path = extent.file.to_path(&self.directory);
        let file = open_direct(&path).map_err(|error| self.report_open_error(extent, error))?;
        let offsets = (extent.offset..).step_by(COPY_READ_CHUNK_BYTES);
        for (offset, chunk) in offsets.zip(buffer.chunks_mut(COPY_READ_CHUNK_BYTES)) {
            if let Err(error) = file.read_exact_at(chunk, offset) {
                self.report_damage(extent, error);
                chunk.fill(0);
            }
        }
        Ok(())
    }

    /// Reads the copy like [`Self::read_copy`], and marks it as damaged if a checksum fails.
    pub fn verify_copy(&self, extent: &StoredExtent, buffer: &mut [u8]) -> Result<(), StoreError> {
        self.read_copy(extent, buffer)?;
        match ExtentIndex::validate(buffer, false) {
            Ok(index) if index == extent.index => Ok(()),
            Ok(_) => Err(self.report_damage(extent, "another extent is at its offset")),
            Err(error) => Err(self.report_damage(extent, error)),
        }
    }

    /// A missing file is damage. Any other failure, such as a lack of descriptors, is transient.
    fn report_open_error(&self, extent: &StoredExtent, error: io::Error) -> StoreError {
        if error.kind() == io::ErrorKind::NotFound {
            return self.report_damage(extent, error);
        }
        let path = extent.file.to_path(&self.directory);
        let detail = format!("cannot open {}: {error}", path.display());
        StoreError::Unavailable { detail }
    }

    /// Marks the copy as damaged, which makes its database's leader repair it, and returns the
    /// error for the reader. The copy keeps serving its intact pages.
    pub(super) fn report_damage(&self, extent: &StoredExtent, cause: impl Display) -> StoreError {
        let id = extent.index.header.id;
        // A read can race with the removal of the copy, which is no damage.
        if extent.is_removed.load(Ordering::SeqCst) {
            return StoreError::ExtentNotFound(id);
        }
        let detail = self.describe_damage(extent, cause);
        if !extent.is_damaged.swap(true, Ordering::SeqCst) {
            if extent.may_be_torn.load(Ordering::SeqCst) {
                tracing::info!(detail, "found an extent that a crash may have torn");
            } else {
                self.count_damage(&detail);
            }
            self.inventory_version.fetch_add(1, Ordering::SeqCst);
        }
        StoreError::Corrupt { detail }
    }

    /// Records that `extent` was once durable, so a crash does not explain what recovery found.
    pub fn mark_acknowledged(&self, extent: &StoredExtent) {
        if extent.may_be_torn.swap(false, Ordering::SeqCst) {
            self.count_damage(
                &self.describe_damage(extent, "it failed verification after a restart"),
            );
        }
    }

    fn describe_damage(&self, extent: &StoredExtent, cause: impl Display) -> String {
        let path = extent.file.to_path(&self.directory);
        format!(
            "extent {} in {}: {cause}",
            extent.header().id.sequence,
            path.display()
        )
    }

    fn count_damage(&self, detail: &str) {
        tracing::warn!(detail, "found a damaged extent");
        self.metrics.damaged_extents.inc();
    }
}
