//! Compresses batches of log records on a pool of threads, and keeps their order (W21).
//! journal/log-pipeline.md has the effect on loads.

use std::cell::OnceCell;
use std::collections::VecDeque;
use std::num::NonZero;
use std::sync::Arc;
use std::sync::mpsc::{self, Receiver, TryRecvError};
use std::thread;

use pagestage_proto::{Codec, PageCompressor, PageImage, Record};
use pagestage_transport::Waker;
use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};

/// One thread compresses about 250 MB/s of heap pages, which is less than the log can take.
const MAX_THREAD_COUNT: usize = 8;

/// Pages that a thread takes at a time. They take several times as long as waking that thread.
const PAGES_PER_TASK: usize = 8;

/// Compression state that any thread can borrow.
struct Compressors {
    codec: Codec,
    unused: Mutex<Vec<PageCompressor>>,
}

impl Compressors {
    fn compress_images<'a>(
        &self,
        images: impl IntoIterator<Item = &'a mut PageImage>,
        is_new_series: bool,
    ) {
        let unused = self.unused.lock().pop();
        let mut compressor = unused.unwrap_or_else(|| PageCompressor::new(self.codec));
        if is_new_series {
            compressor.begin_series();
        }
        (images.into_iter()).for_each(|image| image.compress(&mut compressor));
        self.unused.lock().push(compressor);
    }
}

/// The result of one task: the index of its first image in the batch, and the images.
type TaskResult = (usize, Vec<PageImage>);

/// The tasks of a batch share it. It delivers their results when the last one has ended.
struct Completion {
    results: Mutex<Vec<TaskResult>>,
    sender: mpsc::Sender<Vec<TaskResult>>,
    waker: Option<Waker>,
}

impl Drop for Completion {
    fn drop(&mut self) {
        // The receiver is gone if the compressor has been dropped.
        let _ = self.sender.send(std::mem::take(self.results.get_mut()));
        self.waker.iter().for_each(Waker::wake);
    }
}

struct Batch {
    records: Vec<Record>,
    /// `None` if the images in `records` are final.
    results: Option<Receiver<Vec<TaskResult>>>,
}

impl Batch {
    /// An image whose task has panicked stays raw.
    fn merge_results(mut self, results: Vec<TaskResult>) -> Vec<Record> {
        let mut images = Vec::from_iter(self.records.iter_mut().flat_map(Record::iter_images_mut));
        for (first_index, compressed) in results {
            for (image, compressed) in images[first_index..].iter_mut().zip(compressed) {
                **image = compressed;
            }
        }
        self.records
    }
}

/// A first-in, first-out queue of batches, whose images are compressed while they wait.
pub struct LogCompressor {
    compressors: Arc<Compressors>,
    waker: Option<Waker>,
    /// It starts with the first large batch, and is `None` if its threads could not start.
    pool: OnceCell<Option<ThreadPool>>,
    batches: VecDeque<Batch>,
}

impl LogCompressor {
    /// `waker` is woken when another thread has finished a batch.
    pub fn new(codec: Codec, waker: Option<Waker>) -> Self {
        let unused = Mutex::default();
        Self {
            compressors: Arc::new(Compressors { codec, unused }),
            waker,
            pool: OnceCell::new(),
            batches: VecDeque::new(),
        }
    }

    /// Returns the number of batches in the queue.
    pub fn count_batches(&self) -> usize {
        self.batches.len()
    }

    /// Adds a batch. The calling thread compresses a small one, such as a commit's.
    pub fn push_batch(&mut self, mut records: Vec<Record>) {
        let page_count: usize = records.iter().map(Record::count_pages).sum();
        let mut results = None;
        if page_count > PAGES_PER_TASK
            && self.compressors.codec != Codec::None
            && let Some(pool) = self.pool.get_or_init(start_pool)
        {
            results = Some(self.spawn_tasks(pool, &records));
        } else {
            let images = records.iter_mut().flat_map(Record::iter_images_mut);
            self.compressors.compress_images(images, true);
        }
        self.batches.push_back(Batch { records, results });
    }

