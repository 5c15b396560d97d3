//! The open connections of a listener, and the threads that serve them (R17).
//!
//! A connection without input is registered with epoll for one event. Free threads wait in epoll
//! themselves, so the thread that the kernel wakes serves the request, with no hand-over.

use std::collections::HashMap;
use std::io;
use std::net::{Shutdown, SocketAddr, TcpStream};
use std::os::fd::OwnedFd;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed};
use std::thread;
use std::time::{Duration, Instant};

use pagestage_proto::admin::ConnectionStatus;
use parking_lot::{Condvar, Mutex};
use rustix::event::epoll::{self, EventData, EventFlags};
use rustix::event::{EventfdFlags, Timespec, eventfd};

use super::admission::{AdmissionTable, ClientKey, ConnectionKey, Decision};
use super::handshake::Handshake;
use super::session::{Handler, RequestSlot, Session, Suspension};
use super::slots::SlotTable;
use super::{Peer, ServerConfig};
use crate::{Channel, Connection, TransportError};

/// Threads beyond `max_request_threads`, for handshakes and urgent requests.
const RESERVED_THREADS: usize = 256;
/// Most log and bulk connections, each of which has its own thread.
const MAX_STREAM_THREADS: usize = 8192;
/// Free threads that do not exit, so that a request does not wait for the start of one.
const MIN_FREE_THREADS: usize = 4;
/// Time without an event after which a free thread exits.
const FREE_THREAD_TIMEOUT: Timespec = Timespec {
    tv_sec: 5,
    tv_nsec: 0,
};
/// Time without a request after which a connection above `max_connections` is closed.
const RESERVED_IDLE_TIMEOUT: Duration = Duration::from_secs(1);
/// How long the status reports the limit after it has closed or refused a connection.
const LIMIT_REPORT_DURATION: Duration = Duration::from_secs(10);
/// How long a thread waits for the next request of the same connection, while at most one in this many
/// slots is held. That saves the request a lock, an epoll call and its buffers (journal/connections.md).
const LINGER_DURATIONS: [(usize, Duration); 2] =
    [(8, Duration::from_secs(1)), (2, Duration::from_millis(5))];
const STOP_EVENT_KEY: ConnectionKey = ConnectionKey::MAX;

pub(super) type HandlerFactory = dyn Fn(Connection, Peer) -> Handler + Send + Sync;

struct SessionTask {
    key: ConnectionKey,
    client: ClientKey,
    is_reserved: bool,
    session: Box<dyn Session>,
}

enum Task {
    Handshake(Box<Handshake>),
    Session(SessionTask),
}

struct Entry {
    socket: Arc<TcpStream>,
    /// Present while the connection waits in epoll.
    parked_task: Option<Task>,
    is_registered: bool,
}

struct State {
    entries: HashMap<ConnectionKey, Entry>,
    /// When parked connections are closed unless input arrives.
    deadlines: HashMap<ConnectionKey, Instant>,
    admission: AdmissionTable,
    slots: SlotTable<SessionTask>,
    worker_count: usize,
    free_worker_count: usize,
    stream_thread_count: usize,
    replaced_count: u64,
    last_limit_time: Option<Instant>,
}

pub(super) struct Pool {
    pub config: ServerConfig,
    pub is_stopping: AtomicBool,
    epoll: OwnedFd,
    stop_event: OwnedFd,
    state: Mutex<State>,
    /// Notified when a connection or a thread ends, and when a connection is admitted.
    state_changed: Condvar,
    /// Copies of the counts in `State::slots`, which each request reads without the lock.
    free_slot_count: AtomicUsize,
    queued_count: AtomicUsize,
}

/// Returns `None` if `operation` panics. The panic hook has reported it, and only one connection ends.
fn catch_panic<T>(operation: impl FnOnce() -> T) -> Option<T> {
    catch_unwind(AssertUnwindSafe(operation)).ok()
}

/// Makes the connection's task read the end of its stream, wherever it runs or waits.
fn shut_down_socket(entry: &Entry) {
    // It fails only if the socket is already disconnected.
    let _ = entry.socket.shutdown(Shutdown::Both);
}

