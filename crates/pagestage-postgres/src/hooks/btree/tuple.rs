//! An index tuple as a slice of words, which keeps it aligned wherever it is copied.

use pgrx::pg_sys::{self, IndexTuple, IndexTupleData, ItemPointerData};

pub const WORD_SIZE: usize = size_of::<u64>();
/// `INDEX_ALT_TID_MASK`. A tuple from the table has no such flag, so a bucket uses it for dead rows.
const ALTERNATIVE_TID_FLAG: u16 = pg_sys::INDEX_AM_RESERVED_BIT as u16;
/// `BT_IS_POSTING`, in the offset number of a tuple with the flag above.
const POSTING_FLAG: u16 = 0x2000;
/// `BT_OFFSET_MASK`, in the same field.
const TID_COUNT_MASK: u16 = 0x0fff;

const _: () = assert!(size_of::<IndexTupleData>() == WORD_SIZE && pg_sys::MAXIMUM_ALIGNOF == 8);

/// Has exactly the size that its header states.
#[derive(Clone, Copy)]
pub struct Tuple<'a>(&'a [u64]);

impl<'a> Tuple<'a> {
    /// Returns the tuple at the start of `words`, unless it is incomplete.
    pub fn parse_first(words: &'a [u64]) -> Option<Self> {
        let length = count_words(decode_header(*words.first()?));
        assert!(length > 0, "a tuple has no size");
        words.get(..length).map(Self)
    }

    /// # Safety
    ///
    /// `tuple` must be aligned and padded, as the server allocates tuples, and valid for `'a`.
    pub unsafe fn from_pointer(tuple: IndexTuple) -> Self {
        // SAFETY: the caller's guarantee.
        unsafe {
            Self(std::slice::from_raw_parts(
                tuple.cast(),
                count_words(*tuple),
            ))
        }
    }

    /// The server's functions do not modify the tuple.
    pub fn as_pointer(self) -> IndexTuple {
        self.0.as_ptr().cast_mut().cast()
    }

    pub fn as_words(self) -> &'a [u64] {
        self.0
    }

    pub fn get_size(self) -> usize {
        size_of_val(self.0)
    }

    pub fn get_tid(self) -> ItemPointerData {
        decode_header(self.0[0]).t_tid
    }

    /// Returns the block and the offset number.
    pub fn get_address(self) -> (u32, u16) {
        pgrx::itemptr::item_pointer_get_both(self.get_tid())
    }

    /// Returns the greatest address of a leaf tuple, which may have a posting list.
    pub fn get_last_address(self) -> (u32, u16) {
        let (list_offset, flags) = self.get_address();
        if !self.has_alternative_tid() {
            return (list_offset, flags);
        }
        let tids: &[u16] = bytemuck::cast_slice(&self.0[list_offset as usize / WORD_SIZE..]);
        let [high, low, offset] = tids.as_chunks().0[usize::from(flags & TID_COUNT_MASK) - 1];
        (u32::from(high) << 16 | u32::from(low), offset)
    }

    pub fn has_null(self, column: usize) -> bool {
        let has_bitmap = decode_header(self.0[0]).t_info & pg_sys::INDEX_NULL_MASK as u16 != 0;
        has_bitmap && bytemuck::bytes_of(&self.0[1])[column / 8] & 1 << (column % 8) == 0
    }

    fn has_alternative_tid(self) -> bool {
        decode_header(self.0[0]).t_info & ALTERNATIVE_TID_FLAG != 0
    }

    /// Applies only to a tuple in a bucket.
    pub fn is_dead(self) -> bool {
        self.has_alternative_tid()
    }

    pub fn is_pivot(self) -> bool {
        self.has_alternative_tid() && self.get_address().1 & POSTING_FLAG == 0
    }

    /// Returns the bytes of the posting list, which a high key omits.
    pub fn get_posting_size(self) -> usize {
        match self.has_alternative_tid() && !self.is_pivot() {
            true => self.get_size() - self.get_address().0 as usize,
            false => 0,
        }
    }

    /// Replaces the contents of `words`.
    pub fn copy_to(self, words: &mut Vec<u64>) {
        words.clear();
        words.extend_from_slice(self.0);
    }
}

/// Returns the tuple at the start of `words`, which must be complete.
pub fn get_first(words: &[u64]) -> Tuple<'_> {
    Tuple::parse_first(words).expect("the words begin with a whole tuple")
}

pub fn iterate_tuples(mut words: &[u64]) -> impl Iterator<Item = Tuple<'_>> {
    std::iter::from_fn(move || {
        let tuple = (!words.is_empty()).then(|| get_first(words))?;
        words = &words[tuple.0.len()..];
        Some(tuple)
    })
}

/// Returns a pivot without columns, which is less than every key.
pub fn create_minus_infinity(child_block: u32) -> u64 {
    let header = IndexTupleData {
        t_info: WORD_SIZE as u16 | ALTERNATIVE_TID_FLAG,
        ..Default::default()
    };
    replace_block(encode_header(header), child_block)
}

/// Returns the header of a pivot with the downlink `block`.
pub fn replace_block(header: u64, block: u32) -> u64 {
    let mut header = decode_header(header);
    let offset = header.t_tid.ip_posid;
    pgrx::itemptr::item_pointer_set_all(&mut header.t_tid, block, offset);
    encode_header(header)
}

/// # Safety
///
/// `tuple` must be writable.
pub unsafe fn mark_dead(tuple: IndexTuple) {
    // SAFETY: the caller's guarantee.
    unsafe { (*tuple).t_info |= ALTERNATIVE_TID_FLAG };
}

fn count_words(header: IndexTupleData) -> usize {
    usize::from(header.t_info & pg_sys::INDEX_SIZE_MASK as u16).div_ceil(WORD_SIZE)
}

fn decode_header(word: u64) -> IndexTupleData {
    // SAFETY: the header consists of four 16-bit integers.
    unsafe { std::mem::transmute(word) }
}

fn encode_header(header: IndexTupleData) -> u64 {
    // SAFETY: the header has no padding.
    unsafe { std::mem::transmute(header) }
}
