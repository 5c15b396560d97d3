//! Reads `pg_control`. It does not call into the server.

use std::mem::offset_of;
use std::thread;
use std::time::Duration;

use pagestage_pgdata::archive::CONTROL_FILE;
use pgrx::pg_sys::ControlFileData;

use crate::error::{PathContext, Result};

/// Returns the file's bytes and their meaning. A read that overlaps a write is repeated.
pub fn read_control_file() -> Result<(Vec<u8>, ControlFileData)> {
    for _ in 0..100 {
        let bytes = std::fs::read(CONTROL_FILE).with_path("read", CONTROL_FILE)?;
        if let Some(fields) = bytes.get(..size_of::<ControlFileData>())
            && let (covered, checksum) = fields.split_at(offset_of!(ControlFileData, crc))
            && checksum.starts_with(&crc32c::crc32c(covered).to_ne_bytes())
        {
            // SAFETY: the checksum shows that the server wrote these bytes from such a struct.
            let control_file =
                unsafe { fields.as_ptr().cast::<ControlFileData>().read_unaligned() };
            return Ok((bytes, control_file));
        }
        thread::sleep(Duration::from_millis(10));
    }
    Err(pagestage_pgdata::Error::UnknownFormat(format!("file {CONTROL_FILE:?}")).into())
}
