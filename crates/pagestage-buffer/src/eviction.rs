//! Finding or evicting a frame for a page.

use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use pagestage::{Persistence, RelationId, Result};

use crate::frame::{FrameRef, LockedFrame};
use crate::statistics::Counter;
use crate::tag::Tag;
use crate::{BufferPool, PageId, PageStorage};

/// How long a process waits for one frame before it checks the node's health and looks again. A
/// paused process holds its frame indefinitely, but another frame of the set may become available.
const FRAME_LOCK_TIMEOUT: Duration = Duration::from_millis(20);

/// Most pages of one eviction write. Per page, the kernel allocates a 32 KiB folio much faster than
/// an 8 KiB one (`journal/staging-io.md`).
const CLUSTER_PAGES: usize = 4;

/// Sets that a build's process cleans before each of its modifications.
const CLEANED_SET_COUNT: usize = 2;

/// It visits a set at most once in this many modifications, so a tiny pool is not write-through.
const MIN_CLEANING_PERIOD: usize = 8;

enum LockAttempt<'a> {
    /// The frame was locked and given the tag. It has no image yet.
    Assigned(LockedFrame<'a>),
    /// The frame already has the tag.
    Cached(FrameRef<'a>),
    /// Every frame of the set is locked; this one is next in clock order.
    SetBusy(FrameRef<'a>),
}

impl<S: PageStorage> BufferPool<S> {
    /// Returns the locked frame of `tag`, which may be invalid. The caller must hold no frame lock.
    pub(crate) fn lock_page(&self, tag: Tag) -> Result<LockedFrame<'_>> {
        let mut attempt = match self.frames.find_set(tag).find_frame(tag) {
            Some(frame) => LockAttempt::Cached(frame),
            None => self.try_assign_frame(tag, None)?,
        };
        loop {
            let victim = match attempt {
                LockAttempt::Assigned(frame) => return Ok(frame),
                LockAttempt::Cached(frame) => {
                    // The page may have been evicted during the wait.
                    let frame = self.wait_for_frame(frame)?;
                    match frame.and_then(|frame| frame.confirm_tag(tag)) {
                        Some(frame) => return Ok(frame),
                        None => None,
                    }
                }
                LockAttempt::SetBusy(frame) => self.wait_for_frame(frame)?,
            };
            attempt = self.try_assign_frame(tag, victim)?;
        }
    }

    /// [`Self::lock_page`] for a modification.
    pub(crate) fn lock_page_for_write(&self, page_id: PageId) -> Result<LockedFrame<'_>> {
        if self.storage.is_building_beside_queries(page_id.relation) {
            self.clean_build_pages(page_id.relation)?;
        }
        self.write_behind_append(page_id)?;
        self.lock_page(page_id.into())
    }

    /// Writes back some cold pages of `relation`. A query that evicted them would
    /// wait for the segment file's inode lock, and with it for any writer that stalls in the kernel.
    fn clean_build_pages(&self, relation: RelationId) -> Result<()> {
        let set_count = CLEANED_SET_COUNT.min(self.frames.count_sets() / MIN_CLEANING_PERIOD);
        let first_set = self.cleaning_cursor.fetch_add(set_count, Relaxed);
        (self
            .frames
            .iter_set_frames(first_set..first_set + set_count))
        .filter(|frame| frame.is_cold() && frame.is_dirty())
        .filter_map(|frame| frame.peek_tag().filter(|tag| tag.page.relation == relation))
        .filter_map(|tag| self.try_lock_dirty_page(tag, FrameRef::is_cold))
        .try_for_each(|frame| self.write_cluster(frame).map(drop))
    }

    /// Assigns a frame to `tag` unless it has one or that requires waiting for a frame lock.
    pub(crate) fn try_lock_uncached_page(&self, tag: Tag) -> Result<Option<LockedFrame<'_>>> {
        match self.try_assign_frame(tag, None)? {
            LockAttempt::Assigned(frame) => Ok(Some(frame)),
            LockAttempt::Cached(_) | LockAttempt::SetBusy(_) => Ok(None),
        }
    }

    /// Returns `None` after a timeout on a healthy node.
    pub(crate) fn wait_for_frame<'a>(
        &'a self,
        frame: FrameRef<'a>,
    ) -> Result<Option<LockedFrame<'a>>> {
        match frame.lock_with_timeout(&self.process, FRAME_LOCK_TIMEOUT) {
            None => self.storage.check_health().map(|()| None),
            locked_frame => Ok(locked_frame),
        }
    }

    fn try_assign_frame<'a>(
        &'a self,
        tag: Tag,
        mut victim: Option<LockedFrame<'a>>,
    ) -> Result<LockAttempt<'a>> {
        let set = self.frames.find_set(tag);
        // It repeats after a write-back, and after another process has tagged a frame at the same time.
        loop {
            if let Some(frame) = set.find_frame(tag) {
                return Ok(LockAttempt::Cached(frame));
            }
            let Some(frame) = victim.take().or_else(|| set.try_lock_victim(&self.process)) else {
                return Ok(LockAttempt::SetBusy(set.advance_clock()));
            };
            if frame.is_dirty() {
                victim = Some(self.write_victim(frame)?);
                continue;
            }
            self.add_to_counter(Counter::Evictions, frame.is_valid().into());
            if let Some(frame) = frame.assign_tag(tag) {
                return Ok(LockAttempt::Assigned(frame));
            }
        }
    }

    fn write_victim<'a>(&'a self, frame: LockedFrame<'a>) -> Result<LockedFrame<'a>> {
        let frame = self
            .write_cluster(frame)
            .inspect_err(|_| self.add_to_counter(Counter::EvictionErrors, 1))?;
        self.add_to_counter(Counter::DirtyEvictions, 1);
        self.add_to_counter(
            Counter::CrossProcessEvictions,
            frame.is_modified_by_other_process().into(),
        );
        Ok(frame)
    }

    fn write_cluster<'a>(&'a self, frame: LockedFrame<'a>) -> Result<LockedFrame<'a>> {
        let mut frames = self.lock_cluster(frame);
        match frames.len() {
            1 => self.write_back(&frames, &mut [[0; _]]),
            _ => self.write_back(&frames, &mut [[0; _]; CLUSTER_PAGES]),
        }?;
        Ok(frames.swap_remove(0))
    }

    /// Returns `victim`, followed by the cold dirty pages after it if a build's process evicts its own
    /// page. A query process writes only its victim, so its latency does not depend on a build's pattern.
    fn lock_cluster<'a>(&'a self, victim: LockedFrame<'a>) -> Vec<LockedFrame<'a>> {
        let tag = victim.get_tag().expect("a dirty frame has a tag");
        let starts_cluster = (tag.page.block.0 as usize).is_multiple_of(CLUSTER_PAGES)
            && !victim.is_modified_by_other_process()
            && self.storage.get_persistence(tag.page.relation) == Ok(Persistence::Building);
        let next_frames = (1..CLUSTER_PAGES)
            .filter(|_| starts_cluster)
            .map_while(|index| self.try_lock_dirty_page(tag.add_blocks(index), FrameRef::is_cold));
        std::iter::once(victim).chain(next_frames).collect()
    }
}
