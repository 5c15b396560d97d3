//! The coordinator of a run: setup, warm-up, cycles, verification.

mod builds;
mod cycle;
mod fault;
mod load;
mod monitor;
mod peers;
mod reclamation;
mod summary;
mod tables;
mod target;
mod verify;

use std::collections::BTreeSet;
use std::path::PathBuf;
use std::sync::mpsc::RecvTimeoutError;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, anyhow};
use pagestage_cluster::print_message;
use rustix::process::{Resource, Rlimit};

pub use target::{Target, TargetArguments};

use self::load::ForegroundLoad;
use self::monitor::Monitor;
use self::peers::{PeerArguments, Peers};
use self::summary::Observations;
use self::verify::{Expectation, verify_relations};
use crate::clock::Timestamp;
use crate::cores::{CoreGroup, run_on_cores};
use crate::model::{IndexStage, Model, Promise};
use crate::parallel::{join_thread, map_in_threads};
use crate::plan::Plan;
use crate::process::{ModelAddress, get_descriptor_path};
use crate::report::Report;
use crate::resources::list_files;
use crate::roofline::{Roofline, probe_roofline};
use crate::workload::Workload;

/// Aligns runs on several machines.
#[derive(Debug, Clone, clap::Args)]
pub struct ScheduleArguments {
    #[command(flatten)]
    peers: PeerArguments,
    /// Start the load at this UTC time, such as 2027-01-08T02:00:00Z
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_rfc3339_weak)]
    start_at: Option<SystemTime>,
    /// Delay the final verification until this UTC time
    #[arg(long, value_name = "TIME", value_parser = humantime::parse_rfc3339_weak)]
    verify_at: Option<SystemTime>,
}

/// Runs `workload`. A violation or an exceeded bound is in the report; an error means that the
/// run could not complete. After a timeout the caller must exit, which ends the child processes.
pub fn run_workload(
    workload: Workload,
    arguments: &TargetArguments,
    schedule: ScheduleArguments,
) -> Result<Report> {
    raise_descriptor_limit()?;
    let timeout = workload.run.timeout;
    let target = Arc::new(Target::open(&workload, arguments)?);
    let (sender, receiver) = mpsc::channel::<()>();
    let coordinator = thread::spawn({
        let target = Arc::clone(&target);
        move || {
            let _sender = sender;
            coordinate_run(&target, workload, schedule)
        }
    });
    let result = match receiver.recv_timeout(timeout) {
        Err(RecvTimeoutError::Timeout) => {
            Err(anyhow!("the run exceeded run.timeout ({timeout:?})"))
        }
        _ => coordinator
            .join()
            .unwrap_or_else(|payload| std::panic::resume_unwind(payload)),
    };

    if let Some(directory) = &arguments.node_logs
        && let Err(error) = target.copy_node_logs(directory)
    {
        print_message!(
            "cannot copy the node logs to {}: {error:#}",
            directory.display()
        );
    }
    // The other replicas hide a crashed store node from the clients.
    let stopped_nodes = if arguments.cluster.is_none() {
        target.describe_stopped_nodes()
    } else {
        Vec::new()
    };
    let mut report = result.inspect_err(|_| {
        stopped_nodes
            .iter()
            .for_each(|message| print_message!("{message}"))
    })?;
    report.failures.extend(stopped_nodes);
    report.passed = report.failures.is_empty();
    Ok(report)
}

/// The coordinator holds two pipes per child process.
pub fn raise_descriptor_limit() -> Result<()> {
    let maximum = rustix::process::getrlimit(Resource::Nofile).maximum;
    Ok(rustix::process::setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    )?)
}

fn coordinate_run(
    target: &Target,
    workload: Workload,
    schedule: ScheduleArguments,
) -> Result<Report> {
    let document = workload.document.clone();
    let (model, memory) = Model::create(Plan::new(workload, target.nodes.clone()))?;
    let address = ModelAddress {
        document,
        nodes: target.nodes.clone(),
        memory_path: get_descriptor_path(&memory),
    };
    let drop_relations = || {
        map_in_threads(0..target.nodes.len(), |node| {
            tables::drop_relations(&model.plan, node)
        })
    };
    if target.drop_existing {
        drop_relations()?;
    }
    map_in_threads(0..target.nodes.len(), |node| {
        tables::check_numbers_unused(&model.plan, node)
    })?;

    let monitor = Monitor::attach(&target.nodes)?;
    let staging_directories = monitor.list_staging_directories();
    let initial_files = list_staged_files(&staging_directories);
    let result = Peers::connect(target, &model.plan, &schedule.peers).and_then(|peers| {
        let run = Run::prepare(target, &model, &peers, address, monitor)?;
        let mut report = run.measure_workload(schedule.start_at)?;
        if let Some(verify_at) = schedule.verify_at {
            // The verification reads at full speed, which would disturb other machines' intervals.
            thread::sleep(
                verify_at
                    .duration_since(SystemTime::now())
                    .unwrap_or_default(),
            );
        }
        let page_count = report.verified_page_count + verify_final_state(target, &model)?;
        report.verified_page_count = peers.exchange(page_count)?.iter().sum();
        peers.leave()?;
        Ok(report)
    });
    // Also after an error, so that a running cluster does not keep the run's relations.
    let drop_result = drop_relations();
    let mut report = result?;
    drop_result?;

    for path in list_staged_files(&staging_directories).difference(&initial_files) {
        model.record_violation(
            Promise::P2,
            format!(
                "{} remains after all relations were dropped",
                path.display()
            ),
        );
    }
    summary::add_failures(&mut report, &model);
    Ok(report)
}

