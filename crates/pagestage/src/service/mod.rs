//! The service process of a node: requests, publishers, log writer, recovery and cleanup.

mod builds;
mod caller;
mod capacity;
mod cleanup;
mod context;
mod deletion;
mod directories;
mod early_upload;
mod heartbeat;
mod history;
mod late_records;
mod lease;
mod metrics;
mod names;
mod pacing;
mod page_cache;
mod recovery;
mod registry;
mod relations;
mod remote_build;
mod requests;
mod saved_cache;
mod sender;
mod shrink;
mod source;
mod space;
mod writeback;

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::sync::Arc;
use std::thread::{self, JoinHandle};
use std::time::Duration;

use bytesize::ByteSize;
use pagestage_client::{ClientError, LogAppender, StoreClient, SubmittedLog};
use pagestage_fault::hit;
use pagestage_proto::{AbortReason, BuildControl, Epoch, Lsn, ReadPoint, WriterEpoch, WriterId};
use pagestage_scheduler::{PacingConfig, Scheduler};
use pagestage_shmem::{ExitWatch, ProcessHandle, ProcessIdentity, Region};
use parking_lot::{Condvar, Mutex, Once};

pub(crate) use self::context::BuildContext;
pub(crate) use self::deletion::truncate_segment;
pub(crate) use self::directories::NodeDirectories;
use self::late_records::LateRecordFilter;
pub(crate) use self::metrics::StatisticsCollector;
pub(crate) use self::names::resolve_names;
pub(crate) use self::pacing::ForegroundLoad;
use self::registry::Registry;
pub(crate) use self::sender::PageSender;
use crate::log::{LogClass, LogWriter, Reservation};
use crate::node::Node;
use crate::staging::file_cache::DescriptorBudget;
use crate::{Error, NodeConfig, Result, writer_id};

/// How long [`Service::shutdown`] waits for the store to acknowledge the log.
const SHUTDOWN_FLUSH_TIMEOUT: Duration = Duration::from_secs(5);

/// The threads that serve one compute node. Dropping it stops the node without flushing the log.
pub struct Service {
    core: Arc<Core>,
    threads: Vec<JoinHandle<()>>,
    is_cache_saved: bool,
    _exit_watch: ExitWatch,
}

/// What the service's threads share.
pub(crate) struct Core {
    pub node: Node,
    pub process: ProcessHandle,
    /// Never held across a wait or disk access. Lock order: fence, registry.
    registry: Mutex<Registry>,
    registry_changed: Condvar,
    directories: NodeDirectories,
    /// Admits all background work of the node (R6).
    scheduler: Arc<Scheduler>,
    /// The current value of `publish.rate_cap`.
    publish_rate_cap: Mutex<Option<ByteSize>>,
    log_writer: LogWriter,
    submitted_log: SubmittedLog,
    /// The source of [`Self::create_client`]. The heartbeat keeps its cluster map current.
    client: Mutex<StoreClient>,
    read_lease_release: Once,
}

impl Service {
    /// Attaches to the store with a new epoch, rebuilds the catalog, empties the staging
    /// directories and admits processes. After an error, the same process may call it again.
    ///
    /// After a reboot, or in a copy of the data directory, it first waits for the previous
    /// service's lease to expire, and fails if that service still runs.
    pub fn start(region: &Region, config: &NodeConfig) -> Result<Self> {
        Self::start_interruptible(region, config, || false)
    }

    /// Like [`Self::start`], and gives up on the store when `is_interrupted` returns true.
    pub fn start_interruptible(
        region: &Region,
        config: &NodeConfig,
        is_interrupted: impl Fn() -> bool + Send + 'static,
    ) -> Result<Self> {
        let mut client = config.create_store_client()?;
        client.set_interrupt_check(is_interrupted);
        Self::start_with_attach(region, config, client, |client, writer| {
            let should_wait_for = |holder| writer_id::have_same_origin(holder, writer);
            client.attach_after_check(config.database, writer, should_wait_for, |_| Ok(()))
        })
    }

    /// Like [`Self::start`], for a host that decides from the store's contents whether it may
    /// write. It takes an epoch only if none has started since `check` succeeded, and waits for
    /// the lease of any other writer.
    pub fn start_after_check<E: From<Error> + From<ClientError>>(
        region: &Region,
        config: &NodeConfig,
        check: impl FnMut(&mut StoreClient) -> Result<(), E>,
    ) -> Result<Self, E> {
        let client = config.create_store_client()?;
        Self::start_with_attach(region, config, client, |client, writer| {
            client.attach_after_check(config.database, writer, |_| true, check)
        })
    }

