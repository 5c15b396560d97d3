//! The cluster under test: a temporary one, or one that is already running.

use std::fs;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use pagestage_client::{ClientConfig, StoreClient};
use pagestage_cluster::{
    ClusterLayout, ClusterOptions, LocalCluster, Node, load_client_config, print_message,
};

use crate::cores::{CoreGroup, restrict_thread, run_on_cores};
use crate::parallel::map_in_threads;
use crate::plan::NodePlan;
use crate::workload::{FaultKind, Workload};

/// Selects the cluster of a run.
#[derive(Debug, Default, clap::Args)]
pub struct TargetArguments {
    /// Parent directory of the temporary cluster [default: $TMPDIR]
    #[arg(long = "dir", value_name = "DIRECTORY")]
    pub parent_directory: Option<PathBuf>,
    /// Copy the temporary cluster's node logs to this directory at the end
    #[arg(long, value_name = "DIRECTORY")]
    pub node_logs: Option<PathBuf>,
    /// Use the running cluster whose client configuration is in this directory
    #[arg(long, value_name = "DIRECTORY", conflicts_with_all = ["parent_directory", "node_logs"])]
    pub cluster: Option<PathBuf>,
    /// Directory of a compute node on this machine; repeatable [default: all of a local cluster]
    #[arg(long = "node-dir", value_name = "DIRECTORY", requires = "cluster")]
    pub node_directories: Vec<PathBuf>,
    /// Drop relations in the run's number range, such as those of an interrupted run
    #[arg(long, requires = "cluster")]
    pub drop_existing: bool,
}

/// A serving cluster, and those of its compute nodes that the run uses.
pub struct Target {
    pub nodes: Vec<NodePlan>,
    pub drop_existing: bool,
    client_config: ClientConfig,
    /// Present if all nodes are on this machine.
    local_cluster: Option<LocalCluster>,
}

impl Target {
    pub fn open(workload: &Workload, arguments: &TargetArguments) -> Result<Self> {
        let (local_cluster, client_config) = match &arguments.cluster {
            None => {
                let cluster = start_temporary_cluster(workload, arguments)?;
                let client_config = load_client_config(cluster.get_directory())?;
                (Some(cluster), client_config)
            }
            Some(directory) => (
                open_running_cluster(workload, directory)?,
                load_client_config(directory)?,
            ),
        };
        let directories = match (&arguments.node_directories[..], &local_cluster) {
            ([], Some(cluster)) => cluster
                .list_compute_nodes()
                .into_iter()
                .map(|node| cluster.get_node_directory(node))
                .collect(),
            ([], None) => bail!("--cluster is not a local cluster, so --node-dir is required"),
            (directories, _) => directories.to_vec(),
        };
        let mut nodes: Vec<NodePlan> = Vec::new();
        for directory in directories {
            let database = pagestage_compute::attach(&directory)?.database();
            ensure!(
                nodes.iter().all(|node| node.database != database),
                "--node-dir names the node of database {database} twice"
            );
            nodes.push(NodePlan {
                database,
                directory,
            });
        }
        Ok(Self {
            nodes,
            drop_existing: arguments.drop_existing,
            client_config,
            local_cluster,
        })
    }

    pub fn connect(&self) -> Result<StoreClient> {
        Ok(StoreClient::new(&self.client_config)?)
    }

    pub fn get_local_cluster(&self) -> Option<&LocalCluster> {
        self.local_cluster.as_ref()
    }

    pub fn copy_node_logs(&self, output_directory: &Path) -> Result<()> {
        let cluster = self
            .get_local_cluster()
            .context("the cluster is not local")?;
        fs::create_dir_all(output_directory)?;
        for node in cluster.list_nodes() {
            fs::copy(
                cluster.get_log_path(node),
                output_directory.join(format!("{node}.log")),
            )?;
        }
        Ok(())
    }

    /// Returns a message, with the end of its log, for each local node that is not running.
    pub fn describe_stopped_nodes(&self) -> Vec<String> {
        let Some(cluster) = self.get_local_cluster() else {
            return Vec::new();
        };
        let is_stopped = |node: &Node| cluster.get_pid(*node).is_none();
        let stopped_nodes = cluster.list_nodes().into_iter().filter(is_stopped);
        stopped_nodes
            .map(|node| format!("{node} is not running; {}", cluster.read_log_tail(node)))
            .collect()
    }
}

fn start_temporary_cluster(
    workload: &Workload,
    arguments: &TargetArguments,
) -> Result<LocalCluster> {
    // Enabled fault points slow the nodes, and signals do not need them.
    let fault_injection = (workload.faults.iter())
        .any(|fault| matches!(fault.kind, FaultKind::Partition | FaultKind::FullDisk));
    ensure!(
        !fault_injection || pagestage_fault::HAS_INJECTION,
        "the faults `partition` and `full_disk` need a pagestage program that is built with \
         `--features fault-injection`"
    );
    let cluster = LocalCluster::create_temporary(ClusterOptions {
        store_node_count: workload.topology.store_nodes as usize,
        compute_node_count: workload.topology.compute_nodes as usize,
        tls: workload.topology.tls,
        // Queries read the indexes of other nodes.
        added_compute_roles: vec![pagestage_cluster::Role::Reader],
        store_overrides: workload.store.clone(),
        compute_overrides: workload.compute.clone(),
        fault_injection,
        temporary_parent: arguments.parent_directory.clone(),
        ..ClusterOptions::new(std::env::current_exe()?)
    })?;
    let store_nodes = cluster.list_store_nodes();
    run_on_cores(workload, CoreGroup::Store, || {
        Ok(cluster.start_nodes(&store_nodes)?)
    })?;
    map_in_threads(cluster.list_compute_nodes(), |node| {
        restrict_thread(workload, CoreGroup::Compute(node.get_index() as u32))?;
        Ok(cluster.start_node(node)?)
    })?;
    Ok(cluster)
}

fn open_running_cluster(workload: &Workload, directory: &Path) -> Result<Option<LocalCluster>> {
    ensure!(
        workload.faults.is_empty() && !workload.run.kill_before_verification,
        "faults and run.kill_before_verification stop nodes, so they are refused with --cluster"
    );
    ensure!(
        workload.topology.cores.is_none(),
        "topology.cores applies when nodes start, so it is refused with --cluster"
    );
    if !workload.compute.is_empty() || !workload.store.is_empty() {
        print_message!(
            "note: the workload's [compute] and [store] tables do not apply to a running cluster"
        );
    }
    if !ClusterLayout::exists(directory) {
        return Ok(None);
    }
    Ok(Some(LocalCluster::open(
        directory,
        std::env::current_exe()?,
    )?))
}