fn list_staged_files(directories: &[PathBuf]) -> BTreeSet<PathBuf> {
    directories
        .iter()
        .flat_map(|directory| list_files(directory))
        .map(|(path, _)| path)
        .collect()
}

/// Verifies every permanent table and live index after the load has stopped.
fn verify_final_state(target: &Target, model: &Model) -> Result<u64> {
    if model.plan.workload.run.kill_before_verification {
        print_message!("killing and restarting every node");
        let cluster = target
            .get_local_cluster()
            .context("the cluster is not local")?;
        cluster.kill_all_nodes()?;
        cluster.up()?;
    }
    print_message!("verifying every page");
    let mut relations = Vec::new();
    for generation in model
        .indexes
        .iter()
        .filter_map(|index| index.find_generation(IndexStage::Live))
    {
        let relation = generation.get_relation(model);
        let is_modified = relation
            .versions
            .iter()
            .any(|versions| versions.get_completed() != versions.get_committed());
        if !model.plan.is_logged() {
            relations.push((
                relation,
                Expectation::Committed(generation.get_commit_lsn()),
            ));
        }
        if model.plan.is_logged() || is_modified {
            relations.push((relation, Expectation::Latest));
        }
    }
    for node in 0..model.plan.nodes.len() {
        relations.extend(
            model
                .plan
                .get_permanent_tables()
                .map(|table| (model.get_table(node, table), Expectation::Latest)),
        );
    }
    verify_relations(target, &relations, false)
}

/// The measured part of a run.
pub struct Run<'a> {
    target: &'a Target,
    model: &'a Model,
    peers: &'a Peers,
    address: ModelAddress,
    monitor: Monitor,
    roofline: Roofline,
    /// Time 0 of the report: the end of the warm-up on all machines.
    origin: Timestamp,
}

impl<'a> Run<'a> {
    /// Probes the roofline while the cluster is idle, then creates the tables.
    fn prepare(
        target: &'a Target,
        model: &'a Model,
        peers: &'a Peers,
        address: ModelAddress,
        monitor: Monitor,
    ) -> Result<Self> {
        let plan = &model.plan;
        print_message!("probing the roofline");
        let indexes: Vec<_> = plan
            .indexes
            .iter()
            .map(|index| (index.spec.content.clone(), index.spec.size.0))
            .collect();
        let node = &plan.nodes[plan.indexes.first().map_or(0, |index| index.node)];
        let upload = &monitor.get_config().upload;
        let mut spec = plan.workload.roofline.clone();
        if let Some(cores) = plan.workload.topology.cores {
            spec.store_core_count = std::num::NonZero::new(cores.store);
        }
        let roofline = run_on_cores(&plan.workload, CoreGroup::Compute(node.database.0), || {
            probe_roofline(&spec, &node.directory, upload, &indexes)
        })?;
        let builder_rooflines = peers.exchange((!indexes.is_empty()).then(|| roofline.clone()))?;
        let roofline =
            Roofline::combine(builder_rooflines.into_iter().flatten()).unwrap_or(roofline);
        print_message!(
            "creating {} tables on each of {} compute nodes",
            plan.tables.len(),
            plan.nodes.len()
        );
        map_in_threads(0..plan.nodes.len(), |node| {
            tables::create_tables(model, node)
        })?;
        Ok(Self {
            target,
            model,
            peers,
            address,
            monitor,
            roofline,
            origin: Timestamp::now(),
        })
    }

    fn get_run_seconds(&self, time: Timestamp) -> f64 {
        (time - self.origin).as_secs_f64()
    }

    fn get_timestamp(&self, run_seconds: f64) -> Timestamp {
        self.origin + Duration::from_secs_f64(run_seconds)
    }

    fn measure_workload(mut self, start_at: Option<SystemTime>) -> Result<Report> {
        let mut load = ForegroundLoad::spawn(self.model, &self.address)?;
        if let Some(start_at) = start_at {
            let delay = start_at.duration_since(SystemTime::now());
            thread::sleep(delay.map_err(|error| {
                anyhow!("the setup ended {:.1?} after --start-at", error.duration())
            })?);
        }
        let mut observations = Observations {
            load: load.start_requests(self.peers)?,
            ..Observations::default()
        };
        if load.has_queries() {
            let rate = observations.load.requests_per_second;
            print_message!("warm-up at {rate:.0} requests/s");
            load.wait_for_steady_state(self.model.plan.workload.run.warm_up);
        }
        self.origin = self.peers.synchronize()?;

        observations.initial_counters = self.monitor.read_counters();
        observations.traffic = thread::scope(|scope| {
            let (stop_sender, stop_receiver) = mpsc::channel();
            let recorder = scope.spawn(|| self.monitor.record_traffic(stop_receiver));
            for cycle in 0..self.model.plan.workload.run.cycles {
                self.run_cycle(cycle, &mut load, &mut observations)?;
            }
            drop(stop_sender);
            anyhow::Ok(join_thread(recorder))
        })?;
        self.create_report(load, observations)
    }
}
