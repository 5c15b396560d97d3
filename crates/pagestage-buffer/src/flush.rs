//! Writing back and discarding pages.

use pagestage::{BlockNumber, Error, Lsn, PAGE_SIZE, Page, Persistence, RelationId, Result};

use crate::frame::{FrameRef, LockedFrame};
use crate::pool::MAX_BATCH_PAGES;
use crate::statistics::Counter;
use crate::tag::Tag;
use crate::{BufferPool, PageId, PageStorage};

/// Pages of an overlapped build are written once the fork has grown this far past them.
const WRITE_BEHIND_DISTANCE: u32 = 128;

impl<S: PageStorage> BufferPool<S> {
    /// Writes the page to storage if it is dirty. It is durable after the next `flush_log`.
    pub fn flush_page(&self, page_id: PageId) -> Result<()> {
        self.flush_run(&[page_id.into()], &mut [[0; PAGE_SIZE]])
            .map(drop)
    }

    /// Writes every page of `relation` that was dirty at the call, and waits for evictions in flight.
    pub fn flush_relation(&self, relation: RelationId) -> Result<()> {
        let tags = self.list_dirty_tags(|page_id| page_id.relation == relation);
        self.flush_tags(&tags, |_| {})
    }

    /// Makes all earlier modifications of permanent relations durable, and returns the durable LSN.
    pub fn run_checkpoint(&self) -> Result<Lsn> {
        self.run_paced_checkpoint(|_| {})
    }

    /// Calls `pace` with the completed fraction between writes, while no frame is locked.
    pub(crate) fn run_paced_checkpoint(&self, pace: impl FnMut(f64)) -> Result<Lsn> {
        let is_staged = |relation| {
            matches!(
                self.storage.get_persistence(relation),
                Ok(Persistence::Building | Persistence::LocalOnly)
            )
        };
        let tags = self.list_dirty_tags(|page_id| !is_staged(page_id.relation));
        self.flush_tags(&tags, pace)?;
        let lsn = self.storage.flush_log()?;
        self.add_to_counter(Counter::Checkpoints, 1);
        Ok(lsn)
    }

    /// Frees the frames of a relation that was dropped, replaced or aborted.
    ///
    /// It skips locked frames, so a paused evictor cannot block it. That is safe because the
    /// generation is never reused, and storage discards writes to it (F4).
    pub fn discard_relation(&self, relation: RelationId) {
        let is_match = |tag: Option<Tag>| {
            tag.is_some_and(|tag| tag.snapshot.is_none() && tag.page.relation == relation)
        };
        for frame in self.frames.iter_frames() {
            if is_match(frame.peek_tag())
                && let Some(frame) = frame.try_lock(&self.process)
                && is_match(frame.get_tag())
            {
                frame.discard();
            }
        }
    }

    /// Writes back and removes the selected pages of the node's database.
    pub fn evict_pages(&self, mut is_selected: impl FnMut(PageId) -> bool) -> Result<()> {
        for tag in self.frames.iter_frames().filter_map(FrameRef::peek_tag) {
            if tag.snapshot.is_none()
                && is_selected(tag.page)
                && let Some(frame) = self.lock_cached_page(tag, FrameRef::is_valid)?
            {
                if frame.is_dirty() {
                    self.write_back(std::slice::from_ref(&frame), &mut [[0; PAGE_SIZE]])?;
                }
                frame.discard();
            }
        }
        Ok(())
    }

    /// Before every 32nd page near the end of an overlapped build, writes an earlier batch. Eviction
    /// alone leaves some pages of each extent in the pool for several times the pool's size.
    pub(crate) fn write_behind_append(&self, page_id: PageId) -> Result<()> {
        let (relation, block) = (page_id.relation, page_id.block.0);
        if !block.is_multiple_of(MAX_BATCH_PAGES as u32)
            || block < WRITE_BEHIND_DISTANCE
            || !self.storage.is_uploading_early(relation)
            || self
                .storage
                .get_block_count(relation, page_id.fork)?
                .saturating_sub(block)
                > WRITE_BEHIND_DISTANCE
        {
            return Ok(());
        }
        let first_block = BlockNumber(block - WRITE_BEHIND_DISTANCE);
        let first = Tag::from(PageId::new(relation, page_id.fork, first_block));
        let mut images = vec![[0; PAGE_SIZE]; MAX_BATCH_PAGES];
        let mut index = 0;
        while index < MAX_BATCH_PAGES {
            // A paused process must not block the builder, so locked frames are skipped.
            let frames =
                Vec::from_iter((index..MAX_BATCH_PAGES).map_while(|index| {
                    self.try_lock_dirty_page(first.add_blocks(index), |_| true)
                }));
            if !frames.is_empty() {
                self.write_back(&frames, &mut images)?;
            }
            index += frames.len() + 1;
        }
        Ok(())
    }

