//! The relay of an uploaded extent from its first holder's memory to the other holders (R2).
//!
//! The writer obtains every copy's credit and acknowledgement itself, and sends the bytes itself if
//! a relay fails. Nothing here is therefore needed for durability or progress.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagestage_client::bulk::{BulkError, RESPONSE_TIMEOUT, check_timeout};
use pagestage_proto::bulk::BulkRequest;
use pagestage_proto::{ExtentId, StoreError, StoreNodeId};
use pagestage_transport::TransportError;
use parking_lot::Mutex;

use super::BulkNode;
use super::buffer::PooledBuffer;

/// How long an extent waits for its recipients. A recipient that waits longer for credit is the
/// bottleneck, so the writer has the bandwidth to send that copy.
const RETENTION_TIME: Duration = Duration::from_secs(5);

/// How long a source that did not answer is not asked again. Without it, a partition between two
/// store nodes would cost each extent a timeout.
const RETRY_DELAY: Duration = Duration::from_secs(10);

struct RetainedExtent {
    buffer: Arc<PooledBuffer>,
    recipient_count: u8,
    expiry_time: Instant,
}

/// The extents that wait for their recipients, and the sources that recently timed out.
pub(super) struct RelayState {
    max_extent_count: usize,
    extents: Mutex<HashMap<ExtentId, RetainedExtent>>,
    failure_times: Mutex<HashMap<StoreNodeId, Instant>>,
}

impl RelayState {
    pub fn new(max_extent_count: usize) -> Self {
        Self {
            max_extent_count,
            extents: Mutex::default(),
            failure_times: Mutex::default(),
        }
    }

    /// Keeps `buffer` for its recipients, unless it has none or the node keeps `max_extent_count`
    /// extents. A retained extent holds no credit, so relays that cross cannot deadlock.
    pub fn try_retain_extent(
        &self,
        id: ExtentId,
        buffer: &Arc<PooledBuffer>,
        recipient_count: u8,
    ) -> bool {
        let mut extents = self.extents.lock();
        if recipient_count == 0 || extents.len() >= self.max_extent_count {
            return false;
        }
        let extent = RetainedExtent {
            buffer: buffer.clone(),
            recipient_count,
            expiry_time: Instant::now() + RETENTION_TIME,
        };
        extents.insert(id, extent);
        true
    }

    /// Returns the extent for one recipient, and forgets it after the last.
    pub fn take_extent(&self, id: ExtentId) -> Result<Arc<PooledBuffer>, StoreError> {
        let mut extents = self.extents.lock();
        let extent = extents.get_mut(&id).ok_or(StoreError::ExtentNotFound(id))?;
        let buffer = extent.buffer.clone();
        extent.recipient_count -= 1;
        if extent.recipient_count == 0 {
            extents.remove(&id);
        }
        Ok(buffer)
    }

    pub fn remove_expired_entries(&self) {
        let now = Instant::now();
        (self.extents.lock()).retain(|_, extent| now < extent.expiry_time);
        (self.failure_times.lock()).retain(|_, time| now < *time + RETRY_DELAY);
    }
}

/// Fills `buffer` with the extent that `source` retains, and returns whether that succeeded.
pub(super) fn try_fetch_extent(
    node: &BulkNode,
    source: StoreNodeId,
    id: ExtentId,
    buffer: &mut [u8],
) -> bool {
    let failure_times = &node.relay.failure_times;
    let members = node.cluster.get_cluster_map().members;
    let Some(member) = (members.iter().find(|member| member.id == source))
        .filter(|_| !failure_times.lock().contains_key(&source))
    else {
        return false;
    };
    let request = BulkRequest::TakeRetainedExtent(id);
    // The whole fetch is bounded, because the writer's link may be faster than the source's.
    let start_time = Instant::now();
    let check_duration = || check_timeout(start_time.elapsed(), RESPONSE_TIMEOUT);
    let result =
        (node.peers).fetch_extent(member, &request, buffer, RESPONSE_TIMEOUT, check_duration);
    if let Err(BulkError::Transport(TransportError::Timeout)) = result
        && (failure_times.lock().insert(source, Instant::now())).is_none()
    {
        tracing::warn!(%source, timeout = ?RESPONSE_TIMEOUT, "a relayed extent did not arrive");
    }
    result.is_ok()
}
