//! The records of an insertion log.

use serde::{Deserialize, Serialize};

/// The TID of the root of a HOT chain, which is what an index entry holds (V4).
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RowId {
    pub block: u32,
    pub offset: u16,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Record {
    /// The top-level transaction `xid`, or one of its subtransactions, has started a HOT chain.
    Row { row: RowId, xid: u32 },
    /// A writer has inserted `row` into the invalid index `index_oid`.
    IndexEntry { row: RowId, index_oid: u32 },
}

pub(crate) const RECORD_WORDS: usize = 3;
const INDEX_ENTRY_FLAG: u32 = 1 << u16::BITS;

impl Record {
    pub(crate) fn encode(self) -> [u32; RECORD_WORDS] {
        match self {
            Self::Row { row, xid } => [row.block, row.offset.into(), xid],
            Self::IndexEntry { row, index_oid } => [
                row.block,
                u32::from(row.offset) | INDEX_ENTRY_FLAG,
                index_oid,
            ],
        }
    }

    pub(crate) fn decode([block, flagged_offset, value]: [u32; RECORD_WORDS]) -> Self {
        let offset = flagged_offset as u16;
        let row = RowId { block, offset };
        match flagged_offset & INDEX_ENTRY_FLAG {
            0 => Self::Row { row, xid: value },
            _ => Self::IndexEntry {
                row,
                index_oid: value,
            },
        }
    }
}
