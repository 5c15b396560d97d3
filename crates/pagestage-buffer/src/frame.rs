//! Frames and sets in shared memory. Comments cite the rules in the crate's documentation.

use std::ops::Range;
use std::sync::atomic::Ordering::{Acquire, Relaxed, Release};
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64, fence};
use std::time::Duration;

use pagestage::{PAGE_SIZE, Page};
use pagestage_shmem::{
    Layout, LockGuard, Placement, ProcessHandle, ProcessId, Region, RobustLock, Shared,
    SharedBytes, shared_struct,
};

use crate::tag::{TAG_WORD_COUNT, Tag};

const MAX_SET_FRAMES: usize = 16;

/// The number of clock sweeps that a frequently used page survives without another use.
const MAX_USAGE_COUNT: u8 = 3;

/// The fingerprint of a frame without a tag.
const UNTAGGED: u32 = 0;

shared_struct! {
    #[repr(align(64))]
    struct Frame {
        /// A `FrameState`.
        state: AtomicU64,
        tag: [AtomicU64; TAG_WORD_COUNT],
        lock: RobustLock,
        /// The `ProcessId` of the last modifier.
        modifier: AtomicU32,
        usage_count: AtomicU8,
    }

    #[repr(align(64))]
    struct Set {
        /// A hash of each frame's tag, so that a lookup reads one cache line.
        fingerprints: [AtomicU32; MAX_SET_FRAMES],
        lock: RobustLock,
        clock_hand: AtomicU8,
        /// The index, among the set's pages, of the one that no frame uses.
        spare_page: AtomicU8,
    }
}

const _: () = assert!(size_of::<Frame>() == 64 && size_of::<Set>() == 128);

/// Everything that must change in one store (rule 3).
#[derive(Clone, Copy, Default)]
struct FrameState {
    /// Incremented whenever the frame's image or tag changes.
    version: u64,
    /// The index of the frame's image among the pages of its set.
    page_index: u8,
    is_valid: bool,
    is_dirty: bool,
}

impl Frame {
    fn load_state(&self) -> FrameState {
        let bits = self.state.load(Acquire);
        FrameState {
            version: bits >> 10,
            page_index: (bits >> 2) as u8,
            is_valid: bits & 2 != 0,
            is_dirty: bits & 1 != 0,
        }
    }

    fn store_state(&self, state: FrameState) {
        let flags = u64::from(state.is_valid) << 1 | u64::from(state.is_dirty);
        self.state.store(
            state.version << 10 | u64::from(state.page_index) << 2 | flags,
            Release,
        );
    }

    fn load_tag_words(&self) -> [u64; TAG_WORD_COUNT] {
        self.tag.each_ref().map(|word| word.load(Relaxed))
    }

    /// Returns whether the reads since `state` was loaded saw no concurrent change (rule 1).
    fn is_unchanged(&self, state: FrameState) -> bool {
        fence(Acquire);
        self.load_state().version == state.version
    }

    fn record_use(&self) {
        // At the maximum, readers of a hot page write nothing and so keep its cache line shared.
        let usage_count = self.usage_count.load(Relaxed);
        if usage_count < MAX_USAGE_COUNT {
            self.usage_count.store(usage_count + 1, Relaxed);
        }
    }
}

pub(crate) struct FrameLayout {
    sets: Placement<Shared<[Set]>>,
    frames: Placement<Shared<[Frame]>>,
    pages: Placement<SharedBytes>,
}

impl FrameLayout {
    pub(crate) fn new(layout: &mut Layout, frame_count: usize) -> Self {
        let set_count = frame_count.div_ceil(MAX_SET_FRAMES);
        Self {
            sets: layout.add_slice(set_count),
            frames: layout.add_slice(frame_count),
            pages: layout.add_bytes((frame_count + set_count) * PAGE_SIZE),
        }
    }
}

