//! A temporary cluster under load, whose nodes and clients restart like supervised services.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::os::unix::process::ExitStatusExt;
use std::path::PathBuf;
use std::rc::Rc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use pagestage_client::StoreClient;
use pagestage_cluster::{LocalCluster, Node};
use pagestage_fault::{
    Action, ArmedFault, FaultController, PowerLoss, Rule, discard_unsynced_writes,
};
use pagestage_proto::{DatabaseId, Lsn};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rustix::process::Signal;

use super::RunOptions;
use super::catalog::Fault;
use super::process::Process;
use super::proxy::Proxy;
use super::report::RunReport;
use super::settings::{ClusterSettings, DATABASE_COUNT};
use crate::check::{CheckOptions, Property, check_history};
use crate::files::copy_directory;
use crate::history::get_timestamp;
use crate::load::{Load, LoadConfig};

const POLL_INTERVAL: Duration = Duration::from_millis(5);
const SUPERVISION_INTERVAL: Duration = Duration::from_millis(40);
/// A fault whose injection needs an answer from the store is skipped after this long.
const REQUEST_TIMEOUT: Duration = Duration::from_millis(200);
const MAX_BUILD_PAGES: u32 = 40;
const THINK_TIME: Duration = Duration::from_millis(30);

/// A compute node and its clients.
pub struct Writer {
    pub node: Node,
    pub load: Load,
}

pub struct Testbed {
    /// The writer of each database, by number.
    pub writers: Vec<Writer>,
    pub cluster: LocalCluster,
    pub rng: StdRng,
    pub report: RunReport,
    pub timeout: Duration,
    /// The only store node whose disk may be lost or damaged, except for the loss of its whole
    /// zone, as the fault model requires.
    pub faulty_disk_node: Node,
    /// Store nodes whose unsynced writes are discarded before their next start.
    pub pending_power_losses: BTreeMap<Node, PowerLoss>,
    /// Faults and the times at which they end.
    pub timed_faults: Vec<(Instant, Fault)>,
    /// A node is not restarted while a [`Fault`] shares its entry.
    restart_blockers: BTreeMap<Node, Rc<()>>,
    /// No compute node or client is restarted while a [`Fault`] shares it.
    pub(super) writer_restart_blocker: Rc<()>,
    /// No client of the load is started before [`Self::start_load`].
    has_load: bool,
    next_supervision_time: Instant,
    pub executable: PathBuf,
    /// A store node that a fault may have removed from the members.
    pub removed_node: Option<Node>,
    pub(super) proxy: Option<Proxy>,
    /// Overrides the quarantine, from the first such fault on.
    pub(super) operator: Option<Fault>,
    /// For each restore from backups, the last LSN of the first database that it has lost.
    pub(super) lost_lsns: Vec<Lsn>,
}

/// Starts a cluster and its load, calls `inject_faults`, requires progress, and checks the history.
pub fn run_testbed(
    name: String,
    seed: u64,
    settings: ClusterSettings,
    options: &RunOptions,
    inject_faults: impl FnOnce(&mut Testbed) -> Result<()>,
) -> Result<RunReport> {
    run_idle_testbed(name, seed, settings, options, |testbed| {
        testbed.start_load()?;
        inject_faults(testbed)
    })
}

