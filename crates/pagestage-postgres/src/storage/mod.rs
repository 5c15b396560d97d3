//! Relations, tablespaces and disks, and what a transaction does to them.

pub mod backup;
pub mod catalogs;
pub mod disks;
pub mod drop_cascade;
pub mod exposure;
pub mod forks;
pub mod local_pages;
pub mod prepared_xids;
pub mod readahead;
pub mod recovery_guard;
pub mod removal;
pub mod replaced_files;
pub mod resolve;
pub mod space;
pub mod status_pages;
pub mod tablespace;
pub mod transaction;
pub mod unfinished;
pub mod unlogged;
pub mod unpatched_redo;
pub mod visibility_pages;
