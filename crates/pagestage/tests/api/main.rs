//! The storage manager's public API against a real store.

mod builds;
mod concurrency;
mod node;
mod relations;
#[path = "../support/mod.rs"]
mod support;
