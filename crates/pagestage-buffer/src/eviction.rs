//! Finding or evicting a frame for a page.

use std::time::Duration;

use pagestage::Result;

use crate::frame::{FrameRef, LockedFrame};
use crate::statistics::Counter;
use crate::tag::Tag;
use crate::{BufferPool, PageStorage};

/// How long a process waits for one frame before it checks the node's health and looks again. A
/// paused process holds its frame indefinitely, but another frame of the set may become available.
const FRAME_LOCK_TIMEOUT: Duration = Duration::from_millis(20);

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
                LockAttempt::Cached(frame) => match self.wait_for_frame(frame)? {
                    // The page may have been evicted during the wait.
                    Some(frame) if frame.get_tag() == Some(tag) => return Ok(frame),
                    _ => None,
                },
                LockAttempt::SetBusy(frame) => self.wait_for_frame(frame)?,
            };
            attempt = self.try_assign_frame(tag, victim)?;
        }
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
        // At most two iterations: the victim stays locked, so it is clean after its write-back.
        loop {
            let guard = set.lock(&self.process);
            // Under the set lock, this prevents two frames with one tag.
            if let Some(frame) = set.find_frame(tag) {
                return Ok(LockAttempt::Cached(frame));
            }
            let Some(frame) = victim.or_else(|| set.try_lock_victim(&guard, &self.process)) else {
                return Ok(LockAttempt::SetBusy(set.advance_clock(&guard)));
            };
            if !frame.is_dirty() {
                self.add_to_counter(Counter::Evictions, frame.is_valid().into());
                frame.assign_tag(&guard, tag);
                return Ok(LockAttempt::Assigned(frame));
            }
            drop(guard);
            self.write_victim(&frame)?;
            victim = Some(frame);
        }
    }

    fn write_victim(&self, frame: &LockedFrame<'_>) -> Result<()> {
        self.write_back(std::slice::from_ref(frame), &mut [[0; _]])
            .inspect_err(|_| self.add_to_counter(Counter::EvictionErrors, 1))?;
        self.add_to_counter(Counter::DirtyEvictions, 1);
        self.add_to_counter(
            Counter::CrossProcessEvictions,
            frame.is_modified_by_other_process().into(),
        );
        Ok(())
    }
}