    fn start_with_attach<E: From<Error>>(
        region: &Region,
        config: &NodeConfig,
        client: StoreClient,
        attach: impl FnOnce(&mut StoreClient, WriterId) -> Result<(WriterEpoch, Lsn), E>,
    ) -> Result<Self, E> {
        let (core, epoch) = Core::recover(Node::attach(region, config)?, client, attach)?;
        let exit_watch = ExitWatch::start(core.node.service_exit.clone()).map_err(|error| {
            Error::NodeStopped {
                detail: format!("cannot register the service's exit flag: {error}"),
            }
        })?;
        core.node.page_cache.start_instance();
        core.restore_cache();
        core.update_cache_limit();
        core.node.admit_processes(epoch);
        let mut service = Self {
            core: Arc::new(core),
            threads: Vec::new(),
            is_cache_saved: false,
            _exit_watch: exit_watch,
        };
        service.spawn_thread("names", |core| {
            resolve_names(&core.node, |timeout| core.node.wait_for_stop(timeout));
            Ok(())
        })?;
        service.spawn_thread("requests", requests::serve_requests)?;
        service.spawn_thread("recovery", recovery::watch_processes)?;
        service.spawn_thread("heartbeat", |core| {
            core.run_or_stop(|| heartbeat::send_heartbeats(core));
            heartbeat::release_read_lease(core);
            Ok(())
        })?;
        service.spawn_thread("deletion", deletion::delete_segments)?;
        service.spawn_thread("cache-fill", page_cache::write_queued_fills)?;
        service.spawn_thread("page-cache", page_cache::reclaim_pages)?;
        service.spawn_thread("writeback", writeback::write_back_segments)?;
        service.spawn_thread("scheduler", pacing::run_scheduler)?;
        tracing::info!(database = %config.database, %epoch, "the compute node admits processes");
        Ok(service)
    }

    /// Fails with [`Error::NodeStopped`] once the node must be reset.
    pub fn check_health(&self) -> Result<()> {
        (self.core.node.check_not_stopped())
            .inspect_err(|_| heartbeat::release_read_lease(&self.core))
    }

    /// Replaces `pacing` and `publish.rate_cap` of the running node. A changed cap also applies to
    /// the running builds.
    pub fn set_rates(&self, pacing: PacingConfig, rate_cap: Option<ByteSize>) -> Result<()> {
        let mut config = NodeConfig::clone(&self.core.node.config);
        (config.pacing, config.publish.rate_cap) = (pacing, rate_cap);
        config.validate()?;
        self.core.scheduler.set_config(pacing);
        let old_cap = std::mem::replace(&mut *self.core.publish_rate_cap.lock(), rate_cap);
        if old_cap != rate_cap {
            let control = BuildControl::SetRateCap(rate_cap.map(|cap| cap.0));
            self.core.apply_control_to_all_builds(control);
        }
        Ok(())
    }

    /// Replaces `staging.quota` of the running node, up to the value that has sized its shared
    /// memory. Relations keep the space that they have been granted or have declared.
    pub fn set_staging_quota(&self, quota: ByteSize) {
        let quota = quota.min(self.core.node.config.staging.quota);
        (self.core.registry.lock().space).set_quota(&self.core.node, quota.0);
    }

    /// Registers the node's [`crate::Statistics`] and the progress of its builds.
    pub fn register_metrics(&self, registry: &mut prometheus_client::registry::Registry) {
        registry.register_collector(Box::new(metrics::NodeCollector(Arc::downgrade(&self.core))));
    }

    /// Aborts the running builds, flushes the log, saves the page cache and stops the node. It fails if the store has
    /// not acknowledged the whole log; the node stops all the same.
    pub fn shutdown(mut self) -> Result<()> {
        let node = &self.core.node;
        self.core.abort_all_builds(AbortReason::EpochEnded);
        let last_lsn = node.log.get_last_lsn();
        let flushed = node.convert_log_result(
            node.log
                .wait_until_durable(last_lsn, SHUTDOWN_FLUSH_TIMEOUT),
        )?;
        if flushed.is_some() {
            let mut client = self.core.create_client();
            client.set_timeout(Some(heartbeat::HEARTBEAT_TIMEOUT));
            heartbeat::send_histories(&self.core, &mut client);
            client.set_timeout(Some(SHUTDOWN_FLUSH_TIMEOUT));
            self.is_cache_saved = self.core.save_cache(&mut client);
        }
        flushed.ok_or_else(|| Error::StoreUnavailable {
            detail: format!(
                "LSN {last_lsn} was not acknowledged within {SHUTDOWN_FLUSH_TIMEOUT:?}"
            ),
        })
    }

    fn spawn_thread(&mut self, name: &str, run: fn(&Core) -> Result<()>) -> Result<()> {
        let core = Arc::clone(&self.core);
        let spawned = thread::Builder::new()
            .name(name.into())
            .spawn(move || core.run_or_stop(|| run(&core)));
        let thread = spawned.map_err(|error| Error::NodeStopped {
            detail: format!("cannot start thread {name}: {error}"),
        })?;
        self.threads.push(thread);
        Ok(())
    }
}

