//! The extension's WAL record: a list of intents, one per line.

use std::ffi::c_char;

use pgrx::prelude::*;

use crate::error::{OrRaise, Result};
use crate::intent::Intent;

const RESOURCE_MANAGER_ID: u8 = pg_sys::RM_EXPERIMENTAL_ID as u8;

pub fn register_resource_manager() {
    let resource_manager = pg_sys::RmgrData {
        rm_name: c"pagestage".as_ptr(),
        rm_redo: Some(redo_record),
        rm_desc: Some(describe_record),
        rm_identify: Some(identify_record),
        rm_startup: Some(begin_redo),
        ..Default::default()
    };
    // SAFETY: the server copies the struct, and the name is static.
    unsafe { pg_sys::RegisterCustomRmgr(RESOURCE_MANAGER_ID, &resource_manager) };
}

/// Waits until the service has accepted the data directory. Otherwise the recovery of an outdated
/// copy could complete, and lengthen its WAL with each refused start.
#[pg_guard]
unsafe extern "C-unwind" fn begin_redo() {
    // SAFETY: reads a process-local flag.
    if unsafe { pg_sys::IsUnderPostmaster } {
        crate::node::get_manager().or_raise();
    }
}

/// Makes `intents` durable.
pub fn log_intents(intents: &[Intent]) -> Result<()> {
    // A checkpoint between the record and the files would neither sync nor redo the files.
    let _delay = CheckpointDelay::start();
    // The record comes first, because a transaction ID that is not in the WAL is assigned again
    // after a crash, and another transaction's outcome would then decide.
    write_record(intents);
    intents.iter().try_for_each(Intent::create_file)
}

/// Logs an empty list. A server without the extension cannot redo it, and so cannot complete a
/// crash recovery that would write the tablespace's changes to local files.
pub fn log_marker() {
    write_record(&[]);
}

fn write_record(intents: &[Intent]) {
    let lines: Vec<_> = intents.iter().map(Intent::to_string).collect();
    let mut text = lines.join("\n") + "\n";
    // SAFETY: `text` outlives the insertion, which copies it.
    unsafe {
        pg_sys::XLogBeginInsert();
        pg_sys::XLogRegisterData(text.as_mut_ptr().cast(), text.len() as u32);
        if intents.is_empty() {
            // Lets an idle server skip checkpoints.
            pg_sys::XLogSetRecordFlags(pg_sys::XLOG_MARK_UNIMPORTANT as u8);
        }
        pg_sys::XLogFlush(pg_sys::XLogInsert(RESOURCE_MANAGER_ID, 0));
    }
}

/// Keeps checkpoints from reaching their sync phase until it is dropped.
struct CheckpointDelay;

impl CheckpointDelay {
    fn start() -> Self {
        // SAFETY: only this process writes the field.
        unsafe { (*pg_sys::MyProc).delayChkptFlags |= pg_sys::DELAY_CHKPT_START as i32 };
        Self
    }
}

impl Drop for CheckpointDelay {
    fn drop(&mut self) {
        // SAFETY: as in `start`.
        unsafe { (*pg_sys::MyProc).delayChkptFlags &= !(pg_sys::DELAY_CHKPT_START as i32) };
    }
}

/// # Safety
///
/// `reader` must be positioned on a record of this resource manager.
unsafe fn read_text(reader: *mut pg_sys::XLogReaderState) -> String {
    // SAFETY: such a record has at least one byte of main data.
    let data = unsafe {
        let record = &*(*reader).record;
        std::slice::from_raw_parts(record.main_data.cast(), record.main_data_len as usize)
    };
    String::from_utf8_lossy(data).trim_end().to_owned()
}

#[pg_guard]
unsafe extern "C-unwind" fn redo_record(reader: *mut pg_sys::XLogReaderState) {
    // SAFETY: the server dispatches by resource manager.
    for line in unsafe { read_text(reader) }.lines() {
        line.parse()
            .and_then(|intent| Intent::create_file(&intent))
            .or_raise();
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn describe_record(
    output: pg_sys::StringInfo,
    reader: *mut pg_sys::XLogReaderState,
) {
    // SAFETY: the server dispatches by resource manager, and passes a valid buffer.
    unsafe {
        let text = read_text(reader).replace('\n', " ");
        pg_sys::appendBinaryStringInfo(output, text.as_ptr().cast(), text.len() as i32);
    }
}

extern "C-unwind" fn identify_record(_info: u8) -> *const c_char {
    c"INTENTS".as_ptr()
}
