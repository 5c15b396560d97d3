//! A cluster whose nodes are processes on this machine.

use std::collections::HashMap;
use std::ffi::OsString;
use std::fs::{self, OpenOptions};
use std::io::Write;
use std::ops::Deref;
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::{Mutex, MutexGuard, PoisonError};
use std::time::{Duration, Instant};

use pagestage_client::{Route, StoreClient};
use pagestage_proto::admin::AdminRequest;
use pagestage_proto::{StoreAddress, StoreNodeId};
use rustix::process::Signal;

use crate::config_file::CLIENT_FILE_NAME;
use crate::error::{ClusterError, PathContext, Result};
use crate::files::{create_private_directory, lock_directory, remove_file};
use crate::layout::{ClusterLayout, Membership};
use crate::process::NodeProcess;
use crate::setup::initialize_directory;
use crate::signals::{
    POLL_INTERVAL, kill_nodes, signal_running_nodes, wait_for_processes, wait_while,
};
use crate::{ClusterOptions, ConfigFile, Node};

/// The exit code of a compute node whose database has another writer with a live lease.
pub const EXIT_WRITER_ACTIVE: u8 = 4;

/// How long one bootstrap request is repeated before the nodes are checked for an exit.
const BOOTSTRAP_ATTEMPT_TIMEOUT: Duration = Duration::from_secs(1);
const LEASE_RETRY_INTERVAL: Duration = Duration::from_millis(500);
/// How long a node may take to exit after SIGTERM before it receives SIGKILL.
const SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(15);
const LOG_TAIL_LINE_COUNT: usize = 12;

/// Starts, stops, kills and pauses the nodes of a cluster on this machine.
///
/// It dereferences to the [`ClusterLayout`], which has the paths, addresses and pids. The nodes
/// outlive the value unless the cluster is [temporary](Self::create_temporary).
#[derive(Debug)]
pub struct LocalCluster {
    layout: ClusterLayout,
    options: ClusterOptions,
    /// The latest process of each node that this value started, kept for its exit status.
    children: Mutex<HashMap<Node, Child>>,
    /// Removes a temporary cluster when its standard input closes, even after SIGKILL of the owner.
    cleanup_process: Option<Child>,
}

impl LocalCluster {
    /// Writes the files of a cluster to `directory` and starts nothing.
    ///
    /// If `directory` already holds a cluster, its data and configuration are kept, the overrides
    /// are merged in, and nodes are added up to the counts in `options`.
    pub fn create(directory: impl AsRef<Path>, options: ClusterOptions) -> Result<Self> {
        Ok(Self::new(
            initialize_directory(directory.as_ref(), &options, false)?,
            options,
        ))
    }

    /// Writes the files of a cluster to a new temporary directory and starts nothing.
    ///
    /// The nodes are killed and the directory is removed when the value is dropped or this
    /// process dies.
    pub fn create_temporary(options: ClusterOptions) -> Result<Self> {
        let parent = options
            .temporary_parent
            .clone()
            .unwrap_or_else(std::env::temp_dir);
        create_private_directory(&parent)?;
        let directory = tempfile::Builder::new()
            .prefix("pagestage-")
            .permissions(fs::Permissions::from_mode(0o700))
            .tempdir_in(&parent)
            .with_path("create a directory in", &parent)?;
        let mut cluster = Self::new(
            initialize_directory(directory.path(), &options, true)?,
            options,
        );
        let executable = &cluster.options.executable;
        let cleanup_process = Command::new(executable)
            .args(["cluster", "remove-on-eof", "--dir"])
            .arg(cluster.get_directory())
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()
            .with_path("execute", executable)?;
        cluster.cleanup_process = Some(cleanup_process);
        let _ = directory.keep();
        Ok(cluster)
    }

    /// Opens the existing cluster in `directory`.
    pub fn open(directory: impl AsRef<Path>, executable: impl Into<PathBuf>) -> Result<Self> {
        Ok(Self::new(
            ClusterLayout::open(directory.as_ref())?,
            ClusterOptions::new(executable),
        ))
    }

    fn new(layout: ClusterLayout, options: ClusterOptions) -> Self {
        Self {
            layout,
            options,
            children: Mutex::default(),
            cleanup_process: None,
        }
    }

