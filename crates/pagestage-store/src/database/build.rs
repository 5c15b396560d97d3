//! An open build, and the proof that it is complete (R3).

use std::sync::Arc;

use pagestage_proto::{
    BuildId, BuildPage, Digest, FORK_COUNT, Fork, ForkSizes, Manifest, RelationNumber,
};
use serde::{Deserialize, Serialize};

use super::images::StoredImage;
use super::page_index::{PageIndex, PageVersion};

/// Why a manifest or a commit record does not describe a complete relation.
#[derive(Debug, thiserror::Error)]
pub(super) enum CompletenessError {
    #[error("the main fork does not exist")]
    MissingMainFork,
    #[error("extent {sequence} is empty, has no holder, is listed twice or is of another build")]
    InvalidExtent { sequence: u32 },
    #[error("extent {sequence} is out of order or outside the relation's forks")]
    UnexpectedExtent { sequence: u32 },
    #[error("extent {sequence} starts at block {first_block} of fork {fork}, expected {expected}")]
    ExtentGap {
        sequence: u32,
        fork: Fork,
        first_block: u32,
        expected: u64,
    },
    #[error("fork {fork} has {block_count} blocks, but the store has images of {covered_count}")]
    CoverageMismatch {
        fork: Fork,
        block_count: u32,
        covered_count: u64,
    },
    #[error("a logged image of fork {fork} is past its end or contradicts the manifest")]
    InvalidLoggedImage { fork: Fork },
    #[error("the stored images have digest {:016x}, but the writer has {:016x}", .actual.0, .expected.0)]
    DigestMismatch { expected: Digest, actual: Digest },
}

/// A summary of one fork's logged images that lets a commit check coverage in constant time.
#[derive(Debug, Default, Clone, Copy, Serialize, Deserialize)]
struct LoggedBlocks {
    /// One past the highest block that overrides an extent.
    override_end: u64,
    /// Number of distinct blocks that no extent covers.
    added_count: u64,
    /// The lowest and the highest of those blocks.
    added_bounds: Option<(u32, u32)>,
}

/// A build between its begin record and its terminal record.
#[derive(Debug, Default, Clone, Serialize, Deserialize)]
pub(super) struct OpenBuild {
    pub number: RelationNumber,
    pub pages: PageIndex,
    pub manifest: Option<Arc<Manifest>>,
    /// What the logged images add to the manifest's digest.
    logged_digest: Digest,
    logged_blocks: [LoggedBlocks; FORK_COUNT],
}

impl OpenBuild {
    pub fn new(number: RelationNumber) -> Self {
        Self {
            number,
            ..Self::default()
        }
    }

    /// Adds a logged image, whose fork must be in range.
    pub fn add_page(&mut self, page: &BuildPage, image: StoredImage) {
        let (fork, block) = (page.fork, page.block);
        let version = PageVersion {
            fork,
            block,
            lsn: PageVersion::BUILD_LSN,
        };
        let logged = &mut self.logged_blocks[usize::from(fork.0)];
        self.logged_digest += Digest::from_page(fork, block, image.hash);
        match (self.pages.insert(version, image), page.extent_hash) {
            (Some(previous), _) => {
                self.logged_digest -= Digest::from_page(fork, block, previous.hash)
            }
            (None, Some(extent_hash)) => {
                self.logged_digest -= Digest::from_page(fork, block, extent_hash);
                logged.override_end = logged.override_end.max(u64::from(block.0) + 1);
            }
            (None, None) => {
                let (lowest, highest) = logged.added_bounds.unwrap_or((block.0, block.0));
                logged.added_bounds = Some((lowest.min(block.0), highest.max(block.0)));
                logged.added_count += 1;
            }
        }
    }

    /// Checks that the extents and logged images cover exactly `fork_sizes` and match `digest`.
    pub fn check_complete(
        &self,
        fork_sizes: &ForkSizes,
        digest: Digest,
    ) -> Result<(), CompletenessError> {
        check_main_fork(fork_sizes)?;
        let (extent_sizes, mut actual) = self
            .manifest
            .as_ref()
            .map(|manifest| (manifest.fork_sizes, manifest.digest))
            .unwrap_or_default();
        for (index, fork) in Fork::ALL.into_iter().enumerate() {
            let block_count = fork_sizes[index].unwrap_or(0);
            let extent_end = extent_sizes[index].unwrap_or(0);
            let logged = &self.logged_blocks[index];
            let covered_count = u64::from(extent_end) + logged.added_count;
            if covered_count != u64::from(block_count) {
                return Err(CompletenessError::CoverageMismatch {
                    fork,
                    block_count,
                    covered_count,
                });
            }
            // The added blocks are distinct, so with the right count they fill this range.
            let is_in_range = logged
                .added_bounds
                .is_none_or(|(lowest, highest)| lowest >= extent_end && highest < block_count);
            if !is_in_range || logged.override_end > u64::from(extent_end) {
                return Err(CompletenessError::InvalidLoggedImage { fork });
            }
        }
        actual += self.logged_digest;
        check_digest(digest, actual)
    }
}

/// Checks that the extents of `manifest` belong to `build`, tile its forks and match its digest.
pub(super) fn check_manifest(build: BuildId, manifest: &Manifest) -> Result<(), CompletenessError> {
    check_main_fork(&manifest.fork_sizes)?;
    let mut sequences = std::collections::HashSet::with_capacity(manifest.extents.len());
    let mut extents = manifest.extents.iter().peekable();
    for (fork, size) in Fork::ALL.into_iter().zip(manifest.fork_sizes) {
        let mut covered_count = 0;
        while let Some(extent) = extents.next_if(|extent| extent.fork == fork) {
            let (sequence, first_block) = (extent.id.sequence, extent.first_block.0);
            if extent.id.build != build
                || extent.block_count == 0
                || extent.holders.is_empty()
                || !sequences.insert(sequence)
            {
                return Err(CompletenessError::InvalidExtent { sequence });
            }
            if u64::from(first_block) != covered_count {
                let expected = covered_count;
                return Err(CompletenessError::ExtentGap {
                    sequence,
                    fork,
                    first_block,
                    expected,
                });
            }
            covered_count += u64::from(extent.block_count);
        }
        let block_count = size.unwrap_or(0);
        if covered_count != u64::from(block_count) {
            return Err(CompletenessError::CoverageMismatch {
                fork,
                block_count,
                covered_count,
            });
        }
    }
    if let Some(extent) = extents.next() {
        return Err(CompletenessError::UnexpectedExtent {
            sequence: extent.id.sequence,
        });
    }
    check_digest(
        manifest.digest,
        manifest.extents.iter().map(|extent| extent.digest).sum(),
    )
}

fn check_main_fork(fork_sizes: &ForkSizes) -> Result<(), CompletenessError> {
    fork_sizes[usize::from(Fork::MAIN.0)]
        .map(drop)
        .ok_or(CompletenessError::MissingMainFork)
}

fn check_digest(expected: Digest, actual: Digest) -> Result<(), CompletenessError> {
    if actual != expected {
        return Err(CompletenessError::DigestMismatch { expected, actual });
    }
    Ok(())
}
