//! Reed-Solomon 4+2 coding of extents (journal/replication-scheme.md).
//!
//! A stripe is four consecutive extents, each stored once, and two parity shards. Parity is stored
//! as the uncompressed pages of an extent, so storage, recovery and scrubbing treat all six alike.
//! The manifest lists the four data shards, each with the holders of all six in shard order.

use crate::extent_format::{ExtentEncoder, ExtentIndex};
use crate::{ExtentDescriptor, ExtentId, Fork, PAGE_SIZE, StoreError, StoreNodeId, hash_page};

pub const DATA_SHARD_COUNT: usize = 4;
pub const PARITY_SHARD_COUNT: usize = 2;
pub const SHARD_COUNT: usize = DATA_SHARD_COUNT + PARITY_SHARD_COUNT;

/// A shard's sequence number is `STRIPE_FLAG | stripe << SHARD_BITS | shard index`.
const STRIPE_FLAG: u32 = 1 << 31;
const SHARD_BITS: u32 = 3;
const SHARD_MASK: u32 = (1 << SHARD_BITS) - 1;

impl ExtentId {
    /// Returns the first shard of the stripe that replaces this extent.
    pub fn to_stripe(self) -> Self {
        let sequence = STRIPE_FLAG | self.sequence << SHARD_BITS;
        Self { sequence, ..self }
    }

    /// Returns `None` for a replicated extent.
    pub fn get_shard_index(self) -> Option<usize> {
        (self.sequence & STRIPE_FLAG != 0).then_some((self.sequence & SHARD_MASK) as usize)
    }

    /// Returns another shard of the same stripe.
    pub fn with_shard_index(self, index: usize) -> Self {
        let sequence = self.sequence & !SHARD_MASK | index as u32;
        Self { sequence, ..self }
    }

    pub fn is_parity(self) -> bool {
        self.get_shard_index() >= Some(DATA_SHARD_COUNT)
    }
}

impl ExtentDescriptor {
    /// Returns the holders that can serve the extent's pages without decoding.
    pub fn get_page_holders(&self) -> &[StoreNodeId] {
        (self.id.get_shard_index())
            .and_then(|index| self.holders.get(index..=index))
            .unwrap_or(&self.holders)
    }
}

/// Computes parity in buffers that it reuses.
pub struct ParityEncoder {
    encoder: reed_solomon_simd::ReedSolomonEncoder,
    padded_shard: Vec<u8>,
    outputs: [ExtentEncoder; PARITY_SHARD_COUNT],
}

impl Default for ParityEncoder {
    fn default() -> Self {
        Self {
            encoder: reed_solomon_simd::ReedSolomonEncoder::new(
                DATA_SHARD_COUNT,
                PARITY_SHARD_COUNT,
                PAGE_SIZE,
            )
            .expect("the shard counts are supported"),
            padded_shard: Vec::new(),
            outputs: std::array::from_fn(|_| ExtentEncoder::new(crate::extent_format::Codec::None)),
        }
    }
}

impl ParityEncoder {
    /// Returns the parity extents of `stripe`, whose four data extents are `shards`.
    pub fn encode_parity(
        &mut self,
        stripe: ExtentId,
        shards: &[&[u8]],
        mut after_step: impl FnMut(),
    ) -> Vec<&[u8]> {
        const VALID: &str = "there are four shards of the same even size";
        let longest_bytes = shards.iter().map(|shard| shard.len()).max().unwrap_or(0);
        let shard_bytes = longest_bytes.next_multiple_of(PAGE_SIZE);
        self.encoder
            .reset(DATA_SHARD_COUNT, PARITY_SHARD_COUNT, shard_bytes)
            .expect(VALID);
        for shard in shards {
            (*shard).clone_into(&mut self.padded_shard);
            self.padded_shard.resize(shard_bytes, 0);
            self.encoder
                .add_original_shard(&self.padded_shard)
                .expect(VALID);
            after_step();
        }
        let result = self.encoder.encode().expect(VALID);
        let outputs = (DATA_SHARD_COUNT..).zip(&mut self.outputs);
        Vec::from_iter(
            outputs
                .zip(result.recovery_iter())
                .map(|((index, output), parity)| {
                    let blocks = 0..(shard_bytes / PAGE_SIZE) as u32;
                    let mut writer =
                        output.begin_extent(stripe.with_shard_index(index), Fork::MAIN, blocks);
                    for page in parity.chunks(PAGE_SIZE) {
                        writer.push_page(page, hash_page(page));
                        after_step();
                    }
                    writer.finish().1
                }),
        )
    }
}