    /// Starts every node that is not running, and returns when all nodes serve.
    pub fn up(&self) -> Result<()> {
        let (joining_nodes, members): (Vec<Node>, Vec<Node>) = self
            .list_store_nodes()
            .iter()
            .partition(|&&node| self.get_membership(node) == Membership::Joining);
        // A cluster is founded only once every node in `members` runs.
        for &node in &joining_nodes {
            self.spawn_node(node, &[])?;
        }
        self.start_nodes(&members)?;
        joining_nodes
            .into_iter()
            .try_for_each(|node| self.add_member(node))?;
        self.start_nodes(&self.list_compute_nodes())
    }

    /// Writes the files of one more store node, and starts nothing. `zone` is required if the others have one.
    pub fn create_store_node(&mut self, zone: Option<String>) -> Result<Node> {
        let index = self.get_node_counts().0;
        let zones = &mut self.options.store_zones;
        *zones = zones
            .iter()
            .cycle()
            .take(index)
            .cloned()
            .chain(zone)
            .collect();
        self.options.store_node_count = index + 1;
        self.layout = initialize_directory(self.get_directory(), &self.options, false)?;
        Ok(Node::Store(index))
    }

    fn add_member(&self, node: Node) -> Result<()> {
        let member = StoreAddress {
            id: StoreNodeId(node.get_index() as u32),
            address: self.get_store_address(node.get_index()).to_string(),
        };
        self.create_client()?
            .send_admin_request(Route::AnyNode, AdminRequest::AddNode(member))?;
        self.set_membership(node, Membership::Member)?;
        self.update_client_files()?;
        self.start_node(node)
    }

    /// Returns a client of the store. With TLS it has the admin role.
    pub fn create_client(&self) -> Result<StoreClient> {
        Ok(StoreClient::new(&self.load_client_config()?)?)
    }

    /// Starts those of `nodes` that are not running, and returns when all of them serve. It
    /// bootstraps the store if no node has served yet.
    pub fn start_nodes(&self, nodes: &[Node]) -> Result<()> {
        let mut started_nodes = Vec::new();
        for &node in nodes {
            if self.spawn_node(node, &[])? {
                started_nodes.push(node);
            }
        }
        let deadline = Instant::now() + self.options.startup_timeout;
        let marker_path = self.get_bootstrap_marker_path();
        for &node in nodes {
            while let Err(reason) = self.check_readiness(node) {
                if marker_path.exists() {
                    self.request_bootstrap()?;
                }
                // A store node may be waiting for a peer, so the exit of any node ends the wait.
                for &peer in nodes {
                    self.check_starting_node(peer, &mut started_nodes)?;
                }
                if Instant::now() >= deadline {
                    let (timeout, log_tail) =
                        (self.options.startup_timeout, self.read_log_tail(node));
                    return Err(ClusterError::NotReady {
                        node,
                        timeout,
                        reason,
                        log_tail,
                    });
                }
                std::thread::sleep(POLL_INTERVAL);
            }
            if marker_path.exists() {
                remove_file(&marker_path)?;
            }
        }
        Ok(())
    }

    fn request_bootstrap(&self) -> Result<()> {
        let mut client = self.create_client()?;
        client.set_timeout(Some(BOOTSTRAP_ATTEMPT_TIMEOUT));
        // After a failure the nodes stay unready, and their reason names the cause.
        let _ = client.send_admin_request(Route::AnyNode, AdminRequest::BootstrapCluster);
        Ok(())
    }

    fn check_starting_node(&self, node: Node, started_nodes: &mut Vec<Node>) -> Result<()> {
        if !started_nodes.contains(&node) {
            // A node that was killed just before the call appears to run until the kernel has
            // released its memory.
            if self.spawn_node(node, &[])? {
                started_nodes.push(node);
            }
        } else if let Some(status) = self.get_exit_status(node) {
            if status.code() != Some(EXIT_WRITER_ACTIVE.into()) {
                return Err(ClusterError::StartFailed {
                    node,
                    status,
                    log_tail: self.read_log_tail(node),
                });
            }
            // A compute node that lost its disk is a new writer, and its old lease must expire.
            std::thread::sleep(LEASE_RETRY_INTERVAL);
            self.spawn_node(node, &[])?;
        }
        Ok(())
    }

    /// Starts `node` unless it is running, and returns when it serves.
    pub fn start_node(&self, node: Node) -> Result<()> {
        self.start_nodes(&[node])
    }

