//! The service's threads that send the log to the store.

use std::io;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::sync::{Arc, OnceLock};
use std::thread::{self, JoinHandle};
use std::time::{Duration, Instant};

use pagestage_client::{ClientError, LogAppender, LogCompressor, Waker};
use pagestage_proto::{Codec, DecodeError, Record};

use super::NodeLog;
use super::pacing::LatencyTracker;
use super::reader::LogReader;

/// Group commit: while this many batches await acknowledgement, new records accumulate into one.
const MAX_IN_FLIGHT_BATCHES: usize = 16;

/// Only an upper bound: an acknowledgement, a new record and closing the log each end the wait.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(1);

/// Why the log writer closed the log. The node must be reset.
#[derive(Debug, thiserror::Error)]
pub(crate) enum LogWriterError {
    #[error("the store refused the log: {0}")]
    Refused(#[from] ClientError),
    #[error("a log record in shared memory is corrupt: {0}")]
    Corrupt(#[from] DecodeError),
}

/// Makes appended records durable. Dropping it closes the log without flushing it.
pub(crate) struct LogWriter {
    log: NodeLog,
    failure: Arc<OnceLock<LogWriterError>>,
    threads: Vec<JoinHandle<()>>,
}

impl LogWriter {
    /// Opens the empty `log` after the durable LSN of a new `appender`, and starts sending.
    /// `filter_record` sees each record before it is sent, in LSN order.
    pub(crate) fn start(
        log: &NodeLog,
        mut appender: LogAppender,
        codec: Codec,
        filter_record: impl FnMut(&mut Record) + Send + 'static,
    ) -> io::Result<Self> {
        let reader = LogReader::open(log.clone(), appender.get_durable_lsn());
        let mut writer = Self {
            log: log.clone(),
            failure: Arc::default(),
            threads: Vec::new(),
        };
        let waker = Waker::new()?;
        // The appender would wait for the compression, and receive no acknowledgement meanwhile.
        appender.set_codec(Codec::None);
        let compressor = LogCompressor::new(codec, Some(waker.clone()));
        let (requests, request_receiver) = mpsc::sync_channel(1);
        let notifier = AppendNotifier {
            waker: waker.clone(),
            requests,
        };
        let failure = Arc::clone(&writer.failure);
        writer.spawn_thread("log-writer", move |log| {
            if let Err(error) =
                send_records(log, reader, compressor, appender, &notifier, filter_record)
            {
                tracing::error!(%error, "the log writer has stopped");
                failure.get_or_init(|| error);
            }
        })?;
        writer.spawn_thread("log-waker", move |log| {
            forward_notifications(log, &waker, &request_receiver)
        })?;
        Ok(writer)
    }

    /// Returns the error that closed the log, if one did.
    pub(crate) fn get_failure(&self) -> Option<&LogWriterError> {
        self.failure.get()
    }

    fn spawn_thread(
        &mut self,
        name: &str,
        run: impl FnOnce(&NodeLog) + Send + 'static,
    ) -> io::Result<()> {
        let guard = CloseOnDrop(self.log.clone());
        self.threads.push(
            thread::Builder::new()
                .name(name.into())
                .spawn(move || run(&guard.0))?,
        );
        Ok(())
    }
}

impl Drop for LogWriter {
    fn drop(&mut self) {
        self.log.close();
        for thread in self.threads.drain(..) {
            // The panic hook has already reported a panic of the thread.
            let _ = thread.join();
        }
    }
}

/// Closes the log when a thread returns or panics, so that no process waits for it forever.
struct CloseOnDrop(NodeLog);

impl Drop for CloseOnDrop {
    fn drop(&mut self) {
        self.0.close();
    }
}

/// The sending thread's side of [`forward_notifications`].
struct AppendNotifier {
    waker: Waker,
    /// Each asks for one wake-up. Appends make no system call while none is requested.
    requests: SyncSender<()>,
}

fn send_records(
    log: &NodeLog,
    mut reader: LogReader,
    mut compressor: LogCompressor,
    mut appender: LogAppender,
    notifier: &AppendNotifier,
    mut filter_record: impl FnMut(&mut Record),
) -> Result<(), LogWriterError> {
    let can_submit = |compressor: &LogCompressor, appender: &LogAppender| {
        let batch_count = compressor.count_batches() + appender.count_in_flight_batches();
        batch_count < MAX_IN_FLIGHT_BATCHES && log.has_unread_record()
    };
    let mut latency = LatencyTracker::default();
    while !log.is_closed() {
        if can_submit(&compressor, &appender) {
            let mut batch = reader.read_batch()?;
            batch.iter_mut().for_each(&mut filter_record);
            compressor.push_batch(batch);
        }
        while let Some(batch) = compressor.pop_finished_batch() {
            pagestage_fault::hit("log.writer.before_submit");
            let submission_time = Instant::now();
            latency.record_submission(appender.submit_records(batch), submission_time);
        }
        if !reader.has_unacknowledged_record() {
            // Sleeping on the futex itself saves an idle log the thread switch through `waker`.
            log.state
                .record_appended
                .wait_until(Duration::MAX, || log.has_unread_record() || log.is_closed());
            continue;
        }
        // Read first: a record that arrives after `can_submit` must cause a wake-up.
        let is_drained = !log.has_unread_record();
        let timeout = if can_submit(&compressor, &appender) {
            Duration::ZERO
        } else {
            if is_drained {
                // A full channel already holds a request.
                let _ = notifier.requests.try_send(());
            }
            ACKNOWLEDGEMENT_TIMEOUT
        };
        let durable_lsn = appender.wait_for_progress(timeout, Some(&notifier.waker))?;
        if durable_lsn > log.get_durable_lsn() {
            if let Some(leader) = appender.get_leader() {
                log.set_leader(leader);
            }
            pagestage_fault::hit("log.writer.before_acknowledge");
            reader.acknowledge(durable_lsn);
            latency.record_acknowledgement(&log.state.pacing, durable_lsn, Instant::now());
        }
    }
    Ok(())
}

/// Wakes the sending thread after appends, because one thread cannot wait on a futex and a socket.
fn forward_notifications(log: &NodeLog, waker: &Waker, requests: &Receiver<()>) {
    for () in requests {
        (log.state.record_appended)
            .wait_until(Duration::MAX, || log.has_unread_record() || log.is_closed());
        waker.wake();
    }
}
