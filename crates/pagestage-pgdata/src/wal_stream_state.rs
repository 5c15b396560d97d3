//! Tells a successor that a client streams the server's WAL (W6).

use pagestage_proto::Page;
use serde::{Deserialize, Serialize};

use crate::{Result, versioned_page};

const FORMAT_VERSION: u64 = 1;

#[derive(Debug, Default, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct WalStreamState {
    /// A client has streamed physical WAL, and the server has the WAL with which it would continue.
    pub is_resumable: bool,
}

impl WalStreamState {
    pub fn encode(&self) -> Page {
        versioned_page::encode_page(FORMAT_VERSION, self)
    }

    /// A page of zeros, which no server has written, is the default.
    pub fn decode(page: &Page) -> Result<Self> {
        versioned_page::decode_page(FORMAT_VERSION, page, "the state of the WAL streams")
            .map(Option::unwrap_or_default)
    }
}
