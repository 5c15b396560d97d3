//! What the service knows about the store's members, in shared memory. With the cluster map, a
//! process can reach the store after every node that it knew has been retired. With the address
//! table, it never waits for a name server. A file keeps the members across a reset of the node.

use std::collections::BTreeMap;
use std::marker::PhantomData;
use std::net::SocketAddr;
use std::os::unix::fs::OpenOptionsExt;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::{fmt, fs, io};

use pagestage_client::{ClientError, NameResolver, StoreClient};
use pagestage_disk::DurableFile;
use pagestage_proto::{ClusterId, StoreAddress, decode, encode};
use pagestage_shmem::{Shared, SharedBytes};
use serde::Serialize;
use serde::de::DeserializeOwned;

use crate::NodeConfig;

/// Enough for hundreds of members and thousands of databases.
pub(crate) const STORE_MAP_CAPACITY: usize = 256 << 10;

/// The last successful lookup of each `host:port`.
pub(crate) type AddressTable = BTreeMap<String, SocketAddr>;

impl NodeConfig {
    /// Returns a client of `store.store_nodes` and of the members that this node last saw, so it
    /// reaches the store after all of the former have been retired.
    pub fn create_store_client(&self) -> Result<StoreClient, ClientError> {
        let mut config = self.store.clone();
        // The file holds only hints, so a missing or damaged one is ignored.
        let contents = fs::read(self.get_store_members_path()).unwrap_or_default();
        if let Ok((cluster_id, mut members)) = decode::<(ClusterId, Vec<StoreAddress>)>(&contents)
            && cluster_id == config.cluster_id
        {
            members.retain(|member| config.store_nodes.iter().all(|node| node.id != member.id));
            config.store_nodes.extend(members);
        }
        StoreClient::new(&config)
    }

    pub(crate) fn save_store_members(&self, members: &[StoreAddress]) -> io::Result<()> {
        let path = self.get_store_members_path();
        let temporary_path = path.with_extension("tmp");
        let mut options = fs::File::options();
        options.write(true).create(true).truncate(true).mode(0o600);
        let file = DurableFile::open(&temporary_path, &options)?;
        file.write_all_at(&encode(&(self.store.cluster_id, members)), 0)?;
        // After a power loss, an empty or older list may name no member that still runs.
        file.sync_data()?;
        pagestage_disk::rename_entry(temporary_path, path)?;
        pagestage_disk::sync_directory(&self.data_directory)
    }

    fn get_store_members_path(&self) -> PathBuf {
        self.data_directory.join("store-members")
    }
}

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
