//! The file that records the history of a state machine's files (R13).

use pagestage_consensus::{FileAction, History, plan_file_action};
use pagestage_fault::{Mutation, is_mutated};
use pagestage_proto::admin::GroupId;
use pagestage_proto::decode;

use super::{Context, StateMachine};
use crate::NodeError;
use crate::data_directory::{open_or_replace, set_aside};
use crate::versioned_file::{read_versioned_file, write_versioned_file};

/// Returns `None` if the stamp is damaged. The original history has no stamp.
fn read_stamp(context: &Context, group: GroupId) -> Result<Option<History>, NodeError> {
    match read_versioned_file(&context.directory.get_history_path(group)) {
        Ok(None) => Ok(Some(History::default())),
        Ok(Some((_, body))) => Ok(decode(&body).ok()),
        // The identity file has the directory's version, so another one here is a damaged field.
        Err(NodeError::CorruptFile(_) | NodeError::UnsupportedVersion { .. }) => Ok(None),
        Err(error) => Err(error),
    }
}

/// Calls `open`, and returns the state machine together with the history of its replica. Files that
/// are corrupt, or are no state of that history, are set aside first.
///
/// `first_history` is the one in which the group was created.
pub(crate) fn open_machine<M: StateMachine>(
    context: &Context,
    group: GroupId,
    first_history: History,
    open: impl Fn() -> Result<M, NodeError>,
) -> Result<(M, History), NodeError> {
    let directory = &context.directory;
    let path = directory.get_state_path(group);
    let mut machine = open_or_replace(&path, context.has_peers(), &open)?;
    let stamp = read_stamp(context, group)?;
    let (stored, position) = (
        context.log.read_state(group)?,
        machine.get_applied_position(),
    );
    let (history, action) = plan_file_action(stored, stamp.as_ref(), first_history, position);
    if action == FileAction::Keep {
        return Ok((machine, history));
    }
    if action == FileAction::Replace && !is_mutated(Mutation::IgnoreHistory) {
        // Its threads could write another checkpoint.
        drop(machine);
        let saved_path = set_aside(&path)?;
        tracing::warn!(%group, position.index, saved_path = %saved_path.display(), "rebuilding data that is not a state of its group's log");
        machine = open()?;
    }
    pagestage_fault::hit("store.history.stamp");
    let write_stamp = || write_versioned_file(&directory.get_history_path(group), &history);
    (directory.data_volume).retry_while_full(NodeError::is_disk_full, write_stamp)?;
    Ok((machine, history))
}
