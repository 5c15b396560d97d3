//! Reusable extent buffers for direct I/O.

use std::io;
use std::ops::{Deref, DerefMut};
use std::time::{Duration, Instant};

use memmap2::{Advice, MmapMut};
use pagestage_proto::extent_format::MAX_EXTENT_BYTES;
use parking_lot::Mutex;

const HUGE_PAGE_BYTES: usize = 2 << 20;

/// A buffer that has not been used for this long is freed.
const IDLE_TIMEOUT: Duration = Duration::from_secs(60);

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

/// Idle buffers with the time of their last use. Credits bound how many buffers exist.
#[derive(Default)]
pub(super) struct BufferPool(Mutex<Vec<(ExtentBuffer, Instant)>>);

impl BufferPool {
    /// Runs `operation` on `byte_count` aligned bytes of unspecified content.
    pub fn with_buffer<T, E: From<io::Error>>(
        &self,
        byte_count: u32,
        operation: impl FnOnce(&mut [u8]) -> Result<T, E>,
    ) -> Result<T, E> {
        let idle_buffer = self.0.lock().pop();
        let mut buffer = idle_buffer.map_or_else(ExtentBuffer::allocate, |idle| Ok(idle.0))?;
        let result = operation(&mut buffer[..byte_count as usize]);
        self.0.lock().push((buffer, Instant::now()));
        result
    }

    pub fn free_idle_buffers(&self) {
        (self.0.lock()).retain(|(_, last_use)| last_use.elapsed() < IDLE_TIMEOUT);
    }
}