impl Drop for Service {
    fn drop(&mut self) {
        self.core.node.stop("its service shut down");
        for thread in self.threads.drain(..) {
            // `run_or_stop` has caught any panic.
            let _ = thread.join();
        }
        if let Err(error) = self.core.directories.remove_segments() {
            tracing::warn!(%error, "segment files remain until the next start");
        }
        let is_kept = |relation| self.is_cache_saved && self.core.node.find_live(relation).is_ok();
        if let Err(error) = self.core.directories.remove_cache_files(is_kept) {
            tracing::warn!(%error, "page cache files remain until the next start");
        }
    }
}

impl Core {
    /// Returns a client that works without the TLS files, and after all `store_nodes` have been retired.
    fn create_client(&self) -> StoreClient {
        self.client.lock().clone()
    }

    fn recover<E: From<Error>>(
        node: Node,
        mut client: StoreClient,
        attach: impl FnOnce(&mut StoreClient, WriterId) -> Result<(WriterEpoch, Lsn), E>,
    ) -> Result<(Self, Epoch), E> {
        let identity = ProcessIdentity::get_current();
        node.claim_service_role(
            identity
                .map_err(|error| Error::from_io("read", Path::new("/proc/self/stat"), &error))?,
        )?;
        let process = node.processes.register().map_err(Error::from)?;
        let directories = NodeDirectories::open(&node.config)?;

        // The new epoch comes first. It aborts the earlier builds and fences their late commits,
        // so the catalog is final and no staged file is needed any more.
        let database = node.config.database;
        let (writer, last_lsn) = attach(&mut client, directories.writer_id)?;
        let epoch = writer.epoch;
        hit("manager.start.attached");
        let (_, relations) = client
            .list_relations(
                database,
                ReadPoint::Writer {
                    epoch,
                    min_lsn: last_lsn,
                },
            )
            .map_err(Error::from)?;
        let registry = Registry::rebuild(&node, &relations, last_lsn)?;
        hit("manager.start.catalog_rebuilt");
        directories.remove_segments()?;
        // P2: a write between a build's commit record and the crash that lost it has left a file.
        // Deleting sparse files takes many seconds, so the reclaimer does that for live relations and
        // for the local generations of a promoted read-only node.
        directories.remove_cache_files(|relation| {
            relation.generation.epoch() == Epoch(0)
                || node.catalog.find_relation(relation).is_some()
        })?;
        hit("manager.start.staging_emptied");

        // From here on only the threads of `names` wait for a name server.
        node.store_map.publish_value(client.poll_cluster_map());
        client.set_name_resolver(node.store_addresses.clone());
        client.set_descriptor_reclaimer(|| DescriptorBudget::get_current().release_descriptor());
        let mut filter = LateRecordFilter::new(&node.catalog, &relations);
        let appender = LogAppender::new(&client, writer, last_lsn);
        let submitted_log = appender.get_submitted_log();
        let log_writer =
            LogWriter::start(&node.log, appender, node.config.log.codec, move |record| {
                filter.filter_record(record)
            })
            .map_err(|error| Error::NodeStopped {
                detail: format!("cannot start the log writer: {error}"),
            })?;
        let registry = Mutex::new(registry);
        Ok((
            Self {
                publish_rate_cap: Mutex::new(node.config.publish.rate_cap),
                scheduler: Arc::new(Scheduler::new(node.config.pacing)),
                node,
                process,
                registry,
                registry_changed: Condvar::new(),
                directories,
                log_writer,
                submitted_log,
                client: Mutex::new(client.clone()),
                read_lease_release: Once::new(),
            },
            epoch,
        ))
    }

    /// Runs a thread's body. After its failure the shared state cannot be shown intact (F6).
    fn run_or_stop(&self, run: impl FnOnce() -> Result<()>) {
        let detail = match catch_unwind(AssertUnwindSafe(run)) {
            Ok(Ok(())) => return,
            Ok(Err(error)) => error.to_string(),
            Err(_) => format!(
                "service thread {} panicked",
                thread::current().name().unwrap_or_default()
            ),
        };
        // The stop ends the wait of every request. It comes first, because the host's subscriber
        // can panic or block.
        self.node.stop(&detail);
        let _ = catch_unwind(|| tracing::error!(detail, "the compute node stops"));
    }

    /// Reserves log capacity for `chunk_count` pages or page-less records.
    pub fn reserve_log(
        &self,
        class: LogClass,
        chunk_count: usize,
        check_wait: impl Fn() -> Result<()>,
    ) -> Result<Reservation<'_>> {
        self.node.wait_for_log(check_wait, |timeout| {
            self.node
                .log
                .reserve(&self.process, class, chunk_count, timeout)
        })
    }
}
