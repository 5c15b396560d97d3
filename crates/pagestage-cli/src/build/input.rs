//! The input files of an import.

use std::fs::{self, File, Metadata};
use std::io::{self, Read, Seek};
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::panic::resume_unwind;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError, SyncSender};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use pagestage_proto::{BlockNumber, PAGE_SIZE, Page};

const CANCELLATION_CHECK_INTERVAL: Duration = Duration::from_millis(50);
const QUEUED_CHUNK_COUNT: usize = 4;
/// Pages that are read and staged with one call.
pub const CHUNK_PAGE_COUNT: u32 = 64;
/// Each stripe is read sequentially by one thread, which keeps the kernel's read-ahead effective.
const STRIPE_PAGE_COUNT: u32 = 2048;

/// One input, whose pages follow those of the previous input.
#[derive(Clone)]
pub struct InputFile {
    path: PathBuf,
    /// `None` for a pipe or a device.
    page_count: Option<u32>,
    /// That of a regular file at the start of the import.
    version: Option<FileVersion>,
}

/// Changes when a file is replaced or written.
#[derive(Clone, Copy, PartialEq)]
struct FileVersion {
    device_and_inode: (u64, u64),
    byte_count: u64,
    modification_time: (i64, i64),
}

impl From<Metadata> for FileVersion {
    fn from(metadata: Metadata) -> Self {
        Self {
            device_and_inode: (metadata.dev(), metadata.ino()),
            byte_count: metadata.len(),
            modification_time: (metadata.mtime(), metadata.mtime_nsec()),
        }
    }
}

/// Consecutive pages of a regular file.
pub struct Stripe<'a> {
    input: &'a InputFile,
    first_page_index: u32,
    first_block: u32,
    page_count: u32,
}

impl InputFile {
    /// Checks that `path`, or standard input for `-`, is readable and holds whole pages.
    pub fn inspect(path: &Path) -> Result<Self> {
        let (mut page_count, mut version) = (None, None);
        if is_standard_input(path) {
            // It is read in order from its current offset, even if it is a regular file.
            let mut file = open_file(path)?;
            let metadata = file.metadata().with_context(|| describe_read(path))?;
            if metadata.is_file() {
                let offset = file
                    .stream_position()
                    .with_context(|| describe_read(path))?;
                page_count = Some(count_pages(path, metadata.len().saturating_sub(offset))?);
                version = Some(metadata.into());
            }
        } else {
            let metadata = fs::metadata(path).with_context(|| describe_read(path))?;
            ensure!(
                !metadata.is_dir(),
                "{} is a directory, not a file of pages",
                path.display()
            );
            if metadata.is_file() {
                open_file(path)?;
                page_count = Some(count_pages(path, metadata.len())?);
                version = Some(metadata.into());
            }
        }
        Ok(Self {
            path: path.to_owned(),
            page_count,
            version,
        })
    }

    /// Must follow the reads of `file`. Each stripe opens the path again, and the import would
    /// otherwise commit a mixture of two versions.
    fn check_version(&self, file: &File) -> Result<()> {
        let metadata = file.metadata().with_context(|| describe_read(&self.path))?;
        ensure!(
            self.version
                .is_none_or(|version| version == metadata.into()),
            "{} was changed or replaced during the import",
            self.path.display()
        );
        Ok(())
    }

    /// Reads the input to its end, and passes each chunk to `consume`.
    pub fn read_sequentially(
        &self,
        check_cancellation: impl Fn() -> Result<()>,
        mut consume: impl FnMut(&[Page]) -> Result<()>,
    ) -> Result<()> {
        // A pipe can block forever, so it is read by a thread that a cancellation can abandon.
        let (sender, receiver) = mpsc::sync_channel(QUEUED_CHUNK_COUNT);
        let input = self.clone();
        let reader = std::thread::spawn(move || send_chunks(&input, &sender));
        loop {
            let message = receiver.recv_timeout(CANCELLATION_CHECK_INTERVAL);
            // Ctrl-C also ends the producer of a pipe, whose partial output must not be committed.
            check_cancellation()?;
            match message {
                Ok(chunk) => consume(chunk.as_chunks().0)?,
                Err(RecvTimeoutError::Timeout) => {}
                Err(RecvTimeoutError::Disconnected) => {
                    return reader.join().unwrap_or_else(|panic| resume_unwind(panic));
                }
            }
        }
    }
}