    /// Returns the selected dirty pages in file order. A page that the scan misses was written back
    /// during it, because a frame stays dirty and keeps its tag until then.
    fn list_dirty_tags(&self, mut is_selected: impl FnMut(PageId) -> bool) -> Vec<Tag> {
        let dirty_frames = self.frames.iter_frames().filter(|frame| frame.is_dirty());
        let mut tags: Vec<Tag> = dirty_frames
            .filter_map(FrameRef::peek_tag)
            .filter(|tag| is_selected(tag.page))
            .collect();
        tags.sort_unstable();
        tags
    }

    fn flush_tags(&self, tags: &[Tag], mut pace: impl FnMut(f64)) -> Result<()> {
        let mut images = vec![[0; PAGE_SIZE]; tags.len().min(MAX_BATCH_PAGES)];
        let mut flushed_count = 0;
        while flushed_count < tags.len() {
            pace(flushed_count as f64 / tags.len() as f64);
            flushed_count += self.flush_run(&tags[flushed_count..], &mut images)?;
        }
        Ok(())
    }

    /// Flushes `tags[0]` and, in the same write, the consecutive blocks after it that can be locked
    /// without waiting. Returns the number of tags handled.
    fn flush_run(&self, tags: &[Tag], images: &mut [Page]) -> Result<usize> {
        let Some(first_frame) = self.lock_cached_page(tags[0], FrameRef::is_dirty)? else {
            return Ok(1);
        };
        let next_frames = tags
            .iter()
            .enumerate()
            .take(images.len())
            .skip(1)
            .map_while(|(index, &tag)| {
                (tag == tags[0].add_blocks(index))
                    .then(|| self.try_lock_dirty_page(tag, |_| true))?
            });
        let frames: Vec<_> = std::iter::once(first_frame).chain(next_frames).collect();
        self.write_back(&frames, images)?;
        Ok(frames.len())
    }

    /// Locks the frame of `tag` if it is dirty, satisfies `is_selected` and needs no wait.
    pub(crate) fn try_lock_dirty_page<'a>(
        &'a self,
        tag: Tag,
        is_selected: impl Fn(FrameRef<'a>) -> bool,
    ) -> Option<LockedFrame<'a>> {
        let frame = self.frames.find_set(tag).find_frame(tag);
        let frame = frame
            .filter(|&frame| is_selected(frame))?
            .try_lock(&self.process)?;
        (frame.get_tag() == Some(tag) && frame.is_dirty()).then_some(frame)
    }

    /// Waits for the frame of `tag` for as long as it exists and satisfies `is_needed`.
    fn lock_cached_page<'a>(
        &'a self,
        tag: Tag,
        is_needed: impl Fn(FrameRef<'a>) -> bool,
    ) -> Result<Option<LockedFrame<'a>>> {
        let set = self.frames.find_set(tag);
        while let Some(frame) = set.iter_tagged_frames(tag).find(|&frame| is_needed(frame)) {
            // The page may have been evicted, or loaded into another frame, during the wait.
            if let Some(locked_frame) = self.wait_for_frame(frame)?
                && locked_frame.get_tag() == Some(tag)
                && is_needed(frame)
            {
                return Ok(Some(locked_frame));
            }
        }
        Ok(None)
    }

    /// Writes dirty `frames` of consecutive blocks, using `images` as scratch space.
    pub(crate) fn write_back(&self, frames: &[LockedFrame<'_>], images: &mut [Page]) -> Result<()> {
        let first = frames[0].get_tag().expect("a dirty frame has a tag").page;
        for (frame, image) in frames.iter().zip(images.iter_mut()) {
            frame.read_image(image);
        }
        pagestage_fault::hit("buffer.write_back.before_write");
        match (self.storage).write_pages(first, &Vec::from_iter(&images[..frames.len()])) {
            // A truncation has removed the last pages. No later write of them could succeed.
            Err(Error::BlockOutOfRange { block_count, .. })
                if (block_count as usize) < first.block.0 as usize + frames.len() =>
            {
                let (kept_frames, removed_frames) =
                    frames.split_at(block_count.saturating_sub(first.block.0) as usize);
                removed_frames.iter().for_each(LockedFrame::clear);
                return match kept_frames {
                    [] => Ok(()),
                    _ => self.write_back(kept_frames, images),
                };
            }
            result => result?,
        }
        pagestage_fault::hit("buffer.write_back.after_write");
        // S6: only now, so that the write is redone if it fails or this process is killed.
        frames.iter().for_each(LockedFrame::mark_clean);
        self.add_to_counter(Counter::WrittenPages, frames.len());
        Ok(())
    }
}
