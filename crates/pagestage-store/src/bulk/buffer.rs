//! Reusable extent buffers for direct I/O.

use std::io;
use std::ops::{Deref, DerefMut};
use std::sync::Arc;
use std::time::{Duration, Instant};

use memmap2::{Advice, MmapMut};
use pagestage_proto::extent_format::MAX_EXTENT_BYTES;
use parking_lot::Mutex;

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// A buffer that has not been used for this long is freed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(4);

/// An aligned buffer of [`MAX_EXTENT_BYTES`].
pub(super) struct ExtentBuffer {
    mapping: MmapMut,
    offset: usize,
}

impl ExtentBuffer {
    pub fn allocate() -> io::Result<Self> {
        let mapping = MmapMut::map_anon(MAX_EXTENT_BYTES + HUGE_PAGE_BYTES)?;
        let offset = mapping.as_ptr().align_offset(HUGE_PAGE_BYTES);
        // A huge page is one segment of a disk request instead of 512, which doubles the direct
        // write rate (journal/extent-storage.md). A kernel without huge pages refuses the hint.
        let huge_bytes = MAX_EXTENT_BYTES - MAX_EXTENT_BYTES % HUGE_PAGE_BYTES;
        let _ = mapping.advise_range(Advice::HugePage, offset, huge_bytes);
        Ok(Self { mapping, offset })
    }
}

impl Deref for ExtentBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.mapping[self.offset..][..MAX_EXTENT_BYTES]
    }
}

impl DerefMut for ExtentBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.mapping[self.offset..][..MAX_EXTENT_BYTES]
    }
}

/// Aligned bytes that return to their pool when dropped.
pub(super) struct PooledBuffer {
    /// `None` only during the drop.
    buffer: Option<ExtentBuffer>,
    byte_count: usize,
    pool: BufferPool,
}

impl Deref for PooledBuffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.buffer.as_deref().unwrap_or_default()[..self.byte_count]
    }
}

impl DerefMut for PooledBuffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.buffer.as_deref_mut().unwrap_or_default()[..self.byte_count]
    }
}

impl Drop for PooledBuffer {
    fn drop(&mut self) {
        let idle_buffer = self.buffer.take().map(|buffer| (buffer, Instant::now()));
        self.pool.0.lock().extend(idle_buffer);
    }
}

/// Idle buffers with the time of their last use. Credits and the limit on retained extents bound
/// how many buffers exist.
#[derive(Default, Clone)]
pub(super) struct BufferPool(Arc<Mutex<Vec<(ExtentBuffer, Instant)>>>);

impl BufferPool {
    /// Returns `byte_count` bytes of unspecified content.
    pub fn take_buffer(&self, byte_count: u32) -> io::Result<PooledBuffer> {
        let idle_buffer = self.0.lock().pop();
        Ok(PooledBuffer {
            buffer: Some(idle_buffer.map_or_else(ExtentBuffer::allocate, |idle| Ok(idle.0))?),
            byte_count: byte_count as usize,
            pool: self.clone(),
        })
    }

    pub fn free_idle_buffers(&self) {
        (self.0.lock()).retain(|(_, last_use)| last_use.elapsed() < IDLE_TIMEOUT);
    }
}
