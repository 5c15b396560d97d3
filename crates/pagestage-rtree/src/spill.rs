//! Sequences of entries in temporary files.
//!
//! A chunk is a run of entries followed by a link to the previous chunk of its chain. Many chains
//! share a file, and each takes constant memory (G6).

use bytemuck::{Pod, Zeroable};

use crate::{Entry, Host};

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum FileKind {
    /// The buckets of the scan, followed by a stack of buckets that were divided again.
    Buckets,
    Downlinks,
}

/// Only `participant` writes the file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct FileId {
    pub participant: u32,
    pub kind: FileKind,
}

/// The last chunk of a chain. It has the size of an entry, and is also the link in the next chunk.
#[derive(Debug, Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Chain {
    position: u64,
    /// In this chunk and all previous ones.
    entry_count: u64,
    chunk_length: u32,
    /// Twice the participant, plus 1 for [`FileKind::Downlinks`].
    file_number: u32,
}

impl Chain {
    pub fn count_entries(chains: &[Self]) -> u64 {
        chains.iter().map(|chain| chain.entry_count).sum()
    }

    pub(crate) fn is_empty(&self) -> bool {
        self.entry_count == 0
    }

    fn get_file(&self) -> FileId {
        FileId {
            participant: self.file_number / 2,
            kind: [FileKind::Buckets, FileKind::Downlinks][self.file_number as usize % 2],
        }
    }
}

/// The end of one of this participant's files. A saved copy frees what was appended after it.
#[derive(Debug, Clone, Copy)]
pub(crate) struct FileEnd {
    file: FileId,
    position: u64,
}

impl FileEnd {
    pub fn new(participant: u32, kind: FileKind) -> Self {
        let file = FileId { participant, kind };
        Self { file, position: 0 }
    }

    /// Adds all but the last element of `buffer` to `chain`. The last is overwritten by the link.
    pub fn append_chunk(&mut self, host: &mut impl Host, chain: &mut Chain, buffer: &mut [Entry]) {
        let chunk_length = buffer.len() - 1;
        if chunk_length == 0 {
            return;
        }
        buffer[chunk_length] = bytemuck::cast(*chain);
        host.write_entries(self.file, self.position, buffer);
        *chain = Chain {
            position: self.position,
            entry_count: chain.entry_count + chunk_length as u64,
            chunk_length: chunk_length.try_into().expect("a chunk fits its buffer"),
            file_number: self.file.participant * 2 + self.file.kind as u32,
        };
        self.position += buffer.len() as u64;
    }
}

/// Reads each entry of some chains once.
pub(crate) struct ChainReader<'a> {
    remaining_chains: &'a [Chain],
    /// The unread part of the current chain.
    current: Chain,
}

impl<'a> ChainReader<'a> {
    pub fn new(chains: &'a [Chain]) -> Self {
        Self {
            remaining_chains: chains,
            current: Chain::default(),
        }
    }

    /// Reads into the start of `buffer`, and returns the number of entries, or 0 at the end. The
    /// buffer needs one more element than it receives entries, for a link.
    pub fn read_entries(&mut self, host: &mut impl Host, buffer: &mut [Entry]) -> usize {
        while self.current.is_empty() {
            let Some(chain) = self.remaining_chains.split_off_first() else {
                return 0;
            };
            self.current = *chain;
        }
        host.check_interrupts();
        let chain = &mut self.current;
        let length = (chain.chunk_length as usize).min(buffer.len() - 1);
        assert!(length > 0, "the buffer has no room for an entry");
        host.read_entries(chain.get_file(), chain.position, &mut buffer[..=length]);
        chain.position += length as u64;
        chain.entry_count -= length as u64;
        chain.chunk_length -= length as u32;
        if chain.chunk_length == 0 {
            let link: Chain = bytemuck::cast(buffer[length]);
            assert_eq!(
                link.entry_count, chain.entry_count,
                "the entry count of a link in a temporary file differs from that of its chain"
            );
            *chain = link;
        }
        length
    }
}
