//! The receive buffer of a connection, and the memory limit that a server's buffers share.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::TransportError;

/// Capacity that is not charged to the budget. It holds a response with one page.
const BASE_BYTES: usize = 16 << 10;

/// Bytes that the receive buffers of a server may still allocate.
pub(crate) type BufferBudget = Arc<AtomicUsize>;

/// Grows only as data arrives, so a frame header alone cannot make it allocate.
#[derive(Debug)]
pub(crate) struct InputBuffer {
    storage: Vec<u8>,
    start: usize,
    end: usize,
    budget: Option<BufferBudget>,
}

impl InputBuffer {
    pub(crate) fn new(budget: Option<BufferBudget>) -> Self {
        Self {
            storage: Vec::new(),
            start: 0,
            end: 0,
            budget,
        }
    }

    pub(crate) fn as_slice(&self) -> &[u8] {
        &self.storage[self.start..self.end]
    }

    pub(crate) fn consume_bytes(&mut self, byte_count: usize) {
        self.start += byte_count;
        if self.start == self.end {
            (self.start, self.end) = (0, 0);
        }
    }

    /// Appends what `read` stores in the free space, and returns its length.
    pub(crate) fn fill_with(
        &mut self,
        read: impl FnOnce(&mut [u8]) -> Result<usize, TransportError>,
    ) -> Result<usize, TransportError> {
        if self.end == self.storage.len() {
            self.make_space()?;
        }
        let byte_count = read(&mut self.storage[self.end..])?;
        self.end += byte_count;
        Ok(byte_count)
    }

    /// Frees the storage unless it holds data.
    pub(crate) fn release_storage(&mut self) {
        if self.end == 0 {
            *self = Self::new(self.budget.clone());
        }
    }

    fn make_space(&mut self) -> Result<(), TransportError> {
        if self.storage.is_empty() {
            self.storage = vec![0; BASE_BYTES];
            return Ok(());
        }
        if self.start > 0 {
            self.storage.copy_within(self.start..self.end, 0);
            (self.start, self.end) = (0, self.end - self.start);
            return Ok(());
        }
        let added_bytes = self.storage.len();
        if let Some(budget) = &self.budget {
            budget
                .fetch_update(Relaxed, Relaxed, |available| {
                    available.checked_sub(added_bytes)
                })
                .map_err(|_| TransportError::BuffersExhausted)?;
        }
        self.storage.resize(2 * added_bytes, 0);
        Ok(())
    }
}

impl Drop for InputBuffer {
    fn drop(&mut self) {
        if let Some(budget) = &self.budget {
            budget.fetch_add(self.storage.len().saturating_sub(BASE_BYTES), Relaxed);
        }
    }
}
