//! Periodic verification of every stored extent, so that damage is repaired before a read needs it.

use std::io;

use pagestage_scheduler::Work;

use super::{BulkNode, Stopped};

pub(super) fn run_scrubber(node: &BulkNode) -> Result<(), Stopped> {
    loop {
        node.sleep(node.config.scrub_interval)?;
        for build in node.storage.list_builds() {
            for extent in node.storage.list_extents(build) {
                if node.storage.find_extent(extent.header().id).is_none() {
                    continue;
                }
                let stored_bytes = extent.header().stored_bytes;
                let result = node.buffers.take_buffer(stored_bytes).and_then(|mut copy| {
                    (node.storage.verify_copy(&extent, &mut copy)).map_err(io::Error::other)
                });
                if let Err(error) = result {
                    tracing::debug!(%build, %error, "an extent failed its scrub");
                }
                node.wait_for_credit(Work::Scrub(None), stored_bytes.into())?;
            }
        }
    }
}
