//! `pagestage store` and `pagestage compute`: the process around a node.

mod certificates;
mod config;

use std::io::IsTerminal;
use std::io::Read;
use std::path::{Path, PathBuf};
use std::sync::{Arc, RwLock, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use pagestage_cluster::{ConfigFile, METRIC_PREFIX, Monitor};
use pagestage_compute::ComputeNode;
use pagestage_proto::StoreAddress;
use pagestage_store::{MemberSource, StoreNode};
use prometheus_client::registry::Registry;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};
use signal_hook::iterator::Signals;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

pub use self::certificates::load_credentials;
use self::config::{LogFormat, parse_store_config};
pub use self::config::{MonitoringConfig, parse_compute_config, validate_node_config};
use crate::output::Report;

const FAILURE_CHECK_INTERVAL: Duration = Duration::from_millis(100);

#[derive(clap::Args)]
pub struct NodeArguments {
    /// The node's configuration file
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
    /// Start only after one byte of standard input, which `cluster up` sends once it has recorded the process
    #[arg(long, hide = true)]
    wait_for_stdin: bool,
}

impl NodeArguments {
    /// Returns the path of the configuration file.
    pub fn wait_for_start(&self) -> Result<&Path> {
        if self.wait_for_stdin {
            (std::io::stdin().read_exact(&mut [0]))
                .context("the command that started this node was interrupted")?;
        }
        Ok(&self.config)
    }
}

/// What the process needs from either kind of node.
trait RunningNode: Send + Sync + 'static {
    fn register_metrics(&self, registry: &mut Registry);
    fn check_readiness(&self) -> Result<(), String>;
    /// Fails once the node cannot continue without a restart.
    fn check_failure(&self) -> Result<()>;
    /// Applies the rate settings of `file`, if the whole file is valid.
    fn reload_rates(&self, file: &ConfigFile) -> Result<()>;
    fn shutdown(self) -> Result<()>;
}

impl RunningNode for StoreNode {
    fn register_metrics(&self, registry: &mut Registry) {
        StoreNode::register_metrics(self, registry);
    }

    fn check_readiness(&self) -> Result<(), String> {
        StoreNode::check_readiness(self)
    }

    fn check_failure(&self) -> Result<()> {
        self.get_failure()
            .map_or(Ok(()), |failure| Err(anyhow!(failure)))
    }

    fn reload_rates(&self, file: &ConfigFile) -> Result<()> {
        (self.set_pacing(parse_store_config(file)?.0.pacing)).map_err(|message| anyhow!(message))
    }

    fn shutdown(self) -> Result<()> {
        StoreNode::shutdown(self);
        Ok(())
    }
}

impl RunningNode for ComputeNode {
    fn register_metrics(&self, registry: &mut Registry) {
        ComputeNode::register_metrics(self, registry);
    }

    fn check_readiness(&self) -> Result<(), String> {
        ComputeNode::check_readiness(self).map_err(|error| error.to_string())
    }

    fn check_failure(&self) -> Result<()> {
        Ok(self.check_health()?)
    }

    fn reload_rates(&self, file: &ConfigFile) -> Result<()> {
        Ok(self.set_rates(&parse_compute_config(file)?.0)?)
    }

    fn shutdown(self) -> Result<()> {
        Ok(ComputeNode::shutdown(self)?)
    }
}

pub fn run_store_node(config_path: &Path) -> Result<Report> {
    let reload_signals = Signals::new([SIGHUP])?;
    let config_signals = Signals::new([SIGHUP])?;
    pagestage_shmem::limit_heap_arenas();
    let (mut config, monitoring) = parse_store_config(&ConfigFile::read(config_path)?)?;
    let path = std::path::absolute(config_path)?;
    let read = move || read_durable_members(&path).map_err(|error| format!("{error:#}"));
    config.member_source = Some(MemberSource::new(read));
    initialize_process(&monitoring)?;
    tracing::info!(node_id = %config.node_id, listen_address = %config.listen_address, "store node is starting");
    let monitor = Monitor::start_for_store_node(
        monitoring.listen_address,
        load_credentials(config.tls.as_ref(), reload_signals)?,
    )?;
    supervise_node(
        StoreNode::start(config)?,
        &monitor,
        config_path,
        config_signals,
    )
}

/// A node is added on the strength of this list, so a power loss must not undo a recent copy of the file (R7).
fn read_durable_members(config_path: &Path) -> Result<Vec<StoreAddress>> {
    let (config, _) = parse_store_config(&ConfigFile::read(config_path)?)?;
    for path in config_path.canonicalize()?.ancestors().take(2) {
        (std::fs::File::open(path).and_then(|file| file.sync_all()))
            .with_context(|| format!("cannot sync {}", path.display()))?;
    }
    Ok(config.members)
}

