//! What a local I/O error or a corrupt page does to its relation (S3, S5, C6).

use std::io;

use pagestage_proto::{AbortReason, BlockNumber, Fork};

use super::file_cache::is_descriptor_limit;
use super::segment::Run;
use crate::Error;
use crate::fence::SegmentAccess;
use crate::state::State;

impl SegmentAccess<'_> {
    /// Aborts a build, or makes a local-only relation unreadable.
    #[cold]
    pub fn report_write_error(&self, run: &Run, error: &io::Error) {
        self.node
            .catalog
            .get_entry(self.index)
            .state
            .mark_local_failed(error.raw_os_error());
        self.report_io_error("write", run, error);
    }

    /// Aborts a build, except at the descriptor limit, where the caller retries (S2). A local-only
    /// relation has lost nothing, and stays usable.
    #[cold]
    pub fn report_io_error(&self, operation: &str, run: &Run, error: &io::Error) -> Error {
        let reason = match error.kind() {
            io::ErrorKind::StorageFull | io::ErrorKind::QuotaExceeded => AbortReason::StagingFull,
            _ => AbortReason::StagingIo,
        };
        let cause = Error::from_io(
            operation,
            &self.node.segments.get_path(self.relation, run),
            error,
        );
        if is_descriptor_limit(error.raw_os_error()) {
            return cause;
        }
        self.abort_build(reason, error.raw_os_error(), cause)
    }

    /// Aborts a build.
    #[cold]
    pub fn report_corrupt_page(&self, fork: Fork, block: BlockNumber) -> Error {
        let cause = Error::PageCorrupt {
            relation: self.relation,
            fork,
            block,
        };
        self.abort_build(AbortReason::StagingCorrupt, None, cause)
    }

    /// Marks the state; the service does the rest. Returns `cause` if the relation is no build.
    fn abort_build(&self, reason: AbortReason, errno: Option<i32>, cause: Error) -> Error {
        let state = &self.node.catalog.get_entry(self.index).state;
        state.mark_aborted(reason, errno);
        // A restart deletes the files under the processes of the node's previous life.
        if let Err(stop_error) = self.node.check_service() {
            return stop_error;
        }
        tracing::error!(relation = %self.relation, %cause, "staged I/O failed");
        match state.load() {
            aborted @ State::Aborted { .. } => self.node.describe_ended(self.relation, aborted),
            _ => cause,
        }
    }
}
