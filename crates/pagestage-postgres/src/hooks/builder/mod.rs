//! Concurrent index builds on a builder (B1-B8). [`pagestage_builder`] has the builder's own process.
//!
//! | Runs on | Files |
//! |---|---|
//! | The primary's session | `dispatch` chooses builders, `job` drives one, and `specification` describes the index |
//! | The builder's private standby | `worker` runs the commands, `replay` pauses the replay, and `link` talks to the builder |
//! | Both | `installation`, `messages`, `session_settings` and `versions` |

pub mod dispatch;
mod installation;
mod job;
mod link;
mod messages;
mod replay;
mod session_settings;
mod specification;
mod versions;
pub mod views;
pub mod worker;

use pgrx::prelude::*;

use crate::shared::settings;

/// Runs in each child of a postmaster. On a builder, it makes the death of the postmaster an
/// immediate shutdown, because an upload or a wait for a lock would never notice that death (B7).
#[pg_guard]
pub unsafe extern "C-unwind" fn exit_with_postmaster() {
    // SAFETY: reads process-local variables. Each child has a handler of SIGQUIT that only exits.
    unsafe {
        if settings::IS_BUILDER.get() && pg_sys::IsUnderPostmaster {
            libc::prctl(libc::PR_SET_PDEATHSIG, libc::SIGQUIT);
            if libc::getppid() != pg_sys::PostmasterPid {
                libc::raise(libc::SIGQUIT);
            }
        }
    }
}
