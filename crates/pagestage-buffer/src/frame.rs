//! Frames and sets in shared memory. Comments cite the rules in the crate's documentation.

use std::ops::Range;
use std::sync::atomic::Ordering::{AcqRel, Acquire, Relaxed, Release, SeqCst};
use std::sync::atomic::{AtomicU8, AtomicU16, AtomicU32, AtomicU64, fence};
use std::time::Duration;

use pagestage::{PAGE_SIZE, Page};
use pagestage_shmem::{
    CacheAligned, Layout, LockGuard, Placement, ProcessHandle, ProcessId, Region, RobustLock,
    Shared, SharedBytes, shared_struct,
};
use parking_lot::Mutex;

use crate::tag::{TAG_WORD_COUNT, Tag};

const MAX_SET_FRAMES: usize = 16;

/// The number of clock sweeps that a frequently used page survives without another use.
const MAX_USAGE_COUNT: u8 = 3;

/// Half of the versions, so that a version recurs only after a whole epoch has passed.
const VERSIONS_PER_EPOCH: u32 = 1 << 31;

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
        /// Incremented before each version that is a multiple of `VERSIONS_PER_EPOCH`.
        version_epoch: AtomicU32,
        /// One more than the slot of a process that is switching this frame to its spare page, or zero.
        switching_slot: AtomicU16,
        usage_count: AtomicU8,
    }

    #[repr(align(64))]
    struct Set {
        /// A hash of each frame's tag, so that a lookup reads one cache line.
        fingerprints: [AtomicU32; MAX_SET_FRAMES],
        clock_hand: AtomicU8,
    }
}

const _: () = assert!(size_of::<Frame>() == 64 && size_of::<Set>() == 128);

/// Everything that must change in one store (rule 3).
#[derive(Clone, Copy, Default)]
struct FrameState {
    /// Incremented whenever the frame's image or tag changes.
    version: u32,
    /// The index of the frame's image among the pool's pages. It has 30 bits.
    page_index: u32,
    is_valid: bool,
    is_dirty: bool,
}

impl Frame {
    fn load_state(&self) -> FrameState {
        let bits = self.state.load(Acquire);
        FrameState {
            version: (bits >> 32) as u32,
            page_index: bits as u32 >> 2,
            is_valid: bits & 2 != 0,
            is_dirty: bits & 1 != 0,
        }
    }

    fn store_state(&self, state: FrameState) {
        let flags = u64::from(state.is_valid) << 1 | u64::from(state.is_dirty);
        self.state.store(
            u64::from(state.version) << 32 | u64::from(state.page_index) << 2 | flags,
            Release,
        );
    }

    fn load_tag_words(&self) -> [u64; TAG_WORD_COUNT] {
        self.tag.each_ref().map(|word| word.load(Relaxed))
    }

    /// Returns the version that the holder of the frame lock must store with its change.
    fn allocate_version(&self) -> u32 {
        let version = self.load_state().version.wrapping_add(1);
        if version.is_multiple_of(VERSIONS_PER_EPOCH) {
            self.version_epoch.fetch_add(1, Release);
        }
        version
    }

    /// Returns whether `read` returned true and saw no concurrent change (rule 1).
    fn validate_read(&self, read: impl FnOnce(FrameState) -> bool) -> bool {
        let epoch = self.version_epoch.load(Acquire);
        let state = self.load_state();
        if !read(state) {
            return false;
        }
        fence(Acquire);
        self.load_state().version == state.version && self.version_epoch.load(Relaxed) == epoch
    }

