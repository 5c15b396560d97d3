//! Collects entries by bucket, and spills each bucket in chunks.

use std::ops::Range;

use crate::spill::FileEnd;
use crate::{Chain, Entry, Host, Partitioner};

/// Its methods take the same `memory`, of which each bucket uses `chunk_length` elements.
pub(crate) struct Distributor {
    partitioner: Partitioner,
    /// Includes the link.
    chunk_length: usize,
    buffered_counts: Vec<usize>,
    chains: Vec<Chain>,
}

impl Distributor {
    pub fn new(partitioner: Partitioner, chunk_length: usize) -> Self {
        assert!(chunk_length >= 2, "a chunk has no room for an entry");
        let bucket_count = partitioner.get_bucket_count();
        Self {
            partitioner,
            chunk_length,
            buffered_counts: vec![0; bucket_count],
            chains: vec![Chain::default(); bucket_count],
        }
    }

    pub fn add_entries(
        &mut self,
        host: &mut impl Host,
        memory: &mut [Entry],
        file_end: &mut FileEnd,
        entries: &[Entry],
    ) {
        self.partitioner.classify_entries(entries, |entry, bucket| {
            let (start, count) = (
                bucket * self.chunk_length,
                &mut self.buffered_counts[bucket],
            );
            memory[start + *count] = *entry;
            *count += 1;
            if *count + 1 == self.chunk_length {
                let chunk = &mut memory[start..][..self.chunk_length];
                file_end.append_chunk(host, &mut self.chains[bucket], chunk);
                *count = 0;
            }
        });
    }

    /// Returns the chain of each bucket.
    pub fn spill_all(
        &mut self,
        host: &mut impl Host,
        memory: &mut [Entry],
        file_end: &mut FileEnd,
    ) -> Vec<Chain> {
        for (bucket, chain) in self.chains.iter_mut().enumerate() {
            let chunk = &mut memory[bucket * self.chunk_length..][..=self.buffered_counts[bucket]];
            file_end.append_chunk(host, chain, chunk);
        }
        std::mem::take(&mut self.chains)
    }

    /// Returns the range of `memory` that has all entries, if there is one.
    pub fn find_resident_range(&self) -> Option<Range<usize>> {
        matches!(self.chains[..], [chain] if chain.is_empty()).then(|| 0..self.buffered_counts[0])
    }
}
