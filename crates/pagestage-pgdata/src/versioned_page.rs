//! A page with a format version as a little-endian `u64`, a postcard encoding, and zeros.

use pagestage_proto::{PAGE_SIZE, Page};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::{Error, Result};

/// `value` must fit into the page.
pub(crate) fn encode_page(version: u64, value: &impl Serialize) -> Page {
    let mut page = [0; PAGE_SIZE];
    let (header, body) = page.split_at_mut(size_of::<u64>());
    header.copy_from_slice(&version.to_le_bytes());
    postcard::to_slice(value, body).expect("the value fits in a page");
    page
}

/// Returns `None` for version 0. An error names the page by `description`.
pub(crate) fn decode_page<T: DeserializeOwned>(
    version: u64,
    page: &Page,
    description: &str,
) -> Result<Option<T>> {
    match u64::from_le_bytes(page.as_chunks().0[0]) {
        0 => Some(None),
        found if found == version => postcard::from_bytes(&page[size_of::<u64>()..])
            .ok()
            .map(Some),
        _ => None,
    }
    .ok_or_else(|| Error::UnknownFormat(format!("{description} in the store")))
}
