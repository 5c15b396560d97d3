//! Executes the requests of attached processes.
//!
//! Each process slot with recent requests has its own thread, so a request that waits (for a
//! fence, log capacity or staging space) delays no other process.

use std::thread::{self, Scope};
use std::time::Duration;

use pagestage_proto::{AbortReason, BuildId};

use super::Core;
use super::caller::Caller;
use crate::finish::publish_build;
use crate::mailbox::{Mailbox, Request, Response};
use crate::node::WAIT_SLICE;
use crate::{Error, Result};

const HANDLER_IDLE_TIMEOUT: Duration = Duration::from_secs(2);

/// Returns after the node has stopped and all handlers and publishers have exited.
pub(super) fn serve_requests(core: &Core) -> Result<()> {
    let (node, mailboxes) = (&core.node, &core.node.mailboxes);
    let find_unhandled = || {
        (0..mailboxes.headers.len())
            .map(|index| mailboxes.get_mailbox(index))
            .find(|mailbox| mailbox.needs_handler())
    };
    thread::scope(|scope| {
        // Nested, because after a panic the scope waits for threads that exit only after the stop.
        core.run_or_stop(|| {
            while !node.is_stopped() {
                let Some(mailbox) = find_unhandled() else {
                    mailboxes.handler_needed.wait_until(Duration::MAX, || {
                        node.is_stopped() || find_unhandled().is_some()
                    });
                    continue;
                };
                mailbox.set_has_handler(true);
                if let Err(error) = spawn_scoped(core, scope, "request", move || {
                    serve_mailbox(core, scope, mailbox)
                }) {
                    tracing::warn!(%error, "cannot start a request thread; retrying");
                    mailbox.set_has_handler(false);
                    node.wait_for_stop(WAIT_SLICE);
                }
            }
            Ok(())
        });
    });
    Ok(())
}

fn spawn_scoped<'scope>(
    core: &'scope Core,
    scope: &'scope Scope<'scope, '_>,
    name: &str,
    run: impl FnOnce() + Send + 'scope,
) -> std::io::Result<()> {
    let run_to_completion = || {
        run();
        Ok(())
    };
    thread::Builder::new()
        .name(name.into())
        .spawn_scoped(scope, || core.run_or_stop(run_to_completion))
        .map(drop)
}

fn serve_mailbox<'scope>(
    core: &'scope Core,
    scope: &'scope Scope<'scope, '_>,
    mailbox: Mailbox<'scope>,
) {
    let is_stopped = || core.node.is_stopped();
    while !is_stopped()
        && let Some((id, request)) = mailbox.wait_for_request(HANDLER_IDLE_TIMEOUT, is_stopped)
    {
        let caller = Caller { id, core, mailbox };
        mailbox.send_response(&request.and_then(|request| execute_request(scope, caller, request)));
    }
    mailbox.set_has_handler(false);
}

fn execute_request<'scope>(
    scope: &'scope Scope<'scope, '_>,
    caller: Caller<'scope>,
    request: Request,
) -> Result<Response> {
    let core = caller.core;
    let acknowledge = |()| Response::Done;
    match request {
        Request::Create { number, kind } => core
            .create_relation(caller, number, kind)
            .map(Response::Relation),
        Request::Truncate {
            relation,
            fork,
            block_count,
        } => core
            .truncate_fork(caller, relation, fork, block_count)
            .map(acknowledge),
        Request::Drop(relation) => core.drop_relation(caller, relation).map(acknowledge),
        Request::Expose(relation) => core.expose_relation(caller, relation).map(acknowledge),
        Request::GrantBlocks {
            relation,
            fork,
            block_count,
        } => core
            .grant_blocks(caller, relation, fork, block_count)
            .map(acknowledge),
        Request::BeginBuild { number, options } => {
            let relation = core.begin_build(caller, number, options)?;
            // The builder learns of an abort from its next call, and must still release the build.
            let _ = start_publisher(core, scope, core.node.get_build_id(relation));
            Ok(Response::Relation(relation))
        }
        Request::NameBuild(build, name) => core.name_build(build, name).map(acknowledge),
        Request::JoinBuild(build) => core.join_build(caller.id, build).map(Response::Relation),
        Request::LeaveBuild { build, is_complete } => core
            .leave_build(caller.id, build, is_complete)
            .map(acknowledge),
        Request::RetainFiles(build) => core.retain_files(build).map(acknowledge),
        Request::StartFinish(build) => {
            core.request_finish(build)?;
            start_publisher(core, scope, build)?;
            core.await_finish(build)
        }
        Request::ConfirmFlush(build) => core
            .confirm_flush(build)
            .and_then(|()| core.await_finish(build)),
        Request::AwaitFinish(build) => core.await_finish(build),
        Request::ReleaseBuild(build) => core
            .release_build(build)
            .map(|has_committed| Response::Released { has_committed }),
        Request::ReportRemoteProgress(build, progress) => Ok(Response::Controls(
            core.get_running_build(build)?.set_remote_progress(progress),
        )),
        Request::DeclareUpload {
            build,
            fork_sizes,
            digest,
        } => (core.declare_upload(&*core.get_running_build(build)?, fork_sizes, digest))
            .map(acknowledge),
        Request::ConfirmUpload(build) => {
            core.confirm_upload(&*core.get_running_build(build)?);
            Ok(Response::Done)
        }
        Request::ListBuilds => Ok(Response::Builds(core.list_builds())),
        Request::MeasureStaging => core.measure_staging().map(Response::Staging),
        Request::AwaitCleanup(relation) => Ok(Response::IsStaged(!core.await_cleanup(relation))),
    }
}

/// Starts the publisher if it is due. It has its own thread, so it completes a commit even if the builder dies (F3).
fn start_publisher<'scope>(
    core: &'scope Core,
    scope: &'scope Scope<'scope, '_>,
    build: BuildId,
) -> Result<()> {
    let Some(context) = core.claim_publisher(build)? else {
        return Ok(());
    };
    let publish = move || core.end_publish(build, publish_build(core, &context));
    if let Err(error) = spawn_scoped(core, scope, "publisher", publish) {
        let cause = Error::BuildAborted {
            build,
            reason: AbortReason::StagingIo,
            errno: error.raw_os_error(),
        };
        core.end_publish(build, Err(cause));
    }
    Ok(())
}
