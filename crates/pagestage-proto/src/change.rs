//! What a backup reads: the effects of a log's records, as the retained history has them (R15).
//!
//! A backup stores [`Change`], so a change of that type also needs a new version of the backup format.

use serde::{Deserialize, Serialize};

use crate::{BlockNumber, DatabaseHistory, Fork, ForkSizes, LogId, Lsn, RelationId, Visibility};

/// Most blocks in one [`crate::Request::ListLastChanges`].
pub const MAX_DATED_BLOCKS: u32 = 1 << 16;

/// The end of a database's log, with what tells that log from every other.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogIdentity {
    pub id: LogId,
    pub history: DatabaseHistory,
    pub last_lsn: Lsn,
}

/// One effect of the record at `lsn`. The order is that in which they apply.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Change {
    pub lsn: Lsn,
    pub relation: RelationId,
    pub kind: ChangeKind,
}

/// What a [`Change`] does to its relation.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ChangeKind {
    /// Only a build's relation has blocks. A read at the change's LSN returns them.
    Create {
        visibility: Visibility,
        fork_sizes: ForkSizes,
    },
    /// Creates, extends or truncates the fork.
    Resize {
        fork: Fork,
        block_count: u32,
    },
    Write {
        fork: Fork,
        block: BlockNumber,
    },
    Expose,
    /// Also the replacement by a build.
    Drop,
}

/// Names the image that the record at `lsn` wrote to a block.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct WrittenPage {
    pub relation: RelationId,
    pub fork: Fork,
    pub block: BlockNumber,
    pub lsn: Lsn,
}

/// Where a listing of changes continues.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum ChangeCursor {
    AfterPage(WrittenPage),
    AfterRelation(RelationId),
}
