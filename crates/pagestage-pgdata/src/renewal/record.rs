//! Decodes what a WAL record says about the server's files.
//!
//! The layouts are those of PostgreSQL 17, from `access/xlogrecord.h` and each resource manager's header.

use super::files::{Relation, StatusLog};

/// From `access/rmgrlist.h`.
pub(crate) const RM_XLOG_ID: u8 = 0;
pub(crate) const RM_XACT_ID: u8 = 1;
const RM_SMGR_ID: u8 = 2;
const RM_CLOG_ID: u8 = 3;
const RM_DBASE_ID: u8 = 4;
const RM_TBLSPC_ID: u8 = 5;
const RM_MULTIXACT_ID: u8 = 6;
const RM_RELMAP_ID: u8 = 7;
const RM_HEAP2_ID: u8 = 9;
const RM_HEAP_ID: u8 = 10;
const RM_BTREE_ID: u8 = 11;
const RM_SEQ_ID: u8 = 15;
const RM_COMMIT_TS_ID: u8 = 18;
const RM_GENERIC_ID: u8 = 20;

pub(crate) const XLR_RMGR_INFO_MASK: u8 = 0xF0;
const XLR_MAX_BLOCK_ID: u8 = 32;
pub(crate) const XLR_BLOCK_ID_TOPLEVEL_XID: u8 = 252;
pub(crate) const XLR_BLOCK_ID_ORIGIN: u8 = 253;
pub(crate) const XLR_BLOCK_ID_DATA_LONG: u8 = 254;
pub(crate) const XLR_BLOCK_ID_DATA_SHORT: u8 = 255;
const BKPBLOCK_FORK_MASK: u8 = 0x0F;
const BKPBLOCK_HAS_IMAGE: u8 = 0x10;
const BKPBLOCK_WILL_INIT: u8 = 0x40;
const BKPBLOCK_SAME_REL: u8 = 0x80;
const BKPIMAGE_HAS_HOLE: u8 = 0x01;
const BKPIMAGE_APPLY: u8 = 0x02;
const BKPIMAGE_COMPRESSED: u8 = 0x1C;
const MAIN_FORKNUM: u8 = 0;

const XLOG_PARAMETER_CHANGE: u8 = 0x60;
/// The offset of `track_commit_timestamp` in `xl_parameter_change`.
const TRACKS_TIMESTAMPS_OFFSET: usize = 25;
const XLOG_FPI: u8 = 0xB0;
const XLOG_HEAP_OPMASK: u8 = 0x70;
const XLOG_HEAP2_VISIBLE: u8 = 0x40;
const XLOG_SMGR_CREATE: u8 = 0x10;
const XLOG_SMGR_TRUNCATE: u8 = 0x20;
const SMGR_TRUNCATE_HEAP: u32 = 1;
const XLOG_DBASE_DROP: u8 = 0x20;
const CLOG_ZEROPAGE: u8 = 0x00;
const CLOG_TRUNCATE: u8 = 0x10;
const XLOG_MULTIXACT_ZERO_OFF_PAGE: u8 = 0x00;
const XLOG_MULTIXACT_ZERO_MEM_PAGE: u8 = 0x10;
const XLOG_MULTIXACT_CREATE_ID: u8 = 0x20;
const XLOG_MULTIXACT_TRUNCATE_ID: u8 = 0x30;
const COMMIT_TS_ZEROPAGE: u8 = 0x00;
const COMMIT_TS_TRUNCATE: u8 = 0x10;

pub(crate) const XLOG_XACT_OPMASK: u8 = 0x70;
pub(crate) const XLOG_XACT_COMMIT: u8 = 0x00;
pub(crate) const XLOG_XACT_PREPARE: u8 = 0x10;
pub(crate) const XLOG_XACT_ABORT: u8 = 0x20;
pub(crate) const XLOG_XACT_COMMIT_PREPARED: u8 = 0x30;
pub(crate) const XLOG_XACT_ABORT_PREPARED: u8 = 0x40;
const XLOG_XACT_HAS_INFO: u8 = 0x80;
const XACT_XINFO_HAS_DBINFO: u32 = 1;
const XACT_XINFO_HAS_SUBXACTS: u32 = 2;
const XACT_XINFO_HAS_RELFILELOCATORS: u32 = 4;
const XACT_XINFO_HAS_INVALS: u32 = 8;
const XACT_XINFO_HAS_TWOPHASE: u32 = 16;
const XACT_XINFO_HAS_ORIGIN: u32 = 32;
const XACT_XINFO_HAS_GID: u32 = 128;
const XACT_XINFO_HAS_DROPPED_STATS: u32 = 256;
/// The sizes of `xl_xact_stats_item` and `SharedInvalidationMessage`.
const STATS_ITEM_BYTES: usize = 12;
const INVALIDATION_BYTES: usize = 16;