impl Pool {
    pub fn new(config: ServerConfig) -> io::Result<Self> {
        let epoll = epoll::create(epoll::CreateFlags::CLOEXEC)?;
        let stop_event = eventfd(0, EventfdFlags::CLOEXEC)?;
        let data = EventData::new_u64(STOP_EVENT_KEY);
        epoll::add(&epoll, &stop_event, data, EventFlags::IN)?;
        let state = State {
            entries: HashMap::new(),
            deadlines: HashMap::new(),
            admission: AdmissionTable::default(),
            slots: SlotTable::new(config.max_request_threads),
            worker_count: 0,
            free_worker_count: 0,
            stream_thread_count: 0,
            replaced_count: 0,
            last_limit_time: None,
        };
        Ok(Self {
            is_stopping: AtomicBool::new(false),
            epoll,
            stop_event,
            state: Mutex::new(state),
            state_changed: Condvar::new(),
            free_slot_count: AtomicUsize::new(config.max_request_threads),
            queued_count: AtomicUsize::new(0),
            config,
        })
    }

    fn has_capacity(&self, state: &State) -> bool {
        state.entries.len() < self.config.max_connections + self.config.reserved_connections
    }

    /// Returns false if the reserve is still exhausted after `timeout`. Handshakes and refusals
    /// leave it soon, and a peer's connection must wait in the backlog instead of failing meanwhile.
    pub fn wait_for_capacity(&self, timeout: Duration) -> bool {
        let is_exhausted = |state: &mut State| {
            !self.has_capacity(state)
                && state.entries.len() > state.admission.count_connections()
                && !self.is_stopping.load(Relaxed)
        };
        let mut state = self.state.lock();
        !(self.state_changed)
            .wait_while_for(&mut state, is_exhausted, timeout)
            .timed_out()
    }

    pub fn add_connection(&self, key: ConnectionKey, handshake: Handshake) {
        let mut state = self.state.lock();
        if !self.has_capacity(&state) {
            let address = handshake.address;
            return tracing::debug!(%address, "closed a connection above max_connections");
        }
        let entry = Entry {
            socket: handshake.connection.get_socket().clone(),
            parked_task: None,
            is_registered: false,
        };
        state.entries.insert(key, entry);
        drop(state);
        self.park_task(key, Task::Handshake(Box::new(handshake)));
    }

    fn remove_connection(&self, key: ConnectionKey) {
        let mut state = self.state.lock();
        state.admission.remove_connection(key);
        state.deadlines.remove(&key);
        let entry = state.entries.remove(&key);
        drop(state);
        drop(entry);
        self.state_changed.notify_all();
    }

    pub fn close_expired_connections(&self) {
        let (state, now) = (self.state.lock(), Instant::now());
        for (key, _) in state.deadlines.iter().filter(|(_, time)| **time <= now) {
            shut_down_socket(&state.entries[key]);
        }
    }

    /// Returns whether the connection is within `max_connections`, or `None` if it must be closed.
    fn admit_connection(
        &self,
        key: ConnectionKey,
        client: ClientKey,
        channel: Channel,
    ) -> Option<bool> {
        let mut state = self.state.lock();
        let is_stream = matches!(channel, Channel::Log | Channel::Bulk);
        if is_stream && state.stream_thread_count >= MAX_STREAM_THREADS {
            return None;
        }
        let is_replaceable = channel == Channel::Foreground;
        let limit = self.config.max_connections;
        let decision = (state.admission).admit_connection(key, client, is_replaceable, limit);
        if decision != Decision::Admit {
            state.last_limit_time = Some(Instant::now());
        }
        if let Decision::Replace(replaced_key) = decision {
            state.replaced_count += 1;
            shut_down_socket(&state.entries[&replaced_key]);
        }
        self.state_changed.notify_all();
        // A stream stays open, so half of the reserve is kept for peers and operators.
        let excess_count = state.admission.count_connections().saturating_sub(limit);
        let is_refused = decision == Decision::Refuse;
        (!is_refused || !is_stream || 2 * excess_count <= self.config.reserved_connections)
            .then_some(!is_refused)
    }

    fn park_task(&self, key: ConnectionKey, mut task: Task) {
        let (connection, deadline) = match &mut task {
            Task::Handshake(handshake) => (&mut handshake.connection, Some(handshake.deadline)),
            Task::Session(task) => (
                task.session.get_connection(),
                (task.is_reserved).then(|| Instant::now() + RESERVED_IDLE_TIMEOUT),
            ),
        };
        connection.release_buffers();
        let deadline = deadline.or(connection.frame_deadline);
        let mut flags = EventFlags::IN | EventFlags::ONESHOT;
        flags.set(EventFlags::OUT, connection.needs_writable_socket());
        let socket = connection.get_socket().clone();

        let mut state = self.state.lock();
        state.admission.set_idle(key, true);
        state.deadlines.extend(deadline.map(|time| (key, time)));
        let entry = (state.entries.get_mut(&key)).expect("a task's connection has an entry");
        entry.parked_task = Some(task);
        let is_registered = std::mem::replace(&mut entry.is_registered, true);
        drop(state);

        let data = EventData::new_u64(key);
        let result = match is_registered {
            true => epoll::modify(&self.epoll, &socket, data, flags),
            false => epoll::add(&self.epoll, &socket, data, flags),
        };
        if let Err(error) = result {
            tracing::warn!(%error, "cannot register a connection with epoll");
            self.remove_connection(key);
        }
    }

