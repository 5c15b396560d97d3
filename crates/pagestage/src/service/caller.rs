//! The origin of a request, which can cancel its waits.

use pagestage_shmem::ProcessId;

use super::Core;
use crate::mailbox::{ChangeGuard, Mailbox};
use crate::{Error, Result};

/// The process whose request is being executed.
#[derive(Clone, Copy)]
pub(super) struct Caller<'a> {
    pub id: ProcessId,
    pub core: &'a Core,
    pub mailbox: Mailbox<'a>,
}

impl<'a> Caller<'a> {
    /// Precedes the request's change, which must not wait, and fails if the caller is dead (F6).
    ///
    /// A call that begins after the caller's death either finds the announcement and waits for the
    /// change, or precedes the announcement, in which case the change is refused here.
    pub fn begin_change(self) -> Result<ChangeGuard<'a>> {
        let guard = self.mailbox.announce_change();
        if self.core.node.processes.is_dead(self.id) {
            return Err(Error::Interrupted);
        }
        pagestage_fault::hit("manager.request.admitted");
        Ok(guard)
    }

    /// Fails if the request must stop waiting.
    pub fn check_wait(self) -> Result<()> {
        self.core.node.check_not_stopped()?;
        if self.mailbox.is_cancelled() {
            Err(Error::Interrupted)
        } else {
            Ok(())
        }
    }
}