/// Only the main fork counts, because the WAL does not have all changes of the others.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FileChange<'a> {
    CreateRelation(Relation),
    /// The relation keeps `block_count` blocks. The record starts at `position`.
    TruncateRelation {
        relation: Relation,
        block_count: u32,
        position: u64,
    },
    DropRelation {
        relation: Relation,
        position: u64,
    },
    WriteBlock {
        relation: Relation,
        block: u32,
        /// The transaction or subtransaction; 0 for none.
        xid: u32,
        /// The page has a higher LSN afterwards. It is 0 if the record may leave the LSN unchanged.
        lsn_bound: u64,
        /// Whether redo replaces the page without reading it.
        replaces_page: bool,
    },
    /// The transaction or subtransaction has committed.
    CommitTransaction(u32),
    PrepareTransaction(u32),
    /// The prepared transaction has committed or aborted.
    FinishPrepared(u32),
    /// Creates or removes a database's directory in a tablespace, or for `None` the whole tablespace.
    ResetDirectory {
        tablespace: u32,
        database: Option<u32>,
    },
    /// Replaces the file `pg_filenode.map` of a database's directory, or of `global`.
    WriteRelationMap {
        tablespace: u32,
        database: u32,
        contents: &'a [u8],
    },
    /// The members of `multixact` start at `offset`.
    WriteOffset {
        multixact: u32,
        offset: u32,
    },
    WriteMember {
        offset: u32,
        xid: u32,
        status: u8,
    },
    /// The server records it only with `track_commit_timestamp`.
    WriteTimestamp {
        xid: u32,
        time: u64,
        origin: u16,
    },
    /// Adds the page with this number.
    ExtendLog(StatusLog, u64),
    TruncateLog(StatusLog),
}

/// The fields of a record's header that its main data depends on.
#[derive(Clone, Copy)]
struct RecordHeader {
    resource_manager: u8,
    info: u8,
    xid: u32,
    position: u64,
    /// The replication origin; 0 for none.
    origin: u16,
}

struct Input<'a>(&'a [u8]);

impl<'a> Input<'a> {
    fn read_bytes<const N: usize>(&mut self) -> Option<[u8; N]> {
        let (bytes, rest) = self.0.split_first_chunk()?;
        self.0 = rest;
        Some(*bytes)
    }

    fn read_u8(&mut self) -> Option<u8> {
        self.read_bytes().map(u8::from_ne_bytes)
    }

    fn read_u16(&mut self) -> Option<u16> {
        self.read_bytes().map(u16::from_ne_bytes)
    }

    fn read_u32(&mut self) -> Option<u32> {
        self.read_bytes().map(u32::from_ne_bytes)
    }

    fn read_u64(&mut self) -> Option<u64> {
        self.read_bytes().map(u64::from_ne_bytes)
    }

    /// Reads a count and that many items.
    fn read_array(&mut self, item_bytes: usize) -> Option<&'a [u8]> {
        let byte_count = self.read_u32()? as usize * item_bytes;
        self.0.split_off(..byte_count)
    }

    fn read_relation(&mut self) -> Option<Relation> {
        Some(Relation {
            tablespace: self.read_u32()?,
            database: self.read_u32()?,
            number: self.read_u32()?,
        })
    }
}

