//! The log channel: pipelined appends (R1).

use std::time::Instant;

use crossbeam_channel::Sender;
use pagestage_fault::is_triggered;
use pagestage_proto::{
    AppendRequest, AppendResponse, Lsn, MAX_APPEND_BYTES, Record, StoreError, encode_into,
};
use pagestage_transport::{Connection, Identity, Waker, wait_readable};

use super::verification::build_append_command;
use super::{IDLE_TIMEOUT, REQUEST_TIMEOUT, SEND_TIMEOUT, Service, refuse_malformed};
use crate::NodeError;
use crate::authorization::{AnyRequest, authorize_request};
use crate::database::Reply;

/// Upper bound on the encoded size of an append command without its records.
const COMMAND_HEADER_BYTES: usize = 48;

/// The outcome of one append, on its way from the apply thread to the connection's thread.
struct Completion {
    response: AppendResponse,
    arrival_time: Instant,
    has_build_pages: bool,
    has_commit: bool,
}

#[derive(Clone)]
struct CompletionQueue {
    sender: Sender<Completion>,
    waker: Waker,
}

impl Service {
    /// Proposes appends as they arrive and acknowledges them as they are applied.
    pub(super) fn serve_appends(
        &self,
        mut connection: Connection,
        identity: &Identity,
    ) -> Result<(), NodeError> {
        // The queue is bounded by `max_unapplied_log`, because it is emptied before each proposal.
        let (sender, completions) = crossbeam_channel::unbounded();
        let queue = CompletionQueue {
            sender,
            waker: Waker::new()?,
        };
        let mut pending_count = 0_usize;
        let mut is_store_full = false;
        while !self.is_stopping() {
            wait_readable(
                [&connection],
                Some(&queue.waker),
                Instant::now() + IDLE_TIMEOUT,
            )?;
            for completion in completions.try_iter() {
                if is_triggered("store.append.reply")
                    || (completion.has_commit && is_triggered("store.commit.reply"))
                {
                    return Ok(());
                }
                if let Err(error) = completion.response {
                    return refuse_append(connection, error);
                }
                pending_count -= 1;
                self.record_append_latency(&completion);
                connection.enqueue(&completion.response)?;
            }
            connection.flush(Instant::now() + SEND_TIMEOUT)?;
            if let Some(request) = refuse_malformed(connection.try_receive())?.transpose()
                && !is_store_full
            {
                match request
                    .and_then(|request| self.submit_append(request, identity, queue.clone()))
                {
                    Ok(()) => pending_count += 1,
                    Err(StoreError::StoreFull) => is_store_full = true,
                    Err(error) => return refuse_append(connection, error),
                }
            }
            // The refusal ends the connection, and recurs on the next one. If it overtook the
            // pending acknowledgements, the writer would never receive them.
            if is_store_full && pending_count == 0 {
                return refuse_append(connection, StoreError::StoreFull);
            }
        }
        Ok(())
    }

    fn submit_append(
        &self,
        request: AppendRequest,
        identity: &Identity,
        queue: CompletionQueue,
    ) -> Result<(), StoreError> {
        let arrival_time = Instant::now();
        authorize_request(identity, AnyRequest::Append(request.writer.database))?;
        let size_bytes: usize = request.records.iter().map(Record::estimate_size).sum();
        if size_bytes > MAX_APPEND_BYTES {
            let detail =
                format!("the append has {size_bytes} bytes, and the limit is {MAX_APPEND_BYTES}");
            return Err(StoreError::InvalidRequest { detail });
        }
        let replica =
            (self.groups).route_request(request.writer.database, arrival_time + REQUEST_TIMEOUT)?;
        let has_record = |predicate: fn(&Record) -> bool| request.records.iter().any(predicate);
        if self.groups.is_refusing_pages(&replica)
            && has_pages_after(&request, replica.database.get_last_lsn())
        {
            replica.group.check_leadership()?;
            return Err(StoreError::StoreFull);
        }
        let has_build_pages = has_record(|record| matches!(record, Record::BuildPages { .. }));
        let has_commit = has_record(|record| matches!(record, Record::CommitBuild { .. }));

        let mut data = Vec::with_capacity(COMMAND_HEADER_BYTES + size_bytes);
        encode_into(&build_append_command(request), &mut data);
        // Raft keeps the buffer, and its memory limits count only the length.
        data.shrink_to_fit();
        replica.group.throttle.admit_append(data.len());
        let traffic = &self.groups.context.metrics.database_traffic;
        (traffic.appended_bytes).add_amount(replica.id, data.len() as u64);
        let deadline = Instant::now() + REQUEST_TIMEOUT;
        replica
            .group
            .submit_proposal(data, deadline, move |result| {
                let response = result.map(|reply| match reply {
                    Reply::Appended(log_end) => log_end,
                    reply => unreachable!("an append command returned {reply:?}"),
                });
                if queue
                    .sender
                    .send(Completion {
                        response,
                        arrival_time,
                        has_build_pages,
                        has_commit,
                    })
                    .is_ok()
                {
                    queue.waker.wake();
                }
            })
    }

    fn record_append_latency(&self, completion: &Completion) {
        let duration = completion.arrival_time.elapsed();
        self.groups
            .context
            .metrics
            .append_seconds
            .observe(duration.as_secs_f64());
        if !completion.has_build_pages {
            self.groups.context.metrics.count_foreground_request();
        }
    }
}

/// Returns whether `request` has page images after `last_lsn`.
fn has_pages_after(request: &AppendRequest, last_lsn: Lsn) -> bool {
    let resent_count = last_lsn.0.saturating_sub(request.start.lsn.0);
    let mut new_records = request.records.iter().skip(resent_count as usize);
    new_records.any(|record| record.count_pages() > 0)
}

/// Sends `error`, and discards input until the client closes the connection. Closing with unread
/// input would reset the connection and could lose the error.
fn refuse_append(mut connection: Connection, error: StoreError) -> Result<(), NodeError> {
    let deadline = Instant::now() + SEND_TIMEOUT;
    connection.send(&AppendResponse::Err(error), deadline)?;
    while Instant::now() < deadline {
        connection.receive::<AppendRequest>(deadline)?;
    }
    Ok(())
}
