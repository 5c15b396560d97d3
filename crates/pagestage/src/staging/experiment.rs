//! Direct and memory-mapped segment I/O, for the comparison in `journal/staging-io.md`.

use std::cell::RefCell;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use pagestage_proto::{PAGE_SIZE, Page};
use pagestage_shmem::{Region, SharedBytes, View};
use rustix::fs::OFlags;
use serde::{Deserialize, Serialize};

use super::segment::MAX_RUN_BLOCKS;
use crate::StagingConfig;

/// How processes access segment files.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum IoMode {
    Buffered,
    /// Uses no page cache, and so pays the disk's latency for each call.
    Direct,
    /// Avoids the inode lock. The kernel does the copy, so an I/O error is `EFAULT`.
    Mapped,
    /// An upper bound for mapped I/O. It violates P3: an I/O error is `SIGBUS` in an evictor.
    MappedUnchecked,
}

/// How the publisher reads pages that are not in the page cache.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum PublishReadMode {
    Buffered,
    Prefetched,
    Direct,
}

pub(super) enum Alternative {
    Direct,
    Mapped {
        bytes: SharedBytes,
        is_checked: bool,
    },
}

#[repr(align(4096))]
struct AlignedPages([Page; MAX_RUN_BLOCKS]);

thread_local! {
    static BUFFER: RefCell<Box<AlignedPages>> =
        RefCell::new(Box::new(AlignedPages([[0; PAGE_SIZE]; MAX_RUN_BLOCKS])));
}

impl Alternative {
    pub fn open(file: &File, config: &StagingConfig) -> io::Result<Option<Self>> {
        Ok(match config.io_mode {
            IoMode::Buffered => None,
            IoMode::Direct => {
                rustix::fs::fcntl_setfl(file, OFlags::DIRECT | OFlags::NOATIME)?;
                Some(Self::Direct)
            }
            mode => {
                let region = Region::map_file(file, config.segment_size.0 as usize)?;
                if config.read_ahead_size.0 > 0 {
                    region.disable_read_ahead()?;
                }
                Some(Self::Mapped {
                    bytes: SharedBytes::from_region(region),
                    is_checked: mode == IoMode::Mapped,
                })
            }
        })
    }

    pub fn write_pages(&self, file: &File, pages: &[&Page], offset: u64) -> io::Result<()> {
        let Self::Mapped { bytes, is_checked } = self else {
            return BUFFER.with_borrow_mut(|buffer| {
                let buffer = &mut buffer.0[..pages.len()];
                for (copy, page) in buffer.iter_mut().zip(pages) {
                    copy.copy_from_slice(*page);
                }
                file.write_all_at(buffer.as_flattened(), offset)
            });
        };
        for (page, offset) in pages.iter().zip((offset as usize..).step_by(PAGE_SIZE)) {
            match is_checked {
                true => bytes.try_write_at(offset, *page)?,
                false => bytes.write_at(offset, *page),
            }
        }
        Ok(())
    }

    pub fn read_pages(&self, file: &File, pages: &mut [&mut Page], offset: u64) -> io::Result<()> {
        let Self::Mapped { bytes, is_checked } = self else {
            return BUFFER.with_borrow_mut(|buffer| {
                let buffer = &mut buffer.0[..pages.len()];
                file.read_exact_at(buffer.as_flattened_mut(), offset)?;
                for (copy, page) in buffer.iter().zip(pages) {
                    page.copy_from_slice(copy);
                }
                Ok(())
            });
        };
        for (page, offset) in pages.iter_mut().zip((offset as usize..).step_by(PAGE_SIZE)) {
            match is_checked {
                true => bytes.try_read_at(offset, *page)?,
                false => bytes.read_at(offset, *page),
            }
        }
        Ok(())
    }
}
