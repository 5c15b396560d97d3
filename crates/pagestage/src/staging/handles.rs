//! A process's bounded cache of open segment files (S2).

use std::fs::File;
use std::io;
use std::num::NonZeroUsize;
use std::sync::Arc;
use std::sync::atomic::Ordering::Acquire;

use lru::LruCache;
use pagestage_proto::{Fork, RelationId};
use rustix::io::Errno;

use super::file::{OpenMode, SegmentFile};
use super::segment::{Run, SegmentNumber};
use crate::catalog::CatalogIndex;
use crate::fence::SegmentAccess;
use crate::node::Node;

/// The key holds the generation, so a stale handle is never used and needs no invalidation.
type HandleKey = (RelationId, Fork, SegmentNumber);

pub(crate) struct HandleCache {
    handles: LruCache<HandleKey, (Arc<SegmentFile>, CatalogIndex)>,
    /// Holds a descriptor for an eviction at the descriptor limit, until there is a handle to close.
    spare_descriptor: Option<File>,
    /// The node's deletion count at the last `close_stale_handles`.
    observed_deletion_count: u64,
}

impl HandleCache {
    pub fn new(node: &Node) -> Self {
        let capacity = NonZeroUsize::new(node.config.limits.max_open_segments as usize);
        Self {
            handles: LruCache::new(capacity.unwrap_or(NonZeroUsize::MIN)),
            spare_descriptor: open_spare_descriptor(),
            observed_deletion_count: 0,
        }
    }

    /// Closes a handle and returns `true`, unless the next eviction needs its descriptor (S2).
    pub fn close_oldest_handle(&mut self) -> bool {
        let kept_count = usize::from(self.spare_descriptor.is_none());
        self.handles.len() > kept_count && self.handles.pop_lru().is_some()
    }

    /// Returns the file of `run`. It is borrowed from `access`, so it is used only under the fence.
    #[inline]
    pub fn get_file<'a>(
        &'a mut self,
        access: &'a SegmentAccess<'_>,
        run: &Run,
        mode: OpenMode,
    ) -> io::Result<&'a Arc<SegmentFile>> {
        let key = (access.relation, run.fork, run.segment);
        if !self.handles.contains(&key) {
            let path = access.node.segments.get_path(access.relation, run);
            let file =
                self.open_file(|| SegmentFile::open(&path, mode, &access.node.config.staging))?;
            self.handles.push(key, (Arc::new(file), access.index));
        }
        Ok(&self.handles.get(&key).expect("the handle is cached").0)
    }

    #[cold]
    fn open_file(&mut self, open: impl Fn() -> io::Result<SegmentFile>) -> io::Result<SegmentFile> {
        loop {
            let error = match open() {
                Ok(file) => return Ok(file),
                Err(error) => error,
            };
            let is_at_limit = matches!(
                Errno::from_io_error(&error),
                Some(Errno::MFILE | Errno::NFILE)
            );
            if is_at_limit
                && (self.handles.pop_lru().is_some() || self.spare_descriptor.take().is_some())
            {
                continue;
            }
            self.restore_spare_descriptor();
            return Err(error);
        }
    }

    fn restore_spare_descriptor(&mut self) {
        self.spare_descriptor = self.spare_descriptor.take().or_else(open_spare_descriptor);
    }

    /// Closes the handles of deleted files, so that the descriptor count stays flat from build to
    /// build. It costs one load unless the service has deleted a relation since the last call.
    #[inline]
    pub fn close_stale_handles(&mut self, node: &Node) {
        let deletion_count = node.header.deletion_count.load(Acquire);
        if deletion_count != self.observed_deletion_count {
            self.observed_deletion_count = deletion_count;
            self.retain_staged_handles(node);
        }
    }

    #[cold]
    fn retain_staged_handles(&mut self, node: &Node) {
        let stale_keys: Vec<HandleKey> = (self.handles.iter())
            .filter(|(key, (_, index))| {
                !node
                    .catalog
                    .get_entry(*index)
                    .get_state_of(key.0)
                    .is_staged()
            })
            .map(|(key, _)| *key)
            .collect();
        for key in &stale_keys {
            self.handles.pop(key);
            // At the descriptor limit, the next eviction would have closed this handle (S2).
            self.restore_spare_descriptor();
        }
    }
}

fn open_spare_descriptor() -> Option<File> {
    File::open("/dev/null").ok()
}
