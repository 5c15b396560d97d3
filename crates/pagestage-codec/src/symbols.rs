//! An entropy coder for bytes with a small or skewed alphabet, which codes 64 bytes at a time.
//!
//! A tier gives codes of 1 to 4 bits to the most frequent bytes. Code 0 is an escape, and the
//! escaped bytes form the input of the next tier.
//!
//! ```text
//! per tier  u8: the width; the 2^width - 1 bytes of codes 1 and up;
//!           per 64 bytes, one bitmap for each bit of the code, shorter for the last bytes
//! u8        0; then the bytes that every tier escaped
//! ```

use fearless_simd::prelude::*;
use fearless_simd::{Level, dispatch, mask8x64, u8x16, u8x64};

use crate::coverage::CHUNK_BYTES;
use crate::input::{Input, append_prefix};

const MAX_TIER_COUNT: usize = 3;
const MAX_WIDTH: u8 = 4;
const MAX_SYMBOL_COUNT: usize = 30;
/// The histogram counts about this many bytes. A byte that it misses is merely escaped.
const SAMPLE_BYTES: usize = 512;

/// The tiers for some bytes.
pub struct SymbolPlan {
    /// In order of descending frequency.
    symbols: [u8; MAX_SYMBOL_COUNT],
    /// Zero ends the tiers.
    widths: [u8; MAX_TIER_COUNT],
    pub estimated_bytes: usize,
}

/// The widths that a plan can have. A search of all combinations gains too little for its time.
const WIDTH_CHOICES: [[u8; MAX_TIER_COUNT]; 13] = [
    [0, 0, 0],
    [1, 0, 0],
    [1, 2, 0],
    [1, 4, 0],
    [2, 2, 0],
    [2, 2, 2],
    [2, 4, 0],
    [3, 0, 0],
    [3, 2, 0],
    [4, 0, 0],
    [4, 1, 0],
    [4, 2, 0],
    [4, 4, 0],
];

/// Returns the size in bits with `widths`. Element N of `escape_counts` is the number of bytes that
/// are none of the N most frequent ones.
fn estimate_bits(widths: [u8; MAX_TIER_COUNT], escape_counts: &[usize]) -> usize {
    let (mut bits, mut rank) = (0, 0);
    for width in widths.into_iter().filter(|width| *width != 0) {
        let symbol_count = (1 << width) - 1;
        // The constant is a charge for the tier's time.
        bits += usize::from(width) * escape_counts[rank] + 8 * symbol_count + 64;
        rank += symbol_count;
    }
    bits + 8 * escape_counts[rank]
}

/// `bytes` has at most a page's length.
pub fn plan_symbols(bytes: &[u8]) -> SymbolPlan {
    // Runs of 8 bytes at an odd distance keep the sample from following the period of the rows.
    let run_step = (bytes.len() / SAMPLE_BYTES) | 1;
    let (mut counts, mut sample_count) = ([[0u16; 256]; 2], 0);
    for run in bytes.as_chunks::<8>().0.iter().step_by(run_step) {
        for (index, &byte) in run.iter().enumerate() {
            counts[index % 2][usize::from(byte)] += 1;
        }
        sample_count += run.len();
    }
    let (mut ranked, mut ranked_count) = ([0u32; 256], 0);
    let min_count = 1 + sample_count as u32 / 400;
    for (byte, (even, odd)) in counts[0].iter().zip(&counts[1]).enumerate() {
        let count = u32::from(even + odd);
        ranked[ranked_count % 256] = count << 8 | byte as u32;
        ranked_count += usize::from(count >= min_count);
    }
    ranked[ranked_count..].fill(0);
    ranked[..ranked_count].sort_unstable_by(|left, right| right.cmp(left));
    let mut remaining_count = sample_count;
    let escape_counts: [usize; MAX_SYMBOL_COUNT + 1] = std::array::from_fn(|rank| {
        let escape_count = (remaining_count * bytes.len()) as u32 / sample_count.max(1) as u32;
        remaining_count -= (ranked[rank] >> 8) as usize;
        escape_count as usize
    });
    let (bits, widths) = (WIDTH_CHOICES.iter())
        .map(|&widths| (estimate_bits(widths, &escape_counts), widths))
        .min_by_key(|(bits, _)| *bits)
        .expect("WIDTH_CHOICES is not empty");
    SymbolPlan {
        symbols: std::array::from_fn(|rank| ranked[rank] as u8),
        widths,
        estimated_bytes: bits / 8,
    }
}

/// Returns a bitmap of the first `length` lanes, which is from 1 to 64.
#[inline(always)]
fn mask_lanes(length: usize) -> u64 {
    u64::MAX >> (CHUNK_BYTES - length)
}

/// Appends `bytes`, and leaves them unspecified.
pub fn encode_symbols(level: Level, plan: &SymbolPlan, bytes: &mut Vec<u8>, output: &mut Vec<u8>) {
    let mut symbols = &plan.symbols[..];
    for &width in plan.widths.iter().take_while(|width| **width != 0) {
        let tier_symbols;
        (tier_symbols, symbols) = symbols.split_at((1 << width) - 1);
        output.push(width);
        output.extend_from_slice(tier_symbols);
        dispatch!(level, simd => encode_tier(simd, width, tier_symbols, bytes, output));
    }
    output.push(0);
    output.extend_from_slice(bytes);
}