/// All sets of a pool.
pub(crate) struct FrameTable {
    sets: Shared<[Set]>,
    frames: Shared<[Frame]>,
    pages: SharedBytes,
}

impl FrameTable {
    pub(crate) fn attach(region: &Region, layout: &FrameLayout) -> Self {
        Self {
            sets: region.view(layout.sets),
            frames: region.view(layout.frames),
            pages: region.view(layout.pages),
        }
    }

    /// Gives each frame of zero-filled memory its own page. Page 0 of each set is the spare.
    pub(crate) fn initialize(&self) {
        for frame in self.iter_frames() {
            frame.header().store_state(FrameState {
                page_index: frame.index as u8 + 1,
                ..FrameState::default()
            });
        }
    }

    /// Frames are divided evenly, so that no set is much smaller than the others.
    fn get_frame_range(&self, set_index: usize) -> Range<usize> {
        let (quotient, remainder) = (
            self.frames.len() / self.sets.len(),
            self.frames.len() % self.sets.len(),
        );
        let get_start = |index: usize| index * quotient + index.min(remainder);
        get_start(set_index)..get_start(set_index + 1)
    }

    fn get_set(&self, set_index: usize) -> SetRef<'_> {
        let range = self.get_frame_range(set_index);
        SetRef {
            header: &self.sets[set_index],
            first_page: range.start + set_index,
            frames: &self.frames[range],
            pages: &self.pages,
        }
    }

    /// Returns the set that can hold `tag`.
    pub(crate) fn find_set(&self, tag: Tag) -> SetRef<'_> {
        self.get_set((tag.compute_hash() % self.sets.len() as u64) as usize)
    }

    pub(crate) fn iter_frames(&self) -> impl Iterator<Item = FrameRef<'_>> {
        (0..self.sets.len())
            .map(|set_index| self.get_set(set_index))
            .flat_map(|set| (0..set.frames.len()).map(move |index| FrameRef { set, index }))
    }

    /// Releases the locks of `dead_owner` that no waiter has taken over.
    pub(crate) fn release_dead(&self, process: &ProcessHandle, dead_owner: ProcessId) {
        for set in (0..self.sets.len()).map(|set_index| self.get_set(set_index)) {
            if set.header.lock.get_owner() == Some(dead_owner) {
                drop(set.lock(process));
            }
        }
        for frame in self.frames.iter() {
            if frame.lock.get_owner() == Some(dead_owner) {
                drop(frame.lock.try_take_over(process));
            }
        }
    }
}

fn compute_fingerprint(tag: Tag) -> u32 {
    tag.compute_hash() as u32 | 1 << 31
}

/// One set.
#[derive(Clone, Copy)]
pub(crate) struct SetRef<'a> {
    header: &'a Set,
    frames: &'a [Frame],
    pages: &'a SharedBytes,
    first_page: usize,
}

/// Proof that the set lock is held (rule 5).
pub(crate) struct SetGuard<'a> {
    _guard: LockGuard<'a>,
}

impl<'a> SetRef<'a> {
    fn get_page_offset(self, page_index: u8) -> usize {
        (self.first_page + usize::from(page_index)) * PAGE_SIZE
    }

