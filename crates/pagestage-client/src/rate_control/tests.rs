use std::cell::Cell;
use std::time::Duration;

use bytesize::ByteSize;

use super::controller::INITIAL_RATE;
use super::saturation::SaturationDetector;
use super::tick::{PERIOD_TICKS, Phase, TICKS_PER_SECOND};
use super::*;

const MIB: f64 = (1 << 20) as f64;

/// Controllers whose bulk work uses their rate up to `max_used_rate`, and delays the same requests.
struct Simulation {
    controllers: Vec<RateController>,
    tick: Tick,
    max_used_rate: f64,
    /// The rates of the current tick.
    rates: Vec<f64>,
    /// The last rates outside a pause.
    work_rates: Vec<f64>,
}

impl Simulation {
    fn new(min_rate_mib: u64, controller_count: usize) -> Self {
        let config = PacingConfig {
            min_rate: ByteSize::mib(min_rate_mib),
            latency_ratio: 1.2,
            ..PacingConfig::default()
        };
        Self {
            controllers: Vec::from_iter(
                (0..controller_count).map(|_| RateController::new("test", config)),
            ),
            tick: Tick(0),
            max_used_rate: f64::MAX,
            rates: vec![0.0; controller_count],
            work_rates: vec![0.0; controller_count],
        }
    }

    /// Runs for `seconds` with bulk work on the first `active_count` controllers, and returns their
    /// total rate. `get_latency` maps the total rate to the latency.
    fn run_load(
        &mut self,
        seconds: usize,
        active_count: usize,
        get_latency: impl Fn(f64) -> Duration,
    ) -> f64 {
        for _ in 0..seconds * TICKS_PER_SECOND {
            for rate in &mut self.rates {
                *rate = rate.min(self.max_used_rate);
            }
            let (accumulator, total_rate) = (
                LatencySamples::create_accumulator(),
                self.rates[..active_count].iter().sum(),
            );
            let latency = get_latency(total_rate);
            (0..20).for_each(|_| LatencySamples::record(&accumulator, latency));
            let samples = LatencySamples::take(&accumulator);
            for (index, controller) in self.controllers.iter_mut().enumerate() {
                let is_active = index < active_count;
                let byte_count =
                    u64::from(is_active) * self.rates[index] as u64 / TICKS_PER_SECOND as u64;
                let usage = BulkUsage {
                    is_active,
                    byte_count,
                };
                self.rates[index] = controller.advance(self.tick, &samples, usage).unwrap();
            }
            self.tick.0 += 1;
            if self.tick.get_phase() == Phase::Work {
                self.work_rates.clone_from(&self.rates);
            }
        }
        self.work_rates[..active_count].iter().sum()
    }
}

/// `base_ms` without bulk work; reaches the simulation's ratio of 1.2 at `limit_rate`.
fn create_latency_model(base_ms: u64, limit_rate: f64) -> impl Fn(f64) -> Duration {
    move |rate| Duration::from_millis(base_ms).mul_f64(1.0 + 0.2 * rate / limit_rate)
}

#[track_caller]
fn assert_near(rate: f64, expected: f64) {
    assert!(
        (0.7..1.4).contains(&(rate / expected)),
        "{} MiB/s",
        rate / MIB
    );
}

#[test]
fn root_mean_square_weights_slow_requests_up_to_the_p99() {
    let accumulator = LatencySamples::create_accumulator();
    (0..98).for_each(|_| LatencySamples::record(&accumulator, Duration::ZERO));
    LatencySamples::record(&accumulator, Duration::from_millis(100));
    LatencySamples::record(&accumulator, Duration::from_secs(5));
    let samples = LatencySamples::take(&accumulator);
    assert_eq!(samples.count_samples(), 100);
    assert!((0.0097..0.0103).contains(&samples.compute_rms_seconds()));
    assert_eq!(LatencySamples::take(&accumulator).count_samples(), 0);
}

