//! The build's row in `pg_stat_progress_create_index`.

use std::ffi::{CStr, c_char};

use pgrx::pg_sys;

use crate::hooks::parallel_build::report_progress;

/// The subphases in `pg_stat_progress_create_index`. The server sets 1, which has no name, before
/// any build.
#[derive(Clone, Copy)]
pub enum Phase {
    Sampling = 2,
    TableScan,
    LeafPages,
    InternalPages,
}

const PHASE_NAMES: [&CStr; 4] = [
    c"initializing",
    c"scanning table",
    c"writing leaf pages",
    c"writing internal pages",
];

unsafe extern "C" {
    /// From `access/gist/gist.c`.
    static mut gist_build_phase_name_hook: pg_sys::ambuildphasename_function;
}

pub fn install_hook() {
    // SAFETY: hooks are installed while the postmaster loads the library.
    unsafe { gist_build_phase_name_hook = Some(get_phase_name) };
}

extern "C-unwind" fn get_phase_name(phase: i64) -> *mut c_char {
    let index = usize::try_from(phase.wrapping_sub(Phase::Sampling as i64));
    let name = index.ok().and_then(|index| PHASE_NAMES.get(index));
    name.map_or(std::ptr::null_mut(), |name| name.as_ptr().cast_mut())
}

pub fn report_phase(phase: Phase) {
    report_progress(pg_sys::PROGRESS_CREATEIDX_SUBPHASE, phase as u64);
}
