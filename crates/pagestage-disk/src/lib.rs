//! Files and directories that hold durable data.
//!
//! Code that changes such data uses this crate instead of `std::fs`, so that a simulated power loss
//! can discard each change that was not synced.

mod file;

pub use file::DurableFile;
