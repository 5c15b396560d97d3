//! The service's cluster map in shared memory, so that a process can reach the store after every
//! node that it knew has been retired.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

use pagestage_proto::{ClusterMap, decode, encode};
use pagestage_shmem::{Shared, SharedBytes};

/// Enough for hundreds of members and thousands of databases.
pub(crate) const STORE_MAP_CAPACITY: usize = 256 << 10;

pub(crate) struct StoreMap {
    /// The size of the encoded map in the upper half, and its CRC-32C in the lower. A reader that
    /// overlaps the service's write sees a mismatch, so neither side ever waits.
    pub stamp: Shared<AtomicU64>,
    pub bytes: SharedBytes,
}

fn compute_stamp(encoded: &[u8]) -> u64 {
    (encoded.len() as u64) << 32 | u64::from(crc32c::crc32c(encoded))
}

impl StoreMap {
    /// Only the service's heartbeat thread calls this.
    pub fn publish_map(&self, map: &ClusterMap) {
        let encoded = encode(map);
        let stamp = compute_stamp(&encoded);
        if encoded.len() <= self.bytes.size() && stamp != self.stamp.load(SeqCst) {
            self.bytes.write_at(0, &encoded);
            self.stamp.store(stamp, SeqCst);
        }
    }

    /// Returns the map unless `known_stamp`, which starts at zero, shows that the caller has it.
    pub fn read_if_changed(&self, known_stamp: &mut u64) -> Option<ClusterMap> {
        let stamp = self.stamp.load(SeqCst);
        if stamp == *known_stamp {
            return None;
        }
        let mut encoded = Vec::new();
        self.bytes
            .append_to_vec(0, (stamp >> 32) as usize, &mut encoded);
        if compute_stamp(&encoded) != stamp {
            return None;
        }
        *known_stamp = stamp;
        decode(&encoded).ok()
    }
}
