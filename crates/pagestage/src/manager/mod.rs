//! The storage manager that each process of a node uses.

mod build;
mod extend;
mod pacing;
mod pages;
mod prefetch;
mod read_only;
mod relations;
mod remote;
mod remote_build;
mod retained;
mod space;
mod warming;

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use pagestage_proto::{DatabaseId, Fork, Lsn, RelationId};
use pagestage_shmem::{ProcessHandle, Region};
use parking_lot::Mutex;

pub use self::build::{Build, BuildWorker, RetainedFiles};
use self::read_only::ReadOnlyMemory;
pub use self::read_only::{
    OVERLAY_FILE_NAME, ReadOnlyConfig, ReadOnlyNode, ReadOnlyService, ReadOnlyStatistics, Replayer,
    StoredRelation,
};
use self::remote::RemoteReader;
use crate::backoff::Backoff;
use crate::cache::CachedRelation;
use crate::fence::SharedFence;
use crate::log::LogClass;
use crate::mailbox::{Request, Response};
use crate::node::{Node, WAIT_SLICE};
use crate::page_cache::CacheHandle;
use crate::staging::file_cache::is_descriptor_limit;
use crate::staging::handles::HandleCache;
use crate::state::State;
use crate::statistics::Statistic;
use crate::{Error, NodeConfig, Persistence, Result, Statistics};

/// The host's callback that ends waits.
#[derive(Clone, Default)]
struct InterruptCheck(Arc<Mutex<Option<InterruptCallback>>>);

type InterruptCallback = Box<dyn Fn() -> bool + Send>;

impl InterruptCheck {
    fn is_interrupted(&self) -> bool {
        self.0.lock().as_ref().is_some_and(|callback| callback())
    }
}

/// One attachment to a node, which occupies one process slot. It starts no thread.
///
/// Clones share the attachment and take turns, so attach once per process or thread. The child of
/// a `fork` attaches for itself; it may drop, but not use, what it inherited.
///
/// A call on this node's database waits through a store outage, until
/// [`Self::set_interrupt_callback`] ends the wait or the node stops.
#[derive(Clone)]
pub struct StorageManager {
    inner: Arc<Attachment>,
}

struct Attachment {
    node: Node,
    process: ProcessHandle,
    /// Locked during a shared fence hold, of which a process slot can announce only one.
    handles: Mutex<HandleCache>,
    /// Its writes are made while `handles` is locked, so there is one at a time.
    page_cache: CacheHandle,
    remote: Mutex<RemoteReader>,
    mailbox_lock: Mutex<()>,
    /// The builds of which this attachment is the builder or a worker.
    joined_builds: Mutex<Vec<RelationId>>,
    can_read_builds: AtomicBool,
    interrupt: InterruptCheck,
    /// Set by [`ReadOnlyNode::attach`]. After a promotion, it has pages that the store lacks.
    read_only_memory: OnceLock<Arc<ReadOnlyMemory>>,
}

/// The result of an operation under the shared fence.
enum Attempt<T> {
    Done(T),
    /// Release the fence, wait until the log has room for this many pages, and run it again.
    LogFull {
        page_count: usize,
    },
    /// The operation needs the store's next grant of space (Q4).
    GrantSpent,
}

impl std::fmt::Debug for StorageManager {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(
            formatter,
            "StorageManager(database {}, {})",
            self.get_database(),
            self.inner.process.id()
        )
    }
}

impl StorageManager {
    /// Takes a process slot. It works before the service has started; the other calls then wait.
    pub fn attach(region: &Region, config: &NodeConfig) -> Result<Self> {
        let node = Node::attach(region, config)?;
        let interrupt = InterruptCheck::default();
        let handles = Mutex::new(HandleCache::new(&node));
        let process = node.processes.register()?;
        let page_cache = CacheHandle::new(
            &node.page_cache,
            process.id().slot_index(),
            config.limits.max_open_segments as usize,
        );
        let attachment = Attachment {
            process,
            remote: Mutex::new(RemoteReader::new(&node, interrupt.clone())?),
            page_cache,
            handles,
            mailbox_lock: Mutex::default(),
            joined_builds: Mutex::default(),
            can_read_builds: AtomicBool::new(false),
            interrupt,
            read_only_memory: OnceLock::new(),
            node,
        };
        Ok(Self {
            inner: Arc::new(attachment),
        })
    }

