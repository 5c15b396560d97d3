//! Local storage of building and local-only relations: segment files and their page hashes.

pub(crate) mod direct;
mod failure;
pub(crate) mod file;
pub(crate) mod file_cache;
pub(crate) mod handles;
pub(crate) mod io;
pub(crate) mod page_table;
pub(crate) mod segment;
pub(crate) mod usage;