fn send_chunks(input: &InputFile, sender: &SyncSender<Vec<u8>>) -> Result<()> {
    let (path, file) = (&input.path, open_file(&input.path)?);
    let chunk_size = CHUNK_PAGE_COUNT as usize * PAGE_SIZE;
    let mut byte_count = 0;
    loop {
        let mut chunk = Vec::with_capacity(chunk_size);
        byte_count += (&file)
            .take(chunk_size as u64)
            .read_to_end(&mut chunk)
            .with_context(|| describe_read(path))? as u64;
        input.check_version(&file)?;
        count_pages(path, byte_count)?;
        if chunk.is_empty() || sender.send(chunk).is_err() {
            return Ok(());
        }
    }
}

impl Stripe<'_> {
    /// Reads the stripe, and passes each chunk and its block number to `consume`.
    pub fn read_chunks(
        &self,
        buffer: &mut [Page],
        mut consume: impl FnMut(BlockNumber, &[Page]) -> Result<()>,
    ) -> Result<()> {
        let path = &self.input.path;
        let file = open_file(path)?;
        for page_index in (0..self.page_count).step_by(CHUNK_PAGE_COUNT as usize) {
            let pages = &mut buffer[..CHUNK_PAGE_COUNT.min(self.page_count - page_index) as usize];
            let offset = u64::from(self.first_page_index + page_index) * PAGE_SIZE as u64;
            file.read_exact_at(pages.as_flattened_mut(), offset)
                .with_context(|| format!("{} at offset {offset}", describe_read(path)))?;
            consume(BlockNumber(self.first_block + page_index), pages)?;
        }
        self.input.check_version(&file)
    }
}

/// Returns the page count that `inputs` must have. The end of a pipe says nothing about the success
/// of its producer, so an input of unknown length needs `declared_count`.
pub fn resolve_page_count(inputs: &[InputFile], declared_count: Option<u32>) -> Result<u32> {
    let known_count = count_known_pages(inputs)?;
    let page_count = match inputs.iter().find(|input| input.page_count.is_none()) {
        Some(input) => declared_count.with_context(|| {
            format!(
                "the length of {} is unknown; pass --page-count, so that a truncated input is not committed",
                input.path.display()
            )
        })?,
        None => {
            check_page_count(known_count, declared_count.unwrap_or(known_count))?;
            known_count
        }
    };
    ensure!(page_count > 0, "the input is empty");
    Ok(page_count)
}

pub fn check_page_count(actual_count: u32, declared_count: u32) -> Result<()> {
    ensure!(
        actual_count == declared_count,
        "the input has {actual_count} pages, but --page-count is {declared_count}"
    );
    Ok(())
}

/// Returns the total page count of the regular files among `inputs`.
fn count_known_pages(inputs: &[InputFile]) -> Result<u32> {
    let page_count: u64 = inputs
        .iter()
        .filter_map(|input| input.page_count)
        .map(u64::from)
        .sum();
    u32::try_from(page_count).map_err(|_| {
        pagestage::Error::ForkTooLarge {
            block_count: page_count,
        }
        .into()
    })
}

/// Splits `inputs` into stripes, unless one of them must be read in order.
///
/// Consecutive stripes belong to different segments of `segment_page_count` pages, because the
/// kernel serializes buffered writes to one file.
pub fn split_into_stripes(
    inputs: &[InputFile],
    segment_page_count: u64,
) -> Option<Vec<Stripe<'_>>> {
    let mut stripes = Vec::new();
    let mut first_block = 0;
    for input in inputs {
        let file_page_count = (input.page_count).filter(|_| !is_standard_input(&input.path))?;
        for first_page_index in (0..file_page_count).step_by(STRIPE_PAGE_COUNT as usize) {
            let page_count = STRIPE_PAGE_COUNT.min(file_page_count - first_page_index);
            stripes.push(Stripe {
                input,
                first_page_index,
                first_block,
                page_count,
            });
            first_block += page_count;
        }
    }
    stripes.sort_by_key(|stripe| u64::from(stripe.first_block) % segment_page_count);
    Some(stripes)
}

fn count_pages(path: &Path, byte_count: u64) -> Result<u32> {
    let (page_count, remainder) = (byte_count / PAGE_SIZE as u64, byte_count % PAGE_SIZE as u64);
    ensure!(
        remainder == 0,
        "{} has {byte_count} bytes, which is not a multiple of the page size ({PAGE_SIZE} bytes)",
        path.display()
    );
    u32::try_from(page_count).map_err(|_| {
        pagestage::Error::ForkTooLarge {
            block_count: page_count,
        }
        .into()
    })
}

fn is_standard_input(path: &Path) -> bool {
    path == Path::new("-")
}

fn open_file(path: &Path) -> Result<File> {
    let file = if is_standard_input(path) {
        io::stdin().as_fd().try_clone_to_owned().map(File::from)
    } else {
        File::open(path)
    };
    file.with_context(|| describe_read(path))
}

fn describe_read(path: &Path) -> String {
    format!("cannot read {}", path.display())
}
