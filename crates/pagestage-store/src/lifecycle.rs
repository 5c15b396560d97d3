//! The node's background threads, and the signal that stops them.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use crossbeam_channel::{Receiver, Sender, select_biased};
use pagestage_transport::{Connection, TransportError};
use parking_lot::Mutex;
use serde::de::DeserializeOwned;

const STOP_CHECK_INTERVAL: Duration = Duration::from_millis(200);

/// Stops a node, on request or after a fatal error.
pub(crate) struct Lifecycle {
    is_stopping: AtomicBool,
    failure: OnceLock<String>,
    /// Never sends; dropping it wakes every waiter.
    stop_sender: Mutex<Option<Sender<()>>>,
    stop_receiver: Receiver<()>,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

impl Lifecycle {
    pub(crate) fn new() -> Arc<Self> {
        let (stop_sender, stop_receiver) = crossbeam_channel::bounded(1);
        Arc::new(Self {
            is_stopping: AtomicBool::new(false),
            failure: OnceLock::new(),
            stop_sender: Mutex::new(Some(stop_sender)),
            stop_receiver,
            threads: Mutex::default(),
        })
    }

    pub(crate) fn is_stopping(&self) -> bool {
        self.is_stopping.load(Ordering::Acquire)
    }

    pub(crate) fn get_failure(&self) -> Option<String> {
        self.failure.get().cloned()
    }

    pub(crate) fn request_stop(&self) {
        self.is_stopping.store(true, Ordering::Release);
        self.stop_sender.lock().take();
    }

    /// Stops the node because its state can no longer be trusted. It acknowledges nothing more.
    pub(crate) fn report_failure(&self, cause: impl ToString) {
        if !self.is_stopping() && self.failure.set(cause.to_string()).is_ok() {
            tracing::error!(
                cause = self.failure.get(),
                "the store node stops after a fatal error"
            );
        }
        self.request_stop();
    }

    /// Waits for `duration`, and returns false as soon as the node is stopping.
    pub(crate) fn sleep(&self, duration: Duration) -> bool {
        self.stop_receiver
            .recv_timeout(duration)
            .is_err_and(|error| error.is_timeout())
    }

    /// Returns the next item, or `None` once the node is stopping or the channel is closed.
    pub(crate) fn receive_item<T>(&self, receiver: &Receiver<T>) -> Option<T> {
        select_biased! {
            recv(self.stop_receiver) -> _ => None,
            recv(receiver) -> item => item.ok(),
        }
    }

    /// Waits for a message on an outgoing connection, until `deadline` or the node's stop.
    pub(crate) fn receive_message<T: DeserializeOwned>(
        &self,
        connection: &mut Connection,
        deadline: Instant,
    ) -> Result<T, TransportError> {
        loop {
            match connection.receive(deadline.min(Instant::now() + STOP_CHECK_INTERVAL)) {
                Err(TransportError::Timeout)
                    if Instant::now() < deadline && !self.is_stopping() => {}
                result => return result,
            }
        }
    }

    /// Runs `operation`. A panic stops the node, because it may leave shared state half updated.
    pub(crate) fn stop_on_panic<T>(&self, operation: impl FnOnce() -> T) -> T {
        catch_unwind(AssertUnwindSafe(operation)).unwrap_or_else(|payload| {
            let thread = thread::current();
            self.report_failure(format!(
                "thread {} panicked",
                thread.name().unwrap_or("(unnamed)")
            ));
            resume_unwind(payload)
        })
    }

    /// Starts a thread that must return once the node is stopping.
    pub(crate) fn spawn_thread(
        self: &Arc<Self>,
        name: &str,
        body: impl FnOnce() + Send + 'static,
    ) -> io::Result<()> {
        let lifecycle = self.clone();
        let thread = thread::Builder::new()
            .name(name.into())
            .spawn(move || lifecycle.stop_on_panic(body))?;
        let mut threads = self.threads.lock();
        threads.retain(|thread| !thread.is_finished());
        threads.push(thread);
        Ok(())
    }

    /// Stops the node and waits for its threads.
    pub(crate) fn join_threads(&self) {
        self.request_stop();
        let pop_thread = || self.threads.lock().pop();
        while let Some(thread) = pop_thread() {
            // A panic has already been reported as the node's failure.
            let _ = thread.join();
        }
    }
}
