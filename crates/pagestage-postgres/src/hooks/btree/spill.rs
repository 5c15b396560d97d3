//! Tuples in temporary files: buckets, whose order does not matter, and streams, whose order does.

use bytemuck::{Pod, Zeroable};

use super::tuple::{Tuple, WORD_SIZE, get_first};
use crate::hooks::parallel_build::files::{FileId, FileKind, TemporaryFiles};

/// More than the largest tuple has.
const STREAM_BUFFER_LENGTH: usize = 4096;
const LINK_LENGTH: usize = size_of::<Chain>() / WORD_SIZE;

/// The last chunk of a bucket in one participant's file. A chunk begins with a link to the one
/// before it. Positions and lengths count words.
#[derive(Clone, Copy, Default, Pod, Zeroable)]
#[repr(C)]
pub struct Chain {
    position: u64,
    length: u64,
    /// In this chunk and all previous ones.
    pub tuple_count: u64,
}

/// Takes constant memory for each bucket (G6).
pub struct BucketWriter {
    chunk_length: usize,
    file_length: u64,
    /// Each is empty, or begins with its link.
    chunks: Vec<Vec<u64>>,
    /// Their counts include the tuples in `chunks`.
    chains: Vec<Chain>,
}

impl BucketWriter {
    pub fn new(bucket_count: usize, chunk_bytes: usize) -> Self {
        Self {
            chunk_length: chunk_bytes / WORD_SIZE,
            file_length: 0,
            chunks: vec![Vec::new(); bucket_count],
            chains: vec![Chain::default(); bucket_count],
        }
    }

    pub fn add_tuple(&mut self, files: &mut TemporaryFiles, bucket: usize, tuple: Tuple) {
        if self.chunks[bucket].len() + tuple.as_words().len() > self.chunk_length {
            self.write_chunk(files, bucket);
        }
        let (chunk, chain) = (&mut self.chunks[bucket], &mut self.chains[bucket]);
        if chunk.is_empty() {
            chunk.reserve_exact(self.chunk_length);
            chunk.extend_from_slice(bytemuck::cast_slice(&[*chain]));
        }
        chunk.extend_from_slice(tuple.as_words());
        chain.tuple_count += 1;
    }

    /// Writes the remaining tuples, and frees their memory.
    pub fn finish(&mut self, files: &mut TemporaryFiles) -> &[Chain] {
        (0..self.chunks.len()).for_each(|bucket| self.write_chunk(files, bucket));
        self.chunks = Vec::new();
        &self.chains
    }

    fn write_chunk(&mut self, files: &mut TemporaryFiles, bucket: usize) {
        let (chunk, chain) = (&mut self.chunks[bucket], &mut self.chains[bucket]);
        if !chunk.is_empty() {
            write_words(files, FileKind::Buckets, self.file_length, chunk);
            (chain.position, chain.length) = (self.file_length, chunk.len() as u64);
            self.file_length += chain.length;
            chunk.clear();
        }
    }
}

/// Returns the tuples of the last chunk of `chain`, and removes the chunk from it.
pub fn read_chunk<'a>(
    files: &mut TemporaryFiles,
    participant: u32,
    chain: &mut Chain,
    buffer: &'a mut Vec<u64>,
) -> Option<&'a [u64]> {
    if chain.tuple_count == 0 {
        return None;
    }
    buffer.resize(chain.length as usize, 0);
    read_words(
        files,
        FileId {
            participant,
            kind: FileKind::Buckets,
        },
        chain.position,
        buffer,
    );
    let (link, tuples) = buffer.split_at(LINK_LENGTH);
    *chain = bytemuck::cast_slice(link)[0];
    Some(tuples)
}

/// A range of words in a participant's file of downlinks.
#[derive(Clone, Copy, Default)]
pub struct Stream {
    participant: u32,
    start: u64,
    end: u64,
}

#[derive(Default)]
pub struct StreamWriter {
    start: u64,
    file_length: u64,
    buffer: Vec<u64>,
}

impl StreamWriter {
    /// Appends whole tuples, or the parts of one.
    pub fn append_words(&mut self, files: &mut TemporaryFiles, words: &[u64]) {
        self.buffer.extend_from_slice(words);
        if self.buffer.len() >= STREAM_BUFFER_LENGTH {
            self.write_buffer(files);
        }
    }

    /// Returns what was appended since the last call.
    pub fn end_stream(&mut self, files: &mut TemporaryFiles) -> Stream {
        self.write_buffer(files);
        Stream {
            participant: files.get_own_id(FileKind::Downlinks).participant,
            start: std::mem::replace(&mut self.start, self.file_length),
            end: self.file_length,
        }
    }

    fn write_buffer(&mut self, files: &mut TemporaryFiles) {
        write_words(files, FileKind::Downlinks, self.file_length, &self.buffer);
        self.file_length += self.buffer.len() as u64;
        self.buffer.clear();
    }
}

#[derive(Default)]
pub struct StreamReader {
    /// What follows `buffer`.
    remainder: Stream,
    buffer: Vec<u64>,
    position: usize,
}

impl StreamReader {
    pub fn open_stream(&mut self, stream: Stream) {
        (self.remainder, self.position) = (stream, 0);
        self.buffer.clear();
    }

    pub fn read_tuple(&mut self, files: &mut TemporaryFiles) -> Option<Tuple<'_>> {
        if Tuple::parse_first(&self.buffer[self.position..]).is_none() {
            let Stream {
                participant,
                start,
                end,
            } = self.remainder;
            self.buffer.drain(..std::mem::take(&mut self.position));
            let (kept_length, added_length) = (
                self.buffer.len(),
                (end - start).min(STREAM_BUFFER_LENGTH as u64),
            );
            self.buffer.resize(kept_length + added_length as usize, 0);
            let id = FileId {
                participant,
                kind: FileKind::Downlinks,
            };
            read_words(files, id, start, &mut self.buffer[kept_length..]);
            self.remainder.start += added_length;
        }
        let tuple = (!self.buffer.is_empty()).then(|| get_first(&self.buffer[self.position..]))?;
        self.position += tuple.as_words().len();
        Some(tuple)
    }
}

fn write_words(files: &mut TemporaryFiles, kind: FileKind, position: u64, words: &[u64]) {
    files.write_bytes(
        files.get_own_id(kind),
        position * WORD_SIZE as u64,
        bytemuck::cast_slice(words),
    );
}

fn read_words(files: &mut TemporaryFiles, id: FileId, position: u64, words: &mut [u64]) {
    files.read_bytes(
        id,
        position * WORD_SIZE as u64,
        bytemuck::cast_slice_mut(words),
    );
}
