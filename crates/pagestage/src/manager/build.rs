//! The builder's and the workers' side of a build.

use std::time::Instant;

use pagestage_fault::hit;
use pagestage_proto::{BuildId, BuildProgress, MAX_BUILD_NAME_BYTES, RelationId, RelationNumber};

use super::StorageManager;
use crate::mailbox::{Request, Response};
use crate::state::State;
use crate::{BuildOptions, BuildReport, Error, HostError, Result, StagingReport};

impl StorageManager {
    /// Starts a build of a new generation of `number`, with an empty main fork.
    ///
    /// To build into a relation that was already created, set [`BuildOptions::replace`]. The
    /// existing generation is untouched until the commit, and after an abort (F5).
    pub fn begin_build(&self, number: RelationNumber, options: BuildOptions) -> Result<Build> {
        self.inner.try_acquire_growth(0)?;
        let relation = self
            .inner
            .call_service(Request::BeginBuild { number, options })?
            .into_relation()?;
        let drop_request = Request::ReleaseBuild(self.inner.node.get_build_id(relation));
        Ok(Build(Participation::new(self, relation, drop_request)))
    }

    /// Joins another process's build, in order to read, extend and truncate its relation.
    pub fn join_build(&self, build_id: BuildId) -> Result<BuildWorker> {
        let relation = self
            .inner
            .call_service(Request::JoinBuild(build_id))?
            .into_relation()?;
        let drop_request = Request::LeaveBuild {
            build: build_id,
            is_complete: false,
        };
        Ok(BuildWorker(Participation::new(
            self,
            relation,
            drop_request,
        )))
    }

    /// Tells a host whether a build can fit, and whose builds it would have to wait for.
    pub fn measure_staging_space(&self) -> Result<StagingReport> {
        match self.inner.call_service(Request::MeasureStaging)? {
            Response::Staging(report) => Ok(report),
            other => Err(other.into_protocol_error()),
        }
    }

    /// Returns the progress of this node's running builds.
    pub fn list_builds(&self) -> Result<Vec<BuildProgress>> {
        match self.inner.call_service(Request::ListBuilds)? {
            Response::Builds(builds) => Ok(builds),
            other => Err(other.into_protocol_error()),
        }
    }
}

/// A running build. It aborts if it is dropped, or if its process dies before the commit.
#[derive(Debug)]
#[must_use = "dropping a build aborts it"]
pub struct Build(Participation);

impl Build {
    /// Returns the identifier for [`StorageManager::join_build`] and [`StorageManager::get_build_status`].
    pub fn id(&self) -> BuildId {
        self.0.get_build_id()
    }

    /// Returns the relation that is being built.
    pub fn relation(&self) -> RelationId {
        self.0.relation
    }

    pub(super) fn get_manager(&self) -> &StorageManager {
        &self.0.manager
    }

    /// Fails with [`Error::BuildAborted`] once the build has aborted. It takes no lock and allocates
    /// nothing, so a signal handler can call it.
    pub fn check_not_aborted(&self) -> Result<()> {
        match self.get_state() {
            Some(state @ State::Aborted { .. }) => {
                Err((self.0.manager.inner.node).describe_ended(self.relation(), state))
            }
            _ => Ok(()),
        }
    }

    /// Names the relation in the build's [`crate::BuildHistory`]. A name is cut to 255 bytes.
    pub fn set_name(&self, name: &str) -> Result<()> {
        let name = name[..name.floor_char_boundary(MAX_BUILD_NAME_BYTES)].to_owned();
        let request = Request::NameBuild(self.id(), name);
        self.0.manager.inner.call_service(request).map(drop)
    }

    /// Waits for the workers to leave, then seals, flushes, publishes and commits the relation.
    ///
    /// `flush_buffers` must write every dirty buffer of the relation, and wait for evictions in
    /// flight. It is called again if a process was killed during a write (F6).
    ///
    /// After an error of kind [`crate::ErrorKind::OutcomeUnknown`], ask
    /// [`StorageManager::get_build_status`]. After any other error the build has aborted.
    pub fn finish(
        mut self,
        flush_buffers: impl FnMut(RelationId) -> Result<(), HostError>,
    ) -> Result<BuildReport> {
        self.commit(flush_buffers)
    }

    /// Like [`Self::finish`], but the staged files serve this node's reads of unchanged pages until
    /// the returned value is dropped (S9). They count against the staging quota until then.
    pub fn finish_and_retain(
        mut self,
        flush_buffers: impl FnMut(RelationId) -> Result<(), HostError>,
    ) -> Result<(BuildReport, RetainedFiles)> {
        (self.0.manager.inner).call_service(Request::RetainFiles(self.id()))?;
        let report = self.commit(flush_buffers)?;
        self.0.revoke_access();
        let files = RetainedFiles {
            _participation: self.0,
        };
        Ok((report, files))
    }