    /// Starts a thread unless `MIN_FREE_THREADS / 2` are free or the limit is reached.
    pub fn start_worker(self: &Arc<Self>, factory: &Arc<HandlerFactory>) -> io::Result<()> {
        let mut state = self.state.lock();
        if state.free_worker_count >= MIN_FREE_THREADS / 2
            || state.worker_count >= self.config.max_request_threads + RESERVED_THREADS
        {
            return Ok(());
        }
        state.worker_count += 1;
        state.free_worker_count += 1;
        drop(state);
        let (pool, factory) = (self.clone(), factory.clone());
        let run = move || {
            pool.run_worker(&factory);
            // Whatever the handler owns is released before `Server::drop` returns.
            drop(factory);
            pool.state.lock().worker_count -= 1;
            pool.state_changed.notify_all();
        };
        let result = thread::Builder::new().name("connection".into()).spawn(run);
        result.map(drop).inspect_err(|_| {
            let mut state = self.state.lock();
            state.worker_count -= 1;
            state.free_worker_count -= 1;
        })
    }

    fn run_worker(self: &Arc<Self>, factory: &Arc<HandlerFactory>) {
        loop {
            let mut events = [std::mem::MaybeUninit::uninit()];
            let result = epoll::wait(&self.epoll, &mut events, Some(&FREE_THREAD_TIMEOUT));
            let key = (result.ok()).and_then(|(events, _)| Some(events.first()?.data.u64()));
            let mut state = self.state.lock();
            if key == Some(STOP_EVENT_KEY)
                || (key.is_none() && state.free_worker_count > MIN_FREE_THREADS)
            {
                state.free_worker_count -= 1;
                return;
            }
            let Some((key, task)) =
                key.and_then(|key| Some((key, state.entries.get_mut(&key)?.parked_task.take()?)))
            else {
                continue;
            };
            state.admission.set_idle(key, false);
            state.deadlines.remove(&key);
            state.free_worker_count -= 1;
            let needs_worker = state.free_worker_count < MIN_FREE_THREADS / 2;
            drop(state);
            if needs_worker && let Err(error) = self.start_worker(factory) {
                tracing::warn!(%error, "cannot start a connection thread");
            }
            match task {
                Task::Session(task) => self.run_sessions(task),
                Task::Handshake(handshake) => self.run_handshake(key, handshake, factory),
            }
            self.state.lock().free_worker_count += 1;
        }
    }

    fn run_handshake(
        self: &Arc<Self>,
        key: ConnectionKey,
        mut handshake: Box<Handshake>,
        factory: &Arc<HandlerFactory>,
    ) {
        let address: SocketAddr = handshake.address;
        let admit = |mut peer: Peer| {
            let client = (address.ip(), peer.identity.get_primary_role());
            let is_admitted = self.admit_connection(key, client, peer.channel);
            peer.is_reserved = !is_admitted.ok_or(TransportError::Closed)?;
            Ok(peer)
        };
        let peer = match handshake.try_complete(&self.config, admit) {
            Ok(Some(peer)) => peer,
            Ok(None) => return self.park_task(key, Task::Handshake(handshake)),
            Err(error) => {
                tracing::debug!(%address, %error, "handshake failed");
                return self.remove_connection(key);
            }
        };
        let client = (address.ip(), peer.identity.get_primary_role());
        let is_reserved = peer.is_reserved;
        match catch_panic(|| factory(handshake.connection, peer)) {
            Some(Handler::Thread(serve)) => self.start_stream_thread(key, serve),
            Some(Handler::Session(session)) => self.run_sessions(SessionTask {
                key,
                client,
                is_reserved,
                session,
            }),
            None => self.remove_connection(key),
        }
    }

