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

/// Returns the variables that follow a session, unless they have their built-in defaults.
fn list_changed_variables() -> Vec<*mut pg_sys::config_generic> {
    // SAFETY: the array has that many valid variables, and a variable's name is a C string.
    unsafe {
        let mut count = 0;
        let variables = pg_sys::get_guc_variables(&mut count);
        let mut variables = std::slice::from_raw_parts(variables, count as usize).to_vec();
        variables.retain(|&variable| {
            let (variable, name) = (&*variable, CStr::from_ptr((*variable).name));
            let name = name.to_string_lossy();
            let can_change = variable.context >= GucContext::PGC_SUSET;
            let is_selected = match variable.group {
                // Another extension's function can also read a setting that only a reload changes.
                config_group::CUSTOM_OPTIONS => {
                    can_change
                        || variable.context == GucContext::PGC_SIGHUP
                            && !name.starts_with("pagestage.")
                }
                group => {
                    can_change
                        && GROUPS.contains(&group)
                        && !EXCLUDED_NAME_PARTS.iter().any(|part| name.contains(part))
                }
            };
            is_selected && variable.source != GucSource::PGC_S_DEFAULT
        });
        variables
    }
}

/// Returns those that differ from their built-in defaults.
pub fn list_session_settings() -> Vec<SessionSetting> {
    // SAFETY: the variable is valid, and its name and value are C strings.
    let describe_variable = |variable: *mut pg_sys::config_generic| unsafe {
        let variable = &*variable;
        let value = pg_sys::GetConfigOption(variable.name, false, false);
        SessionSetting {
            name: CStr::from_ptr(variable.name).to_bytes().into(),
            value: CStr::from_ptr(value).to_bytes().into(),
            context: variable.scontext,
            role_oid: variable.srole.to_u32(),
        }
    };
    Vec::from_iter(list_changed_variables().into_iter().map(describe_variable))
}

/// The worker has connected with the defaults of the database and of the bootstrap superuser, and
/// with the builder's environment. The primary's session may have none of them.
fn restore_built_in_defaults() {
    use GucSource::{PGC_S_DATABASE_USER, PGC_S_DEFAULT, PGC_S_ENV_VAR, PGC_S_GLOBAL};
    for variable in list_changed_variables() {
        // SAFETY: the variable is valid. A reload resets a variable that has left the file likewise.
        unsafe {
            if let PGC_S_ENV_VAR | PGC_S_GLOBAL..=PGC_S_DATABASE_USER = (*variable).source {
                // A reset would leave an empty string, where the session gets a null.
                if (*variable).flags & pg_sys::GUC_CUSTOM_PLACEHOLDER as i32 != 0 {
                    pg_sys::RemoveGUCPlaceholder(variable);
                    continue;
                }
                // As in `set_guc_source`. The next assignment appends the variable to `guc_nondef_list`,
                // and a second entry would cut others from that list, which parallel workers receive.
                let link = (*variable).nondef_link;
                ((*link.prev).next, (*link.next).prev) = (link.next, link.prev);
                ((*variable).source, (*variable).reset_source) = (PGC_S_DEFAULT, PGC_S_DEFAULT);
                let (name, context) = ((*variable).name, GucContext::PGC_SUSET);
                pg_sys::SetConfigOption(name, std::ptr::null(), context, PGC_S_DEFAULT);
            }
        }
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
    restore_built_in_defaults();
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
