//! One participant's work: distribution, leaf pages and upper levels.

use bytemuck::Zeroable;

use crate::distributor::Distributor;
use crate::spill::{ChainReader, FileEnd};
use crate::split::split_into_pages;
use crate::{Chain, Entry, FileKind, Host, Limits, PageKind, Partitioner, plan_tasks};

const SAMPLE_LENGTH_PER_BUCKET: u64 = 64;

pub struct Builder {
    limits: Limits,
    memory: Vec<Entry>,
    distributor: Distributor,
    buckets_end: FileEnd,
    level: LevelWriter,
}

/// Writes pages of one level, and collects their downlinks.
struct LevelWriter {
    pending_downlinks: Vec<Entry>,
    spilled_downlinks: Chain,
    downlinks_end: FileEnd,
}

impl Builder {
    /// Returns `None` if the memory of `limits` cannot be allocated. Only pages that are used
    /// become resident.
    pub fn new(limits: Limits, participant: u32, partitioner: Partitioner) -> Option<Self> {
        let chunk_length = match partitioner.get_bucket_count() {
            1 => limits.get_memory_length(),
            bucket_count => limits.get_chunk_length(bucket_count),
        };
        Some(Self {
            limits,
            memory: bytemuck::try_zeroed_vec(limits.get_memory_length()).ok()?,
            distributor: Distributor::new(partitioner, chunk_length),
            buckets_end: FileEnd::new(participant, FileKind::Buckets),
            level: LevelWriter {
                pending_downlinks: Vec::new(),
                spilled_downlinks: Chain::default(),
                downlinks_end: FileEnd::new(participant, FileKind::Downlinks),
            },
        })
    }

    pub fn add_entries(&mut self, host: &mut impl Host, entries: &[Entry]) {
        (self.distributor).add_entries(host, &mut self.memory, &mut self.buckets_end, entries);
    }

    /// Ends the input, and returns the chain of each bucket, for [`plan_tasks`].
    pub fn spill_buckets(&mut self, host: &mut impl Host) -> Vec<Chain> {
        (self.distributor).spill_all(host, &mut self.memory, &mut self.buckets_end)
    }

    /// Ends the input of the only participant, and writes the whole tree. Entries that fit into
    /// memory and one bucket need no temporary file.
    pub fn build_alone(&mut self, host: &mut impl Host) {
        if let Some(range) = self.distributor.find_resident_range() {
            let entries = &mut self.memory[range];
            if entries.len() <= self.limits.get_page_capacity() {
                return host.write_root(PageKind::Leaf, entries);
            }
            (self.level).pack_entries(host, &self.limits, PageKind::Leaf, entries);
        } else {
            let chains = self.spill_buckets(host);
            if Chain::count_entries(&chains) <= self.limits.get_page_capacity() as u64 {
                return self.write_root(host, PageKind::Leaf, &chains);
            }
            self.pack_buckets(host, PageKind::Leaf, &chains);
        }
        self.build_upper_levels(host, Vec::new());
    }

    /// Writes the entries of `chains`, which must fit into one page, as the root.
    pub fn write_root(&mut self, host: &mut impl Host, kind: PageKind, chains: &[Chain]) {
        let length = self.load_chains(host, chains);
        host.write_root(kind, &self.memory[..length]);
    }

    /// Writes the entries of `chains` to pages. If they exceed the memory, it divides them first.
    pub fn pack_chains(&mut self, host: &mut impl Host, kind: PageKind, chains: &[Chain]) {
        if Chain::count_entries(chains) < self.memory.len() as u64 {
            let length = self.load_chains(host, chains);
            let entries = &mut self.memory[..length];
            return self.level.pack_entries(host, &self.limits, kind, entries);
        }
        let buckets_end = self.buckets_end;
        let buckets = self.divide_chains(host, chains);
        self.pack_buckets(host, kind, &buckets);
        self.buckets_end = buckets_end;
    }

    /// Returns the downlinks of this participant's pages, for [`Self::build_upper_levels`].
    pub fn spill_downlinks(&mut self, host: &mut impl Host) -> Chain {
        self.level.spill_downlinks(host);
        std::mem::take(&mut self.level.spilled_downlinks)
    }