    fn spawn_tasks(&self, pool: &ThreadPool, records: &[Record]) -> Receiver<Vec<TaskResult>> {
        let (sender, receiver) = mpsc::channel();
        let completion = Arc::new(Completion {
            results: Mutex::default(),
            sender,
            waker: self.waker.clone(),
        });
        let images = Vec::from_iter(records.iter().flat_map(Record::iter_images));
        for (first_index, images) in (0..)
            .step_by(PAGES_PER_TASK)
            .zip(images.chunks(PAGES_PER_TASK))
        {
            let mut images = Vec::from_iter(images.iter().copied().cloned());
            let (compressors, completion) = (self.compressors.clone(), completion.clone());
            pool.spawn_fifo(move || {
                compressors.compress_images(&mut images, false);
                completion.results.lock().push((first_index, images));
            });
        }
        receiver
    }

    /// Removes the oldest batch if it is finished.
    pub fn pop_finished_batch(&mut self) -> Option<Vec<Record>> {
        let results = match self
            .batches
            .front()?
            .results
            .as_ref()
            .map(Receiver::try_recv)
        {
            Some(Err(TryRecvError::Empty)) => return None,
            results => results.and_then(Result::ok).unwrap_or_default(),
        };
        Some(self.batches.pop_front()?.merge_results(results))
    }

    /// Waits for the oldest batch and removes it. Returns `None` if the queue is empty.
    pub fn wait_for_batch(&mut self) -> Option<Vec<Record>> {
        let batch = self.batches.pop_front()?;
        let results = (batch.results.as_ref()).and_then(|results| results.recv().ok());
        Some(batch.merge_results(results.unwrap_or_default()))
    }
}

fn start_pool() -> Option<ThreadPool> {
    let cpu_count = thread::available_parallelism().map_or(1, NonZero::get);
    ThreadPoolBuilder::new()
        .num_threads(cpu_count.min(MAX_THREAD_COUNT))
        .thread_name(|_| "log-compress".into())
        // The panic hook has already reported it. Without a handler the process would abort.
        .panic_handler(drop)
        .build()
        .ok()
}

#[cfg(test)]
mod tests {
    use std::time::{Duration, Instant};

    use pagestage_proto::{BlockNumber, Fork, Generation, PAGE_SIZE, RelationId, RelationNumber};
    use pagestage_transport::wait_readable;

    use super::*;

    /// A large batch precedes small ones, which finish first.
    fn create_batches() -> Vec<Vec<Record>> {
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
        let create_batch = |page_count| Vec::from_iter((0..page_count).map(create_record));
        [500, 0, 1, 8, 9, 31, 32, 33].map(create_batch).into()
    }

    fn decompress_batch(mut records: Vec<Record>) -> Vec<Record> {
        for image in records.iter_mut().flat_map(Record::iter_images_mut) {
            assert!(image.data.len() < 64, "{image:?}");
            *image = image.decompress().unwrap();
        }
        records
    }

    #[test]
    fn every_image_of_a_batch_is_compressed_and_keeps_its_position() {
        let mut compressor = LogCompressor::new(Codec::Zstd, None);
        (create_batches().into_iter()).for_each(|batch| compressor.push_batch(batch));
        let batches = std::iter::from_fn(|| compressor.wait_for_batch());
        assert_eq!(
            Vec::from_iter(batches.map(decompress_batch)),
            create_batches()
        );
    }

    #[test]
    fn waker_reports_each_batch_and_batches_keep_their_order() {
        let waker = Waker::new().unwrap();
        let mut compressor = LogCompressor::new(Codec::Zstd, Some(waker.clone()));
        (create_batches().into_iter()).for_each(|batch| compressor.push_batch(batch));
        let deadline = Instant::now() + Duration::from_secs(50);
        let mut batches = Vec::new();
        while compressor.count_batches() > 0 {
            wait_readable([], Some(&waker), deadline).unwrap();
            assert!(
                Instant::now() < deadline,
                "no wake-up after {} batches",
                batches.len()
            );
            batches.extend(
                std::iter::from_fn(|| compressor.pop_finished_batch()).map(decompress_batch),
            );
        }
        assert_eq!(batches, create_batches());
    }
}
