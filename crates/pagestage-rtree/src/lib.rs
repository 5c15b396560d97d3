//! Parallel, external bulk loading of R-trees, by recursive median splits of the boxes' centers.
//!
//! The participants of a build share only plain data and temporary files:
//!
//! 1. One participant derives a [`Partitioner`] from a sample.
//! 2. Each participant adds its entries to its own [`Builder`], which spills them by bucket.
//! 3. [`plan_tasks`] groups the buckets, and one participant packs each task into leaf pages.
//! 4. One participant packs the downlinks in the same way, level by level, up to the root.
//!
//! The [`Host`] does all I/O, and computes the keys of downlinks. The invariants G1 to G6 are in
//! `docs/internals/design.md`.

mod builder;
mod distributor;
mod entry;
mod extent;
mod limits;
mod partitioner;
mod spill;
mod split;
mod tasks;

pub use builder::Builder;
pub use entry::{Bounds, Entry};
pub use limits::Limits;
pub use partitioner::{Partitioner, Splitter};
pub use spill::{Chain, FileId, FileKind};
pub use tasks::{Task, plan_tasks};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum PageKind {
    Leaf,
    Internal,
}

/// The environment of one participant. A method that fails unwinds, which ends the build.
pub trait Host {
    /// Writes to one of this participant's temporary files. `position` counts entries.
    fn write_entries(&mut self, file: FileId, position: u64, entries: &[Entry]);

    /// Fills `entries` from a temporary file of any participant.
    fn read_entries(&mut self, file: FileId, position: u64, entries: &mut [Entry]);

    /// Writes each of `pages` to a new block, and appends one downlink for each to `downlinks`.
    fn write_pages(&mut self, kind: PageKind, pages: &[&[Entry]], downlinks: &mut Vec<Entry>);

    fn write_root(&mut self, kind: PageKind, entries: &[Entry]);

    /// Precedes each step of a long computation.
    fn check_interrupts(&mut self);
}