fn to_corruption(error: impl ToString) -> StoreError {
    StoreError::Corrupt {
        detail: error.to_string(),
    }
}

/// Returns a byte range of all data shards, given that range of any four shards with their indexes.
/// The range must be aligned to 64 bytes.
pub fn decode_data(mut shards: Vec<(usize, Vec<u8>)>) -> Result<Vec<Vec<u8>>, StoreError> {
    let parity = Vec::from_iter(shards.extract_if(.., |(index, _)| *index >= DATA_SHARD_COUNT));
    let restored = reed_solomon_simd::decode(
        DATA_SHARD_COUNT,
        PARITY_SHARD_COUNT,
        shards.iter().map(|(index, shard)| (*index, shard)),
        parity
            .iter()
            .map(|(index, shard)| (index - DATA_SHARD_COUNT, shard)),
    );
    shards.extend(restored.map_err(to_corruption)?);
    shards.sort_by_key(|(index, _)| *index);
    Ok(shards.into_iter().map(|(_, shard)| shard).collect())
}

/// Returns the extent `id`, given four other extents of its stripe as they are stored.
pub fn rebuild_shard(id: ExtentId, extents: Vec<Vec<u8>>) -> Result<Vec<u8>, StoreError> {
    let mut shards = Vec::new();
    for mut extent in extents {
        let index = ExtentIndex::validate(&extent, false).map_err(to_corruption)?;
        let header = index.header;
        if let Some(range) = index
            .locate_blocks(header.first_block, header.block_count)
            .filter(|_| header.id.is_parity())
        {
            let mut pages = vec![0; header.block_count as usize * PAGE_SIZE];
            range
                .decode_pages(&extent[range.bytes.clone()], &mut pages)
                .map_err(to_corruption)?;
            extent = pages;
        }
        shards.push((header.id.get_shard_index().unwrap_or(0), extent));
    }
    let longest_bytes = shards
        .iter()
        .map(|(_, shard)| shard.len())
        .max()
        .unwrap_or(0);
    for (_, shard) in &mut shards {
        shard.resize(longest_bytes.next_multiple_of(PAGE_SIZE), 0);
    }
    let mut data = decode_data(shards)?;
    for shard in &mut data {
        shard.truncate(
            ExtentIndex::parse(shard)
                .map_err(to_corruption)?
                .header
                .stored_bytes as usize,
        );
    }
    let mut encoder = ParityEncoder::default();
    let mut stripe = Vec::from_iter(data.iter().map(Vec::as_slice));
    if id.is_parity() {
        stripe.extend(encoder.encode_parity(id, &stripe, || {}));
    }
    let shard = id.get_shard_index().and_then(|index| stripe.get(index));
    shard
        .map(|shard| shard.to_vec())
        .ok_or(StoreError::ExtentNotFound(id))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::extent_format::Codec;

    #[test]
    fn any_two_lost_shards_are_rebuilt() {
        let stripe = ExtentId {
            build: "0-1-1".parse().unwrap(),
            sequence: 7,
        }
        .to_stripe();
        let mut shards = Vec::from_iter((0..DATA_SHARD_COUNT).map(|index| {
            let mut encoder = ExtentEncoder::new(Codec::None);
            let mut writer = encoder.begin_extent(
                stripe.with_shard_index(index),
                Fork::MAIN,
                0..index as u32 + 1,
            );
            let page = [index as u8 + 1; PAGE_SIZE];
            (0..=index).for_each(|_| writer.push_page(&page, hash_page(&page)));
            writer.finish().1.to_vec()
        }));
        let mut encoder = ParityEncoder::default();
        let parity = encoder.encode_parity(
            stripe,
            &Vec::from_iter(shards.iter().map(Vec::as_slice)),
            || {},
        );
        shards.extend(parity.into_iter().map(<[u8]>::to_vec));
        for lost_index in 0..SHARD_COUNT {
            for other_index in 0..SHARD_COUNT - 1 {
                let mut remaining = shards.clone();
                let expected = remaining.remove(lost_index);
                remaining.remove(other_index);
                assert!(
                    rebuild_shard(stripe.with_shard_index(lost_index), remaining) == Ok(expected)
                );
            }
        }
    }
}
