//! The service process of a standalone node.

use std::sync::{Arc, OnceLock};
use std::time::{Duration, Instant};

use pagestage::Service;
use pagestage_buffer::{BufferPool, Checkpointer};
use prometheus_client::registry::Registry;

use crate::directory::DirectoryLock;
use crate::memory::NodeMemory;
use crate::{ComputeConfig, ComputeError};

/// A running compute node. Dropping it stops the node like a crash, without a final checkpoint.
pub struct ComputeNode {
    // Fields drop in this order. The directory stays locked until the service has stopped using it.
    buffers: BufferService,
    service: Service,
    _directory_lock: DirectoryLock,
    shutdown_timeout: Duration,
}

impl ComputeNode {
    /// Starts the node, and returns once it admits processes.
    pub fn start(mut config: ComputeConfig) -> Result<Self, ComputeError> {
        config.validate()?;
        config.make_paths_absolute()?;
        let mut directory_lock = DirectoryLock::acquire(&config.node_directory)?;
        let (memory, memfd) = NodeMemory::create(config)?;
        let service = Service::start(&memory.storage_region, &memory.config.to_node_config())?;
        let buffers = BufferService::start(&memory)?;
        directory_lock.publish_address(memfd)?;
        Ok(Self {
            buffers,
            service,
            _directory_lock: directory_lock,
            shutdown_timeout: memory.config.shutdown_timeout,
        })
    }

    /// Fails with [`pagestage::Error::NodeStopped`] once the node must be restarted.
    pub fn check_health(&self) -> pagestage::Result<()> {
        self.service.check_health()
    }

    /// Also fails while the store does not answer the node's heartbeats.
    pub fn check_readiness(&self) -> pagestage::Result<()> {
        self.service.create_readiness_check()()
    }

    /// Applies `pacing` and `publish.rate_cap` of `config` to the running node.
    pub fn set_rates(&self, config: &ComputeConfig) -> pagestage::Result<()> {
        self.service
            .set_rates(config.pacing, config.publish.rate_cap)
    }

    /// Registers the metrics of the storage manager and the buffer pool.
    pub fn register_metrics(&self, registry: &mut Registry) {
        self.service.register_metrics(registry);
        self.buffers.pool.register_metrics(registry);
    }

    /// Runs a final checkpoint, aborts running builds and stops. The node stops even on an error.
    pub fn shutdown(self) -> Result<(), ComputeError> {
        let checkpoint_result = self.buffers.shutdown(self.shutdown_timeout);
        let service_result = self.service.shutdown();
        checkpoint_result?;
        Ok(service_result?)
    }
}

/// The checkpointer, and the means to stop it while the store is unavailable.
struct BufferService {
    pool: Arc<BufferPool>,
    /// The time of the stop request, and the timeout after which waits for the store are interrupted.
    stop_request: Arc<OnceLock<(Instant, Duration)>>,
    _checkpointer: Checkpointer,
}

impl BufferService {
    fn start(memory: &NodeMemory) -> Result<Self, ComputeError> {
        let pool = Arc::new(memory.attach_pool()?);
        let stop_request = Arc::new(OnceLock::<(Instant, Duration)>::new());
        pool.storage().set_interrupt_callback({
            let stop_request = Arc::clone(&stop_request);
            move || {
                stop_request
                    .get()
                    .is_some_and(|(request_time, timeout)| request_time.elapsed() >= *timeout)
            }
        });
        let checkpointer =
            Checkpointer::start(Arc::clone(&pool), memory.config.buffer.checkpoint_interval)
                .map_err(ComputeError::wrap_io(
                    "start the checkpointer of",
                    &memory.config.node_directory,
                ))?;
        Ok(Self {
            pool,
            stop_request,
            _checkpointer: checkpointer,
        })
    }

    fn shutdown(self, timeout: Duration) -> Result<(), ComputeError> {
        self.stop_request.get_or_init(|| (Instant::now(), timeout));
        match self.pool.run_checkpoint() {
            Ok(_) => Ok(()),
            Err(pagestage::Error::Interrupted) => Err(ComputeError::ShutdownTimedOut { timeout }),
            Err(error) => Err(error.into()),
        }
    }
}

impl Drop for BufferService {
    fn drop(&mut self) {
        self.stop_request
            .get_or_init(|| (Instant::now(), Duration::ZERO));
    }
}
