//! The node's read lease, without which it gives no answer from its own state (P5).
//!
//! The store lets no other writer start before the lease has expired. All processes share its
//! end, because the service can be paused.

use std::sync::Arc;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

pub(crate) use pagestage_client::get_boot_time;
use pagestage_proto::READ_LEASE_DURATION;

use super::Service;
use crate::node::Node;
use crate::{Error, Result};

impl Node {
    /// Records that the store has confirmed a heartbeat that was sent at `send_time`.
    pub fn renew_read_lease(&self, send_time: Duration) {
        let end_ms = (send_time + READ_LEASE_DURATION).as_millis() as u64;
        self.header.read_lease_end_ms.store(end_ms, SeqCst);
        self.header.lifecycle_changed.notify_all();
    }

    /// A stopped node may have released its lease.
    #[inline]
    pub fn has_read_lease(&self) -> bool {
        (get_boot_time().as_millis() as u64) < self.header.read_lease_end_ms.load(SeqCst)
            && self.is_running()
    }

    pub fn wait_for_read_lease(&self, timeout: Duration) -> bool {
        let has_ended = || self.has_read_lease() || self.is_stopped();
        self.header.lifecycle_changed.wait_until(timeout, has_ended) && self.has_read_lease()
    }
}

impl Service {
    /// Returns a check that fails unless the node serves: it runs, and the store has confirmed a
    /// recent heartbeat. The check does not keep a stopped node's memory and locks.
    pub fn create_readiness_check(&self) -> impl Fn() -> Result<()> + Send + Sync + use<> {
        let core = Arc::downgrade(&self.core);
        move || {
            let core = core.upgrade().ok_or_else(|| Error::NodeStopped {
                detail: "its service shut down".to_owned(),
            })?;
            core.node.check_not_stopped()?;
            (core.node.has_read_lease().then_some(())).ok_or_else(|| Error::StoreUnavailable {
                detail: format!("no heartbeat of the last {READ_LEASE_DURATION:?} was confirmed"),
            })
        }
    }
}