    /// Completes the tree above this participant's leaf pages and those that `chains` link to.
    pub fn build_upper_levels(&mut self, host: &mut impl Host, mut chains: Vec<Chain>) {
        let page_capacity = self.limits.get_page_capacity();
        loop {
            if chains.iter().all(Chain::is_empty) && self.level.spilled_downlinks.is_empty() {
                let mut entries = std::mem::take(&mut self.level.pending_downlinks);
                if entries.len() <= page_capacity {
                    return host.write_root(PageKind::Internal, &entries);
                }
                (self.level).pack_entries(host, &self.limits, PageKind::Internal, &mut entries);
                continue;
            }
            chains.push(self.spill_downlinks(host));
            if Chain::count_entries(&chains) <= page_capacity as u64 {
                return self.write_root(host, PageKind::Internal, &chains);
            }
            self.pack_chains(host, PageKind::Internal, &chains);
            chains.clear();
        }
    }

    fn pack_buckets(&mut self, host: &mut impl Host, kind: PageKind, buckets: &[Chain]) {
        for task in plan_tasks(&self.limits, buckets, buckets.len()) {
            self.pack_chains(host, kind, &task.chains);
        }
    }

    /// Reads `chains` into the start of the memory, and returns their length.
    fn load_chains(&mut self, host: &mut impl Host, chains: &[Chain]) -> usize {
        let (mut reader, mut length) = (ChainReader::new(chains), 0);
        while let count @ 1.. = reader.read_entries(host, &mut self.memory[length..]) {
            length += count;
        }
        length
    }

    /// Distributes `chains` to buckets that are all smaller than their input (G5).
    fn divide_chains(&mut self, host: &mut impl Host, chains: &[Chain]) -> Vec<Chain> {
        let entry_count = Chain::count_entries(chains);
        let bucket_count = self.limits.choose_bucket_count(entry_count, 1);
        let chunk_length = self.limits.get_chunk_length(bucket_count);
        let (buffer, memory) = self.memory.split_at_mut(chunk_length);

        let sample_length =
            (SAMPLE_LENGTH_PER_BUCKET * bucket_count as u64).min(memory.len() as u64);
        let sample = &mut memory[..sample_length as usize];
        let sample = sample_chains(host, chains, buffer, sample);
        let partitioner = Partitioner::from_sample(sample, bucket_count);

        let mut distributor = Distributor::new(partitioner, chunk_length);
        let mut reader = ChainReader::new(chains);
        while let count @ 1.. = reader.read_entries(host, buffer) {
            distributor.add_entries(host, memory, &mut self.buckets_end, &buffer[..count]);
        }
        distributor.spill_all(host, memory, &mut self.buckets_end)
    }
}

/// Fills `sample` with evenly spaced entries of `chains`, which have at least as many.
fn sample_chains<'a>(
    host: &mut impl Host,
    chains: &[Chain],
    buffer: &mut [Entry],
    sample: &'a mut [Entry],
) -> &'a mut [Entry] {
    let stride = Chain::count_entries(chains) / sample.len() as u64;
    let mut reader = ChainReader::new(chains);
    let (mut buffer_start, mut buffer_end) = (0, 0);
    for (index, entry) in (0..).zip(sample.iter_mut()) {
        let position = index * stride;
        while position >= buffer_end {
            buffer_start = buffer_end;
            buffer_end += reader.read_entries(host, buffer) as u64;
        }
        *entry = buffer[(position - buffer_start) as usize];
    }
    sample
}

impl LevelWriter {
    fn pack_entries(
        &mut self,
        host: &mut impl Host,
        limits: &Limits,
        kind: PageKind,
        entries: &mut [Entry],
    ) {
        let pages = split_into_pages(host, limits, entries);
        host.write_pages(kind, &pages, &mut self.pending_downlinks);
        if self.pending_downlinks.len() > limits.get_max_pending_downlinks() {
            self.spill_downlinks(host);
        }
    }

    fn spill_downlinks(&mut self, host: &mut impl Host) {
        let buffer = &mut self.pending_downlinks;
        buffer.push(Entry::zeroed());
        (self.downlinks_end).append_chunk(host, &mut self.spilled_downlinks, buffer);
        buffer.clear();
    }
}
