//! A foreground connection, which has a thread only while it has a request (R17).

use std::sync::Arc;
use std::time::Instant;

use pagestage_proto::{Request, StoreError};
use pagestage_transport::{Connection, Peer, RequestSlot, Session, Suspension, TransportError};

use super::background_reads::{ReadPacing, ReadSession};
use super::{Service, log_connection_error, refuse_malformed};
use crate::error::build_unavailable_error;

/// Returns whether `request` is served above `max_connections` and `max_request_threads`: it is an
/// operator's, or keeps a lease or a writer alive.
fn is_urgent(request: &Request) -> bool {
    matches!(
        request,
        Request::GetClusterMap
            | Request::Admin(_)
            | Request::ListBuilds { .. }
            | Request::GetDatabaseStatus { .. }
            | Request::DropDatabase { .. }
            | Request::GetBuildStatus { .. }
            | Request::ControlBuild { .. }
            | Request::Heartbeat { .. }
            | Request::ReserveSpace { .. }
            | Request::SetQuota { .. }
            | Request::ReleaseReadLease(_)
            | Request::RenewReaderLease(_)
            | Request::RenewWithReport { .. }
            | Request::ListReaderReports { .. }
            | Request::TakeOverLeadership { .. }
    )
}

fn is_page_read(request: &Request) -> bool {
    matches!(
        request,
        Request::ReadPages { .. } | Request::ReadExtent { .. } | Request::ReadWrittenPages { .. }
    )
}

pub(super) struct ForegroundSession {
    service: Arc<Service>,
    connection: Connection,
    peer: Peer,
    pacing: ReadPacing,
    /// The request that waits for a slot.
    queued_request: Option<Box<Request>>,
}

impl ForegroundSession {
    pub fn new(service: Arc<Service>, connection: Connection, peer: Peer) -> Self {
        Self {
            service,
            connection,
            peer,
            pacing: ReadPacing::default(),
            queued_request: None,
        }
    }

    /// Returns the next request or its refusal, or `None` if it does not arrive within the time
    /// that `slot` allows.
    fn receive_request(
        &mut self,
        slot: &RequestSlot<'_>,
    ) -> Result<Option<Result<Request, StoreError>>, TransportError> {
        if let Some(request) = self.queued_request.take() {
            return Ok(Some(Ok(*request)));
        }
        let result = match slot.get_linger_duration() {
            duration if duration.is_zero() => self.connection.try_receive(),
            duration => match self.connection.receive(Instant::now() + duration) {
                Err(TransportError::Timeout) => Ok(None),
                result => result.map(Some),
            },
        };
        Ok(match refuse_malformed(result)?.transpose() {
            Some(Ok(request)) if self.peer.is_reserved && !is_urgent(&request) => {
                let metrics = &self.service.groups.context.metrics;
                metrics.refused_connections.inc();
                Some(Err(build_unavailable_error(format!(
                    "it has its max_connections of {}",
                    self.service.connections.get_status().limit
                ))))
            }
            request => request,
        })
    }

    fn answer_requests(
        &mut self,
        slot: &mut RequestSlot<'_>,
    ) -> Result<Suspension, TransportError> {
        while let Some(request) = self.receive_request(slot)? {
            let service = &*self.service;
            let mut session = ReadSession::new(service, &mut self.connection, &mut self.pacing);
            let request = match request {
                _ if service.is_stopping() => return Ok(Suspension::Closed),
                Ok(request) => request,
                Err(refusal) => {
                    session.send_response(&Err(refusal))?;
                    return Ok(Suspension::Closed);
                }
            };
            if !is_urgent(&request)
                && (!slot.try_acquire()
                    || (is_page_read(&request) && !session.pay_for_reads(slot)?))
            {
                self.queued_request = Some(Box::new(request));
                return Ok(Suspension::Queued);
            }
            let response = service.answer_request(request, &self.peer.identity, &mut session);
            if pagestage_fault::is_triggered("store.request.reply") {
                return Ok(Suspension::Closed);
            }
            session.send_response(&response)?;
        }
        Ok(Suspension::Idle)
    }
}

impl Session for ForegroundSession {
    fn get_connection(&mut self) -> &mut Connection {
        &mut self.connection
    }

    fn serve_requests(&mut self, slot: &mut RequestSlot<'_>) -> Suspension {
        self.answer_requests(slot).unwrap_or_else(|error| {
            log_connection_error(&self.peer, &error.into());
            Suspension::Closed
        })
    }
}
