//! The writer's side of a build whose pages a builder on another machine uploads (B4).

use std::time::Duration;

use pagestage_client::{Exchange, JobChannel};
use pagestage_proto::{BuilderStatus, Manifest};

use super::{Build, StorageManager};
use crate::mailbox::{Request, Response};
use crate::{RemoteControls, RemoteProgress, Result};

/// These calls fail with [`crate::Error::StoreUnavailable`] after `store.timeout`.
impl StorageManager {
    /// Returns the builders that serve this node's database.
    pub fn list_builders(&self) -> Result<Vec<BuilderStatus>> {
        let database = self.get_database();
        self.inner
            .run_request(|client| client.list_builders(database))
    }

    /// Runs [`JobChannel::exchange`] on this attachment's connections.
    pub fn exchange_job_messages(
        &self,
        channel: &mut JobChannel,
        status: Vec<u8>,
        timeout: Duration,
    ) -> Result<Exchange> {
        (self.inner).run_request(|client| channel.exchange(client, status.into(), timeout))
    }
}

impl Build {
    /// Shows `progress` in place of this node's own, and returns the operator's controls, which the
    /// builder must apply. Fails if the build has aborted.
    pub fn report_remote_progress(&self, progress: RemoteProgress) -> Result<RemoteControls> {
        let request = Request::ReportRemoteProgress(self.id(), progress);
        match self.get_manager().inner.call_service(request)? {
            Response::Controls(controls) => Ok(controls),
            other => Err(other.into_protocol_error()),
        }
    }

    /// Has the store verify and record the extents that a builder has uploaded. After an error the
    /// build is still running, and the call can be repeated for another upload of the same pages.
    ///
    /// The build must have no local pages, and `Streamed` as its publish mode. From the first call
    /// on, [`Self::finish`] commits that upload or fails.
    pub fn prepare_upload(&self, manifest: Manifest) -> Result<()> {
        let inner = &self.get_manager().inner;
        // First, because the store may record a manifest whose request has timed out. It would
        // reject a commit record with another digest, which ends the epoch.
        inner.call_service(Request::DeclareUpload {
            build: self.id(),
            fork_sizes: manifest.fork_sizes,
            digest: manifest.digest,
        })?;
        inner.run_request(|client| client.prepare_build(self.id(), manifest))?;
        inner
            .call_service(Request::ConfirmUpload(self.id()))
            .map(drop)
    }
}