/// Like [`run_testbed`], but `inject_faults` must call [`Testbed::start_load`].
pub fn run_idle_testbed(
    name: String,
    seed: u64,
    settings: ClusterSettings,
    options: &RunOptions,
    inject_faults: impl FnOnce(&mut Testbed) -> Result<()>,
) -> Result<RunReport> {
    let start_time = Instant::now();
    let retention = settings.get_retention();
    let mut testbed = Testbed::create(RunReport::new(name, settings), seed, options)?;
    let result = inject_faults(&mut testbed)
        .and_then(|()| testbed.replace_removed_node())
        .and_then(|()| testbed.stop_load());
    let mut check_options = CheckOptions {
        timeout: options.timeout,
        retention,
        ..CheckOptions::default()
    };
    match result {
        Ok(()) => testbed.add_directories(&mut check_options),
        Err(error) => testbed
            .report
            .check
            .add_violation(Property::Liveness, format!("{error:#}")),
    }
    testbed.check_history(&check_options)?;
    testbed.cluster.kill_all_nodes()?;
    if let Some(output_directory) = &options.output_directory
        && testbed.report.check.violation_count > 0
    {
        let name = format!("{}-{}", testbed.report.name, get_timestamp());
        copy_directory(
            testbed.cluster.get_directory(),
            &output_directory.join(name),
        )?;
    }
    testbed.report.seconds = start_time.elapsed().as_secs_f64();
    Ok(testbed.report)
}

impl Testbed {
    fn create(report: RunReport, seed: u64, options: &RunOptions) -> Result<Self> {
        let mut rng = StdRng::seed_from_u64(seed);
        let mut testbed = Self {
            writers: Vec::new(),
            cluster: LocalCluster::create_temporary(report.settings.to_cluster_options(options))?,
            faulty_disk_node: Node::Store(rng.random_range(0..report.settings.store_node_count)),
            rng,
            report,
            timeout: options.timeout,
            pending_power_losses: BTreeMap::new(),
            timed_faults: Vec::new(),
            restart_blockers: BTreeMap::new(),
            writer_restart_blocker: Rc::default(),
            has_load: false,
            next_supervision_time: Instant::now(),
            executable: options.executable.clone(),
            removed_node: None,
            proxy: None,
            operator: None,
            lost_lsns: Vec::new(),
        };
        fs::create_dir(testbed.get_history_directory())?;
        if testbed.report.settings.has_proxy {
            testbed.start_proxy()?;
        }
        // This bootstraps the store. The loss of a zone is covered once its nodes are ready (R11).
        testbed
            .cluster
            .start_nodes(&testbed.cluster.list_store_nodes())?;
        for index in 0..DATABASE_COUNT {
            let writer = testbed.create_writer(Node::Compute(index), DatabaseId(index as u32))?;
            testbed.writers.push(writer);
        }
        Ok(testbed)
    }

    pub fn create_writer(&mut self, node: Node, database: DatabaseId) -> Result<Writer> {
        self.cluster
            .override_config(node, &self.report.settings.to_writer_overrides(database))?;
        let config = LoadConfig {
            cluster_directory: self.cluster.get_directory().to_owned(),
            node_directory: self.cluster.get_node_directory(node),
            history_directory: self.get_history_directory(),
            database,
            seed: self.rng.random(),
            max_build_pages: MAX_BUILD_PAGES,
            think_time: THINK_TIME,
            sync_history: false,
        };
        let log = File::options()
            .create(true)
            .append(true)
            .open(self.get_client_log_path())?;
        let load = Load::new(
            &self.executable,
            &config,
            self.cluster.get_environment(node),
            Some(log),
        );
        Ok(Writer { node, load })
    }

    pub fn create_client(&self) -> Result<StoreClient> {
        let mut client = self.cluster.create_client()?;
        client.set_timeout(Some(REQUEST_TIMEOUT));
        Ok(client)
    }

    /// Returns a client that retries each request for the testbed's `timeout`.
    pub fn create_blocking_client(&self) -> Result<StoreClient> {
        let mut client = self.cluster.create_client()?;
        client.set_timeout(Some(self.timeout));
        Ok(client)
    }

    /// Starts the clients, and waits for the first commit of the first database.
    pub fn start_load(&mut self) -> Result<()> {
        self.has_load = true;
        self.wait_for_commits(1)
    }

    pub fn get_history_directory(&self) -> PathBuf {
        self.cluster.get_directory().join("history")
    }

    fn get_client_log_path(&self) -> PathBuf {
        self.cluster.get_directory().join("clients.log")
    }

    pub fn get_writer(&mut self, database: DatabaseId) -> &mut Writer {
        &mut self.writers[database.0 as usize]
    }

