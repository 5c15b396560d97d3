//! How an application serves a connection.

use std::time::Duration;

use super::admission::ClientKey;
use super::pool::Pool;
use crate::Connection;

/// The application's choice for a new connection.
pub enum Handler {
    /// Runs on its own thread until the connection ends.
    Thread(Box<dyn FnOnce() + Send>),
    /// Has a thread only while it has a request. A full listener may close it at any time (R17).
    Session(Box<dyn Session>),
}

/// The state of a connection between its requests.
pub trait Session: Send {
    fn get_connection(&mut self) -> &mut Connection;

    /// Serves requests until none is left, or one needs a slot that `slot` cannot acquire.
    fn serve_requests(&mut self, slot: &mut RequestSlot<'_>) -> Suspension;
}

/// When [`Session::serve_requests`] is called again.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Suspension {
    /// Never; the connection is closed.
    Closed,
    /// When input arrives.
    Idle,
    /// When the session has a slot.
    Queued,
}

/// The right to occupy one of `max_request_threads`. An urgent request runs without it.
pub struct RequestSlot<'a> {
    pub(super) pool: &'a Pool,
    pub(super) client: ClientKey,
    pub(super) is_held: bool,
    /// The slot has served a request.
    pub(super) is_used: bool,
}

impl RequestSlot<'_> {
    /// Returns whether one more request may run. Otherwise the session must return [`Suspension::Queued`].
    pub fn try_acquire(&mut self) -> bool {
        if std::mem::replace(&mut self.is_used, true) && self.is_contended() {
            return false;
        }
        self.is_held = self.is_held || self.pool.try_acquire_slot(self.client);
        self.is_held
    }

    /// Returns whether other sessions wait for a slot.
    pub fn is_contended(&self) -> bool {
        self.pool.has_queued_sessions()
    }

    /// Returns how long the session may wait for a request before it returns [`Suspension::Idle`].
    pub fn get_linger_duration(&self) -> Duration {
        self.pool.get_linger_duration() * u32::from(self.is_held)
    }
}