    fn get_switching_slot(&self) -> Option<usize> {
        usize::from(self.switching_slot.load(Acquire)).checked_sub(1)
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
    spare_pages: Placement<Shared<[CacheAligned<AtomicU64>]>>,
    pages: Placement<SharedBytes>,
}

impl FrameLayout {
    pub(crate) fn new(layout: &mut Layout, frame_count: usize, process_capacity: usize) -> Self {
        Self {
            sets: layout.add_slice(frame_count.div_ceil(MAX_SET_FRAMES)),
            frames: layout.add_slice(frame_count),
            spare_pages: layout.add_slice(process_capacity),
            pages: layout.add_bytes((frame_count + process_capacity) * PAGE_SIZE),
        }
    }
}

/// All sets of a pool.
pub(crate) struct FrameTable {
    sets: Shared<[Set]>,
    frames: Shared<[Frame]>,
    /// Per process slot: the index of its spare page in the low half, and during a switch the
    /// index of the page that replaces it in the high half.
    spare_pages: Shared<[CacheAligned<AtomicU64>]>,
    /// Threads that share an attachment share its spare page.
    spare_page_lock: Mutex<()>,
    pages: SharedBytes,
}

impl FrameTable {
    pub(crate) fn attach(region: &Region, layout: &FrameLayout) -> Self {
        Self {
            sets: region.view(layout.sets),
            frames: region.view(layout.frames),
            spare_pages: region.view(layout.spare_pages),
            spare_page_lock: Mutex::default(),
            pages: region.view(layout.pages),
        }
    }

    /// Gives each frame and each process slot of zero-filled memory its own page.
    pub(crate) fn initialize(&self) {
        for (frame, page_index) in self.frames.iter().zip(0..) {
            frame.store_state(FrameState {
                page_index,
                ..FrameState::default()
            });
        }
        for (spare_page, page_index) in self.spare_pages.iter().zip(self.frames.len() as u64..) {
            spare_page.store(page_index, Relaxed);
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
        SetRef {
            header: &self.sets[set_index],
            frames: &self.frames[self.get_frame_range(set_index)],
            table: self,
        }
    }

    pub(crate) fn count_sets(&self) -> usize {
        self.sets.len()
    }

    /// Returns the set that can hold `tag`.
    pub(crate) fn find_set(&self, tag: Tag) -> SetRef<'_> {
        self.get_set((tag.compute_hash() % self.sets.len() as u64) as usize)
    }

    pub(crate) fn iter_frames(&self) -> impl Iterator<Item = FrameRef<'_>> {
        self.iter_set_frames(0..self.sets.len())
    }

    /// Yields the frames of `set_indexes`, which wrap around.
    pub(crate) fn iter_set_frames(
        &self,
        set_indexes: Range<usize>,
    ) -> impl Iterator<Item = FrameRef<'_>> {
        set_indexes
            .map(|set_index| self.get_set(set_index % self.sets.len()))
            .flat_map(|set| (0..set.frames.len()).map(move |index| FrameRef { set, index }))
    }

    /// Restores the spare page of `dead_owner`, and releases its locks that no waiter has taken over.
    pub(crate) fn release_dead(&self, process: &ProcessHandle, dead_owner: ProcessId) {
        for frame in self.frames.iter() {
            if frame.get_switching_slot() == Some(dead_owner.slot_index()) {
                self.replace_used_spare(frame, dead_owner.slot_index());
            }
            if frame.lock.get_owner() == Some(dead_owner) {
                drop(frame.lock.try_take_over(process));
            }
        }
    }

    /// If `frame` was switched to the spare page of a slot, gives the slot the frame's old page.
    /// The slot's next write would otherwise overwrite the frame's image.
    fn replace_used_spare(&self, frame: &Frame, slot_index: usize) {
        let spare_page = &self.spare_pages[slot_index];
        let word = spare_page.load(Acquire);
        if word as u32 == frame.load_state().page_index {
            // It fails if recovery and the frame's next writer both get here.
            let _ = spare_page.compare_exchange(word, word >> 32, AcqRel, Acquire);
        }
    }

    fn read_page(&self, page_index: u32, page: &mut Page) {
        self.pages.read_at(page_index as usize * PAGE_SIZE, page);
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
    table: &'a FrameTable,
}

