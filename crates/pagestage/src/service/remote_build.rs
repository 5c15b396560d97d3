//! The service's side of a build whose pages a builder on another machine uploads (B4).

use std::time::{Duration, Instant};

use pagestage_proto::{BuildPhase, Digest, Fork, ForkSizes, StoreError};

use super::{BuildContext, Core};
use crate::fence::ExclusiveAttempts;
use crate::log::LogClass;
use crate::staging::segment::convert_to_bytes;
use crate::{BuildReport, Error, PublishMode, RemoteProgress, Result};

#[derive(Default)]
pub(crate) struct RemoteState {
    pub progress: Option<RemoteProgress>,
    pub upload: Option<Upload>,
}

/// What each manifest of the build must describe.
#[derive(Clone, Copy)]
pub(crate) struct Upload {
    fork_sizes: ForkSizes,
    digest: Digest,
    /// Whether the store has recorded such a manifest.
    is_prepared: bool,
}

fn create_incomplete_error(build: &BuildContext, detail: &str) -> Error {
    let (build, detail) = (build.id, detail.to_owned());
    StoreError::BuildIncomplete { build, detail }.into()
}

impl Core {
    pub(super) fn declare_upload(
        &self,
        build: &BuildContext,
        fork_sizes: ForkSizes,
        digest: Digest,
    ) -> Result<()> {
        let mut remote = build.remote.lock();
        let upload = remote.upload.get_or_insert(Upload {
            fork_sizes,
            digest,
            is_prepared: false,
        });
        if (upload.fork_sizes, upload.digest) != (fork_sizes, digest) {
            let detail = "an earlier manifest has other fork sizes or another digest";
            return Err(create_incomplete_error(build, detail));
        }
        Ok(())
    }

    pub(super) fn confirm_upload(&self, build: &BuildContext) {
        if let Some(upload) = &mut build.remote.lock().upload {
            upload.is_prepared = true;
        }
    }

    /// Steps 5 and 6 of the finish protocol, for a sealed build.
    pub fn commit_upload(&self, build: &BuildContext, upload: Upload) -> Result<BuildReport> {
        let (node, start_time) = (&self.node, Instant::now());
        let entry = node.catalog.get_entry(build.index);
        let has_local_pages = (entry.get_fork_sizes().into_iter().flatten()).any(|size| size > 0);
        if !upload.is_prepared
            || has_local_pages
            || build.get_publish_mode(node) != PublishMode::Streamed
        {
            let detail = "the upload is not prepared, or the build is not an empty, streamed one";
            return Err(create_incomplete_error(build, detail));
        }
        let fork_sizes = upload.fork_sizes.into_iter().flatten();
        node.check_database_quota(fork_sizes.map(u64::from).sum())?;
        build.set_phase(BuildPhase::Fencing);
        let mut attempts = ExclusiveAttempts::new(node, &self.process, build.index);
        let commit_lsn = loop {
            build.check_running(node)?;
            let mut reservation =
                self.reserve_log(LogClass::Bulk, 1, || build.check_running(node))?;
            match attempts.try_acquire() {
                Ok(fence) => {
                    for (fork, size) in Fork::ALL.into_iter().zip(upload.fork_sizes) {
                        entry.set_size(fork, size);
                    }
                    break self.commit_build(build, upload.digest, &mut reservation, &fence)?;
                }
                Err(blocked) => {
                    drop(reservation);
                    attempts.back_off(blocked);
                }
            }
        };
        crate::finish::wait_for_commit(node, build, commit_lsn)?;
        let page_count = upload.fork_sizes.into_iter().flatten().map(u64::from).sum();
        Ok(BuildReport {
            build_id: build.id,
            relation: build.relation,
            commit_lsn,
            page_count,
            pass_count: 1,
            uploaded_bytes: convert_to_bytes(page_count),
            logged_bytes: 0,
            fence_hold_time: Duration::ZERO,
            publish_time: start_time.elapsed(),
        })
    }
}
