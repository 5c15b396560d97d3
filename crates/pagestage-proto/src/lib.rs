//! Formats shared by compute nodes and store nodes: identifiers, page hashes, log records and
//! wire messages. This crate performs no I/O.
//!
//! Messages are encoded with `postcard`, which identifies enum variants and fields by position.
//! Any change of a message needs a new [`PROTOCOL_VERSION`], also an appended variant, which an
//! older peer cannot decode. A type that the store persists also needs a new disk format version.

pub mod admin;
mod build;
pub mod bulk;
mod change;
mod codec;
mod compression;
mod database;
pub mod duration;
mod error;
pub mod extent_format;
mod history;
mod ids;
mod job;
mod log_digest;
mod page;
mod reader_lease;
mod record;
mod request;
mod space;
mod zone;

pub use build::*;
pub use change::*;
pub use codec::*;
pub use compression::{Codec, PageCompressor};
pub use database::{DatabaseStatus, LiveWriter, UsedNumbers};
pub use error::*;
pub use history::*;
pub use ids::*;
pub use job::*;
pub use log_digest::*;
pub use page::*;
pub use reader_lease::*;
pub use record::*;
pub use request::*;
pub use space::*;
pub use zone::*;

/// Version of the wire protocol, exchanged when a connection opens.
pub const PROTOCOL_VERSION: u32 = 4;
