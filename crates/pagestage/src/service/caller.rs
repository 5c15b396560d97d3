//! The origin of a request, which can cancel its waits.

use pagestage_shmem::ProcessId;

use super::Core;
use crate::mailbox::Mailbox;
use crate::{Error, Result};

/// The process whose request is being executed.
#[derive(Clone, Copy)]
pub(super) struct Caller<'a> {
    pub id: ProcessId,
    pub core: &'a Core,
    pub mailbox: Mailbox<'a>,
}

impl Caller<'_> {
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
