//! Adapts the rates of builders, publishers and deletion to the latency of the node's queries (R6).

use pagestage_client::rate_control::{
    BulkUsage, CongestionEstimator, PacingConfig, RateController, Tick,
};

use super::Core;
use crate::Result;

/// Builders may cause these multiples of the configured relative and absolute increase of latency.
/// They also evict the pages of queries from the host's buffers, which outlasts a pause and so raises
/// the baseline.
const BUILDER_RATIO_FACTOR: f64 = 0.4;
const BUILDER_SLACK_FACTOR: f64 = 0.6;

/// The builders' floor, initial rate and increment are lower by this factor, because no credits of the
/// store limit their sum.
const BUILDER_RATE_DIVISOR: u64 = 2;

/// The multiple of both for deletion. It is below 1, so deletion yields to the publishes of all nodes.
const DELETION_ALLOWANCE_FACTOR: f64 = 0.6;

/// The same for publishers. The store's credits then limit a publish first where the store is the
/// bottleneck, and they are fair between nodes.
const PUBLISHER_ALLOWANCE_FACTOR: f64 = 1.25;

pub(super) fn adapt_rates(core: &Core) -> Result<()> {
    let (node, config) = (&core.node, core.node.config.pacing);
    let limiters = [
        &node.pacing.builders,
        &node.pacing.publishers,
        &core.deletion_limiter,
    ];
    let builder_config = PacingConfig {
        latency_slack: config.scale_allowance(BUILDER_SLACK_FACTOR).latency_slack,
        ..config.scale_allowance(BUILDER_RATIO_FACTOR)
    };
    let deletion_config = config.scale_allowance(DELETION_ALLOWANCE_FACTOR);
    let publisher_config = config.scale_allowance(PUBLISHER_ALLOWANCE_FACTOR);
    let mut controllers = [
        ["builders by reads", "builders by flushes"].map(|name| {
            RateController::with_rate_divisor(name, builder_config, BUILDER_RATE_DIVISOR)
        }),
        ["publishers by reads", "publishers by flushes"]
            .map(|name| RateController::new(name, publisher_config)),
        ["deletion by reads", "deletion by flushes"]
            .map(|name| RateController::new(name, deletion_config)),
    ];
    let mut congestion = CongestionEstimator::default();
    loop {
        let (tick, remaining_time) = Tick::get_current();
        if node.wait_for_stop(remaining_time) {
            return Ok(());
        }
        let latencies = node.pacing.take_latencies();
        let usages = limiters.map(|limiter| limiter.take_usage());
        let is_active = usages.iter().any(|usage| usage.is_active);
        let mut has_load = false;
        for ((limiter, controllers), usage) in limiters.iter().zip(&mut controllers).zip(usages) {
            let usage = BulkUsage { is_active, ..usage };
            let rate = (controllers.iter_mut().zip(&latencies))
                .filter_map(|(controller, samples)| controller.advance(tick, samples, usage))
                .reduce(f64::min);
            limiter.set_rate(rate);
            has_load |= rate.is_some();
        }
        let request_count = has_load.then(|| node.pacing.count_requests());
        congestion.advance(request_count, &node.pacing.congestion_thresholds);
    }
}
