//! The table of processes that use a region.

use std::num::NonZeroU32;
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicU32, AtomicU64, Ordering::SeqCst};
use std::{fmt, fs, io};

use crate::{Layout, Placement, ProcessIdentity, Region, Shared};

const INDEX_BITS: u32 = 14;
/// A `ProcessId` has 31 bits, so that it fits a futex word beside the waiter flag.
const INCARNATION_MASK: u32 = (1 << (31 - INDEX_BITS)) - 1;

/// One registration in a [`ProcessTable`]: a slot index and that slot's incarnation number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ProcessId(NonZeroU32);

impl ProcessId {
    fn new(slot_index: usize, incarnation: u32) -> Self {
        let bits = (incarnation & INCARNATION_MASK) << INDEX_BITS | slot_index as u32;
        Self(NonZeroU32::MIN.saturating_add(bits))
    }

    /// Decodes the result of [`ProcessId::to_bits`]. Zero is `None`.
    #[inline]
    pub fn from_bits(bits: u32) -> Option<Self> {
        NonZeroU32::new(bits).map(Self)
    }

    /// Encodes the id as a nonzero integer of 31 bits.
    #[inline]
    pub fn to_bits(self) -> u32 {
        self.0.get()
    }

    /// An index below the table's capacity, for per-process arrays.
    #[inline]
    pub fn slot_index(self) -> usize {
        ((self.0.get() - 1) & ((1 << INDEX_BITS) - 1)) as usize
    }
}

impl fmt::Display for ProcessId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "process slot {}", self.slot_index())
    }
}

/// Why [`ProcessTable::register`] failed.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs)]
pub enum RegisterError {
    #[error("all {capacity} process slots are in use")]
    TableFull { capacity: usize },
    #[error(
        "this process is in PID namespace {actual}, but the node's processes are in {expected}"
    )]
    ForeignPidNamespace { actual: u64, expected: u64 },
    #[error("cannot read the identity of this process from /proc: {0}")]
    Io(#[from] io::Error),
}

crate::shared_struct! {
    struct Slot {
        /// A `ProcessIdentity`, or zero if the slot is free.
        identity: AtomicU64,
        /// Incremented before the slot is freed.
        incarnation: AtomicU32,
    }
}

const _: () = assert!(size_of::<Slot>() == 16);

struct TableLayout {
    pid_namespace: Placement<Shared<AtomicU64>>,
    slots: Placement<Shared<[Slot]>>,
    size: usize,
}

impl TableLayout {
    fn new(capacity: usize) -> Self {
        let mut layout = Layout::new();
        Self {
            pid_namespace: layout.add(),
            slots: layout.add_slice(capacity),
            size: layout.size(),
        }
    }
}

/// The registered users of a region. A process registers once for each thread that takes fences.
///
/// One thread of the node performs recovery: it calls [`ProcessTable::find_dead`], releases what
/// each dead process held, and calls [`ProcessTable::release_dead`]. Until then the slot is not reused.
#[derive(Clone, Debug)]
pub struct ProcessTable {
    pid_namespace: Shared<AtomicU64>,
    slots: Shared<[Slot]>,
}

impl ProcessTable {
    /// The largest supported `capacity`.
    pub const MAX_CAPACITY: usize = (1 << INDEX_BITS) - 1;

    /// Returns the size of the region for `capacity` registrations.
    pub fn get_memory_size(capacity: usize) -> usize {
        TableLayout::new(capacity).size
    }

    /// Attaches to the table in `region`. A zero-filled region is an empty table.
    ///
    /// # Panics
    ///
    /// If `capacity` exceeds [`ProcessTable::MAX_CAPACITY`].
    pub fn attach(region: &Region, capacity: usize) -> Self {
        assert!(
            capacity <= Self::MAX_CAPACITY,
            "capacity {capacity} exceeds {}",
            Self::MAX_CAPACITY
        );
        let layout = TableLayout::new(capacity);
        Self {
            pid_namespace: region.view(layout.pid_namespace),
            slots: region.view(layout.slots),
        }
    }

    /// The number of slots.
    pub fn capacity(&self) -> usize {
        self.slots.len()
    }

    /// Claims a slot for the calling process. The child of a `fork` must register for itself.
    pub fn register(&self) -> Result<ProcessHandle, RegisterError> {
        self.check_pid_namespace()?;
        let identity = ProcessIdentity::get_current()?;
        let slot_index = self
            .slots
            .iter()
            .position(|slot| {
                slot.identity
                    .compare_exchange(0, identity.to_bits(), SeqCst, SeqCst)
                    .is_ok()
            })
            .ok_or(RegisterError::TableFull {
                capacity: self.capacity(),
            })?;
        let id = self.get_current_id(slot_index);
        Ok(ProcessHandle {
            table: self.clone(),
            id,
            identity,
        })
    }