    /// Polls `is_interrupted` about every 50 ms of a wait; `true` ends the wait with
    /// [`Error::Interrupted`]. The callback must not call the storage manager.
    pub fn set_interrupt_callback(&self, is_interrupted: impl Fn() -> bool + Send + 'static) {
        *self.inner.interrupt.0.lock() = Some(Box::new(is_interrupted));
    }

    /// Lets this attachment read builds in which it does not take part, instead of failing with
    /// [`Error::RelationBuilding`] (P4). Their pages can still change, and an abort removes them.
    pub fn allow_reads_of_builds(&self) {
        self.inner.can_read_builds.store(true, Relaxed);
    }

    /// Returns the database that this node writes.
    pub fn get_database(&self) -> DatabaseId {
        self.inner.node.config.database
    }

    /// Waits until the service admits processes. Fails with [`Error::NodeStopped`] if the service
    /// has stopped or died, and with [`Error::Interrupted`] if the interrupt callback says so.
    pub fn check_health(&self) -> Result<()> {
        self.inner.wait_for_admission()?;
        self.inner.check_wait()
    }

    /// Waits until no other writer can have replaced this node, which takes a heartbeat only after
    /// a store outage. The calls that answer from the node's own state do this themselves; a host
    /// calls it before it answers from a cache of its own.
    pub fn wait_for_read_lease(&self) -> Result<()> {
        self.inner.wait_for_read_lease()
    }

    /// Waits until every record that any process has appended so far is durable, and returns the
    /// LSN of the last.
    pub fn flush_log(&self) -> Result<Lsn> {
        let lsn = self.get_last_lsn()?;
        self.flush_log_to(lsn).map(|()| lsn)
    }

    /// Returns the LSN of the last record that any process has appended. It may not be durable.
    pub fn get_last_lsn(&self) -> Result<Lsn> {
        self.inner.wait_for_admission()?;
        Ok(self.inner.node.log.get_last_lsn())
    }

    /// Waits until the records up to `lsn`, a result of [`Self::get_last_lsn`], are durable.
    pub fn flush_log_to(&self, lsn: Lsn) -> Result<()> {
        if lsn > self.inner.node.log.get_durable_lsn() {
            self.inner.count_request();
        }
        self.inner.wait_until_durable(lsn)
    }

    /// Returns how many appended records the store has not yet acknowledged. A host can put off
    /// optional writes while it is high.
    pub fn count_pending_records(&self) -> u64 {
        let log = &self.inner.node.log;
        (log.get_last_lsn().0).saturating_sub(log.get_durable_lsn().0)
    }

    /// Returns whether `page_count` pages of `log.foreground_capacity` are free.
    pub fn has_log_space(&self, page_count: usize) -> Result<bool> {
        let node = &self.inner.node;
        let result = node.log.wait_for_free_chunks(page_count, Duration::ZERO);
        Ok(node.convert_log_result(result)?.is_some())
    }

    /// Waits until [`Self::has_log_space`] is true, and reserves nothing. A host can call it before
    /// it takes a lock that it must not hold through a store outage.
    pub fn wait_for_log_space(&self, page_count: usize) -> Result<()> {
        let node = &self.inner.node;
        node.wait_for_log(
            || self.inner.check_wait(),
            |timeout| node.log.wait_for_free_chunks(page_count, timeout),
        )
    }

