//! The bytes that no other part covers, in the page's order: one byte that names the coder, and
//! its output. The number of bytes follows from the other parts.

use fearless_simd::Level;

use crate::coverage::{CHUNK_BYTES, Coverage};
use crate::input::Input;
use crate::symbols::{SymbolDecoder, encode_symbols, plan_symbols};
use crate::{PAGE_SIZE, Page};

const CODER_SYMBOLS: u8 = 0;
const CODER_LZ4: u8 = 1;
const CODER_ZSTD: u8 = 2;
const CODER_RAW: u8 = 3;

const ZSTD_LEVEL: i32 = 1;
/// No coder saves enough of this many bytes to be worth its time.
const MAX_RAW_BYTES: usize = 64;
/// zstd saves too little of an lz4 output of this size to be worth its fixed time.
const MAX_LZ4_BYTES: usize = 320;

pub struct RemainderEncoder {
    bytes: Vec<u8>,
    compressed: Vec<u8>,
    compressor: zstd::bulk::Compressor<'static>,
}

impl Default for RemainderEncoder {
    fn default() -> Self {
        Self {
            bytes: Vec::new(),
            compressed: vec![0; 2 * PAGE_SIZE],
            compressor: zstd::bulk::Compressor::new(ZSTD_LEVEL).expect("ZSTD_LEVEL is valid"),
        }
    }
}

impl RemainderEncoder {
    pub fn encode_remainder(
        &mut self,
        level: Level,
        page: &Page,
        coverage: &Coverage,
        output: &mut Vec<u8>,
    ) -> Option<()> {
        let (bytes, compressed) = (&mut self.bytes, &mut self.compressed[..]);
        bytes.clear();
        coverage.gather_uncovered_bytes(level, page, bytes);
        let mut append_coded = |coder: u8, coded: &[u8]| {
            output.push(coder);
            output.extend_from_slice(coded);
            Some(())
        };
        if bytes.len() <= MAX_RAW_BYTES {
            return append_coded(CODER_RAW, bytes);
        }
        // lz4 is also the test for repetitions, without which zstd is only a slow entropy coder.
        let lz4_bytes = lz4_flex::block::compress_into(bytes, compressed).ok()?;
        if lz4_bytes <= MAX_LZ4_BYTES.min(bytes.len() / 2) {
            return append_coded(CODER_LZ4, &compressed[..lz4_bytes]);
        }
        let plan = plan_symbols(bytes);
        if lz4_bytes > MAX_LZ4_BYTES && lz4_bytes < bytes.len() - bytes.len() / 12 {
            let zstd_bytes = self.compressor.compress_to_buffer(bytes, compressed).ok()?;
            if zstd_bytes < plan.estimated_bytes - plan.estimated_bytes / 32 {
                return append_coded(CODER_ZSTD, &compressed[..zstd_bytes]);
            }
        } else if lz4_bytes < plan.estimated_bytes {
            return append_coded(CODER_LZ4, &compressed[..lz4_bytes]);
        }
        output.push(CODER_SYMBOLS);
        encode_symbols(level, &plan, bytes, output);
        Some(())
    }
}

#[derive(Default)]
pub struct RemainderDecoder {
    bytes: Vec<u8>,
    symbols: SymbolDecoder,
    decompressor: zstd::bulk::Decompressor<'static>,
}

impl RemainderDecoder {
    pub fn decode_remainder(
        &mut self,
        level: Level,
        input: &mut Input,
        coverage: &Coverage,
        page: &mut Page,
    ) -> Option<()> {
        let length = coverage.count_uncovered_bytes();
        let bytes = match input.read_u8()? {
            CODER_SYMBOLS => self.symbols.decode_symbols(level, input, length)?,
            coder => {
                self.bytes.resize(PAGE_SIZE + CHUNK_BYTES, 0);
                let (coded, bytes) = (input.read_to_end(), &mut self.bytes[..length]);
                let decoded_length = match coder {
                    CODER_LZ4 => lz4_flex::block::decompress_into(coded, bytes).ok()?,
                    CODER_ZSTD => self.decompressor.decompress_to_buffer(coded, bytes).ok()?,
                    CODER_RAW if coded.len() == length => {
                        bytes.copy_from_slice(coded);
                        length
                    }
                    _ => return None,
                };
                (decoded_length == length).then_some(&self.bytes[..])?
            }
        };
        coverage.scatter_uncovered_bytes(level, bytes, page);
        Some(())
    }
}
