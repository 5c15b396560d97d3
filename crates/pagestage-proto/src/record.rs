//! Records of a database's log (R1), and the messages of the log channel.

use serde::{Deserialize, Serialize};

use crate::{
    AbortReason, BlockNumber, Digest, Fork, ForkSizes, Generation, LogPosition, PAGE_SIZE,
    PageHash, PageImage, RelationId, StoreError, WriterEpoch,
};

/// Upper bound on the sum of [`Record::estimate_size`] over one [`AppendRequest`].
pub const MAX_APPEND_BYTES: usize = 4 << 20;

/// Whether nodes other than the writer can see a relation.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Visibility {
    /// Visible from the LSN of its create or commit record.
    #[default]
    Public,
    /// Durable and kept across epochs, but visible only at [`crate::ReadPoint::Writer`] and
    /// [`crate::ReadPoint::ProvisionalAt`] until [`Record::ExposeRelation`]. A transactional host
    /// exposes or drops it with the transaction.
    Provisional,
}

/// A logged image of a page of a build.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct BuildPage {
    pub fork: Fork,
    pub block: BlockNumber,
    pub image: PageImage,
    /// Hash of this block in the manifest's extent, or `None` if no extent covers it. The first
    /// logged image of a block subtracts this term from the digest, so a wrong value fails R3.
    /// Once a block has a logged image, its range must not be uploaded again as an extent.
    pub extent_hash: Option<PageHash>,
}

/// One log record. Each takes one LSN.
///
/// The store rejects a record that violates the condition stated on its variant; that ends the
/// writer's epoch (R1), so a writer never logs one knowingly.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// Creates a relation with an empty main fork. No live relation may have its number.
    CreateRelation {
        relation: RelationId,
        visibility: Visibility,
    },
    /// Writes consecutive pages of a live relation (C5), creating and growing the fork as needed;
    /// skipped blocks are zeros. A write to a generation that was dropped or replaced within the
    /// retention period has no effect, because an eviction can race with the drop. The same holds
    /// for the other records that name a live relation.
    WritePages {
        relation: RelationId,
        fork: Fork,
        first_block: BlockNumber,
        images: Vec<PageImage>,
    },
    /// Creates the fork if needed, and grows it with zero pages to at least `block_count`.
    ExtendFork {
        relation: RelationId,
        fork: Fork,
        block_count: u32,
    },
    /// Shrinks the fork to at most `block_count`. Removed blocks are zeros if it grows again.
    TruncateFork {
        relation: RelationId,
        fork: Fork,
        block_count: u32,
    },
    /// Drops a live relation.
    DropRelation { relation: RelationId },
    /// Makes a provisional relation public. No effect on a public one.
    ExposeRelation { relation: RelationId },
    /// Opens a build. A live relation may have the same number.
    BeginBuild { relation: RelationId },
    /// Adds images to an open build. They are invisible until its commit, and override its extents
    /// and its earlier images. No effect after the build's terminal record.
    BuildPages {
        relation: RelationId,
        pages: Vec<BuildPage>,
    },
    /// Turns an open build into a live relation at this LSN, and retires `replaces` at the same
    /// LSN (F5). The prepared extents and logged images must cover exactly `fork_sizes` and add up
    /// to `digest` (R3), and no live relation other than `replaces` may have the number. No effect
    /// after a commit record; rejected after an abort record, as the first terminal record wins.
    CommitBuild {
        relation: RelationId,
        fork_sizes: ForkSizes,
        digest: Digest,
        replaces: Option<Generation>,
        visibility: Visibility,
    },
    /// Aborts a build. No effect after the build's terminal record.
    AbortBuild {
        relation: RelationId,
        reason: AbortReason,
    },
    /// Has no effect. A writer sends it in place of a record that took its LSN after the drop or
    /// replacement of `relation`.
    Skip { relation: RelationId },
}

impl Record {
    /// Returns the number of page images in the record.
    pub fn count_pages(&self) -> usize {
        match self {
            Self::WritePages { images, .. } => images.len(),
            Self::BuildPages { pages, .. } => pages.len(),
            _ => 0,
        }
    }

    /// Yields the page images of the record, in order.
    pub fn iter_images_mut(&mut self) -> impl Iterator<Item = &mut PageImage> {
        let (images, pages): (&mut [PageImage], &mut [BuildPage]) = match self {
            Self::WritePages { images, .. } => (images, &mut []),
            Self::BuildPages { pages, .. } => (&mut [], pages),
            _ => (&mut [], &mut []),
        };
        (images.iter_mut()).chain(pages.iter_mut().map(|page| &mut page.image))
    }

    /// Yields the record's page images.
    pub fn iter_images(&self) -> impl Iterator<Item = &PageImage> {
        let (images, pages): (&[PageImage], &[BuildPage]) = match self {
            Self::WritePages { images, .. } => (images, &[]),
            Self::BuildPages { pages, .. } => (&[], pages),
            _ => (&[], &[]),
        };
        (images.iter()).chain(pages.iter().map(|page| &page.image))
    }

    /// Returns an upper bound on the encoded size in bytes. It counts a compressed image as a whole
    /// page, so that it also bounds the work of applying the record.
    pub fn estimate_size(&self) -> usize {
        96 + self.count_pages() * (PAGE_SIZE + 32)
    }
}

/// Request on the log channel: records with consecutive LSNs after `start`.
///
/// Appends are idempotent: records at or below the log's end are skipped. A batch that starts past
/// the end fails with [`StoreError::LogGap`], and one that has another digest at the end with
/// [`StoreError::LogDiverged`]; both change nothing. A client may send further requests before it has
/// the responses.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AppendRequest {
    pub writer: WriterEpoch,
    /// The position before the first record.
    pub start: LogPosition,
    pub records: Vec<Record>,
}

/// Response on the log channel: the end of the log, which is durable on a quorum. It acknowledges
/// the writer's records up to its LSN only if the writer has the same digest there.
/// Acknowledgements are cumulative, so one may answer several requests. After an error the client
/// closes the connection.
pub type AppendResponse = Result<LogPosition, StoreError>;
