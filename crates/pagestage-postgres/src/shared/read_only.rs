//! This process's attachment to the read-only node of a standby.

use std::cell::RefCell;

use pagestage::{ReadOnlyNode, StorageManager};

use crate::error::{Error, OrRaise, Result};
use crate::shared::maintenance;
use crate::shared::node::{self, Node};
use crate::shared::state::Phase;

thread_local! {
    static READ_ONLY_NODE: RefCell<Option<ReadOnlyNode>> = const { RefCell::new(None) };
}

/// Returns `None` unless the server started as a standby. It does not call into the server.
pub fn attach_node(node: &Node, manager: StorageManager) -> Result<ReadOnlyNode> {
    let (region, config) = node.read_only.as_ref().ok_or(Error::NotStandby)?;
    Ok(ReadOnlyNode::attach(manager, region, config)?)
}

/// Lets this process's `manager` reach the overlay, if the server started as a standby.
pub fn attach_process(node: &Node, manager: &StorageManager) -> Result<()> {
    if node.read_only.is_some() {
        let attachment = attach_node(node, manager.clone())?;
        manager.set_maintenance(maintenance::is_builder_process());
        READ_ONLY_NODE.set(Some(attachment));
    }
    Ok(())
}

/// Returns this process's attachment, also after a promotion.
pub fn get_attachment() -> Result<ReadOnlyNode> {
    if READ_ONLY_NODE.with_borrow(Option::is_none) {
        node::get_unchecked_manager()?;
    }
    (READ_ONLY_NODE.with_borrow(Clone::clone)).ok_or(Error::NotStandby)
}

pub fn detach_node() {
    READ_ONLY_NODE.take();
}

/// Returns whether the server is a standby that has not been promoted.
pub fn is_standby() -> bool {
    let node = node::get_node();
    node.read_only.is_some() && !node.has_reached(Phase::Promoted)
}

/// Runs `operation` on a standby. `None` means that the caller must use the storage manager.
#[inline]
pub fn run_read_only<T>(operation: impl FnOnce(&ReadOnlyNode) -> Result<T>) -> Option<T> {
    if !is_standby() {
        return None;
    }
    match get_attachment().and_then(|attachment| operation(&attachment)) {
        Err(Error::Manager(pagestage::Error::Promoted)) => None,
        result => Some(result.or_raise()),
    }
}