    pub(crate) fn lock(self, process: &ProcessHandle) -> SetGuard<'a> {
        let guard = self.header.lock.lock(process);
        if guard.get_dead_owner().is_some() {
            // The owner may have died between switching a frame to the spare page and recording the
            // new spare, which is the one page index that no frame has.
            let used_pages = self.frames.iter().fold(0_u32, |mask, frame| {
                mask | 1 << frame.load_state().page_index
            });
            self.header
                .spare_page
                .store(used_pages.trailing_ones() as u8, Relaxed);
        }
        SetGuard { _guard: guard }
    }

    /// Returns the frame that has `tag`. Without the set lock, the caller must recheck the tag.
    pub(crate) fn find_frame(self, tag: Tag) -> Option<FrameRef<'a>> {
        let (fingerprint, words) = (compute_fingerprint(tag), tag.to_words());
        let mut candidates = self.header.fingerprints.iter().zip(self.frames);
        let index = candidates.position(|(stored, frame)| {
            stored.load(Acquire) == fingerprint && frame.load_tag_words() == words
        })?;
        Some(FrameRef { set: self, index })
    }

    /// Returns the frame under the clock hand and advances the hand.
    pub(crate) fn advance_clock(self, _guard: &SetGuard<'_>) -> FrameRef<'a> {
        let index = usize::from(self.header.clock_hand.load(Relaxed));
        self.header
            .clock_hand
            .store(((index + 1) % self.frames.len()) as u8, Relaxed);
        FrameRef { set: self, index }
    }

    /// Locks an untagged frame, or else the clock's victim. Returns `None` if all frames are locked.
    pub(crate) fn try_lock_victim(
        self,
        guard: &SetGuard<'_>,
        process: &'a ProcessHandle,
    ) -> Option<LockedFrame<'a>> {
        let untagged_frame = (0..self.frames.len())
            .filter(|&index| self.header.fingerprints[index].load(Relaxed) == UNTAGGED)
            .find_map(|index| FrameRef { set: self, index }.try_lock(process));
        untagged_frame.or_else(|| {
            // The last sweep ignores usage counts, which concurrent readers may keep raising.
            let aging_steps = self.frames.len() * usize::from(MAX_USAGE_COUNT);
            (0..aging_steps + self.frames.len()).find_map(|step| {
                let frame = self.advance_clock(guard);
                let usage_count = frame.header().usage_count.load(Relaxed);
                if usage_count > 0 && step < aging_steps {
                    frame.header().usage_count.store(usage_count - 1, Relaxed);
                    return None;
                }
                frame.try_lock(process)
            })
        })
    }
}

/// One frame, not locked.
#[derive(Clone, Copy)]
pub(crate) struct FrameRef<'a> {
    set: SetRef<'a>,
    index: usize,
}

impl<'a> FrameRef<'a> {
    fn header(self) -> &'a Frame {
        &self.set.frames[self.index]
    }

    /// Copies the image into `page` if the frame holds a valid image of `tag` throughout (rule 1).
    pub(crate) fn try_read(self, tag: Tag, page: &mut Page) -> bool {
        let frame = self.header();
        let state = frame.load_state();
        if !state.is_valid || frame.load_tag_words() != tag.to_words() {
            return false;
        }
        self.set
            .pages
            .read_at(self.set.get_page_offset(state.page_index), page);
        frame.record_use();
        frame.is_unchanged(state)
    }

    /// Returns the tag of a valid frame. It may be torn if the frame is being evicted, so the
    /// caller must recheck it under the frame lock.
    pub(crate) fn peek_tag(self) -> Option<Tag> {
        self.header()
            .load_state()
            .is_valid
            .then(|| Tag::from_words(self.header().load_tag_words()))
    }

    pub(crate) fn is_dirty(self) -> bool {
        self.header().load_state().is_dirty
    }

    pub(crate) fn try_lock(self, process: &'a ProcessHandle) -> Option<LockedFrame<'a>> {
        let guard = self.header().lock.try_lock(process)?;
        Some(LockedFrame {
            frame: self,
            process,
            _guard: guard,
        })
    }

    /// A takeover needs no repair: every store to a frame leaves it consistent (rules 3 and 4).
    pub(crate) fn lock_with_timeout(
        self,
        process: &'a ProcessHandle,
        timeout: Duration,
    ) -> Option<LockedFrame<'a>> {
        let guard = self
            .header()
            .lock
            .lock_with_timeout(process, timeout)
            .ok()?;
        Some(LockedFrame {
            frame: self,
            process,
            _guard: guard,
        })
    }
}

/// A frame whose lock is held (rule 2).
pub(crate) struct LockedFrame<'a> {
    frame: FrameRef<'a>,
    process: &'a ProcessHandle,
    _guard: LockGuard<'a>,
}

