//! Compares this codec with zstd on relation files, and checks every page's round trip.
//!
//! Usage: `cargo run --release -p pagestage-codec --example measure_files -- FILE...`

use std::hint::black_box;

use pagestage_codec::{PAGE_SIZE, Page, PageDecoder, PageEncoder};
use rustix::time::{ClockId, clock_gettime};

/// The pages of a file that are timed, evenly spaced. They exceed a core's L2 cache.
const TIMED_PAGE_COUNT: usize = 512;
const REPETITION_COUNT: usize = 7;

/// Returns the least CPU time of `operation` per element, in microseconds.
fn measure_microseconds<T>(elements: &[T], mut operation: impl FnMut(&T)) -> f64 {
    let get_microseconds = || {
        let time = clock_gettime(ClockId::ThreadCPUTime);
        time.tv_sec as f64 * 1e6 + time.tv_nsec as f64 / 1e3
    };
    let measure_pass = |_| {
        let start = get_microseconds();
        elements.iter().for_each(&mut operation);
        (get_microseconds() - start) / elements.len() as f64
    };
    (0..REPETITION_COUNT)
        .map(measure_pass)
        .fold(f64::MAX, f64::min)
}

fn main() -> Result<(), Box<dyn std::error::Error>> {
    let (mut encoder, mut decoder) = (PageEncoder::default(), PageDecoder::default());
    let mut compressor = zstd::bulk::Compressor::new(1)?;
    let mut decompressor = zstd::bulk::Decompressor::new()?;
    let (mut buffer, mut decoded) = (vec![0; 2 * PAGE_SIZE], [0; PAGE_SIZE]);
    println!(
        "| File | Slotted | Ratio: zstd | layout | smaller | Encode µs: zstd | layout | Decode µs: zstd | layout |"
    );
    for path in std::env::args().skip(1) {
        let file = std::fs::read(&path)?;
        let pages: &[Page] = file.as_chunks().0;
        let (mut sizes, mut slotted_count) = ([0; 3], 0);
        let (mut timed_pages, mut frames, mut payloads) = (Vec::new(), Vec::new(), Vec::new());
        for (index, page) in pages.iter().enumerate() {
            let (frame, payload) = (compressor.compress(page)?, encoder.encode_page(page));
            let payload_bytes = payload.map_or(frame.len(), <[u8]>::len);
            sizes[0] += frame.len();
            sizes[1] += payload_bytes;
            sizes[2] += payload_bytes.min(frame.len());
            let Some(payload) = payload else { continue };
            decoder.decode_page(payload, &mut decoded)?;
            assert!(decoded == *page, "block {index} of {path} changed");
            slotted_count += 1;
            if index.is_multiple_of(pages.len().div_ceil(TIMED_PAGE_COUNT)) {
                timed_pages.push(*page);
                frames.push(frame);
                payloads.push(payload.to_vec());
            }
        }
        let [zstd_ratio, layout_ratio, best_ratio] =
            sizes.map(|size| file.len() as f64 / size as f64);
        println!(
            "| {path:22} | {:3}% | {zstd_ratio:5.2} | {layout_ratio:5.2} | {best_ratio:5.2} | {:4.1} | {:4.1} | {:4.1} | {:4.1} |",
            100 * slotted_count / pages.len().max(1),
            measure_microseconds(&timed_pages, |page| {
                black_box(compressor.compress_to_buffer(page, &mut buffer[..]).is_ok());
            }),
            measure_microseconds(&timed_pages, |page| {
                black_box(encoder.encode_page(page));
            }),
            measure_microseconds(&frames, |frame| {
                black_box(
                    decompressor
                        .decompress_to_buffer(frame, &mut buffer[..])
                        .is_ok(),
                );
            }),
            measure_microseconds(&payloads, |payload| {
                black_box(decoder.decode_page(payload, &mut decoded).is_ok());
            }),
        );
    }
    Ok(())
}
