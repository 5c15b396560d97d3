//! Builds PostgreSQL indexes on another machine than their primary (B1-B8).
//!
//! ```text
//! primary's backend <-> database's leader <-> builder process <-> worker in a private standby
//!      [`Selector`]        relays messages      [`run_builder`]       [`link`]
//! ```
//!
//! The primary sends [`Command`]s, and the builder answers each with a [`Reply`]. For each job, the
//! builder restores a standby from the store, and deletes it afterwards. The extension has the code
//! of both ends that calls the server.

mod config;
pub mod data_files;
mod disk_probe;
mod error;
mod job;
pub mod link;
mod messages;
mod policy;
mod pool;
mod server;

pub use config::BuilderConfig;
pub use error::{Error, Result};
pub use messages::{
    BuildResult, Command, Failure, JobSpecification, JobStatus, MAX_ROWS_PER_COMMAND, Reply,
    ReplyMessage, ServerMessage, SessionSetting, Version,
};
pub use policy::{Choice, Selector, find_version_mismatch, is_data_error, should_run_remote_round};
pub use pool::run_builder;
