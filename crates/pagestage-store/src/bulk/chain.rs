//! Chain replication: a node passes an uploaded extent from its memory to the next holder (R2).
//!
//! The writer obtains every copy's credit and acknowledgement itself, and sends the bytes itself if
//! a link fails. Nothing here is therefore needed for durability or progress.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use pagestage_client::bulk::{BulkError, RESPONSE_TIMEOUT};
use pagestage_proto::bulk::BulkRequest;
use pagestage_proto::{ExtentId, StoreError, StoreNodeId};
use parking_lot::Mutex;

use super::BulkNode;
use super::buffer::PooledBuffer;

/// How long an extent waits for its successor. A successor that waits longer for credit is the
/// bottleneck, so the writer has the bandwidth to send that copy.
const RETENTION_TIME: Duration = Duration::from_secs(5);

/// How long a predecessor that did not deliver is not asked again.
const RETRY_DELAY: Duration = Duration::from_secs(10);

/// The extents that wait for their successors, and the predecessors that recently failed.
pub(super) struct ChainState {
    max_extent_count: usize,
    extents: Mutex<HashMap<ExtentId, (Arc<PooledBuffer>, Instant, u8)>>,
    failure_times: Mutex<HashMap<StoreNodeId, Instant>>,
}

impl ChainState {
    pub fn new(max_extent_count: usize) -> Self {
        Self {
            max_extent_count,
            extents: Mutex::default(),
            failure_times: Mutex::default(),
        }
    }

    /// Keeps `extent` for its successor, unless the node already keeps `max_extent_count`. It holds
    /// no credit meanwhile, so chains that cross cannot deadlock.
    pub fn try_retain_extent(
        &self,
        id: ExtentId,
        extent: &Arc<PooledBuffer>,
        successor_count: u8,
    ) -> bool {
        let mut extents = self.extents.lock();
        let has_capacity = extents.len() < self.max_extent_count;
        if has_capacity {
            extents.insert(id, (extent.clone(), Instant::now(), successor_count));
        }
        has_capacity
    }

    pub fn take_extent(&self, id: ExtentId) -> Result<Arc<PooledBuffer>, StoreError> {
        let mut extents = self.extents.lock();
        let (extent, time, successor_count) =
            extents.remove(&id).ok_or(StoreError::ExtentNotFound(id))?;
        if successor_count > 1 {
            extents.insert(id, (extent.clone(), time, successor_count - 1));
        }
        Ok(extent)
    }

    pub fn remove_expired_entries(&self) {
        (self.extents.lock()).retain(|_, (_, time, _)| time.elapsed() < RETENTION_TIME);
        (self.failure_times.lock()).retain(|_, time| time.elapsed() < RETRY_DELAY);
    }
}

/// Fills `buffer` with the extent that `predecessor` retains, and returns whether that succeeded.
pub(super) fn try_fetch_extent(
    node: &BulkNode,
    predecessor: StoreNodeId,
    id: ExtentId,
    buffer: &mut [u8],
) -> bool {
    let members = node.cluster.get_cluster_map().members;
    let Some(member) = (members.iter().find(|member| member.id == predecessor))
        .filter(|_| !node.chain.failure_times.lock().contains_key(&predecessor))
    else {
        return false;
    };
    let request = BulkRequest::TakeRetainedExtent(id);
    let result = (node.peers).fetch_extent(member, &request, buffer, RESPONSE_TIMEOUT);
    if let Err(BulkError::Transport(error)) = &result
        && (node
            .chain
            .failure_times
            .lock()
            .insert(predecessor, Instant::now()))
        .is_none()
    {
        tracing::warn!(%predecessor, %error, "cannot fetch an extent from its predecessor");
    }
    result.is_ok()
}
