//! Compresses the page images of log records. journal/postgres-misses.md has the effect on loads.

use std::num::NonZero;
use std::thread;

use pagestage_proto::{Codec, PageCompressor, PageImage, Record};
use parking_lot::Mutex;

/// One thread compresses about 250 MB/s of heap pages, which is less than the log can take.
const MAX_THREAD_COUNT: usize = 4;

/// Pages that a thread takes at a time. They take several times as long as the start of a thread.
const PAGES_PER_TASK: usize = 16;

/// Holds one compressor for each thread.
pub(crate) struct LogCompressor(Vec<PageCompressor>);

impl LogCompressor {
    pub(crate) fn new(codec: Codec) -> Self {
        let cpu_count = thread::available_parallelism().map_or(1, NonZero::get);
        let create_compressor = |_| PageCompressor::new(codec);
        Self(Vec::from_iter(
            (0..cpu_count.min(MAX_THREAD_COUNT)).map(create_compressor),
        ))
    }

    /// Compresses the images of `records`. A small batch, such as a commit's, starts no thread.
    pub(crate) fn compress_records(&mut self, records: &mut [Record]) {
        let mut images: Vec<&mut PageImage> = (records.iter_mut())
            .flat_map(Record::iter_images_mut)
            .collect();
        let thread_count = (images.len() / PAGES_PER_TASK).clamp(1, self.0.len());
        let tasks = Mutex::new(images.chunks_mut(PAGES_PER_TASK));
        let take_task = || tasks.lock().next();
        let run_tasks = |compressor: &mut PageCompressor| {
            compressor.begin_series();
            for image in std::iter::from_fn(take_task).flatten() {
                image.compress(compressor);
            }
        };
        let (own_compressor, other_compressors) = self.0[..thread_count].split_at_mut(1);
        thread::scope(|scope| {
            for compressor in other_compressors {
                // The calling thread takes the tasks of a thread that cannot start.
                let _ = thread::Builder::new()
                    .name("log-compress".into())
                    .spawn_scoped(scope, || run_tasks(compressor));
            }
            run_tasks(&mut own_compressor[0]);
        });
    }
}

#[cfg(test)]
mod tests {
    use pagestage_proto::{BlockNumber, Fork, Generation, PAGE_SIZE, RelationId, RelationNumber};

    use super::*;

    #[test]
    fn every_image_of_a_batch_is_compressed_and_keeps_its_position() {
        let create_record = |block: u32| Record::WritePages {
            relation: RelationId {
                number: RelationNumber(1),
                generation: Generation(1),
            },
            fork: Fork::MAIN,
            first_block: BlockNumber(block),
            images: vec![PageImage::new(
                block.to_le_bytes().repeat(PAGE_SIZE / 4).into(),
            )],
        };
        let mut compressor = LogCompressor::new(Codec::Zstd);
        for page_count in [0, 1, 31, 32, 33, 500] {
            let expected = Vec::from_iter((0..page_count).map(create_record));
            let mut records = expected.clone();
            compressor.compress_records(&mut records);
            for image in records.iter_mut().flat_map(Record::iter_images_mut) {
                assert!(image.data.len() < 64, "{image:?}");
                *image = image.decompress().unwrap();
            }
            assert_eq!(records, expected);
        }
    }
}