    /// Returns `None` if another fault has armed the point.
    pub fn arm_point(&self, node: Node, point: &str, rule: Rule) -> Result<Option<ArmedFault>> {
        match FaultController::new(self.cluster.get_fault_directory(node))?.arm_point(point, rule) {
            Err(error) if error.kind() == std::io::ErrorKind::AlreadyExists => Ok(None),
            result => Ok(Some(result?)),
        }
    }

    /// Arms `point` and waits for a process to run the rule. Returns its pid and the armed point.
    pub fn wait_for_point(
        &mut self,
        node: Node,
        point: &str,
        rule: Rule,
        timeout: Duration,
    ) -> Result<Option<(u32, ArmedFault)>> {
        let Some(armed) = self.arm_point(node, point, rule)? else {
            return Ok(None);
        };
        self.run_until(timeout, |_| armed.count_hits() > 0)?;
        Ok(armed
            .wait_for_hit(Duration::ZERO)
            .ok()
            .map(|pid| (pid, armed)))
    }

    /// Kills `nodes` at once, and keeps them down until the result is dropped.
    pub fn kill_nodes(&mut self, nodes: &[Node]) -> Result<Fault> {
        for process in nodes.iter().filter_map(|&node| self.find_process(node)) {
            process.send_signal(Signal::KILL);
        }
        for &node in nodes {
            self.cluster.wait_for_exit(node, self.timeout)?;
        }
        let blockers = nodes
            .iter()
            .map(|&node| self.restart_blockers.entry(node).or_default().clone());
        Ok(Fault::with_guard(Vec::from_iter(blockers)))
    }

    pub fn find_process(&self, node: Node) -> Option<Process> {
        Process::open(self.cluster.get_pid(node)?)
    }

    /// Starts the nodes and clients that are not running. Fails if one has crashed by itself.
    pub fn restart_processes(&mut self) -> Result<()> {
        let writer_count = match Rc::strong_count(&self.writer_restart_blocker) {
            1 => self.writers.len(),
            _ => 0,
        };
        let compute_nodes = self.writers[..writer_count]
            .iter()
            .map(|writer| writer.node);
        for node in self
            .cluster
            .list_store_nodes()
            .into_iter()
            .chain(compute_nodes)
        {
            let is_blocked = self
                .restart_blockers
                .get(&node)
                .is_some_and(|blocker| Rc::strong_count(blocker) > 1);
            if is_blocked || self.cluster.get_pid(node).is_some() {
                continue;
            }
            let signal = self
                .cluster
                .wait_for_exit(node, Duration::ZERO)?
                .and_then(|status| status.signal());
            ensure!(
                signal.is_none_or(|signal| [Signal::KILL, Signal::TERM]
                    .map(Signal::as_raw)
                    .contains(&signal)),
                "{node} crashed with signal {signal:?}; {}",
                self.cluster.read_log_tail(node)
            );
            if let Some(loss) = self.pending_power_losses.remove(&node) {
                let byte_count = discard_unsynced_writes(
                    &self.cluster.get_fault_directory(node),
                    &self.cluster.get_node_directory(node),
                    loss,
                )?;
                self.report
                    .check
                    .add_count("unsynced_bytes_discarded", byte_count as usize);
            }
            self.cluster.spawn_node(node, &[])?;
        }
        let result = self.writers[..writer_count]
            .iter_mut()
            .filter(|_| self.has_load)
            .try_for_each(|writer| writer.load.restart_clients());
        result.with_context(|| fs::read_to_string(self.get_client_log_path()).unwrap_or_default())
    }

