//! Reads of an erasure-coded extent whose holder does not answer.

use std::ops::Range;

use pagestage_proto::extent_format::{EXTENT_ALIGNMENT, ExtentFormatError, ExtentIndex};
use pagestage_proto::stripe::{DATA_SHARD_COUNT, decode_data};
use pagestage_proto::{
    ExtentDescriptor, PAGE_SIZE, PageImage, PageRange, Request, Response, StoreError,
};

use crate::{ClientError, StoreClient};

/// The code works on blocks of this size.
const CODE_BLOCK_BYTES: usize = 64;

impl StoreClient {
    /// Decodes the extent's length table, and then the frames of `range`.
    pub(crate) fn reconstruct_pages(
        &mut self,
        extent: &ExtentDescriptor,
        shard_index: usize,
        range: PageRange,
    ) -> Result<Vec<PageImage>, ClientError> {
        let to_corruption = |error: ExtentFormatError| StoreError::Corrupt {
            detail: error.to_string(),
        };
        let table = self.reconstruct_bytes(extent, shard_index, 0..EXTENT_ALIGNMENT)?;
        let index = ExtentIndex::parse(&table).map_err(to_corruption)?;
        let frames = index
            .locate_blocks(range.first_block, range.block_count)
            .ok_or(ClientError::UnexpectedResponse)?;
        let bytes = self.reconstruct_bytes(extent, shard_index, frames.bytes.clone())?;
        let mut pages = vec![0; range.block_count as usize * PAGE_SIZE];
        let hashes = frames
            .decode_pages(&bytes, &mut pages)
            .map_err(to_corruption)?;
        let to_image = |(page, hash): (&[u8], _)| PageImage {
            hash,
            data: page.to_vec().into(),
        };
        Ok(pages.chunks(PAGE_SIZE).zip(hashes).map(to_image).collect())
    }

    fn reconstruct_bytes(
        &mut self,
        extent: &ExtentDescriptor,
        shard_index: usize,
        bytes: Range<usize>,
    ) -> Result<Vec<u8>, ClientError> {
        let offset = bytes.start - bytes.start % CODE_BLOCK_BYTES;
        let create_request = |index| Request::ReadShard {
            extent: extent.id.with_shard_index(index),
            offset: offset as u32,
            byte_count: (bytes.end.next_multiple_of(CODE_BLOCK_BYTES) - offset) as u32,
        };
        let mut sources = Vec::from_iter(extent.holders.iter().copied().enumerate());
        sources.sort_by_cached_key(|(index, node)| {
            (*index == shard_index, self.pool.is_suspect(*node))
        });
        for (index, node) in sources.iter().take(DATA_SHARD_COUNT) {
            self.pool.start_prefetch(&[*node], create_request(*index));
        }
        let mut shards = Vec::new();
        let mut last_error = ClientError::UnexpectedResponse;
        for (index, node) in sources {
            match self.send_to_nodes(&[node], &create_request(index)) {
                Ok(Response::ShardBytes(shard)) => shards.push((index, shard.to_vec())),
                Ok(_) => {}
                Err(error) => last_error = error,
            }
            if shards.len() == DATA_SHARD_COUNT {
                let data = decode_data(shards)?;
                let decoded = data
                    .get(shard_index)
                    .and_then(|shard| shard.get(bytes.start - offset..bytes.end - offset));
                return decoded
                    .map(<[u8]>::to_vec)
                    .ok_or(ClientError::UnexpectedResponse);
            }
        }
        Err(last_error)
    }
}