impl LockedFrame<'_> {
    fn fingerprint(&self) -> &AtomicU32 {
        &self.frame.set.header.fingerprints[self.frame.index]
    }

    pub(crate) fn get_tag(&self) -> Option<Tag> {
        (self.fingerprint().load(Relaxed) != UNTAGGED)
            .then(|| Tag::from_words(self.frame.header().load_tag_words()))
    }

    /// A tagged frame is invalid until its page is loaded, and stays so if the load fails.
    pub(crate) fn is_valid(&self) -> bool {
        self.frame.header().load_state().is_valid
    }

    pub(crate) fn is_dirty(&self) -> bool {
        self.frame.is_dirty()
    }

    pub(crate) fn is_modified_by_other_process(&self) -> bool {
        self.frame.header().modifier.load(Relaxed) != self.process.id().to_bits()
    }

    pub(crate) fn read_image(&self, page: &mut Page) {
        let set = self.frame.set;
        set.pages.read_at(
            set.get_page_offset(self.frame.header().load_state().page_index),
            page,
        );
    }

    pub(crate) fn mark_clean(&self) {
        let frame = self.frame.header();
        frame.store_state(FrameState {
            is_dirty: false,
            ..frame.load_state()
        });
    }

    /// Removes the frame's tag and image, even if it is dirty.
    pub(crate) fn discard(self) {
        self.clear(&self.frame.set.lock(self.process));
    }

    fn clear(&self, _guard: &SetGuard<'_>) {
        let frame = self.frame.header();
        let FrameState {
            version,
            page_index,
            ..
        } = frame.load_state();
        frame.store_state(FrameState {
            version: version + 1,
            page_index,
            ..FrameState::default()
        });
        self.fingerprint().store(UNTAGGED, Release);
    }

    /// Gives a clean frame a new tag, without an image.
    pub(crate) fn assign_tag(&self, guard: &SetGuard<'_>, tag: Tag) {
        // Untagged meanwhile: a process that is killed here would otherwise leave a torn tag.
        self.clear(guard);
        // A reader that sees any part of the new tag or image must also see the new version.
        fence(Release);
        pagestage_fault::hit("buffer.assign.before_tag");
        let frame = self.frame.header();
        for (stored, word) in frame.tag.iter().zip(tag.to_words()) {
            stored.store(word, Relaxed);
        }
        frame.usage_count.store(0, Relaxed);
        self.fingerprint().store(compute_fingerprint(tag), Release);
    }

    /// Fills an invalid frame with the image that storage returned.
    pub(crate) fn store_clean_image(&self, page: &Page) {
        self.fill_page(self.frame.header().load_state().page_index, page, false);
    }

    /// Makes `page` the frame's image and marks the frame dirty.
    pub(crate) fn store_dirty_image(&self, page: &Page) {
        let (frame, set) = (self.frame.header(), self.frame.set);
        frame.modifier.store(self.process.id().to_bits(), Relaxed);
        let old_state = frame.load_state();
        if !old_state.is_valid {
            return self.fill_page(old_state.page_index, page, true);
        }
        let _guard = set.lock(self.process);
        self.fill_page(set.header.spare_page.load(Relaxed), page, true);
        pagestage_fault::hit("buffer.store.after_switch");
        set.header.spare_page.store(old_state.page_index, Relaxed);
    }

    fn fill_page(&self, page_index: u8, page: &Page, is_dirty: bool) {
        let (frame, set) = (self.frame.header(), self.frame.set);
        // A slow reader of this page's previous image must see the version change that retired it.
        fence(Release);
        set.pages.write_at(set.get_page_offset(page_index), page);
        pagestage_fault::hit("buffer.store.before_switch");
        frame.store_state(FrameState {
            version: frame.load_state().version + 1,
            page_index,
            is_valid: true,
            is_dirty,
        });
        frame.record_use();
    }
}