    /// Starts `node` with additional `environment` variables and does not wait until it serves.
    /// Returns false, and does nothing, if the node is running.
    pub fn spawn_node(&self, node: Node, environment: &[(OsString, OsString)]) -> Result<bool> {
        self.check_membership(node)?;
        // Two concurrent `cluster up` commands must not both start the node.
        let _lock = lock_directory(self.get_directory())?;
        if self.get_pid(node).is_some() {
            return Ok(false);
        }
        let mut command = self.create_node_command(node)?;
        command.envs(environment.iter().cloned());
        let mut child = command
            .spawn()
            .with_path("execute", &self.options.executable)?;
        if let Some(process) = NodeProcess::from_pid(child.id())
            && let Err(error) = self.record_process(node, &process)
        {
            // No later command could find or stop an unrecorded node.
            let _ = child.kill().and_then(|()| child.wait());
            return Err(error);
        }
        // If this process is interrupted earlier, the node exits. If the node has already exited, the
        // wait for it reports that.
        let _ = (child.stdin.take()).map(|mut input| input.write_all(b"\n"));
        if let Some(mut previous_child) = self.lock_children().insert(node, child) {
            let _ = previous_child.try_wait();
        }
        Ok(true)
    }

    fn create_node_command(&self, node: Node) -> Result<Command> {
        let log_path = self.get_log_path(node);
        create_private_directory(log_path.parent().expect("the log is in a directory"))?;
        create_private_directory(&self.get_node_directory(node))?;
        let log = OpenOptions::new()
            .create(true)
            .append(true)
            .mode(0o600)
            .open(&log_path)
            .with_path("open", &log_path)?;
        let mut command = Command::new(&self.options.executable);
        command
            .args([node.get_kind(), "--config"])
            .arg(self.get_config_path(node))
            .arg("--wait-for-stdin")
            .envs(self.get_environment(node))
            .stdin(Stdio::piped())
            .stdout(log.try_clone().with_path("open", &log_path)?)
            .stderr(log)
            .process_group(0);
        Ok(command)
    }

    /// Returns the additional environment variables of `node`. A process that attaches to the
    /// node needs them to obey the same fault points.
    pub fn get_environment(&self, node: Node) -> Vec<(OsString, OsString)> {
        let mut environment = self.options.environment.clone();
        if self.options.fault_injection {
            environment.push((
                "PAGESTAGE_FAULT_DIR".into(),
                self.get_fault_directory(node).into(),
            ));
        }
        environment
    }

    /// Stops all nodes and keeps their data.
    pub fn down(&self) -> Result<()> {
        self.stop_nodes(&self.list_nodes())
    }

    /// Stops `node` with SIGTERM and waits until it has exited.
    pub fn stop_node(&self, node: Node) -> Result<()> {
        self.stop_nodes(&[node])
    }

    /// Stops `nodes` with SIGTERM, or with SIGKILL after a timeout, and waits until they have
    /// exited. Compute nodes stop first, because they flush their logs to the store.
    pub fn stop_nodes(&self, nodes: &[Node]) -> Result<()> {
        nodes
            .iter()
            .try_for_each(|&node| self.check_membership(node))?;
        let (compute_nodes, store_nodes): (Vec<Node>, Vec<Node>) = nodes
            .iter()
            .partition(|node| matches!(node, Node::Compute(_)));
        for nodes in [compute_nodes, store_nodes] {
            let processes = signal_running_nodes(self, &nodes, Signal::TERM)?;
            // A paused node handles SIGTERM only after it continues.
            signal_running_nodes(self, &nodes, Signal::CONT)?;
            if wait_for_processes(&processes, SHUTDOWN_TIMEOUT).is_err() {
                kill_nodes(self, &nodes)?;
            }
            for node in nodes {
                // A script must not signal a later process that reuses the pid.
                let _ = fs::remove_file(self.get_pid_path(node));
            }
        }
        self.reap_children();
        Ok(())
    }

    /// Sends SIGKILL to the process group of `node`, if it runs, and waits until it has exited.
    pub fn kill_node(&self, node: Node) -> Result<()> {
        kill_nodes(self, &[node]).map(|()| self.reap_children())
    }

    /// Sends SIGKILL to all nodes at once, and waits until they have exited.
    pub fn kill_all_nodes(&self) -> Result<()> {
        kill_nodes(self, &self.list_nodes()).map(|()| self.reap_children())
    }

    /// Sends SIGSTOP to the process group of `node`, and waits until the node's threads have stopped.
    pub fn pause_node(&self, node: Node) -> Result<()> {
        let processes = self.signal_node(node, Signal::STOP)?;
        wait_while(&processes, SHUTDOWN_TIMEOUT, NodeProcess::has_active_thread)
    }

    /// Sends SIGCONT to the process group of `node`.
    pub fn resume_node(&self, node: Node) -> Result<()> {
        self.signal_node(node, Signal::CONT).map(drop)
    }

