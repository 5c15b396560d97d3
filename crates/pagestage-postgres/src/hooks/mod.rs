//! The entry points that combine the other layers.

mod abort_watch;
mod btree;
pub mod build;
mod build_admission;
mod build_function;
pub mod builder;
pub mod catch_up;
pub mod commit_wait;
pub mod gist;
pub mod lifecycle;
pub mod monitoring;
pub mod object_access;
mod parallel_build;
pub mod read_lease;
pub mod service;
pub mod shared_memory;
pub mod smgr;
pub mod statement_space;
pub mod views;
mod warming;