/// Passes the changes of `record`, which starts at `position`, to `consume`. Returns `None` if the
/// record is malformed.
pub fn decode_record(
    record: &[u8],
    position: u64,
    consume: &mut impl FnMut(FileChange),
) -> Option<()> {
    let mut input = Input(record);
    let (_length, xid, _previous) = (input.read_u32()?, input.read_u32()?, input.read_u64()?);
    let [info, resource_manager, ..] = input.read_bytes::<8>()?;
    let info = info & XLR_RMGR_INFO_MASK;
    let (mut payload_bytes, mut main_bytes, mut relation, mut origin) = (0, 0, None, 0);
    while input.0.len() > payload_bytes + main_bytes {
        match input.read_u8()? {
            XLR_BLOCK_ID_DATA_SHORT => main_bytes = input.read_u8()?.into(),
            XLR_BLOCK_ID_DATA_LONG => main_bytes = input.read_u32()? as usize,
            XLR_BLOCK_ID_ORIGIN => origin = input.read_u16()?,
            XLR_BLOCK_ID_TOPLEVEL_XID => _ = input.read_u32()?,
            ..=XLR_MAX_BLOCK_ID => {
                let (flags, mut image_flags) = (input.read_u8()?, 0);
                payload_bytes += usize::from(input.read_u16()?);
                if flags & BKPBLOCK_HAS_IMAGE != 0 {
                    payload_bytes += usize::from(input.read_u16()?);
                    let _hole_offset = input.read_u16()?;
                    image_flags = input.read_u8()?;
                    if image_flags & BKPIMAGE_HAS_HOLE != 0
                        && image_flags & BKPIMAGE_COMPRESSED != 0
                    {
                        let _hole_length = input.read_u16()?;
                    }
                }
                if flags & BKPBLOCK_SAME_REL == 0 {
                    relation = input.read_relation();
                }
                let (relation, block) = (relation?, input.read_u32()?);
                if flags & BKPBLOCK_FORK_MASK == MAIN_FORKNUM {
                    let sets_lsn = sets_page_lsn(resource_manager, info, image_flags);
                    consume(FileChange::WriteBlock {
                        relation,
                        block,
                        xid,
                        lsn_bound: if sets_lsn { position } else { 0 },
                        replaces_page: flags & BKPBLOCK_WILL_INIT != 0
                            || image_flags & BKPIMAGE_APPLY != 0,
                    });
                }
            }
            _ => return None,
        }
    }
    let main_data = Input(input.0.get(payload_bytes..)?);
    let header = RecordHeader {
        resource_manager,
        info,
        xid,
        position,
        origin,
    };
    decode_main_data(header, main_data, consume)
}

/// Returns whether such a record certainly sets the LSN of each page that it names. Some records of
/// the other index types name a page only to lock it.
fn sets_page_lsn(resource_manager: u8, info: u8, image_flags: u8) -> bool {
    match resource_manager {
        RM_HEAP_ID | RM_BTREE_ID | RM_SEQ_ID | RM_GENERIC_ID => true,
        RM_HEAP2_ID => info & XLOG_HEAP_OPMASK != XLOG_HEAP2_VISIBLE,
        // A page of zeros gets no LSN, and has no hole.
        RM_XLOG_ID => info == XLOG_FPI && image_flags & BKPIMAGE_HAS_HOLE != 0,
        _ => false,
    }
}

fn decode_main_data(
    header: RecordHeader,
    mut input: Input<'_>,
    consume: &mut impl FnMut(FileChange),
) -> Option<()> {
    let RecordHeader { info, position, .. } = header;
    match (header.resource_manager, info) {
        (RM_XACT_ID, _) => decode_outcome(header, input, consume)?,
        (RM_SMGR_ID, XLOG_SMGR_CREATE) => {
            let relation = input.read_relation()?;
            if input.read_u32()? == MAIN_FORKNUM.into() {
                consume(FileChange::CreateRelation(relation));
            }
        }
        (RM_SMGR_ID, XLOG_SMGR_TRUNCATE) => {
            let (block_count, relation) = (input.read_u32()?, input.read_relation()?);
            if input.read_u32()? & SMGR_TRUNCATE_HEAP != 0 {
                consume(FileChange::TruncateRelation {
                    relation,
                    block_count,
                    position,
                });
            }
        }
        (RM_DBASE_ID, _) => {
            let database = Some(input.read_u32()?);
            let tablespace_count = match info {
                XLOG_DBASE_DROP => input.read_u32()?,
                _ => 1,
            };
            for _ in 0..tablespace_count {
                let tablespace = input.read_u32()?;
                consume(FileChange::ResetDirectory {
                    tablespace,
                    database,
                });
            }
        }
        (RM_TBLSPC_ID, _) => consume(FileChange::ResetDirectory {
            tablespace: input.read_u32()?,
            database: None,
        }),
        (RM_RELMAP_ID, _) => consume(FileChange::WriteRelationMap {
            database: input.read_u32()?,
            tablespace: input.read_u32()?,
            contents: input.read_array(1)?,
        }),
        (RM_CLOG_ID, CLOG_ZEROPAGE) => {
            consume(FileChange::ExtendLog(StatusLog::Commits, input.read_u64()?))
        }
        (RM_CLOG_ID, CLOG_TRUNCATE) => consume(FileChange::TruncateLog(StatusLog::Commits)),
        (RM_MULTIXACT_ID, XLOG_MULTIXACT_ZERO_OFF_PAGE) => {
            consume(FileChange::ExtendLog(StatusLog::Offsets, input.read_u64()?))
        }
        (RM_MULTIXACT_ID, XLOG_MULTIXACT_ZERO_MEM_PAGE) => {
            consume(FileChange::ExtendLog(StatusLog::Members, input.read_u64()?))
        }
        (RM_MULTIXACT_ID, XLOG_MULTIXACT_TRUNCATE_ID) => {
            consume(FileChange::TruncateLog(StatusLog::Offsets));
            consume(FileChange::TruncateLog(StatusLog::Members));
        }
        (RM_MULTIXACT_ID, XLOG_MULTIXACT_CREATE_ID) => decode_multixact(input, consume)?,
        (RM_COMMIT_TS_ID, COMMIT_TS_ZEROPAGE) => consume(FileChange::ExtendLog(
            StatusLog::Timestamps,
            input.read_u64()?,
        )),
        (RM_COMMIT_TS_ID, COMMIT_TS_TRUNCATE) => {
            consume(FileChange::TruncateLog(StatusLog::Timestamps))
        }
        // The server removes all timestamps when it stops recording them.
        (RM_XLOG_ID, XLOG_PARAMETER_CHANGE) if *input.0.get(TRACKS_TIMESTAMPS_OFFSET)? == 0 => {
            consume(FileChange::TruncateLog(StatusLog::Timestamps))
        }
        _ => {}
    }
    Some(())
}

