//! The foreground load: the query and churn processes of all nodes.

use std::fs::File;
use std::io::BufReader;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use pagestage_cluster::print_message;
use rustix::fs::{MemfdFlags, Mode};

use super::peers::Peers;
use crate::clock::{Timestamp, sleep_until};
use crate::latency::{LatencyAggregator, Sample};
use crate::model::{LoadState, Model};
use crate::process::{ChildProcess, ModelAddress, Role, Task, get_descriptor_path};
use crate::random::compute_zipf_shares;
use crate::report::LoadSummary;

/// Open-loop steps of the capacity measurement. Each halves the uncertainty.
const BISECTION_STEP_COUNT: u32 = 4;

/// The running processes, and one in-memory file of samples per node.
pub struct ForegroundLoad<'a> {
    model: &'a Model,
    processes: Vec<ChildProcess>,
    sample_files: Vec<File>,
}

impl<'a> ForegroundLoad<'a> {
    /// Starts the processes, and returns when all wait for [`Self::start_requests`].
    pub fn spawn(model: &'a Model, address: &ModelAddress) -> Result<Self> {
        let mut load = Self {
            model,
            processes: Vec::new(),
            sample_files: Vec::new(),
        };
        let spawn_role =
            |name, role| ChildProcess::spawn(name, &Task::Workload(address.clone(), role));
        for (node, node_plan) in model.plan.nodes.iter().enumerate() {
            let database = node_plan.database;
            // On the disk under test, a sample write could stall and distort later samples.
            let sample_file = File::from(rustix::fs::memfd_create(
                "pagestage-bench-samples",
                MemfdFlags::CLOEXEC,
            )?);
            rustix::fs::fchmod(&sample_file, Mode::RUSR | Mode::WUSR)?;
            for process_index in 0..model.plan.workload.topology.query_processes {
                let role = Role::Query {
                    node,
                    process_index,
                    sample_path: get_descriptor_path(&sample_file),
                };
                load.processes.push(spawn_role(
                    format!("query process {process_index} of node {database}"),
                    role,
                )?);
            }
            load.processes.push(spawn_role(
                format!("the churn process of node {database}"),
                Role::Churn { node },
            )?);
            load.sample_files.push(sample_file);
        }
        while (model.run.attached_count.load(SeqCst) as usize) < load.processes.len() {
            load.check_processes()?;
            thread::sleep(Duration::from_millis(10));
        }
        Ok(load)
    }

    pub fn has_queries(&self) -> bool {
        self.model.plan.workload.topology.query_processes > 0
    }

    pub fn list_pids(&self) -> Vec<u32> {
        self.processes.iter().map(ChildProcess::get_pid).collect()
    }

    pub fn check_processes(&mut self) -> Result<()> {
        self.processes
            .iter_mut()
            .try_for_each(ChildProcess::check_not_failed)
    }

    /// Starts the open-loop load, after measuring the capacity if the workload sets no rate.
    pub fn start_requests(&mut self, peers: &Peers) -> Result<LoadSummary> {
        let settings = &self.model.plan.workload.foreground;
        let (rate, capacity) = match settings.rate {
            _ if !self.has_queries() => (0.0, None),
            Some(rate) => (rate, None),
            None => {
                let capacity = self.measure_capacity(peers, settings.calibration)?;
                (capacity * settings.load_fraction, Some(capacity))
            }
        };
        self.set_rate(rate);
        Ok(LoadSummary {
            requests_per_second: rate,
            capacity_requests_per_second: capacity,
        })
    }

    /// Waits until `duration` has passed without a backlog of requests, so that an earlier
    /// stall does not count against the next interval.
    pub fn wait_for_steady_state(&self, duration: Duration) {
        if !self.has_queries() {
            return;
        }
        let mut start = Timestamp::now();
        loop {
            sleep_until(start + duration);
            let last_backlog_time = Timestamp(self.model.run.last_backlog_time.load(SeqCst));
            if last_backlog_time <= start {
                return;
            }
            start = last_backlog_time;
        }
    }

