//! A cursor over untrusted bytes. Each read returns `None` if too few bytes remain.

pub struct Input<'a>(&'a [u8]);

impl<'a> Input<'a> {
    pub fn new(bytes: &'a [u8]) -> Self {
        Self(bytes)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    #[inline]
    pub fn read_bytes(&mut self, length: usize) -> Option<&'a [u8]> {
        self.0.split_off(..length)
    }

    #[inline]
    pub fn peek_bytes(&self, length: usize) -> Option<&'a [u8]> {
        self.0.get(..length)
    }

    pub fn read_to_end(&mut self) -> &'a [u8] {
        std::mem::take(&mut self.0)
    }

    #[inline]
    pub fn read_u8(&mut self) -> Option<u8> {
        self.0.split_off_first().copied()
    }

    /// Consumes `length` bytes, at most `N`, and returns them followed by unspecified bytes.
    /// A copy of fixed size is faster than one of `length` bytes.
    #[inline(always)]
    pub fn read_padded<const N: usize>(&mut self, length: usize) -> Option<[u8; N]> {
        let padded = self.0.first_chunk().copied().unwrap_or_else(|| {
            let mut padded = [0; N];
            padded[..self.0.len()].copy_from_slice(self.0);
            padded
        });
        self.read_bytes(length).map(|_| padded)
    }

    /// Reads an integer of `length` bytes, at most 4.
    #[inline(always)]
    pub fn read_integer(&mut self, length: usize) -> Option<u32> {
        let mask = (1u64 << (8 * length)) - 1;
        Some(u32::from_le_bytes(self.read_padded(length)?) & mask as u32)
    }
}

/// Appends the first `length` of `bytes`, with a copy of fixed size.
#[inline(always)]
pub fn append_prefix<const N: usize>(output: &mut Vec<u8>, bytes: &[u8; N], length: usize) {
    let end = output.len() + length;
    output.extend_from_slice(bytes);
    output.truncate(end);
}
