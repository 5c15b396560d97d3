//! Bit-packing of 32 integers, with exceptions for those that are wider than the others.
//!
//! ```text
//! u8              the width, from 0 to 32; plus 128 if there are exceptions
//! low bits        of each integer, padded to a byte
//! u8, u32         with exceptions: the width of their high bits, and their positions as a bitmap
//! high bits       of each exception, padded to a byte
//! ```

use bitpacking::{BitPacker, BitPacker1x};
use fearless_simd::prelude::*;
use fearless_simd::u32x16;

use crate::input::{Input, append_prefix};

pub const BLOCK_LENGTH: usize = 32;
const HAS_EXCEPTIONS: u8 = 128;
/// The bitmap, the second width, and a charge for the time that exceptions take to decode.
const EXCEPTION_OVERHEAD_BITS: u32 = 32 + 8 + 16;
/// The narrower widths that are tried, as their distances from that of the largest integer.
const WIDTH_REDUCTIONS: [u32; 6] = [3, 5, 8, 12, 18, 32];

pub type Block = [u32; BLOCK_LENGTH];

#[inline(always)]
pub fn load_block<S: Simd>(simd: S, block: &Block) -> [u32x16<S>; 2] {
    let (first, second) = block.split_at(BLOCK_LENGTH / 2);
    [
        u32x16::from_slice(simd, first),
        u32x16::from_slice(simd, second),
    ]
}

#[inline(always)]
fn write_bits(block: &Block, count: usize, width: u32, output: &mut Vec<u8>) {
    let mut bytes = [0; 4 * BLOCK_LENGTH];
    BitPacker1x.compress(block, &mut bytes, width as u8);
    append_prefix(output, &bytes, (count * width as usize).div_ceil(8));
}

#[inline(always)]
fn read_bits(input: &mut Input, count: usize, width: u8, block: &mut Block) -> Option<()> {
    (width <= 32).then_some(())?;
    let length = (count * usize::from(width)).div_ceil(8);
    if width == 0 {
        *block = [0; BLOCK_LENGTH];
    } else if let Some(bytes) = input.peek_bytes(4 * usize::from(width)) {
        BitPacker1x.decompress(bytes, block, width);
        input.read_bytes(length)?;
    } else {
        let bytes: [u8; 4 * BLOCK_LENGTH] = input.read_padded(length)?;
        BitPacker1x.decompress(&bytes, block, width);
    }
    Some(())
}

/// Returns the bitmap of the integers that need more than `width` bits, which is below 32.
#[inline(always)]
fn find_exceptions<S: Simd>([first, second]: [u32x16<S>; 2], width: u32) -> u32 {
    let limit = 1u32 << width;
    (first.simd_ge(limit).to_bitmask() | second.simd_ge(limit).to_bitmask() << 16) as u32
}

/// Appends the first `count` integers of `block`. The others must be zero.
#[inline(always)]
pub fn pack_block<S: Simd>(simd: S, block: &Block, count: usize, output: &mut Vec<u8>) {
    let vectors = load_block(simd, block);
    let max_width = 32 - vectors[0].max(vectors[1]).reduce_max().leading_zeros();
    if max_width == 0 {
        return output.push(0);
    }
    // The size in bits, the width and the exceptions, in one integer whose minimum needs no branch.
    let mut best = u64::from(count as u32 * max_width) << 40 | u64::from(max_width) << 32;
    for reduction in WIDTH_REDUCTIONS {
        let width = max_width.saturating_sub(reduction);
        let exceptions = find_exceptions(vectors, width);
        let high_bits = exceptions.count_ones() * (max_width - width);
        let size = count as u32 * width + high_bits + EXCEPTION_OVERHEAD_BITS;
        best = best.min(u64::from(size) << 40 | u64::from(width) << 32 | u64::from(exceptions));
    }
    let (width, exceptions) = (u32::from((best >> 32) as u8), best as u32);
    if exceptions == 0 {
        output.push(width as u8);
        return write_bits(block, count, width, output);
    }
    output.push(width as u8 | HAS_EXCEPTIONS);
    let mut part = *block;
    part.iter_mut().for_each(|value| *value &= (1 << width) - 1);
    if width > 0 {
        write_bits(&part, count, width, output);
    }
    output.push((max_width - width) as u8);
    output.extend_from_slice(&exceptions.to_le_bytes());
    part = [0; BLOCK_LENGTH];
    for (high_bits, position) in part.iter_mut().zip(iterate_set_bits(exceptions)) {
        *high_bits = block[position] >> width;
    }
    write_bits(
        &part,
        exceptions.count_ones() as usize,
        max_width - width,
        output,
    );
}

/// Reads `count` integers into `block`, and leaves the others unspecified.
#[inline(always)]
pub fn unpack_block(input: &mut Input, count: usize, block: &mut Block) -> Option<()> {
    let header = input.read_u8()?;
    let width = header & !HAS_EXCEPTIONS;
    read_bits(input, count, width, block)?;
    if header & HAS_EXCEPTIONS != 0 {
        let (high_width, exceptions) = (input.read_u8()?, input.read_integer(4)?);
        let mut part = [0; BLOCK_LENGTH];
        read_bits(
            input,
            exceptions.count_ones() as usize,
            high_width,
            &mut part,
        )?;
        for (high_bits, position) in part.iter().zip(iterate_set_bits(exceptions)) {
            block[position] |= high_bits.wrapping_shl(width.into());
        }
    }
    Some(())
}

#[inline(always)]
fn iterate_set_bits(mut bits: u32) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let position = (bits != 0).then(|| bits.trailing_zeros() as usize % BLOCK_LENGTH)?;
        bits &= bits - 1;
        Some(position)
    })
}
