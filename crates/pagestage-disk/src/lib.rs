//! Files and directories that hold durable data.
//!
//! Code that changes such data uses this crate instead of `std::fs`, so that a simulated power loss
//! can discard each change that was not synced.

mod directory;
mod file;

pub use directory::{
    Directory, create_directory, remove_file, remove_tree, rename_entry, sync_directory,
    sync_parent,
};
pub use file::DurableFile;
