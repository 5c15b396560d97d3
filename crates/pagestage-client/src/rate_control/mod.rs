//! Finds the highest rate of bulk work that keeps foreground latency in bounds (R6).
//!
//! Store nodes apply the rate to credits, and compute nodes to builders and publishers.

mod config;
mod congestion;
mod controller;
mod presence;
mod samples;
mod saturation;
#[cfg(test)]
mod tests;
mod tick;

pub use config::PacingConfig;
pub use congestion::{
    CONGESTION_POLL_INTERVAL, CongestionEstimator, CongestionThresholds, STEP_URGENCY,
    is_congested, wait_while_congested,
};
pub use controller::{BulkUsage, RateController};
pub use samples::{LatencyAccumulator, LatencySamples};
pub use tick::Tick;