    /// Keeps the cluster running until `condition` holds. Returns false after `timeout`.
    pub fn run_until(
        &mut self,
        timeout: Duration,
        mut condition: impl FnMut(&Self) -> bool,
    ) -> Result<bool> {
        let start_time = Instant::now();
        while !condition(self) {
            if start_time.elapsed() >= timeout {
                return Ok(false);
            }
            self.timed_faults
                .retain(|(end_time, _)| *end_time > Instant::now());
            if Instant::now() >= self.next_supervision_time {
                self.restart_processes()?;
                self.next_supervision_time = Instant::now() + SUPERVISION_INTERVAL;
            }
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(true)
    }

    pub fn run_for(&mut self, duration: Duration) -> Result<()> {
        self.run_until(duration, |_| false).map(drop)
    }

    /// Waits until `commit_count` more builds of the first database have committed.
    pub fn wait_for_commits(&mut self, commit_count: u64) -> Result<()> {
        let rule = Rule::once(Action::Trigger).with_skip_count(commit_count - 1);
        let arrival = self.wait_for_point(
            self.writers[0].node,
            "manager.finish.reported",
            rule,
            self.timeout,
        )?;
        ensure!(
            arrival.is_some(),
            "database 0 did not commit {commit_count} builds in {:?}",
            self.timeout
        );
        Ok(())
    }

    pub fn wait_for_readiness(&mut self) -> Result<()> {
        let list_unready_nodes = |testbed: &Self| {
            let nodes = testbed
                .cluster
                .list_store_nodes()
                .into_iter()
                .chain(testbed.writers.iter().map(|writer| writer.node));
            Vec::from_iter(nodes.filter_map(|node| {
                Some(format!(
                    "{node} ({})",
                    testbed.cluster.check_readiness(node).err()?
                ))
            }))
        };
        self.require_progress(list_unready_nodes)
    }

    /// Requires that every node becomes ready, and that every client completes an iteration.
    fn stop_load(&mut self) -> Result<()> {
        self.wait_for_readiness()?;
        self.check_lost_lsns()?;
        self.count_cache_activity();
        self.writers
            .iter_mut()
            .for_each(|writer| writer.load.request_stop());
        self.require_progress(|testbed| {
            testbed
                .writers
                .iter()
                .flat_map(|writer| writer.load.list_unfinished_clients())
                .collect()
        })
    }

    fn require_progress(&mut self, list_pending: impl Fn(&Self) -> Vec<String>) -> Result<()> {
        let mut pending = Vec::new();
        let has_completed = self.run_until(self.timeout, |testbed| {
            pending = list_pending(testbed);
            pending.is_empty()
        })?;
        ensure!(
            has_completed,
            "no progress in {:?} after the last fault: {}",
            self.timeout,
            pending.join(", ")
        );
        Ok(())
    }

    /// Omits the local directories of a replaced writer, which its next start would empty.
    fn add_directories(&self, options: &mut CheckOptions) {
        options.cluster_directory = Some(self.cluster.get_directory().to_owned());
        options.add_node_directories(&self.cluster);
        options.page_cache_directories = (self.writers.iter())
            .map(|writer| {
                self.cluster
                    .get_page_cache_directory(writer.node.get_index())
            })
            .collect();
        options.staging_directories = self
            .writers
            .iter()
            .map(|writer| self.cluster.get_staging_directory(writer.node.get_index()))
            .collect();
    }

    /// A node may still exit because of an earlier I/O error, so the supervision continues.
    fn check_history(&mut self, options: &CheckOptions) -> Result<()> {
        if options.cluster_directory.is_none() {
            self.writers.clear();
        }
        let (directory, mut report) = (self.get_history_directory(), self.report.check.clone());
        let (check_result, supervision_result) = std::thread::scope(|scope| {
            let checker = scope.spawn(|| check_history(&directory, options, &mut report));
            let supervision_result = self.run_until(Duration::MAX, |_| {
                checker.is_finished() || options.cluster_directory.is_none()
            });
            (
                checker.join().expect("the checker does not panic"),
                supervision_result,
            )
        });
        if let Err(error) = supervision_result {
            report.add_violation(Property::Liveness, format!("{error:#}"));
        }
        self.report.check = report;
        // A cluster that never started has no history, and its violation explains why.
        if self.report.check.violation_count > 0 {
            Ok(())
        } else {
            check_result
        }
    }
}
