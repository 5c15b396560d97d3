//! Blocking client of the page store.
//!
//! [`StoreClient`] sends requests and fails over between nodes; it starts no thread.
//! [`LogAppender`] pipelines a writer's log records.

mod appender;
mod attach;
pub mod bulk;
mod call;
mod changes;
mod client;
mod config;
mod database;
mod error;
mod extent_cache;
mod job;
mod log_compression;
mod pool;
mod read;
mod reader_lease;
mod routing;
mod submitted_log;
mod verification;

pub use appender::LogAppender;
pub use attach::AttachRequest;
pub use client::StoreClient;
pub use config::ClientConfig;
pub use error::ClientError;
pub use job::{Exchange, JobChannel, generate_builder_key};
pub use log_compression::LogCompressor;
pub use pagestage_transport::{
    NameResolver, SystemResolver, TlsConfig, TlsCredentials, Waker, get_boot_time,
};
pub use pool::MAX_PREFETCH_COUNT;
pub use reader_lease::LeaseKeeper;
pub use routing::Route;
pub use submitted_log::{LeaseRenewal, SubmittedLog};