pub fn run_compute_node(config_path: &Path) -> Result<Report> {
    let reload_signals = Signals::new([SIGHUP])?;
    let config_signals = Signals::new([SIGHUP])?;
    // A store node does not do this: it allocates a buffer per range read, and scans would slow down.
    pagestage_shmem::limit_retained_heap();
    let (config, monitoring) = parse_compute_config(&ConfigFile::read(config_path)?)?;
    initialize_process(&monitoring)?;
    tracing::info!(database = %config.database, "compute node is starting");
    let monitor = Monitor::start_for_compute_node(
        monitoring.listen_address,
        load_credentials(config.store.tls.as_ref(), reload_signals)?,
    )?;
    let node = ComputeNode::start(config)?;
    supervise_node(node, &monitor, config_path, config_signals)
}

pub fn initialize_process(config: &MonitoringConfig) -> Result<()> {
    let layer = tracing_subscriber::fmt::layer()
        .with_writer(std::io::stderr)
        .with_ansi(std::io::stderr().is_terminal())
        // Reporting a failed log write would panic, so a full log disk would stop the node.
        .log_internal_errors(false);
    let layer = match config.log_format {
        LogFormat::Text => layer.boxed(),
        LogFormat::Json => layer.json().flatten_event(true).boxed(),
    };
    tracing_subscriber::registry()
        .with(layer)
        .with(config.log_filter.parse::<Targets>()?)
        .init();

    // A node that has lost a thread would look healthy and make no progress. A crash is recoverable.
    let print_panic = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |panic| {
        print_panic(panic);
        if !pagestage_store::is_panic_handled() {
            std::process::abort();
        }
    }));

    // Each query process of each compute node connects to each store node, which exceeds the usual
    // soft limit of 1024 descriptors.
    let maximum = getrlimit(Resource::Nofile).maximum;
    if let Err(error) = setrlimit(
        Resource::Nofile,
        Rlimit {
            current: maximum,
            maximum,
        },
    ) {
        tracing::warn!(%error, "cannot raise the descriptor limit");
    }
    Ok(())
}

/// Runs `node` until it fails, or until SIGTERM or SIGINT arrives. At each of `config_signals` it
/// reloads the rate settings of `config_path`.
///
/// Before this call those signals end the process at once, as a node is safe to kill at any time.
fn supervise_node<N: RunningNode>(
    node: N,
    monitor: &Monitor,
    config_path: &Path,
    mut config_signals: Signals,
) -> Result<Report> {
    let signals = forward_signals()?;
    let mut registry = Registry::with_prefix(METRIC_PREFIX);
    node.register_metrics(&mut registry);
    let node = Arc::new(RwLock::new(Some(node)));
    let monitored_node = Arc::clone(&node);
    monitor.set_node(registry, move || {
        match &*monitored_node.read().expect("a panic aborts") {
            Some(node) => node.check_readiness(),
            None => Err("shutting down".to_owned()),
        }
    });
    tracing::info!(
        pid = std::process::id(),
        version = env!("CARGO_PKG_VERSION"),
        "node has started"
    );

    let signal = loop {
        if let Ok(signal) = signals.recv_timeout(FAILURE_CHECK_INTERVAL) {
            break signal;
        }
        if let Some(node) = &*node.read().expect("a panic aborts") {
            node.check_failure()?;
            if config_signals.pending().count() > 0 {
                let file = ConfigFile::read(config_path).map_err(Into::into);
                match file.and_then(|file| node.reload_rates(&file)) {
                    Ok(()) => tracing::info!("SIGHUP: the rate settings are in use"),
                    Err(error) => {
                        tracing::error!(%error, "SIGHUP: the previous rate settings remain")
                    }
                }
            }
        }
    };
    tracing::info!(signal, "node is shutting down");
    let node = node.write().expect("a panic aborts").take();
    node.map_or(Ok(()), N::shutdown)?;
    tracing::info!("node has stopped");
    Ok(Report::new("", json!({"signal": signal})))
}

/// Returns a channel for the first SIGTERM or SIGINT. A second one ends the process at once.
fn forward_signals() -> Result<mpsc::Receiver<i32>> {
    let mut signals = Signals::new([SIGINT, SIGTERM])?;
    let (sender, receiver) = mpsc::sync_channel(1);
    std::thread::Builder::new()
        .name("signals".into())
        .spawn(move || {
            let mut signals = signals.forever();
            let _ = signals.next().map(|signal| sender.send(signal));
            let _ = signals
                .next()
                .map(signal_hook::low_level::emulate_default_handler);
        })?;
    Ok(receiver)
}
