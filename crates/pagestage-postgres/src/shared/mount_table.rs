//! The shared table of the mounts on which the stamped directories were accepted (W9).

use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::SeqCst;

use pagestage_pgdata::stamps::{MountId, StampedDirectory, Stamps};
use pagestage_shmem::shared_struct;

use crate::error::{Error, Result};

const MAX_TABLESPACE_COUNT: usize = 8192;

/// The surplus is for the fixed directories.
const SLOT_COUNT: usize = MAX_TABLESPACE_COUNT + 16;

/// No slot at or after one with this key has been used.
const UNUSED_KEY: u64 = 0;

pub const REMOVED_KEY: u64 = u64::MAX;

shared_struct! {
    pub struct MountSlot {
        pub key: AtomicU64,
        mount: AtomicU64,
    }
}

shared_struct! {
    /// The mount of each directory when its stamp was accepted. A writer holds the lock of [`Stamps`].
    pub struct MountTable {
        slots: [MountSlot; SLOT_COUNT],
    }
}

impl MountTable {
    pub fn find_slot(&self, directory: StampedDirectory) -> Option<&MountSlot> {
        (self.slots.iter())
            .take_while(|slot| slot.key.load(SeqCst) != UNUSED_KEY)
            .find(|slot| slot.key.load(SeqCst) == directory.get_key())
    }

    /// Keeps the mount that the table has for `directory`.
    pub fn insert(&self, stamps: &Stamps, directory: StampedDirectory) -> Result<()> {
        if self.find_slot(directory).is_none()
            && let Some(mount) = MountId::read_at_path(&stamps.get_path(directory))
        {
            let slot = (self.slots.iter())
                .find(|slot| [UNUSED_KEY, REMOVED_KEY].contains(&slot.key.load(SeqCst)))
                .ok_or(Error::TooManyTablespaces(MAX_TABLESPACE_COUNT))?;
            slot.mount.store(mount.0, SeqCst);
            slot.key.store(directory.get_key(), SeqCst);
        }
        Ok(())
    }

    /// Fails if `mount`, which is that of `path` in `directory`, differs from the recorded one.
    pub fn check(
        &self,
        directory: StampedDirectory,
        path: &Path,
        mount: Option<MountId>,
    ) -> Result<()> {
        match self.find_slot(directory).zip(mount) {
            Some((slot, mount)) if slot.mount.load(SeqCst) != mount.0 => {
                Err(pagestage_pgdata::Error::DirectoryReplaced(path.into()).into())
            }
            _ => Ok(()),
        }
    }
}
