//! Opens files in a server process.

use std::ffi::{CString, c_int};
use std::fs::File;
use std::io;
use std::os::fd::FromRawFd;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use pgrx::pg_sys;

/// Opens `path` with the `flags` of open(2). At the descriptor limit, the server closes other files.
pub fn open_file(path: impl AsRef<Path>, flags: c_int) -> io::Result<File> {
    let path = CString::new(path.as_ref().as_os_str().as_bytes())?;
    // SAFETY: the path is a C string, and nothing else owns the new descriptor.
    unsafe {
        match pg_sys::BasicOpenFile(path.as_ptr(), flags | libc::O_CLOEXEC) {
            ..0 => Err(io::Error::last_os_error()),
            descriptor => Ok(File::from_raw_fd(descriptor)),
        }
    }
}