#[test]
fn idle_node_has_no_limit_and_no_pause() {
    let mut simulation = Simulation::new(1, 1);
    simulation.run_load(2, 1, create_latency_model(2, MIB));
    let usage = BulkUsage {
        is_active: true,
        byte_count: 1 << 20,
    };
    let mut rates = (simulation.tick.0..).map(|index| {
        simulation.controllers[0].advance(Tick(index), &LatencySamples::default(), usage)
    });
    assert!(rates.next().unwrap().is_some());
    assert!(
        rates
            .skip(TICKS_PER_SECOND)
            .take(PERIOD_TICKS as usize)
            .all(|rate| rate.is_none())
    );
}

#[test]
fn rate_converges_to_the_latency_bound_from_both_sides() {
    for limit_rate in [40.0 * MIB, 900.0 * MIB] {
        let mut simulation = Simulation::new(1, 1);
        simulation.run_load(5, 0, create_latency_model(2, limit_rate));
        assert_near(
            simulation.run_load(10, 1, create_latency_model(2, limit_rate)),
            limit_rate,
        );
    }
}

#[test]
fn rate_stops_at_the_floor() {
    let mut simulation = Simulation::new(200, 1);
    simulation.run_load(30, 0, |_| Duration::from_millis(2));
    assert!(simulation.run_load(2, 1, |_| Duration::from_millis(2)) > 300.0 * MIB);
    assert_eq!(
        simulation.run_load(2, 1, |_| Duration::from_millis(200)),
        200.0 * MIB
    );
    assert!(simulation.run_load(2, 1, |_| Duration::from_millis(2)) > 200.0 * MIB);
}

#[test]
fn baseline_follows_latency_with_another_cause_in_both_directions() {
    let mut simulation = Simulation::new(1, 1);
    simulation.run_load(30, 0, |_| Duration::from_millis(2));
    assert!(simulation.run_load(9, 1, |_| Duration::from_millis(20)) >= INITIAL_RATE);
    assert_near(
        simulation.run_load(30, 1, create_latency_model(2, 400.0 * MIB)),
        400.0 * MIB,
    );
}

#[test]
fn backlog_after_an_overload_does_not_become_the_baseline() {
    let mut simulation = Simulation::new(1, 1);
    simulation.run_load(20, 0, |_| Duration::from_millis(2));
    simulation.run_load(2, 1, |_| Duration::from_millis(200));
    assert_near(
        simulation.run_load(10, 1, create_latency_model(2, 40.0 * MIB)),
        40.0 * MIB,
    );
}

#[test]
fn queue_that_outlasts_the_drain_time_does_not_raise_the_rate_without_limit() {
    let mut simulation = Simulation::new(1, 1);
    let delayed_rate = Cell::new(0.0);
    let get_latency = |rate| {
        delayed_rate.update(|old_rate| 0.7 * old_rate + 0.3 * rate);
        create_latency_model(2, 300.0 * MIB)(delayed_rate.get())
    };
    assert_near(simulation.run_load(600, 1, get_latency), 400.0 * MIB);
}

#[test]
fn baseline_is_learned_when_requests_start_during_bulk_work() {
    let mut simulation = Simulation::new(1, 1);
    assert_near(
        simulation.run_load(10, 1, create_latency_model(2, 400.0 * MIB)),
        400.0 * MIB,
    );
}

#[test]
fn controllers_of_one_resource_share_one_bound_equally() {
    let mut simulation = Simulation::new(1, 4);
    let get_latency = create_latency_model(2, 400.0 * MIB);
    assert_near(simulation.run_load(30, 1, &get_latency), 400.0 * MIB);
    assert_near(simulation.run_load(120, 4, &get_latency), 400.0 * MIB);
    for rate in simulation.work_rates {
        assert_near(rate, 100.0 * MIB);
    }
}

