//! What the service knows about the store's members, in shared memory. With the cluster map, a
//! process can reach the store after every node that it knew has been retired. With the address
//! table, it never waits for a name server.

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::net::SocketAddr;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::{fmt, io};

use pagestage_client::NameResolver;
use pagestage_proto::{decode, encode};
use pagestage_shmem::{Shared, SharedBytes};
use serde::Serialize;
use serde::de::DeserializeOwned;

/// Enough for hundreds of members and thousands of databases.
pub(crate) const STORE_MAP_CAPACITY: usize = 256 << 10;

/// The last successful lookup of each `host:port`.
pub(crate) type AddressTable = BTreeMap<String, SocketAddr>;

/// A value that one thread of the service writes, and any process reads.
#[derive(Clone)]
pub(crate) struct PublishedValue<T> {
    /// The size of the encoded value in the upper half, and its CRC-32C in the lower. A reader that
    /// overlaps the service's write sees a mismatch, so neither side ever waits.
    stamp: Shared<AtomicU64>,
    bytes: SharedBytes,
    value_type: PhantomData<T>,
}

fn compute_stamp(encoded: &[u8]) -> u64 {
    (encoded.len() as u64) << 32 | u64::from(crc32c::crc32c(encoded))
}

impl<T: Serialize + DeserializeOwned> PublishedValue<T> {
    pub fn new(stamp: Shared<AtomicU64>, bytes: SharedBytes) -> Self {
        Self {
            stamp,
            bytes,
            value_type: PhantomData,
        }
    }

    pub fn publish_value(&self, value: &T) {
        let encoded = encode(value);
        let stamp = compute_stamp(&encoded);
        if encoded.len() <= self.bytes.size() && stamp != self.stamp.load(SeqCst) {
            self.bytes.write_at(0, &encoded);
            self.stamp.store(stamp, SeqCst);
        }
    }

    /// Returns the value unless `known_stamp`, which starts at zero, shows that the caller has it.
    pub fn read_if_changed(&self, known_stamp: &mut u64) -> Option<T> {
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

impl<T> fmt::Debug for PublishedValue<T> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter
            .debug_struct("PublishedValue")
            .finish_non_exhaustive()
    }
}

/// It never blocks. A client retries after its error, as after a refused connection.
impl NameResolver for PublishedValue<AddressTable> {
    fn resolve_address(&self, address: &str) -> io::Result<SocketAddr> {
        let table = self.read_if_changed(&mut 0).unwrap_or_default();
        table.get(address).copied().ok_or_else(|| {
            io::Error::other(format!(
                "the compute node's service has not resolved {address}"
            ))
        })
    }
}