    /// Returns a counter that grows by each page that this attachment reads from the store, and
    /// not from the page cache.
    pub fn get_remote_read_count(&self) -> u64 {
        let slot_index = self.inner.process.id().slot_index();
        (self.inner.node.statistics).get_for_slot(slot_index, Statistic::RemotePageReads)
    }

    /// Returns node-wide counters.
    pub fn get_statistics(&self) -> Statistics {
        self.inner.node.statistics.take_snapshot()
    }
}

impl Attachment {
    #[inline]
    fn add_statistic(&self, statistic: Statistic, amount: usize) {
        self.node
            .statistics
            .add_for_slot(self.process.id().slot_index(), statistic, amount);
    }

    /// Waits for an extension or truncation that another thread of this attachment began before
    /// the seal. It would otherwise resize a fork after the publisher has read the sizes.
    fn wait_for_other_threads(&self) {
        drop(self.handles.lock());
    }

    /// Fails if a wait must end.
    fn check_wait(&self) -> Result<()> {
        self.node.check_service()?;
        if self.interrupt.is_interrupted() {
            Err(Error::Interrupted)
        } else {
            Ok(())
        }
    }

    #[inline]
    fn wait_for_admission(&self) -> Result<()> {
        while !self.node.is_running() && !self.node.wait_for_admission(WAIT_SLICE) {
            self.check_wait()?;
        }
        // F6: every call after a process's death sees the same outcome of its last request.
        let mut backoff = Backoff::default();
        while (self.node.mailboxes).is_applying_for(|caller| self.node.processes.is_dead(caller)) {
            self.check_wait()?;
            backoff.wait();
        }
        Ok(())
    }

    #[inline]
    fn wait_for_read_lease(&self) -> Result<()> {
        while !self.node.has_read_lease() && !self.node.wait_for_read_lease(WAIT_SLICE) {
            self.check_wait()?;
        }
        Ok(())
    }

    /// Returns `result` once it cannot be stale (P5). A successor can have changed what is in the
    /// store or missing from it, but no build or local-only relation.
    #[inline]
    fn confirm_result<T>(
        &self,
        result: Result<T>,
        is_about_store: impl FnOnce(&T) -> bool,
    ) -> Result<T> {
        let can_be_stale = match &result {
            Ok(value) => is_about_store(value),
            Err(error) => matches!(
                error,
                Error::RelationNotFound(_)
                    | Error::RelationExists(_)
                    | Error::BlockOutOfRange { .. }
            ),
        };
        if can_be_stale && !self.node.config.host_checks_read_lease {
            self.wait_for_read_lease()?;
        }
        result
    }

    fn wait_until_durable(&self, lsn: Lsn) -> Result<()> {
        self.node.wait_for_log(
            || self.check_wait(),
            |timeout| self.node.log.wait_until_durable(lsn, timeout),
        )
    }

    /// An interrupted request is executed, refused or withdrawn, never abandoned.
    fn call_service(&self, request: Request) -> Result<Response> {
        self.wait_for_admission()?;
        let _lock = self.mailbox_lock.lock();
        // A call that ended because the node stopped has left its request in the mailbox.
        self.node.check_not_stopped()?;
        let mailbox = self
            .node
            .mailboxes
            .get_mailbox(self.process.id().slot_index());
        mailbox.send_request(self.process.id(), &request);
        pagestage_fault::hit("manager.request.sent");
        loop {
            if let Some(response) = mailbox.wait_for_response(WAIT_SLICE) {
                return self.confirm_result(response, |_| false);
            }
            match self.check_wait() {
                Err(Error::Interrupted) => {
                    if !request.is_final() && mailbox.try_withdraw_request(self.process.id()) {
                        return Err(Error::Interrupted);
                    }
                    mailbox.cancel_request()
                }
                result => result?,
            }
        }
    }