    fn signal_node(&self, node: Node, signal: Signal) -> Result<Vec<(Node, NodeProcess)>> {
        let processes = signal_running_nodes(self, &[node], signal)?;
        if processes.is_empty() {
            return Err(ClusterError::NotRunning(node));
        }
        Ok(processes)
    }

    /// Waits until `node` has exited, for example at a crash point. Returns its exit status if
    /// this value started it.
    pub fn wait_for_exit(&self, node: Node, timeout: Duration) -> Result<Option<ExitStatus>> {
        if let Some(process) = self.find_process(node) {
            wait_for_processes(&[(node, process)], timeout)?;
        }
        Ok(self.get_exit_status(node))
    }

    /// Merges `overrides` into the configuration file of `node`, which reads it at its next start.
    pub fn override_config(&self, node: Node, overrides: &toml::Table) -> Result<()> {
        ConfigFile::read(&self.get_config_path(node))?
            .apply_overrides(overrides, |file| (self.options.validate_config)(node, file))
    }

    /// Stops a store node that has left the store, and removes it from the clients' files.
    pub fn remove_store_node(&self, node: Node) -> Result<()> {
        self.stop_node(node)?;
        self.set_membership(node, Membership::Removed)?;
        self.update_client_files()
    }

    /// Lists the store nodes in the clients' files, which would otherwise name no running member once
    /// the initial nodes have all been removed or lost.
    fn update_client_files(&self) -> Result<()> {
        let store_nodes = Vec::from_iter(self.list_store_nodes().into_iter().map(|node| {
            let id = node.get_index() as u32;
            let address = self.get_store_address(node.get_index()).to_string();
            toml::toml! {
                id = id
                address = address
            }
        }));
        let client = toml::toml! { store_nodes = store_nodes };
        ConfigFile::read(&self.get_directory().join(CLIENT_FILE_NAME))?
            .apply_overrides(&client, |_| Ok(()))?;
        let compute = toml::toml! { store = client };
        self.list_compute_nodes()
            .into_iter()
            .try_for_each(|node| self.override_config(node, &compute))
    }

    /// Returns the path and the last lines of the log of `node`, for an error message.
    pub fn read_log_tail(&self, node: Node) -> String {
        let path = self.get_log_path(node);
        let log = fs::read(&path).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let mut lines: Vec<&str> = log.lines().rev().take(LOG_TAIL_LINE_COUNT).collect();
        lines.reverse();
        format!("{} ends with:\n{}", path.display(), lines.join("\n"))
    }

    fn check_membership(&self, node: Node) -> Result<()> {
        if self.list_nodes().contains(&node) {
            return Ok(());
        }
        Err(ClusterError::Refused(format!(
            "the cluster in {} has no {node}",
            self.get_directory().display()
        )))
    }

    fn get_exit_status(&self, node: Node) -> Option<ExitStatus> {
        self.lock_children().get_mut(&node)?.try_wait().ok()?
    }

    fn reap_children(&self) {
        for child in self.lock_children().values_mut() {
            let _ = child.try_wait();
        }
    }

    fn lock_children(&self) -> MutexGuard<'_, HashMap<Node, Child>> {
        self.children.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Deref for LocalCluster {
    type Target = ClusterLayout;

    fn deref(&self) -> &ClusterLayout {
        &self.layout
    }
}

impl Drop for LocalCluster {
    fn drop(&mut self) {
        if let Some(mut cleanup_process) = self.cleanup_process.take() {
            if std::thread::panicking() {
                // The logs are about to be deleted, and a failed test needs them.
                for node in self.list_nodes() {
                    crate::print_message!("{}\n", self.read_log_tail(node));
                }
            }
            // End of file does not arrive while a forked child still holds the pipe.
            let _ = remove_temporary_cluster(self.get_directory());
            let _ = cleanup_process.kill().and_then(|()| cleanup_process.wait());
        }
        self.reap_children();
    }
}

/// Kills the nodes of the temporary cluster in `directory` and removes the directory.
/// Refuses a cluster that is not temporary.
pub fn remove_temporary_cluster(directory: &Path) -> Result<()> {
    let layout = ClusterLayout::open(directory)?;
    if !layout.manifest.temporary {
        return Err(ClusterError::Refused(format!(
            "the cluster in {} is not temporary",
            directory.display()
        )));
    }
    kill_nodes(&layout, &layout.list_nodes())?;
    fs::remove_dir_all(directory).with_path("remove", directory)
}
