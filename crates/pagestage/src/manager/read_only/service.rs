//! The threads of a read-only node: its lease (R12), overlay expiry, page cache and name resolution.

use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use bytes::Bytes;
use pagestage_client::{ClientError, LeaseKeeper, StoreClient};
use pagestage_proto::{Lsn, StoreError};
use pagestage_shmem::{Event, ExitWatch};
use parking_lot::Mutex;

use super::{ReadOnlyConfig, ReadOnlyNode};
use crate::page_cache::{ReclaimStep, Reclaimer};
use crate::service::{NodeDirectories, StatisticsCollector, resolve_names, truncate_segment};
use crate::{Error, Result};

const CHECK_INTERVAL: Duration = Duration::from_millis(100);

/// Bounds the time that stopping a thread takes.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Default)]
struct StopSignal {
    is_set: AtomicBool,
    event: Event,
}

impl StopSignal {
    fn wait(&self, timeout: Duration) -> bool {
        self.event.wait_until(timeout, || self.is_set.load(SeqCst))
    }
}

/// Threads that stop when it is dropped.
#[derive(Default)]
struct ThreadGroup {
    signal: Arc<StopSignal>,
    threads: Vec<JoinHandle<()>>,
}

impl ThreadGroup {
    /// An error of `run` stops the node.
    fn spawn_thread(
        &mut self,
        name: &str,
        node: &ReadOnlyNode,
        run: impl FnOnce(&ReadOnlyNode, &StopSignal) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let (node, signal) = (node.clone(), Arc::clone(&self.signal));
        let run_or_stop = move || drop(node.stop_on_error(run(&node, &signal)));
        let spawned = thread::Builder::new().name(name.into()).spawn(run_or_stop);
        self.threads
            .push(spawned.map_err(|error| Error::NodeStopped {
                detail: format!("cannot start thread {name}: {error}"),
            })?);
        Ok(())
    }
}

impl Drop for ThreadGroup {
    fn drop(&mut self) {
        self.signal.is_set.store(true, SeqCst);
        self.signal.event.notify_all();
        // The panic hook has reported a panic.
        self.threads
            .drain(..)
            .for_each(|thread| drop(thread.join()));
    }
}

/// Dropping it releases the lease, and stops a node that has not been promoted.
pub struct ReadOnlyService {
    node: ReadOnlyNode,
    client: Mutex<StoreClient>,
    report: Arc<Mutex<Option<Bytes>>>,
    _exit_watch: ExitWatch,
    /// Their work is also that of the [`crate::Service`].
    common_threads: Option<ThreadGroup>,
    _lease_thread: ThreadGroup,
}

impl ReadOnlyService {
    /// Leases the database's latest LSN as the base. `node` is an attachment for the service alone.
    /// After an error, it may be called again.
    pub fn start(node: ReadOnlyNode, config: &ReadOnlyConfig) -> Result<Self> {
        Self::start_at(node, config, None)
    }

    /// Like [`Self::start`], with `lsn` as the base unless it is `None`. The store must retain it.
    pub fn start_at(node: ReadOnlyNode, config: &ReadOnlyConfig, lsn: Option<Lsn>) -> Result<Self> {
        let shared = &node.manager.inner.node;
        let directories = NodeDirectories::open(&shared.config)?;
        let mut client = shared.config.create_store_client()?;
        let lease = LeaseKeeper::acquire(&client, shared.config.database, lsn, &config.name)?;
        shared.store_map.publish_value(&client.get_cluster_map()?);
        client.set_timeout(Some(REQUEST_TIMEOUT));
        directories.remove_segments()?;
        node.memory.overlay.replace_file()?;
        shared.page_cache.remove_snapshot();
        shared.page_cache.start_instance();
        update_cache_limit(&node, &directories);
        (node.memory.header.base_lsn).store(lease.get_lsn().0, SeqCst);

        let (mut common_threads, mut lease_thread) =
            (ThreadGroup::default(), ThreadGroup::default());
        let service_client = Mutex::new(client.clone());
        let (mut map_client, name) = (client.clone(), config.name.clone());
        let report = Arc::<Mutex<_>>::default();
        let shared_report = Arc::clone(&report);
        lease_thread.spawn_thread("base", &node, move |node, signal| {
            follow_base(node, signal, client, lease, &name, &shared_report)
        })?;
        common_threads.spawn_thread("names", &node, move |node, signal| {
            let shared = &node.manager.inner.node;
            resolve_names(shared, |timeout| {
                shared
                    .store_map
                    .publish_value(map_client.poll_cluster_map());
                signal.wait(timeout)
            });
            Ok(())
        })?;
        common_threads.spawn_thread("page-cache", &node, move |node, signal| {
            reclaim_cache(node, signal, &directories);
            Ok(())
        })?;
        common_threads.spawn_thread("cache-fill", &node, |node, signal| {
            let cache = &node.manager.inner.page_cache;
            cache.write_queued_fills(|| signal.is_set.load(SeqCst));
            Ok(())
        })?;
        common_threads.spawn_thread("recovery", &node, |node, signal| {
            while !signal.wait(CHECK_INTERVAL) {
                release_dead_processes(node);
            }
            Ok(())
        })?;
        if config.warms_builds {
            let signal = Arc::downgrade(&common_threads.signal);
            let is_stopping = move || {
                signal
                    .upgrade()
                    .is_some_and(|signal| signal.is_set.load(SeqCst))
            };
            node.manager.set_interrupt_callback(is_stopping);
            node.manager.set_maintenance(true);
            common_threads.spawn_thread("warming", &node, warm_builds)?;
        }
        let exit_watch = ExitWatch::start(node.memory.service_exit.clone()).map_err(|error| {
            Error::NodeStopped {
                detail: format!("cannot register the service's exit flag: {error}"),
            }
        })?;
        node.memory.header.has_lease.store(1, SeqCst);
        Ok(Self {
            node,
            _exit_watch: exit_watch,
            client: service_client,
            report,
            common_threads: Some(common_threads),
            _lease_thread: lease_thread,
        })
    }

