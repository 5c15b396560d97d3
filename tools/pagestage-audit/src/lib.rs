//! Evidence for the promises P1 to P5. `docs/internals/testing.md` describes the commands.
//!
//! | Module | Job |
//! |---|---|
//! | `load` | Client processes that use a cluster and record every call |
//! | `history` | The records, their files, and self-describing page contents |
//! | `check` | Compares a history with a model that shares no logic with the system |
//! | `faults` | Temporary clusters under that load: seeded schedules, the crash point sweep, mutations |

mod check;
mod command;
mod faults;
mod files;
mod history;
mod load;

pub use check::{CheckReport, Property, Violation};
pub use command::{FaultCommand, run_command};
pub use faults::RunOptions;
pub use faults::mutations::run_mutation_schedule;
pub use faults::report::RunReport;