#[test]
fn rate_rarely_exceeds_a_hard_limit() {
    let mut simulation = Simulation::new(1, 1);
    let stalled_ticks = Cell::new(0);
    let get_latency = |rate| {
        let is_stalled = rate > 200.0 * MIB;
        stalled_ticks.update(|count| count + usize::from(is_stalled));
        Duration::from_millis(if is_stalled { 50 } else { 2 })
    };
    simulation.run_load(10, 1, get_latency);
    stalled_ticks.set(0);
    assert!(simulation.run_load(200, 1, get_latency) > 120.0 * MIB);
    assert!(
        stalled_ticks.get() < 2 * TICKS_PER_SECOND,
        "{stalled_ticks:?}"
    );
    assert!(simulation.run_load(40, 1, |_| Duration::from_millis(2)) > 1000.0 * MIB);
}

#[test]
fn only_frequent_stalls_set_a_ceiling() {
    let find_ceiling = |stall_interval: usize| {
        let mut detector = SaturationDetector::default();
        (0..10 * stall_interval).find_map(|index| {
            let excess = if index % stall_interval == 0 {
                10.0
            } else {
                0.9
            };
            detector.advance(excess, 200.0 * MIB)
        })
    };
    assert_near(find_ceiling(5).unwrap(), 140.0 * MIB);
    assert_eq!(find_ceiling(30), None);
}

#[test]
fn latency_that_another_node_causes_does_not_become_the_baseline() {
    let mut simulation = Simulation::new(1, 2);
    let get_latency = create_latency_model(2, 400.0 * MIB);
    let single_rate = simulation.run_load(40, 1, &get_latency);
    let total_rate = simulation.run_load(5, 2, &get_latency);
    assert!(
        total_rate < 1.15 * single_rate,
        "{total_rate} {single_rate}"
    );
}

#[test]
fn floor_of_many_nodes_does_not_raise_the_baseline() {
    let mut simulation = Simulation::new(16, 8);
    let total_rate = simulation.run_load(120, 8, create_latency_model(2, 160.0 * MIB));
    assert!(total_rate < 270.0 * MIB, "{} MiB/s", total_rate / MIB);
}

#[test]
fn unused_rate_of_earlier_work_does_not_delay_a_decrease() {
    let mut simulation = Simulation::new(1, 1);
    assert_near(
        simulation.run_load(15, 1, create_latency_model(2, 900.0 * MIB)),
        900.0 * MIB,
    );
    simulation.max_used_rate = 100.0 * MIB;
    let rate = simulation.run_load(3, 1, create_latency_model(2, 60.0 * MIB));
    assert!(rate < 140.0 * MIB, "{} MiB/s", rate / MIB);
}

#[test]
fn baseline_follows_when_no_work_is_pending_during_the_pauses() {
    let mut controller = RateController::new("test", PacingConfig::default());
    let mut rate = 0.0;
    for tick in (0..30 * PERIOD_TICKS - 1).map(Tick) {
        let has_started = tick.get_period() >= 20;
        let mut samples = LatencySamples::default();
        let latency = Duration::from_millis(if has_started { 4 } else { 2 });
        (0..20).for_each(|_| samples.add_sample(latency));
        let is_active = has_started && tick.get_phase() == Phase::Work;
        let byte_count = u64::from(is_active) * rate as u64 / TICKS_PER_SECOND as u64;
        rate = controller
            .advance(
                tick,
                &samples,
                BulkUsage {
                    is_active,
                    byte_count,
                },
            )
            .unwrap();
    }
    assert!(rate > INITIAL_RATE, "{} MiB/s", rate / MIB);
}

#[test]
fn few_slow_pauses_do_not_raise_the_rate() {
    let mut simulation = Simulation::new(1, 1);
    let get_latency = create_latency_model(2, 200.0 * MIB);
    simulation.run_load(30, 1, &get_latency);
    let (tick, max_rate) = (Cell::new(simulation.tick), Cell::new(0.0));
    simulation.run_load(8, 1, |rate| {
        max_rate.set(rate.max(max_rate.get()));
        match tick.replace(tick.get().get_next()).get_phase() {
            Phase::Work => get_latency(rate),
            _ => Duration::from_millis(3),
        }
    });
    assert_near(max_rate.get(), 200.0 * MIB);
}
