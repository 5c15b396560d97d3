//! The foreground load: the query and churn processes of all nodes.

use std::fs::File;
use std::io::BufReader;
use std::sync::atomic::Ordering::SeqCst;
use std::thread;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use rustix::fs::{MemfdFlags, Mode};

use crate::clock::{Timestamp, sleep_until};
use crate::latency::{LatencyAggregator, Sample};
use crate::model::{LoadState, Model};
use crate::process::{ChildProcess, ModelAddress, Role, Task, get_descriptor_path};
use crate::random::compute_zipf_shares;
use crate::report::LoadSummary;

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
    pub fn start_requests(&mut self) -> Result<LoadSummary> {
        let settings = &self.model.plan.workload.foreground;
        let (rate, capacity) = match settings.rate {
            _ if !self.has_queries() => (0.0, None),
            Some(rate) => (rate, None),
            None => {
                let capacity = self.measure_capacity(settings.calibration)?;
                (capacity * settings.load_fraction, Some(capacity))
            }
        };
        let shares = compute_zipf_shares(self.model.plan.nodes.len() as u32, settings.node_skew);
        for (state, share) in self.model.node_states.iter().zip(shares) {
            state.rate_bits.store((rate * share).to_bits(), SeqCst);
        }
        self.model.set_load_state(LoadState::OpenLoop);
        Ok(LoadSummary {
            requests_per_second: rate,
            capacity_requests_per_second: capacity,
        })
    }

    /// Waits until `run.warm_up` has passed without a backlog of requests, so that an earlier
    /// stall does not count against the next interval.
    pub fn wait_for_steady_state(&self) {
        if !self.has_queries() {
            return;
        }
        let mut start = Timestamp::now();
        loop {
            sleep_until(start + self.model.plan.workload.run.warm_up);
            let last_backlog_time = Timestamp(self.model.run.last_backlog_time.load(SeqCst));
            if last_backlog_time <= start {
                return;
            }
            start = last_backlog_time;
        }
    }

    /// Returns the closed-loop requests per second in the second half of `duration`.
    fn measure_capacity(&mut self, duration: Duration) -> Result<f64> {
        let node_states = &self.model.node_states;
        let count_requests = || -> u64 {
            node_states
                .iter()
                .map(|state| state.closed_loop_requests.load(SeqCst))
                .sum()
        };
        self.model.set_load_state(LoadState::ClosedLoop);
        thread::sleep(duration / 2);
        let (start, initial_count) = (Instant::now(), count_requests());
        thread::sleep(duration / 2);
        let capacity = (count_requests() - initial_count) as f64 / start.elapsed().as_secs_f64();
        self.check_processes()?;
        ensure!(
            capacity > 0.0,
            "no request completed in the second half of foreground.calibration ({duration:?})"
        );
        Ok(capacity)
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