/// Replaces `bytes` with those that the tier escapes.
#[inline(always)]
fn encode_tier<S: Simd>(
    simd: S,
    width: u8,
    symbols: &[u8],
    bytes: &mut Vec<u8>,
    output: &mut Vec<u8>,
) {
    let (length, mut escape_count) = (bytes.len(), 0);
    bytes.extend([0; CHUNK_BYTES]);
    for offset in (0..length).step_by(CHUNK_BYTES) {
        let chunk_length = CHUNK_BYTES.min(length - offset);
        let chunk = u8x64::from_slice(simd, &bytes[offset..][..CHUNK_BYTES]);
        let mut codes = u8x64::splat(simd, 0);
        for (code, &symbol) in (1..).zip(symbols) {
            codes = chunk
                .simd_eq(symbol)
                .select(u8x64::splat(simd, code), codes);
        }
        let mut escapes = mask_lanes(chunk_length);
        for bit in 0..width {
            let bitmap = (codes & (1u8 << bit)).simd_ne(0).to_bitmask() & mask_lanes(chunk_length);
            append_prefix(output, &bitmap.to_le_bytes(), chunk_length.div_ceil(8));
            escapes &= !bitmap;
        }
        // The store ends within the current chunk, so it overwrites no unread byte.
        (chunk.compress(mask8x64::from_bitmask(simd, escapes)))
            .store_slice(&mut bytes[escape_count..][..CHUNK_BYTES]);
        escape_count += escapes.count_ones() as usize;
    }
    bytes.truncate(escape_count);
}

#[derive(Default)]
pub struct SymbolDecoder {
    /// The bytes of each tier, and then those that all of them escaped.
    tier_bytes: [Vec<u8>; MAX_TIER_COUNT + 1],
    /// The bitmap of each chunk's escapes, for each tier.
    tier_escapes: [Vec<u64>; MAX_TIER_COUNT],
}

impl SymbolDecoder {
    /// Returns `length` bytes, followed by [`CHUNK_BYTES`] of padding.
    pub fn decode_symbols(
        &mut self,
        level: Level,
        input: &mut Input,
        length: usize,
    ) -> Option<&[u8]> {
        dispatch!(level, simd => self.decode_tiers(simd, input, length))?;
        Some(&self.tier_bytes[0])
    }

    #[inline(always)]
    fn decode_tiers<S: Simd>(
        &mut self,
        simd: S,
        input: &mut Input,
        mut length: usize,
    ) -> Option<()> {
        let mut tier_count = 0;
        while let width @ 1.. = input.read_u8()? {
            (width <= MAX_WIDTH && tier_count < MAX_TIER_COUNT).then_some(())?;
            let mut symbols = [0; 16];
            symbols[1..1 << width].copy_from_slice(input.read_bytes((1 << width) - 1)?);
            let symbols = u8x64::block_splat(u8x16::load_array(simd, symbols));
            let (bytes, escapes) = (
                &mut self.tier_bytes[tier_count],
                &mut self.tier_escapes[tier_count],
            );
            bytes.resize(length + CHUNK_BYTES, 0);
            escapes.clear();
            let mut escape_count = 0;
            for offset in (0..length).step_by(CHUNK_BYTES) {
                let chunk_length = CHUNK_BYTES.min(length - offset);
                let (mut codes, mut chunk_escapes) =
                    (u8x64::splat(simd, 0), mask_lanes(chunk_length));
                for bit in 0..width {
                    let bitmap = u64::from_le_bytes(input.read_padded(chunk_length.div_ceil(8))?);
                    codes = mask8x64::from_bitmask(simd, bitmap).select(codes | 1u8 << bit, codes);
                    chunk_escapes &= !bitmap;
                }
                (symbols.swizzle_dyn_within_blocks(codes))
                    .store_slice(&mut bytes[offset..][..CHUNK_BYTES]);
                escapes.push(chunk_escapes);
                escape_count += chunk_escapes.count_ones() as usize;
            }
            (tier_count, length) = (tier_count + 1, escape_count);
        }
        let bytes = &mut self.tier_bytes[tier_count];
        bytes.clear();
        bytes.extend_from_slice(input.read_bytes(length)?);
        bytes.extend([0; CHUNK_BYTES]);
        for tier in (0..tier_count).rev() {
            let [bytes, escaped_bytes] = self.tier_bytes.get_disjoint_mut([tier, tier + 1]).ok()?;
            let mut offset = 0;
            for (chunk, &escapes) in bytes
                .as_chunks_mut()
                .0
                .iter_mut()
                .zip(&self.tier_escapes[tier])
            {
                *chunk = u8x64::from_slice(simd, &escaped_bytes[offset..][..CHUNK_BYTES])
                    .expand_merge(
                        mask8x64::from_bitmask(simd, escapes),
                        u8x64::load_array_ref(simd, chunk),
                    )
                    .to_array();
                offset += escapes.count_ones() as usize;
            }
        }
        Some(())
    }
}