    /// Fails with [`Error::NodeStopped`] once the node must be reset, as after it lost its lease.
    pub fn check_health(&self) -> Result<()> {
        self.node.manager.inner.node.check_not_stopped()
    }

    /// Attaches `payload` to the node's lease, where the writer finds it with
    /// [`crate::StorageManager::list_reader_reports`] (S10).
    pub fn set_report(&self, payload: Vec<u8>) {
        *self.report.lock() = Some(payload.into());
    }

    /// Returns a client that learns of added and retired store nodes from this service.
    pub fn create_client(&self) -> StoreClient {
        self.client.lock().clone()
    }

    /// Registers the node's [`crate::Statistics`].
    pub fn register_metrics(&self, registry: &mut prometheus_client::registry::Registry) {
        registry.register_collector(Box::new(StatisticsCollector(self.node.manager.clone())));
    }

    /// Precedes [`crate::Service::start`]. The lease continues, and the page cache starts empty (L5).
    pub fn prepare_promotion(&mut self) {
        self.common_threads = None;
    }
}

/// An overlay lock needs no recovery: its next user finds that the owner has died, and stops the node.
fn release_dead_processes(node: &ReadOnlyNode) {
    let shared = &node.manager.inner.node;
    for process in shared.processes.find_dead() {
        shared.page_cache.release_dead(process.id().slot_index());
        shared.processes.release_dead(process);
    }
}

/// Like a writer's, the cache takes at most half of the free space (L5).
fn update_cache_limit(node: &ReadOnlyNode, directories: &NodeDirectories) {
    let cache = &node.manager.inner.node.page_cache;
    cache.set_limit((directories.measure_free_bytes().unwrap_or(0) + cache.get_used_bytes()) / 2);
}

fn reclaim_cache(node: &ReadOnlyNode, signal: &StopSignal, directories: &NodeDirectories) {
    let mut reclaimer = Reclaimer::new(&node.manager.inner.node.page_cache);
    let is_live = |relation| node.memory.catalog.find_relation(relation).is_some();
    while !signal.is_set.load(SeqCst) {
        update_cache_limit(node, directories);
        let shrink_file = |path: &Path, _| Some(truncate_segment(path, 0).remaining_bytes == 0);
        if reclaimer.run_step(is_live, shrink_file) == ReclaimStep::Idle {
            reclaimer.wait_for_work(CHECK_INTERVAL, || signal.is_set.load(SeqCst));
        }
    }
}

fn warm_builds(node: &ReadOnlyNode, signal: &StopSignal) -> Result<()> {
    let mut warmed_count = 0;
    while !signal.wait(CHECK_INTERVAL) {
        let adoption_count = node.memory.header.adoption_count.load(SeqCst);
        if std::mem::replace(&mut warmed_count, adoption_count) < adoption_count {
            node.warm_adopted_builds();
        }
    }
    Ok(())
}

fn follow_base(
    node: &ReadOnlyNode,
    signal: &StopSignal,
    client: StoreClient,
    mut lease: LeaseKeeper,
    name: &str,
    report: &Mutex<Option<Bytes>>,
) -> Result<()> {
    let (header, shared) = (&node.memory.header, &node.manager.inner.node);
    let mut expired_position = 0;
    while !signal.wait(CHECK_INTERVAL) {
        let lsn = node.get_statistics().base_lsn;
        lease.advance_to(lsn);
        lease.set_report(report.lock().clone());
        if let Err(error @ (StoreError::LsnInFuture { .. } | StoreError::HistoryChanged { .. })) =
            lease.check_status()
            && !node.is_promoted()
        {
            // An override has lost the base, whose pages the caches still have (R14).
            return Err(error.into());
        }
        // An outage can outlast the lease without the store reclaiming anything.
        if let Err(StoreError::ReaderLeaseExpired { .. }) = lease.check_status() {
            match LeaseKeeper::acquire(&client, shared.config.database, Some(lsn), name) {
                Ok(renewed) => lease = renewed,
                Err(ClientError::Store(error)) if !node.is_promoted() => return Err(error.into()),
                Err(error) => tracing::warn!(%error, "cannot replace the expired lease"),
            }
        }
        let position = header.base_position.load(SeqCst);
        if expired_position < position {
            match expire_pages(node, position) {
                Ok(()) => expired_position = position,
                // Meant for the warming thread.
                Err(Error::Interrupted) => {}
                result => return result,
            }
        }
    }
    Ok(())
}

fn expire_pages(node: &ReadOnlyNode, base_position: u64) -> Result<()> {
    let is_expired = |position| position <= base_position;
    for (key, _) in (node.memory.overlay.iter_pages()).filter(|&(_, position)| is_expired(position))
    {
        let locked = node.lock_key(key)?;
        // The host may have written the page again.
        if locked.get_position().is_some_and(is_expired) {
            locked.remove();
        }
    }
    Ok(())
}
