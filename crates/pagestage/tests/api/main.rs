//! The storage manager's public API against a real store.

mod builds;
mod concurrency;
mod fork;
mod node;
mod overlapped;
mod pacing;
mod page_cache;
mod read_only;
mod relations;
mod retained_files;
mod saved_cache;
mod staging;
mod store_changes;
#[path = "../support/mod.rs"]
mod support;