    fn commit(
        &mut self,
        flush_buffers: impl FnMut(RelationId) -> Result<(), HostError>,
    ) -> Result<BuildReport> {
        let (build, start_time) = (self.id(), Instant::now());
        let error = match self.drive_finish(flush_buffers) {
            Ok(report) => {
                hit("manager.finish.reported");
                return Ok(BuildReport {
                    publish_time: start_time.elapsed(),
                    ..report
                });
            }
            Err(error @ Error::CommitOutcomeUnknown { .. }) => return Err(error),
            Err(error) => error,
        };
        // The release either aborts the build or comes too late, so the state is final after it.
        let has_committed = match self.0.end(Request::ReleaseBuild(build)) {
            Ok(response) => matches!(
                response,
                Response::Released {
                    has_committed: true
                }
            ),
            Err(_) => !self.is_uncommitted(),
        };
        Err(if has_committed {
            Error::CommitOutcomeUnknown {
                build,
                detail: error.to_string(),
            }
        } else {
            error
        })
    }

    /// Aborts the build. The host then discards its buffers; meanwhile their writes are ignored (F4).
    pub fn abort(mut self) -> Result<()> {
        self.0.end(Request::ReleaseBuild(self.id())).map(drop)
    }

    fn drive_finish(
        &self,
        mut flush_buffers: impl FnMut(RelationId) -> Result<(), HostError>,
    ) -> Result<BuildReport> {
        let (inner, build) = (&self.0.manager.inner, self.id());
        let mut request = Request::StartFinish(build);
        loop {
            request = match inner.call_service(request)? {
                Response::Committed(report) => return Ok(report),
                Response::FlushBuffers => {
                    inner.wait_for_other_threads();
                    hit("manager.finish.before_flush");
                    let flushed = flush_buffers(self.relation());
                    if flushed.is_err() {
                        // `FlushFailed` would hide from the host that it must reset the node.
                        inner.node.check_service()?;
                    }
                    flushed.map_err(|error| Error::FlushFailed {
                        build,
                        detail: error.to_string(),
                    })?;
                    Request::ConfirmFlush(build)
                }
                Response::Done => inner.check_wait().map(|()| Request::AwaitFinish(build))?,
                other => return Err(other.into_protocol_error()),
            };
        }
    }

    fn get_state(&self) -> Option<State> {
        let (catalog, relation) = (&self.0.manager.inner.node.catalog, self.relation());
        (catalog.find_relation(relation))
            .map(|index| catalog.get_entry(index).get_state_of(relation))
    }

    fn is_uncommitted(&self) -> bool {
        matches!(
            self.get_state(),
            Some(State::Building | State::Sealed | State::Aborted { .. })
        )
    }
}

/// Keeps the staged files of a committed build, until it is dropped or its process dies (S9).
#[derive(Debug)]
#[must_use = "dropping it deletes the files"]
pub struct RetainedFiles {
    _participation: Participation,
}

/// A worker's membership in a build. If it is dropped without [`Self::leave`], or if its process
/// dies, the worker's part is incomplete and the build aborts (F6).
#[derive(Debug)]
#[must_use = "dropping a worker aborts the build; call `leave`"]
pub struct BuildWorker(Participation);

impl BuildWorker {
    /// Returns the relation that is being built.
    pub fn relation(&self) -> RelationId {
        self.0.relation
    }

    /// Declares this worker's part complete. Its dirty buffers may stay in the host's pool.
    pub fn leave(mut self) -> Result<()> {
        self.0
            .end(Request::LeaveBuild {
                build: self.0.get_build_id(),
                is_complete: true,
            })
            .map(drop)
    }
}

/// An attachment's right to read and modify a building relation.
#[derive(Debug)]
struct Participation {
    manager: StorageManager,
    relation: RelationId,
    /// Sent on drop, unless the participation has ended.
    drop_request: Option<Request>,
}

impl Participation {
    fn new(manager: &StorageManager, relation: RelationId, drop_request: Request) -> Self {
        manager.inner.joined_builds.lock().push(relation);
        Self {
            manager: manager.clone(),
            relation,
            drop_request: Some(drop_request),
        }
    }

    fn get_build_id(&self) -> BuildId {
        self.manager.inner.node.get_build_id(self.relation)
    }

    fn revoke_access(&self) {
        let mut joined_builds = self.manager.inner.joined_builds.lock();
        if let Some(index) = joined_builds
            .iter()
            .position(|relation| *relation == self.relation)
        {
            joined_builds.swap_remove(index);
        }
    }

    fn end(&mut self, request: Request) -> Result<Response> {
        self.drop_request = None;
        self.revoke_access();
        if let Request::LeaveBuild {
            is_complete: true, ..
        } = request
        {
            self.manager.inner.wait_for_other_threads();
        }
        self.manager.inner.call_service(request)
    }
}

impl Drop for Participation {
    fn drop(&mut self) {
        // The child of a `fork` must not abort its parent's build.
        if let Some(request) = self.drop_request.take()
            && !self.manager.inner.process.is_inherited()
        {
            // It fails only if the build or the node has already ended.
            let _ = self.end(request);
        }
    }
}
