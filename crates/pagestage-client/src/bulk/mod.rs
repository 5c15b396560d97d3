//! The client side of the bulk channel: extent upload (R2) and credit pacing (R6).
//!
//! A publish has one [`PublishControl`]. Its [`Uploader`] sends pages as extents, and its
//! [`CreditPacer`] paces the pages that go through the log.

mod budget;
mod chunks;
mod codec_choice;
mod config;
mod control;
mod error;
mod inventory;
mod pacer;
mod placement;
mod pool;
mod transfer;
mod uploader;

pub use budget::get_descriptor_limit;
pub use chunks::{check_timeout, receive_chunks, send_chunks};
pub use config::{Replication, UploadConfig};
pub use control::PublishControl;
pub use error::{BulkError, SourceError, UploadError};
pub use inventory::Inventory;
pub use pacer::CreditPacer;
pub use pool::BulkPool;
pub use uploader::{BlockRange, ImageSource, PageSource, Uploader};

use std::time::Duration;

/// The fault points of this module.
pub const FAULT_POINTS: &[&str] = &[
    "upload.extent.encoded",
    "upload.extent.granted",
    "upload.extent.stored",
    "upload.extent.withhold",
];

/// A node that neither answers nor accepts bytes for this long counts as unreachable. A healthy
/// node answers much sooner, also when it has no credit to grant.
pub const RESPONSE_TIMEOUT: Duration = Duration::from_secs(2);

/// Replaces it for a node that the store does not hear from. Each publish would otherwise wait for
/// a lost node several times. See journal/zones.md.
const SILENT_NODE_TIMEOUT: Duration = Duration::from_millis(150);

/// Longest wait on a socket between two checks for cancellation.
const CANCELLATION_CHECK_INTERVAL: Duration = Duration::from_millis(50);
