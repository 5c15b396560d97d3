//! Status probes and membership changes.

use serde::{Deserialize, Serialize};

/// A request about the store itself.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum AdminRequest {
    GetNodeStatus,
}

/// The answer to an [`AdminRequest`].
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub enum AdminResponse {
    Done,
}