    fn set_rate(&self, rate: f64) {
        let plan = &self.model.plan;
        let shares =
            compute_zipf_shares(plan.nodes.len() as u32, plan.workload.foreground.node_skew);
        for (state, share) in self.model.node_states.iter().zip(shares) {
            state.rate_bits.store((rate * share).to_bits(), SeqCst);
        }
        self.model.set_load_state(LoadState::OpenLoop);
    }

    /// Returns the highest open-loop rate that the nodes sustain without a backlog.
    ///
    /// The closed-loop rate is only an upper bound: it has no bursts, no skew between nodes, and
    /// no requests that accumulate during a stall.
    fn measure_capacity(&mut self, peers: &Peers, step_duration: Duration) -> Result<f64> {
        self.model.set_load_state(LoadState::ClosedLoop);
        let (closed_loop_rate, _) = self.measure_step(peers, step_duration)?;
        ensure!(
            closed_loop_rate > 0.0,
            "no request completed in foreground.calibration ({step_duration:?})"
        );
        print_message!("closed-loop rate: {closed_loop_rate:.0} requests per second");
        let mut bounds = 0.0..closed_loop_rate;
        for _ in 0..BISECTION_STEP_COUNT {
            let rate = f64::midpoint(bounds.start, bounds.end);
            self.set_rate(rate);
            let (completed_rate, has_backlog) = self.measure_step(peers, step_duration)?;
            if has_backlog || completed_rate < 0.9 * rate {
                bounds.end = rate;
            } else {
                bounds.start = rate;
            }
        }
        if bounds.start == 0.0 {
            print_message!(
                "warning: requests were late even at {:.0} per second, so the capacity is a guess; set foreground.rate",
                bounds.end
            );
        }
        Ok(f64::midpoint(bounds.start, bounds.end))
    }

    /// Returns the mean machine's completed requests per second after the first quarter of `duration`, and whether
    /// more than a tenth of the machines have a node with more than 1% of late requests.
    fn measure_step(&mut self, peers: &Peers, duration: Duration) -> Result<(f64, bool)> {
        let node_states = &self.model.node_states;
        let take_counts = || {
            Vec::from_iter(node_states.iter().map(|state| {
                (
                    state.completed_requests.swap(0, SeqCst),
                    state.late_requests.swap(0, SeqCst),
                )
            }))
        };
        peers.synchronize()?;
        thread::sleep(duration / 4);
        take_counts();
        let start = Instant::now();
        thread::sleep(duration * 3 / 4);
        let counts = take_counts();
        let completed_count: u64 = counts.iter().map(|(completed, _)| completed).sum();
        let rate = completed_count as f64 / start.elapsed().as_secs_f64();
        self.check_processes()?;
        let has_backlog = (counts.iter()).any(|(completed, late)| late * 100 > *completed);
        let steps = peers.exchange((rate, has_backlog))?;
        // Among many machines, the host of one or two stalls them at any rate.
        let backlog_count = steps.iter().filter(|(_, has_backlog)| *has_backlog).count();
        Ok((
            steps.iter().map(|(rate, _)| rate).sum::<f64>() / steps.len() as f64,
            backlog_count > steps.len() / 10,
        ))
    }

    /// Waits for the queued requests, and passes every sample to `aggregator`.
    pub fn stop(mut self, aggregator: &mut LatencyAggregator) -> Result<()> {
        self.model.set_load_state(LoadState::Stopped);
        self.processes
            .iter_mut()
            .try_for_each(ChildProcess::wait_for_success)?;
        for (node, file) in self.model.plan.nodes.iter().zip(self.sample_files) {
            let mut reader = BufReader::new(file);
            while let Some(sample) = Sample::read_from(&mut reader)? {
                aggregator.add_sample(node.database.0, sample);
            }
        }
        Ok(())
    }
}