    /// A live process in another PID namespace would appear dead, and lose its locks.
    fn check_pid_namespace(&self) -> Result<(), RegisterError> {
        let actual = match fs::metadata("/proc/self/ns/pid") {
            // The kernel was built without PID namespaces.
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
            metadata => metadata?.ino(),
        };
        match self
            .pid_namespace
            .compare_exchange(0, actual, SeqCst, SeqCst)
        {
            Err(expected) if expected != actual => {
                Err(RegisterError::ForeignPidNamespace { actual, expected })
            }
            _ => Ok(()),
        }
    }

    pub(crate) fn get_current_id(&self, slot_index: usize) -> ProcessId {
        ProcessId::new(slot_index, self.slots[slot_index].incarnation.load(SeqCst))
    }

    /// Returns the registration in a slot, dead or alive.
    fn read_slot(&self, slot_index: usize) -> Option<(ProcessId, ProcessIdentity)> {
        let slot = self.slots.get(slot_index)?;
        let incarnation = slot.incarnation.load(SeqCst);
        let identity = ProcessIdentity::from_bits(slot.identity.load(SeqCst))?;
        // Without the recheck, reuse of the slot could pair one process's id with another's identity.
        (slot.incarnation.load(SeqCst) == incarnation)
            .then(|| (ProcessId::new(slot_index, incarnation), identity))
    }

    fn get_identity(&self, id: ProcessId) -> Option<ProcessIdentity> {
        let (current_id, identity) = self.read_slot(id.slot_index())?;
        (current_id == id).then_some(identity)
    }

    /// Returns the operating system's pid, or `None` if the registration has ended.
    pub fn get_pid(&self, id: ProcessId) -> Option<u32> {
        self.get_identity(id).map(ProcessIdentity::pid)
    }

    /// Returns whether the registration has ended or its process is provably dead. Reads `/proc`.
    pub fn is_dead(&self, id: ProcessId) -> bool {
        self.get_identity(id).is_none_or(ProcessIdentity::is_dead)
    }

    /// Returns the registrations whose process is provably dead. Reads `/proc` once per registration.
    pub fn find_dead(&self) -> Vec<DeadProcess> {
        (0..self.capacity())
            .filter_map(|index| self.read_slot(index))
            // The recheck excludes a process that deregistered and exited after `read_slot`.
            .filter(|&(id, identity)| identity.is_dead() && self.get_identity(id) == Some(identity))
            .map(|(id, identity)| DeadProcess { id, identity })
            .collect()
    }

    /// Frees the slot of `process` for reuse. Call it last, after releasing all that it held.
    pub fn release_dead(&self, process: DeadProcess) {
        self.free_slot(process.id, process.identity);
    }

    fn free_slot(&self, id: ProcessId, identity: ProcessIdentity) {
        if self.get_identity(id) == Some(identity) {
            let slot = &self.slots[id.slot_index()];
            slot.incarnation.fetch_add(1, SeqCst);
            slot.identity.store(0, SeqCst);
        }
    }
}

/// The caller's registration. Dropping it frees the slot.
#[derive(Debug)]
pub struct ProcessHandle {
    table: ProcessTable,
    id: ProcessId,
    identity: ProcessIdentity,
}

impl ProcessHandle {
    /// The id that locks record as their owner.
    #[inline]
    pub fn id(&self) -> ProcessId {
        self.id
    }

    /// The table that holds this registration.
    pub fn table(&self) -> &ProcessTable {
        &self.table
    }

    /// Returns whether the handle belongs to an ancestor and was copied by `fork`. One system call.
    pub fn is_inherited(&self) -> bool {
        self.identity.pid() != std::process::id()
    }
}

impl Drop for ProcessHandle {
    fn drop(&mut self) {
        // The child of a `fork` must not free the slot that its parent still uses.
        if !self.is_inherited() {
            self.table.free_slot(self.id, self.identity);
        }
    }
}

/// Proof that a registered process is dead.
#[derive(Debug)]
pub struct DeadProcess {
    id: ProcessId,
    identity: ProcessIdentity,
}

impl DeadProcess {
    /// The id of its registration.
    pub fn id(&self) -> ProcessId {
        self.id
    }

    /// The pid that it had.
    pub fn pid(&self) -> u32 {
        self.identity.pid()
    }
}