    fn start_stream_thread(self: &Arc<Self>, key: ConnectionKey, serve: Box<dyn FnOnce() + Send>) {
        let end_stream = move |pool: &Self| {
            pool.remove_connection(key);
            pool.state.lock().stream_thread_count -= 1;
            pool.state_changed.notify_all();
        };
        let mut state = self.state.lock();
        state.stream_thread_count += 1;
        let socket = state.entries[&key].socket.clone();
        drop(state);
        // Each arriving packet would otherwise run the callback of the disabled registration.
        let _ = epoll::delete(&self.epoll, socket);
        let pool = self.clone();
        let run = move || {
            catch_panic(serve);
            end_stream(&pool);
        };
        if let Err(error) = thread::Builder::new().name("connection".into()).spawn(run) {
            tracing::warn!(%error, "cannot start a connection thread");
            end_stream(self);
        }
    }

    /// Serves `task`, and then each queued session to which its slot passes.
    fn run_sessions(&self, task: SessionTask) {
        let mut next = Some((task, false));
        while let Some((mut task, is_held)) = next.take() {
            let (key, client) = (task.key, task.client);
            let mut slot = RequestSlot {
                pool: self,
                client,
                is_held,
                is_used: false,
            };
            let mut queued_task = None;
            match catch_panic(|| task.session.serve_requests(&mut slot)) {
                Some(Suspension::Idle) => self.park_task(key, Task::Session(task)),
                Some(Suspension::Queued) => queued_task = Some(task),
                Some(Suspension::Closed) | None => {
                    drop(task);
                    self.remove_connection(key);
                }
            }
            if slot.is_held || queued_task.is_some() {
                let granted_task = self.update_slots(|slots| {
                    // A free slot means an empty queue, so at most one of the two returns a task.
                    let own_task = queued_task.and_then(|task| slots.enqueue_item(client, task));
                    let other_task = slot.is_held.then(|| slots.release_slot(client));
                    own_task.or(other_task.flatten())
                });
                next = granted_task.map(|task| (task, true));
            }
        }
    }

    fn update_slots<T>(&self, update: impl FnOnce(&mut SlotTable<SessionTask>) -> T) -> T {
        let slots = &mut self.state.lock().slots;
        let result = update(slots);
        (self.free_slot_count).store(slots.count_free_slots(), Relaxed);
        self.queued_count.store(slots.count_queued_items(), Relaxed);
        result
    }

    pub fn try_acquire_slot(&self, client: ClientKey) -> bool {
        self.update_slots(|slots| slots.try_acquire_slot(client))
    }

    pub fn has_queued_sessions(&self) -> bool {
        self.queued_count.load(Relaxed) > 0
    }

    pub fn get_linger_duration(&self) -> Duration {
        let held_count = self.config.max_request_threads - self.free_slot_count.load(Relaxed);
        // A lingering connection does not count as idle, and a full listener needs some that do.
        let slot_count = (self.config.max_request_threads).min(self.config.max_connections);
        (LINGER_DURATIONS.iter())
            .find(|(divisor, _)| held_count <= slot_count / divisor)
            .map_or(Duration::ZERO, |(_, duration)| *duration)
    }

    pub fn get_status(&self) -> ConnectionStatus {
        let state = self.state.lock();
        let open_count = state.admission.count_connections();
        let largest_client = state.admission.find_largest_client();
        ConnectionStatus {
            limit: self.config.max_connections as u64,
            open_count: open_count as u64,
            idle_count: state.admission.count_idle_connections() as u64,
            queued_count: state.slots.count_queued_items() as u64,
            thread_count: (state.worker_count + state.stream_thread_count) as u64,
            replaced_count: state.replaced_count,
            is_full: open_count >= self.config.max_connections
                || (state.last_limit_time)
                    .is_some_and(|time| time.elapsed() < LIMIT_REPORT_DURATION),
            largest_client: largest_client
                .map(|((address, role), count)| (format!("{role} at {address}"), count as u64)),
        }
    }

    /// Ends [`Self::wait_for_capacity`], and lets each thread exit once it is free.
    pub fn request_stop(&self) {
        let _state = self.state.lock();
        self.is_stopping.store(true, Relaxed);
        self.state_changed.notify_all();
        // The counter is never read, so the event stays ready. The write cannot overflow it.
        let _ = rustix::io::write(&self.stop_event, &1_u64.to_ne_bytes());
    }

    /// Closes all connections, and waits for their handlers. None may be added meanwhile.
    pub fn close_connections(&self) {
        let mut state = self.state.lock();
        state.entries.values().for_each(shut_down_socket);
        (self.state_changed).wait_while(&mut state, |state| {
            state.worker_count + state.stream_thread_count > 0
        });
        let entries = std::mem::take(&mut state.entries);
        drop(state);
        drop(entries);
    }
}