/// Follows `RecordNewMultiXact`. No multixact has the ID 0 or the offset 0.
fn decode_multixact(mut input: Input<'_>, consume: &mut impl FnMut(FileChange)) -> Option<()> {
    let (multixact, mut offset) = (input.read_u32()?, input.read_u32()?);
    consume(FileChange::WriteOffset { multixact, offset });
    for _ in 0..input.read_u32()? {
        let (xid, status) = (input.read_u32()?, input.read_u32()? as u8);
        consume(FileChange::WriteMember {
            offset,
            xid,
            status,
        });
        offset = offset.wrapping_add(1);
    }
    consume(FileChange::WriteOffset {
        multixact: multixact.wrapping_add(1).max(1),
        offset: offset.max(1),
    });
    Some(())
}

/// The records of a commit and of an abort start with the same fields.
fn decode_outcome(
    header: RecordHeader,
    mut input: Input<'_>,
    consume: &mut impl FnMut(FileChange),
) -> Option<()> {
    let RecordHeader {
        info,
        mut xid,
        position,
        origin,
        ..
    } = header;
    let is_commit = match info & XLOG_XACT_OPMASK {
        XLOG_XACT_COMMIT | XLOG_XACT_COMMIT_PREPARED => true,
        XLOG_XACT_ABORT | XLOG_XACT_ABORT_PREPARED => false,
        XLOG_XACT_PREPARE => {
            consume(FileChange::PrepareTransaction(xid));
            return Some(());
        }
        _ => return Some(()),
    };
    let mut time = input.read_u64()?;
    let fields = match info & XLOG_XACT_HAS_INFO {
        0 => 0,
        _ => input.read_u32()?,
    };
    if fields & XACT_XINFO_HAS_DBINFO != 0 {
        let _database_and_tablespace = input.read_u64()?;
    }
    let subtransactions = match fields & XACT_XINFO_HAS_SUBXACTS {
        0 => &[],
        _ => input.read_array(size_of::<u32>())?,
    };
    if fields & XACT_XINFO_HAS_RELFILELOCATORS != 0 {
        for _ in 0..input.read_u32()? {
            consume(FileChange::DropRelation {
                relation: input.read_relation()?,
                position,
            });
        }
    }
    if fields & XACT_XINFO_HAS_DROPPED_STATS != 0 {
        input.read_array(STATS_ITEM_BYTES)?;
    }
    if fields & XACT_XINFO_HAS_INVALS != 0 {
        input.read_array(INVALIDATION_BYTES)?;
    }
    if fields & XACT_XINFO_HAS_TWOPHASE != 0 {
        xid = input.read_u32()?;
        consume(FileChange::FinishPrepared(xid));
    }
    if fields & XACT_XINFO_HAS_GID != 0 {
        while input.read_u8()? != 0 {}
    }
    if fields & XACT_XINFO_HAS_ORIGIN != 0 {
        let _origin_position = input.read_u64()?;
        time = input.read_u64()?;
    }
    if is_commit {
        let subtransactions = subtransactions.as_chunks().0.iter();
        for xid in subtransactions
            .map(|&bytes| u32::from_ne_bytes(bytes))
            .chain([xid])
        {
            consume(FileChange::CommitTransaction(xid));
            consume(FileChange::WriteTimestamp { xid, time, origin });
        }
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn malformed_record_causes_no_panic(
            info: u8,
            resource_manager in 0..22u8,
            body in prop::collection::vec(prop_oneof![Just(0u8), Just(255), any::<u8>()], 0..80),
        ) {
            let record = [&[0; 16][..], &[info, resource_manager], &[0; 6], &body].concat();
            let mut change_count = 0;
            decode_record(&record, 1, &mut |_| change_count += 1);
            prop_assert!(change_count <= record.len());
        }
    }
}