impl<'a> SetRef<'a> {
    /// Yields the frames that have `tag`, of which at most one is valid (rule 5). The caller must
    /// recheck the tag under the frame lock.
    pub(crate) fn iter_tagged_frames(self, tag: Tag) -> impl Iterator<Item = FrameRef<'a>> {
        let (fingerprint, words) = (compute_fingerprint(tag), tag.to_words());
        let candidates = self.header.fingerprints.iter().zip(self.frames).enumerate();
        candidates
            .filter(move |(_, (stored, frame))| {
                stored.load(Acquire) == fingerprint && frame.load_tag_words() == words
            })
            .map(move |(index, _)| FrameRef { set: self, index })
    }

    /// Returns a frame that has `tag`, preferably the valid one.
    pub(crate) fn find_frame(self, tag: Tag) -> Option<FrameRef<'a>> {
        let mut invalid_frame = None;
        for frame in self.iter_tagged_frames(tag) {
            if frame.is_valid() {
                return Some(frame);
            }
            invalid_frame = Some(frame);
        }
        invalid_frame
    }

    /// Returns the frame under the clock hand and advances the hand. Concurrent calls may return
    /// the same frame.
    pub(crate) fn advance_clock(self) -> FrameRef<'a> {
        let index = usize::from(self.header.clock_hand.load(Relaxed));
        self.move_clock_past(index);
        FrameRef { set: self, index }
    }

    fn move_clock_past(self, index: usize) {
        let next_index = (index + 1) % self.frames.len();
        self.header.clock_hand.store(next_index as u8, Relaxed);
    }

    /// Locks an untagged frame, or else the clock's victim. Returns `None` if all frames are locked.
    pub(crate) fn try_lock_victim(self, process: &'a ProcessHandle) -> Option<LockedFrame<'a>> {
        let untagged_frame = (0..self.frames.len())
            .filter(|&index| self.header.fingerprints[index].load(Relaxed) == UNTAGGED)
            .find_map(|index| FrameRef { set: self, index }.try_lock(process));
        untagged_frame.or_else(|| {
            // The last sweep ignores usage counts, which concurrent readers may keep raising.
            let aging_steps = self.frames.len() * usize::from(MAX_USAGE_COUNT);
            let start_index = usize::from(self.header.clock_hand.load(Relaxed));
            (0..aging_steps + self.frames.len()).find_map(|step| {
                let index = (start_index + step) % self.frames.len();
                let frame = FrameRef { set: self, index };
                let usage_count = frame.header().usage_count.load(Relaxed);
                if usage_count > 0 && step < aging_steps {
                    frame.header().usage_count.store(usage_count - 1, Relaxed);
                    return None;
                }
                self.move_clock_past(index);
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
        frame.validate_read(|state| {
            if !state.is_valid || frame.load_tag_words() != tag.to_words() {
                return false;
            }
            self.set.table.read_page(state.page_index, page);
            frame.record_use();
            true
        })
    }

    /// Returns the tag of a valid frame. It may be torn if the frame is being evicted, so the
    /// caller must recheck it under the frame lock.
    pub(crate) fn peek_tag(self) -> Option<Tag> {
        self.is_valid()
            .then(|| Tag::from_words(self.header().load_tag_words()))
    }

    pub(crate) fn is_valid(self) -> bool {
        self.header().load_state().is_valid
    }

    /// Returns whether the page is evicted within two clock sweeps unless it is used again.
    pub(crate) fn is_cold(self) -> bool {
        self.header().usage_count.load(Relaxed) <= 1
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
        self.frame.is_valid()
    }

    pub(crate) fn is_dirty(&self) -> bool {
        self.frame.is_dirty()
    }

    pub(crate) fn is_modified_by_other_process(&self) -> bool {
        self.frame.header().modifier.load(Relaxed) != self.process.id().to_bits()
    }

    pub(crate) fn read_image(&self, page: &mut Page) {
        let page_index = self.frame.header().load_state().page_index;
        self.frame.set.table.read_page(page_index, page);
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
        self.clear();
    }

    /// Like [`Self::discard`], and keeps the lock.
    pub(crate) fn clear(&self) {
        let frame = self.frame.header();
        frame.store_state(FrameState {
            version: frame.allocate_version(),
            page_index: frame.load_state().page_index,
            ..FrameState::default()
        });
        self.fingerprint().store(UNTAGGED, Release);
    }

    /// Gives a clean frame a new tag, without an image. See [`Self::confirm_tag`] for the result.
    pub(crate) fn assign_tag(self, tag: Tag) -> Option<Self> {
        // Untagged meanwhile: a process that is killed here would otherwise leave a torn tag.
        self.clear();
        // A reader that sees any part of the new tag or image must also see the new version.
        fence(Release);
        pagestage_fault::hit("buffer.assign.before_tag");
        let frame = self.frame.header();
        for (stored, word) in frame.tag.iter().zip(tag.to_words()) {
            stored.store(word, Relaxed);
        }
        frame.usage_count.store(0, Relaxed);
        self.fingerprint().store(compute_fingerprint(tag), Release);
        pagestage_fault::hit("buffer.assign.after_tag");
        self.confirm_tag(tag)
    }

    /// Returns the frame if it has `tag` and holds or may receive that page's image (rule 5).
    pub(crate) fn confirm_tag(self, tag: Tag) -> Option<Self> {
        if self.get_tag() != Some(tag) {
            return None;
        }
        if !self.is_valid() {
            // Of two processes that tag different frames, at least one sees the other's.
            fence(SeqCst);
            let FrameRef { set, index } = self.frame;
            if set
                .iter_tagged_frames(tag)
                .any(|other| other.index != index)
            {
                self.discard();
                return None;
            }
            // The load must see the write-back of a frame that the scan found retagged.
            fence(Acquire);
        }
        Some(self)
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
        // The previous writer may have been killed during its switch.
        self.complete_switch();

        let _guard = set.table.spare_page_lock.lock();
        let slot_index = self.process.id().slot_index();
        let spare_page = &set.table.spare_pages[slot_index];
        let spare_index = spare_page.load(Acquire) as u32;
        spare_page.store(
            u64::from(old_state.page_index) << 32 | u64::from(spare_index),
            Release,
        );
        frame.switching_slot.store(slot_index as u16 + 1, Release);
        self.fill_page(spare_index, page, true);
        pagestage_fault::hit("buffer.store.after_switch");
        self.complete_switch();
    }

    fn complete_switch(&self) {
        let frame = self.frame.header();
        if let Some(slot_index) = frame.get_switching_slot() {
            self.frame.set.table.replace_used_spare(frame, slot_index);
            frame.switching_slot.store(0, Release);
        }
    }

    fn fill_page(&self, page_index: u32, page: &Page, is_dirty: bool) {
        let (frame, table) = (self.frame.header(), self.frame.set.table);
        // A slow reader of this page's previous image must see the version change that retired it.
        fence(Release);
        table.pages.write_at(page_index as usize * PAGE_SIZE, page);
        pagestage_fault::hit("buffer.store.before_switch");
        frame.store_state(FrameState {
            version: frame.allocate_version(),
            page_index,
            is_valid: true,
            is_dirty,
        });
        frame.record_use();
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn read_across_a_wraparound_of_the_version_is_rejected() {
        let mut layout = Layout::new();
        let placement = layout.add::<Frame>();
        let (region, _memfd) = Region::create_memfd("frame", layout.size()).unwrap();
        let frame = region.view(placement);
        let store_version = |version| {
            frame.store_state(FrameState {
                version,
                ..FrameState::default()
            })
        };
        for version in [0, 7, VERSIONS_PER_EPOCH - 1, u32::MAX] {
            store_version(version);
            assert!(frame.validate_read(|_| true));
            // Of 2^32 changes, this skips those that only increment the version.
            let is_accepted = frame.validate_read(|_| {
                store_version(version | (VERSIONS_PER_EPOCH - 1));
                store_version(frame.allocate_version());
                store_version(version);
                true
            });
            assert!(!is_accepted, "version {version}");
        }
    }
}
