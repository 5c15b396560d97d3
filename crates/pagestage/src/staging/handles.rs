//! The open segment files of one attachment or publisher (S2).

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Acquire;

use pagestage_proto::{Fork, RelationId};

use super::file::{OpenMode, SegmentFile};
use super::file_cache::FileCache;
use super::segment::{Run, SegmentNumber};
use crate::catalog::CatalogIndex;
use crate::fence::SegmentAccess;
use crate::node::Node;

/// The key holds the generation, so a stale handle is never used and needs no invalidation.
type HandleKey = (RelationId, CatalogIndex, Fork, SegmentNumber);

pub(crate) struct HandleCache {
    handles: FileCache<HandleKey, SegmentFile>,
    /// The node's deletion count at the last `close_stale_handles`.
    observed_deletion_count: u64,
}

impl HandleCache {
    pub fn new(node: &Node) -> Self {
        Self {
            handles: FileCache::new(node.config.limits.max_open_segments as usize),
            observed_deletion_count: 0,
        }
    }

    /// Returns the file of `run`, which the caller may use only while it has `access`.
    #[inline]
    pub fn get_file(
        &mut self,
        access: &SegmentAccess<'_>,
        run: &Run,
        mode: OpenMode,
    ) -> io::Result<Arc<SegmentFile>> {
        let key = (access.relation, access.index, run.fork, run.segment);
        self.handles.get_file(key, || {
            let path = access.node.segments.get_path(access.relation, run);
            SegmentFile::open(&path, mode, &access.node.config.staging)
        })
    }

    /// Closes the handles of deleted files, so that the descriptor count stays flat from build to
    /// build. It costs one load unless the service has deleted a relation since the last call.
    #[inline]
    pub fn close_stale_handles(&mut self, node: &Node) {
        let deletion_count = node.header.deletion_count.load(Acquire);
        if deletion_count != self.observed_deletion_count {
            self.observed_deletion_count = deletion_count;
            self.handles.retain_files(|&(relation, index, ..), _| {
                let entry = node.catalog.get_entry(index);
                entry.get_state_of(relation).is_staged()
            });
        }
    }
}
