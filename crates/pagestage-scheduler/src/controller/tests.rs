//! Runs the controller against models of latency as a function of the rate.

use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};

use super::*;
use crate::{create_histograms, record_latency};

const MIB: f64 = (1 << 20) as f64;

/// What the work takes without a limit.
const DEMAND: f64 = 2000.0 * MIB;

struct Simulation {
    controller: Controller,
    rng: SmallRng,
    requests_per_second: f64,
    has_work: bool,
    rate: Option<f64>,
}

impl Simulation {
    /// Starts with five seconds of requests of 4 ms, without background work.
    fn new(requests_per_second: f64) -> Self {
        let mut simulation = Self {
            controller: Controller::default(),
            rng: SmallRng::seed_from_u64(1),
            requests_per_second,
            has_work: false,
            rate: None,
        };
        simulation.run(5, |_| 4.0);
        simulation.has_work = true;
        simulation
    }

    /// Returns the mean used rate in MiB/s. `compute_millis` maps that rate to the mean latency.
    fn run(&mut self, seconds: usize, compute_millis: impl Fn(f64) -> f64) -> f64 {
        let (histograms, tick_count) = (create_histograms(), seconds * TICKS_PER_SECOND);
        let mut rate_sum = 0.0;
        for _ in 0..tick_count {
            let used_rate = f64::from(self.has_work) * self.rate.unwrap_or(DEMAND).min(DEMAND);
            let expected_count = self.requests_per_second / TICKS_PER_SECOND as f64;
            for _ in 0..(expected_count + self.rng.random::<f64>()) as u32 {
                let millis = compute_millis(used_rate / MIB) * self.rng.random_range(0.5..1.5);
                let latency = Duration::from_secs_f64(millis / 1e3);
                record_latency(&histograms, RequestKind::LogFlush, latency);
            }
            let usage = Usage {
                is_active: self.has_work,
                cost_bytes: used_rate as u64 / TICKS_PER_SECOND as u64,
            };
            let take_samples = |kind| LatencySamples::take(&histograms, kind);
            self.rate = (self.controller).advance(&PacingConfig::default(), take_samples, usage);
            rate_sum += used_rate / MIB;
        }
        rate_sum / tick_count as f64
    }
}

/// Returns a model in which `knee_mib` per second use up the default allowance.
fn create_model(baseline_millis: f64, knee_mib: f64) -> impl Fn(f64) -> f64 {
    let allowance = PacingConfig::default().latency_ratio - 1.0;
    move |rate_mib| baseline_millis * (1.0 + allowance * (rate_mib / knee_mib).powi(2))
}

#[track_caller]
fn assert_near(actual: f64, expected: f64) {
    assert!(
        (0.75..1.25).contains(&(actual / expected)),
        "{actual} is not near {expected}"
    );
}

#[test]
fn rate_settles_at_the_allowance_for_any_request_rate() {
    for requests_per_second in [50.0, 1000.0, 20_000.0] {
        for knee_mib in [60.0, 900.0] {
            let mut simulation = Simulation::new(requests_per_second);
            simulation.run(10, create_model(4.0, knee_mib));
            assert_near(simulation.run(30, create_model(4.0, knee_mib)), knee_mib);
        }
    }
}

#[test]
fn limit_ends_with_the_load() {
    let mut simulation = Simulation::new(1000.0);
    assert!(simulation.run(2, |_| 100.0) < 128.0);
    simulation.requests_per_second = 5.0;
    simulation.run(2, |_| 100.0);
    assert_eq!(simulation.rate, None);
}

#[test]
fn load_that_ended_before_the_work_does_not_limit_it() {
    let mut simulation = Simulation::new(1000.0);
    simulation.requests_per_second = 0.0;
    assert_near(simulation.run(1, |_| 4.0), DEMAND / MIB);
}

#[test]
fn rate_recovers_from_a_rise_of_latency_with_another_cause() {
    let mut simulation = Simulation::new(1000.0);
    simulation.run(5, create_model(4.0, 400.0));
    simulation.run(2, create_model(12.0, 400.0));
    assert_near(simulation.run(5, create_model(12.0, 400.0)), 400.0);
}

#[test]
fn probes_find_a_baseline_that_fell_during_the_work() {
    let mut simulation = Simulation::new(1000.0);
    simulation.run(50, create_model(2.0, 400.0));
    assert_near(simulation.run(10, create_model(2.0, 400.0)), 400.0);
}

#[test]
fn load_that_starts_during_the_work_gets_a_baseline_first() {
    let mut simulation = Simulation::new(0.0);
    assert_near(simulation.run(2, |_| 4.0), DEMAND / MIB);
    simulation.requests_per_second = 1000.0;
    simulation.run(3, create_model(4.0, 100.0));
    assert_near(simulation.run(10, create_model(4.0, 100.0)), 100.0);
}

#[test]
fn latency_of_a_disturbance_is_no_baseline_after_it() {
    let mut simulation = Simulation::new(1000.0);
    simulation.controller.set_disturbed(true);
    simulation.has_work = false;
    simulation.run(10, |_| 12.0);
    simulation.controller.set_disturbed(false);
    simulation.has_work = true;
    assert_near(simulation.run(5, create_model(4.0, 200.0)), 200.0);
}

#[test]
fn rate_never_falls_below_the_floor() {
    let mut simulation = Simulation::new(1000.0);
    for second in 1..10 {
        assert!(simulation.run(1, |_| 4.0 * 1.7_f64.powi(second)) >= 16.0);
    }
}
