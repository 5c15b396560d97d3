//! Continuous backups of a store database, and restores to a point in time (P8).
//!
//! `docs/internals/backup.md` has the invariants K1 to K8 and the format of a repository.
//!
//! | Module | Job |
//! |---|---|
//! | `names`, `manifest`, `repository` | The names and contents of objects, and access to them |
//! | `window`, `target`, `history`, `layout`, `retention` | Decisions without I/O: what is restorable, from which objects, and what may be deleted |
//! | `catalog` | Lists a database's objects |
//! | `agent`, `segment`, `snapshot`, `metrics` | Write a backup |
//! | `restore`, `import`, `postgres` | Load a point into an empty database, and create a server from it |
//! | `verify`, `prune` | Maintain a repository |

mod agent;
mod catalog;
mod error;
mod history;
mod import;
mod layout;
mod manifest;
mod metrics;
mod names;
mod parallel;
mod postgres;
mod prune;
mod repository;
mod restore;
mod retention;
mod segment;
mod snapshot;
mod target;
mod time;
mod verify;
mod window;

pub use agent::{Agent, AgentOptions};
pub use catalog::{WindowReport, list_windows};
pub use error::{Error, Result};
pub use metrics::AgentMetrics;
pub use prune::{PruneReport, prune_repository};
pub use repository::Repository;
pub use restore::{Progress, Restore, RestoreReport};
pub use target::{Target, WalPosition};
pub use time::Timestamp;
pub use verify::{VerifyReport, verify_repository};
