//! Measures the CPU time of the log digest, beside the other work on each logged page.
//!
//! `cargo run --release --example measure_log_digest`

use std::hint::black_box;
use std::time::{Duration, Instant};

use pagestage_proto::*;

const ROUND_COUNT: usize = 50;
const CALLS_PER_ROUND: u32 = 1000;

/// Prints the time of one call in the fastest and in the median round.
fn measure_operation(name: &str, mut operation: impl FnMut()) {
    let mut measure_round = || {
        let start_time = Instant::now();
        (0..CALLS_PER_ROUND).for_each(|_| operation());
        start_time.elapsed() / CALLS_PER_ROUND
    };
    let mut durations: Vec<Duration> = (0..ROUND_COUNT).map(|_| measure_round()).collect();
    durations.sort();
    let (minimum, median) = (durations[0], durations[ROUND_COUNT / 2]);
    println!("{name}: minimum {minimum:?}, median {median:?}");
}

fn main() {
    let rows = (0u64..).flat_map(|row| format!("{row} {}|", row * 2_654_435_761).into_bytes());
    let image = PageImage::new(rows.take(PAGE_SIZE).collect());
    let relation = RelationId {
        number: RelationNumber(1 << 40),
        generation: Generation::new(Epoch(3), 1000),
    };
    let mut digest = LogDigest::from_token(1);
    for page_count in [1, 32] {
        let record = Record::WritePages {
            relation,
            fork: Fork::MAIN,
            first_block: BlockNumber(100_000),
            images: vec![image.clone(); page_count],
        };
        measure_operation(&format!("digest of {page_count} pages"), || {
            digest = black_box(digest.add_record(black_box(&record)));
        });
    }
    measure_operation("hash of 1 page", || {
        black_box(hash_page(black_box(&image.data)));
    });
    let (mut compressor, mut compressed) = (PageCompressor::new(Codec::Zstd), image.clone());
    measure_operation("compression of 1 page", || {
        compressed = image.clone();
        compressed.compress(&mut compressor);
    });
    measure_operation("decompression and check of 1 page", || {
        black_box(compressed.decompress());
    });
}
