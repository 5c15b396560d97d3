//! Signals to the nodes of a local cluster, and waits for their exit.

use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::error::{ClusterError, Result};
use crate::process::NodeProcess;
use crate::{ClusterLayout, Node};

pub(crate) const POLL_INTERVAL: Duration = Duration::from_millis(5);
/// How long a node may take to exit after SIGKILL, which does not interrupt disk I/O.
const KILL_TIMEOUT: Duration = Duration::from_secs(60);

pub(crate) fn kill_nodes(layout: &ClusterLayout, nodes: &[Node]) -> Result<()> {
    wait_for_processes(
        &signal_running_nodes(layout, nodes, Signal::KILL)?,
        KILL_TIMEOUT,
    )
}

/// Sends `signal` to those of `nodes` that run, and returns their processes.
pub(crate) fn signal_running_nodes(
    layout: &ClusterLayout,
    nodes: &[Node],
    signal: Signal,
) -> Result<Vec<(Node, NodeProcess)>> {
    let processes: Vec<_> = nodes
        .iter()
        .filter_map(|&node| Some((node, layout.find_process(node)?)))
        .collect();
    for (node, process) in &processes {
        process
            .signal_group(signal)
            .map_err(|cause| ClusterError::Signal { node: *node, cause })?;
    }
    Ok(processes)
}

pub(crate) fn wait_for_processes(
    processes: &[(Node, NodeProcess)],
    timeout: Duration,
) -> Result<()> {
    wait_while(processes, timeout, NodeProcess::is_running)
}

pub(crate) fn wait_while(
    processes: &[(Node, NodeProcess)],
    timeout: Duration,
    condition: fn(&NodeProcess) -> bool,
) -> Result<()> {
    let deadline = Instant::now() + timeout;
    for (node, process) in processes {
        while condition(process) {
            if Instant::now() >= deadline {
                return Err(ClusterError::StillRunning {
                    node: *node,
                    timeout,
                });
            }
            std::thread::sleep(POLL_INTERVAL);
        }
    }
    Ok(())
}
