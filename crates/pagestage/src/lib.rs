//! A storage manager that stages index builds on local disk and publishes them atomically.
#![allow(dead_code)]

mod config;
mod error;
mod stub;
mod types;

pub use config::*;
pub use error::*;
pub use pagestage_proto::{
    AbortReason, BlockNumber, BuildId, DatabaseId, Fork, Generation, Lsn, PAGE_SIZE, Page,
    ReadPoint, RelationId, RelationNumber, Visibility,
};
pub use stub::*;
pub use types::*;
