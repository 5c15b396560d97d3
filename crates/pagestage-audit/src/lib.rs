//! Evidence for the promises P1 to P5. `docs/guarantees.md` describes the commands.
//!
//! | Module | Job |
//! |---|---|
//! | `load` | Client processes that use a cluster and record every call |
//! | `history` | The records, their files, and self-describing page contents |
//! | `check` | Compares a history with a model that shares no logic with the system |

mod check;
mod command;
mod history;
mod load;

pub use command::{FaultCommand, run_command};
