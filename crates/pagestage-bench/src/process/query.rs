//! A query process: schedules requests and records their latencies.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::num::NonZero;
use std::path::Path;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use std::time::Duration;

use anyhow::Result;
use rand::RngExt;
use rand_distr::Exp1;

use super::request::RequestRunner;
use crate::clock::{Timestamp, sleep_until};
use crate::latency::Sample;
use crate::model::{LoadState, Model};
use crate::random::{SeededRng, create_rng};
use crate::workload::Burst;

/// The longest sleep between two checks for the end of the run.
const STOP_CHECK_INTERVAL: Duration = Duration::from_millis(200);
/// A latency above this delays the next cycle.
const BACKLOG_LATENCY: Duration = Duration::from_secs(1);

/// A latency above this counts against the capacity measurement.
const LATE_REQUEST_LATENCY: Duration = Duration::from_millis(100);

/// Poisson arrivals whose rate is higher during bursts.
struct ArrivalSchedule {
    rng: SeededRng,
    /// Arrivals per second during a burst.
    peak_rate: f64,
    burst: Option<Burst>,
    last_arrival: Timestamp,
}

impl ArrivalSchedule {
    fn new(rng: SeededRng, mean_rate: f64, burst: Option<Burst>, start: Timestamp) -> Self {
        let mean_to_peak_ratio = burst.map_or(1.0, |burst| {
            let duty_cycle = burst.duration.div_duration_f64(burst.period);
            duty_cycle + (1.0 - duty_cycle) / burst.rate_factor
        });
        Self {
            rng,
            peak_rate: mean_rate / mean_to_peak_ratio,
            burst,
            last_arrival: start,
        }
    }

    /// Draws arrivals at the peak rate, and thins those outside a burst.
    fn draw_arrival(&mut self) -> Timestamp {
        loop {
            let gap_seconds = self.rng.sample::<f64, _>(Exp1) / self.peak_rate;
            self.last_arrival = self.last_arrival + Duration::from_secs_f64(gap_seconds);
            if self.burst.is_none_or(|burst| {
                u128::from(self.last_arrival.0) % burst.period.as_nanos()
                    < burst.duration.as_nanos()
                    || self.rng.random_bool(burst.rate_factor.recip())
            }) {
                return self.last_arrival;
            }
        }
    }
}

/// Reports this process as attached, and waits until the load starts.
pub fn wait_for_load(model: &Model) {
    model.run.attached_count.fetch_add(1, SeqCst);
    model.run.load_changed.wait_until(Duration::MAX, || {
        model.get_load_state() != LoadState::Waiting
    });
}

/// Sleeps until `deadline`. Returns false if the load stops first.
pub fn sleep_unless_stopped(model: &Model, deadline: Timestamp) -> bool {
    // A timed wait on the shared event would make all processes contend for one futex bucket.
    while Timestamp::now() < deadline {
        if model.get_load_state() == LoadState::Stopped {
            return false;
        }
        sleep_until(deadline.min(Timestamp::now() + STOP_CHECK_INTERVAL));
    }
    true
}

/// Runs requests until the load stops, and appends a sample per open-loop request to `sample_path`.
pub fn run_queries(
    model: &Model,
    node: usize,
    process_index: u32,
    sample_path: &Path,
) -> Result<()> {
    let workload = &model.plan.workload;
    let attachment = model.plan.nodes[node].attach()?;
    let create_stream = |stream| {
        create_rng([
            workload.run.seed,
            attachment.database().0.into(),
            process_index.into(),
            stream,
            0,
        ])
    };
    let mut runner = RequestRunner::new(model, node, attachment.pool(), create_stream(0))?;
    // Each flush is one atomic append of whole samples, so a node's processes share the file.
    let sample_file = File::options().append(true).open(sample_path)?;
    let mut samples = BufWriter::with_capacity(256 * Sample::ENCODED_SIZE, sample_file);
    // The default slack would add up to 50 us to every latency.
    rustix::thread::set_current_timer_slack(NonZero::new(1))?;

    wait_for_load(model);
    let node_state = &model.node_states[node];
    while model.get_load_state() == LoadState::ClosedLoop {
        runner.run_request()?;
        node_state.completed_requests.fetch_add(1, Relaxed);
    }

    let create_schedule = || {
        let rate_bits = node_state.rate_bits.load(SeqCst);
        let rate = f64::from_bits(rate_bits) / f64::from(workload.topology.query_processes);
        let burst = workload.foreground.burst;
        (
            rate_bits,
            ArrivalSchedule::new(create_stream(1), rate, burst, Timestamp::now()),
        )
    };
    let (mut rate_bits, mut schedule) = create_schedule();
    let mut stop_time = None;
    loop {
        // The rate changes only between the steps of the calibration, which start without a backlog.
        if node_state.rate_bits.load(Relaxed) != rate_bits {
            (rate_bits, schedule) = create_schedule();
        }
        let arrival = schedule.draw_arrival();
        // Requests that are queued at the stop still run: dropping them would hide a stall.
        let is_after_stop = model.get_load_state() == LoadState::Stopped
            && arrival > *stop_time.get_or_insert_with(Timestamp::now);
        if is_after_stop || !sleep_unless_stopped(model, arrival) {
            return Ok(samples.flush()?);
        }
        if let Some(class) = runner.run_request()? {
            let end = Timestamp::now();
            node_state.completed_requests.fetch_add(1, Relaxed);
            if end - arrival > LATE_REQUEST_LATENCY {
                node_state.late_requests.fetch_add(1, Relaxed);
            }
            if end - arrival > BACKLOG_LATENCY {
                model.run.last_backlog_time.store(end.0, Relaxed);
            }
            let latency_us = (end - arrival).as_micros().try_into().unwrap_or(u32::MAX);
            Sample {
                class,
                arrival,
                latency_us,
            }
            .write_to(&mut samples)?;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bursts_raise_the_rate_and_preserve_the_mean() {
        let burst = Burst {
            period: Duration::from_secs(1),
            duration: Duration::from_millis(250),
            rate_factor: 3.0,
        };
        let mut schedule = ArrivalSchedule::new(create_rng([1]), 1000.0, Some(burst), Timestamp(0));
        let arrivals: Vec<_> = (0..100_000)
            .map(|_| schedule.draw_arrival() - Timestamp(0))
            .collect();
        let elapsed_seconds = arrivals.last().unwrap().as_secs_f64();
        assert!(
            (98.0..102.0).contains(&elapsed_seconds),
            "{elapsed_seconds}"
        );
        let burst_count = arrivals
            .iter()
            .filter(|arrival| arrival.subsec_millis() < 250)
            .count();
        assert!((49_000..51_000).contains(&burst_count), "{burst_count}");
    }
}
