//! Requests to the store before the node runs, which outlast an outage.

use std::thread;
use std::time::Duration;

use pagestage::ErrorKind;
use pagestage_client::{ClientError, StoreClient};
use pgrx::prelude::*;

use crate::error::{Error, Result};
use crate::shared::interrupt::handle_interrupts;
use crate::shared::node;

/// Returns a client for the startup process, whose waits a shutdown ends.
pub fn create_client() -> Result<StoreClient> {
    let mut client =
        (node::get_node().config.create_store_client()).map_err(pagestage::Error::from)?;
    client.set_interrupt_check(|| {
        handle_interrupts();
        false
    });
    Ok(client)
}

/// Repeats `operation` through a store outage.
pub fn retry_on_timeout<T>(mut operation: impl FnMut() -> Result<T>) -> Result<T> {
    loop {
        match operation() {
            Err(Error::DataDirectory(pagestage_pgdata::Error::Client(
                error @ ClientError::Timeout { .. },
            ))) => {
                log!("pagestage: waiting for the page store: {error}")
            }
            result => return result,
        }
        handle_interrupts();
    }
}

const START_RETRY_DELAY: Duration = Duration::from_millis(500);

/// Repeats `start` through a store outage.
pub fn retry_start<T, E: Into<Error>>(start: impl Fn() -> Result<T, E>) -> Result<T> {
    loop {
        let error = match start().map_err(Into::into) {
            Err(Error::Manager(error)) => error,
            Err(Error::DataDirectory(pagestage_pgdata::Error::Client(error))) => error.into(),
            result => return result,
        };
        if error.kind() != ErrorKind::Retryable {
            return Err(error.into());
        }
        tracing::warn!(%error, "waiting for the page store");
        thread::sleep(START_RETRY_DELAY);
    }
}