    /// Looks `relation` up in the persistence cache, and on a miss in the catalog (C3).
    #[inline]
    fn resolve_relation(&self, relation: RelationId) -> Result<CachedRelation> {
        self.wait_for_admission()?;
        let Some(cached) = self.node.cache.find_relation(&self.node.catalog, relation) else {
            return self.resolve_cache_miss(relation);
        };
        self.add_statistic(Statistic::CacheHits, 1);
        Ok(cached)
    }

    fn resolve_cache_miss(&self, relation: RelationId) -> Result<CachedRelation> {
        self.add_statistic(Statistic::CacheMisses, 1);
        let (index, persistence) = self.node.find_live(relation)?;
        if persistence == Persistence::Building {
            // C2: the pin exists from before the catalog entry until after the state has changed.
            let detail = format!("building relation {relation} has no pinned cache entry");
            return Err(Error::SharedMemory { detail });
        }
        pagestage_fault::hit("manager.cache.resolved");
        let cached = CachedRelation { index, persistence };
        self.node.cache.insert_relation(relation, cached);
        Ok(cached)
    }

    #[inline]
    fn check_read_access(&self, relation: RelationId, state: State) -> Result<()> {
        match state {
            State::Building | State::Sealed if self.can_read_builds.load(Relaxed) => Ok(()),
            _ => self.check_access(relation, state),
        }
    }

    /// P4: only the participants of a build use its relation.
    #[inline]
    fn check_access(&self, relation: RelationId, state: State) -> Result<()> {
        match state {
            State::LocalFailed { errno } => Err(Error::LocalRelationFailed { relation, errno }),
            State::Building | State::Sealed if !self.joined_builds.lock().contains(&relation) => {
                Err(Error::RelationBuilding(relation))
            }
            _ => self.node.check_live(relation, state).map(drop),
        }
    }

    #[inline]
    fn check_modify_access(&self, relation: RelationId, state: State) -> Result<()> {
        match state {
            State::Sealed => Err(Error::BuildSealed(self.node.get_build_id(relation))),
            _ => self.check_access(relation, state),
        }
    }

    /// Runs `operation` on a live relation under its shared fence.
    #[inline]
    fn run_fenced<T>(
        &self,
        relation: RelationId,
        fork: Fork,
        after_lookup: impl Fn(),
        mut operation: impl FnMut(&SharedFence<'_>, &mut HandleCache) -> Result<Attempt<T>>,
    ) -> Result<T> {
        check_fork(fork)?;
        let mut backoff = Backoff::default();
        loop {
            let cached = self.resolve_relation(relation)?;
            after_lookup();
            let attempt = {
                let mut handles = self.handles.lock();
                // Before the fence, because the last close of a deleted file frees its inode.
                handles.close_stale_handles(&self.node);
                let fence =
                    SharedFence::acquire(&self.node, &self.process, relation, cached, || {
                        self.check_wait()
                    })?;
                self.node.check_live(relation, fence.state)?;
                operation(&fence, &mut handles)
            };
            match attempt {
                Ok(Attempt::Done(value)) => return Ok(value),
                Ok(Attempt::LogFull { page_count }) => self.wait_for_log_capacity(page_count)?,
                Ok(Attempt::GrantSpent) => self.wait_for_grant()?,
                // S2: other threads of the process hold every descriptor.
                Err(Error::Io { errno, .. }) if is_descriptor_limit(errno) => {
                    self.check_wait()?;
                    backoff.wait();
                }
                Err(error) => return Err(error),
            }
        }
    }

    fn wait_for_log_capacity(&self, page_count: usize) -> Result<()> {
        let reserve = |timeout| {
            self.node
                .log
                .reserve(&self.process, LogClass::Foreground, page_count, timeout)
        };
        self.node
            .wait_for_log(|| self.check_wait(), reserve)
            .map(drop)
    }
}

#[inline]
fn check_fork(fork: Fork) -> Result<()> {
    if fork.to_index().is_some() {
        Ok(())
    } else {
        Err(Error::InvalidFork(fork))
    }
}
