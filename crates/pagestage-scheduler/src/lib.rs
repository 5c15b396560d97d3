//! Isolates the foreground requests of one node from its background work (R6).
//!
//! | Module | Job |
//! |---|---|
//! | `work` | The kinds of background work, and their costs |
//! | `load` | Detects whether there are foreground requests to protect |
//! | `queue` | Shares a rate or a number of slots fairly |
//! | `link`, `link_window`, `socket_state` | Bound the background bytes on the network |
//! | `disk_limit` | Caps the rate on a throttled disk |
//! | `scheduler` | Combines them |
//! | `priority`, `truncation` | Keep single steps from delaying a request |
//!
//! docs/internals/pacing.md describes the behavior, and journal/isolation.md the measurements.

mod config;
mod disk_limit;
mod link;
mod link_window;
mod load;
mod priority;
mod queue;
mod scheduler;
mod socket_state;
mod truncation;
mod work;

pub use config::PacingConfig;
pub use link::{LinkPermit, PeerReading};
pub use priority::{lower_thread_priority, yield_cpu_if_due};
pub use queue::{Credit, SlotLimits};
pub use scheduler::{CHUNK_BYTES, Scheduler, TICK_INTERVAL};
pub use truncation::{TRUNCATION_STEP_BYTES, Truncation, truncate_step};
pub use work::Work;
