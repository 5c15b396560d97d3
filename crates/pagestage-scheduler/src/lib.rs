//! Schedules the background work of one node, so that its foreground latency stays in bounds (R6).
//!
//! | Module | Job |
//! |---|---|
//! | `work` | The kinds of background work, and their costs |
//! | `latency` | Histograms of foreground latency |
//! | `controller` | The feedback loop, which turns those latencies into one rate |
//! | `disk_limit` | Caps that rate on a throttled disk |
//! | `queue` | Shares that rate fairly |
//! | `scheduler` | Combines both, and spaces the chunks of large transfers |
//! | `priority`, `truncation` | Keep single steps from delaying a request |
//!
//! docs/internals/pacing.md describes the behavior, and journal/one-scheduler.md the measurements.

mod config;
mod controller;
mod disk_limit;
mod latency;
mod priority;
mod queue;
mod scheduler;
mod truncation;
mod work;

pub use config::PacingConfig;
pub use latency::{LatencyHistograms, RequestKind, create_histograms, record_latency};
pub use priority::{lower_thread_priority, yield_cpu_if_due};
pub use queue::{Credit, SlotLimits};
pub use scheduler::{CHUNK_BYTES, Scheduler, TICK_INTERVAL};
pub use truncation::{TRUNCATION_STEP_BYTES, Truncation, truncate_step};
pub use work::Work;
