//! The WAL: its records, its files, and its copy in the store.

pub mod admission;
pub mod archive;
pub mod consumers;
pub mod files;
pub mod fork;
pub mod intent;
pub mod record;
pub mod required;
pub mod scan;
pub mod shipper;
pub mod standbys;
pub mod streams;
