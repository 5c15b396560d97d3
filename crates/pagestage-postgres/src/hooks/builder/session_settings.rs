//! The settings of the primary's session that also apply to its build on a builder (B8).

use std::ffi::{CStr, CString};

use pagestage_builder::SessionSetting;
use pgrx::pg_sys::{self, GucContext, GucSource, config_group};

/// These can change an index's contents, an expression's result, a message or the build's speed.
const GROUPS: [config_group::Type; 10] = [
    config_group::CLIENT_CONN_LOCALE,
    config_group::CLIENT_CONN_OTHER,
    config_group::CLIENT_CONN_STATEMENT,
    config_group::COMPAT_OPTIONS_OTHER,
    config_group::COMPAT_OPTIONS_PREVIOUS,
    config_group::CUSTOM_OPTIONS,
    config_group::QUERY_TUNING_COST,
    config_group::QUERY_TUNING_OTHER,
    config_group::RESOURCES_ASYNCHRONOUS,
    config_group::RESOURCES_MEM,
];

/// A name that contains one of these describes the primary's machine, client or transaction.
const EXCLUDED_NAME_PARTS: [&str; 8] = [
    "client_",
    "dynamic_library_path",
    "max_parallel_workers",
    "max_stack_depth",
    "tablespace",
    "temp_buffers",
    "timeout",
    "transaction_",
];

/// These replace any defaults of the database. The lock timeout ends a wait for the paused replay.
const WORKER_SETTINGS: [(&CStr, &CStr); 5] = [
    (c"default_transaction_isolation", c"read committed"),
    (c"transaction_timeout", c"0"),
    (c"lock_timeout", c"60s"),
    (c"log_min_messages", c"notice"),
    (c"track_activities", c"on"),
];

/// Returns those that differ from their built-in defaults.
pub fn list_session_settings() -> Vec<SessionSetting> {
    // SAFETY: the array has that many valid variables, and a variable's name and value are C strings.
    unsafe {
        let mut count = 0;
        let variables = pg_sys::get_guc_variables(&mut count);
        let variables = std::slice::from_raw_parts(variables, count as usize);
        Vec::from_iter(variables.iter().filter_map(|&variable| {
            let (variable, name) = (&*variable, CStr::from_ptr((*variable).name));
            let is_excluded = variable.group != config_group::CUSTOM_OPTIONS
                && (EXCLUDED_NAME_PARTS.iter()).any(|part| name.to_string_lossy().contains(part));
            let is_selected = GROUPS.contains(&variable.group)
                && variable.context >= GucContext::PGC_SUSET
                && variable.source != GucSource::PGC_S_DEFAULT
                && !is_excluded;
            is_selected.then(|| SessionSetting {
                name: name.to_bytes().into(),
                value: (CStr::from_ptr(pg_sys::GetConfigOption(variable.name, false, false)))
                    .to_bytes()
                    .into(),
                context: variable.scontext,
                role_oid: variable.srole.to_u32(),
            })
        }))
    }
}

/// Precedes the worker's first transaction.
pub fn apply_worker_settings() {
    for (name, value) in WORKER_SETTINGS {
        let (context, source) = (GucContext::PGC_SUSET, GucSource::PGC_S_OVERRIDE);
        // SAFETY: the arguments are C strings.
        unsafe { pg_sys::SetConfigOption(name.as_ptr(), value.as_ptr(), context, source) };
    }
}

/// Each is set with the privileges that set it on the primary, because a library that only this
/// server has loaded may reserve it for superusers. It must run in a transaction.
pub fn apply_session_settings(settings: &[SessionSetting]) {
    for setting in settings {
        let [name, value] = [&setting.name, &setting.value]
            .map(|text| CString::new(text.clone()).expect("a setting has no NUL"));
        // SAFETY: the arguments are C strings.
        unsafe {
            pg_sys::set_config_option_ext(
                name.as_ptr(),
                value.as_ptr(),
                setting.context,
                GucSource::PGC_S_SESSION,
                setting.role_oid.into(),
                pg_sys::GucAction::GUC_ACTION_SET,
                true,
                pg_sys::PGERROR as i32,
                false,
            )
        };
    }
}
