//! The node's memfd: a header, the encoded configuration, the storage manager and the buffer pool.

use std::fmt::Display;
use std::fs::File;
use std::path::Path;
use std::sync::atomic::{AtomicU32, Ordering};

use pagestage::StorageManager;
use pagestage_buffer::BufferPool;
use pagestage_shmem::{
    Format, FormatError, FormatHeader, Layout, Placement, Region, Shared, SharedBytes,
    shared_struct,
};

use crate::{ComputeConfig, ComputeError};

const FORMAT: Format = Format {
    magic: *b"PGSTGCMP",
    version: 1,
};

shared_struct! {
    struct Header {
        format: FormatHeader,
        config_size: AtomicU32,
    }
}

/// The part of the layout that does not depend on the configuration's values.
struct Prefix {
    header: Placement<Shared<Header>>,
    config: Placement<SharedBytes>,
    layout: Layout,
}

impl Prefix {
    fn new(config_size: usize) -> Self {
        let mut layout = Layout::new();
        Self {
            header: layout.add(),
            config: layout.add_bytes(config_size),
            layout,
        }
    }

    /// Adds the regions of the storage manager and the buffer pool.
    fn add_components(
        &mut self,
        config: &ComputeConfig,
    ) -> pagestage::Result<[Placement<Region>; 2]> {
        let storage_size = pagestage::compute_memory_size(&config.to_node_config())?;
        let buffer_size =
            pagestage_buffer::compute_memory_size(&config.buffer, config.limits.max_processes)?;
        Ok([storage_size, buffer_size].map(|size| self.layout.add_region(size)))
    }
}

/// One process's mapping of a node's memory.
pub(crate) struct NodeMemory {
    pub(crate) config: ComputeConfig,
    pub(crate) storage_region: Region,
    buffer_region: Region,
}

impl NodeMemory {
    /// Creates and formats the memory of a new node.
    pub(crate) fn create(config: ComputeConfig) -> Result<(Self, File), ComputeError> {
        // CBOR, because a size is rounded when it is serialized to a text format.
        let mut encoded_config = Vec::new();
        ciborium::into_writer(&config, &mut encoded_config).map_err(wrap_encoding_error)?;
        let mut prefix = Prefix::new(encoded_config.len());
        let components = prefix.add_components(&config)?;
        let (region, memfd) =
            Region::create_memfd("pagestage-compute", prefix.layout.size()).map_err(
                ComputeError::wrap_io("create shared memory for", &config.node_directory),
            )?;

        let [storage_region, buffer_region] = components.map(|placement| region.view(placement));
        pagestage::initialize_memory(&storage_region, &config.to_node_config())?;
        pagestage_buffer::initialize_memory(
            &buffer_region,
            &config.buffer,
            config.limits.max_processes,
        )?;
        region.view(prefix.config).write_at(0, &encoded_config);
        let header = region.view(prefix.header);
        header
            .config_size
            .store(encoded_config.len() as u32, Ordering::Relaxed);
        header.format.publish(FORMAT, prefix.layout.size());
        Ok((
            Self {
                config,
                storage_region,
                buffer_region,
            },
            memfd,
        ))
    }

    /// Maps the memory of the node that runs in `node_directory`.
    pub(crate) fn open(node_directory: &Path) -> Result<Self, ComputeError> {
        let memfd = crate::directory::open_memfd(node_directory)?;
        let region = memfd
            .metadata()
            .and_then(|metadata| Region::map_file(&memfd, metadata.len() as usize))
            .map_err(ComputeError::wrap_io(
                "map the shared memory of",
                node_directory,
            ))?;
        if region.size() < size_of::<Header>() {
            return Err(ComputeError::MemoryFormat(FormatError::Uninitialized));
        }
        let header = region.view(Prefix::new(0).header);
        header
            .format
            .verify(FORMAT, region.size())
            .map_err(ComputeError::MemoryFormat)?;

        let mut encoded_config = vec![0; header.config_size.load(Ordering::Relaxed) as usize];
        let mut prefix = Prefix::new(encoded_config.len());
        region.view(prefix.config).read_at(0, &mut encoded_config);
        let config = ciborium::from_reader(&encoded_config[..]).map_err(wrap_encoding_error)?;
        let components = prefix.add_components(&config)?;
        // Another version of a component may compute another size from the same configuration.
        header
            .format
            .verify(FORMAT, prefix.layout.size())
            .map_err(ComputeError::MemoryFormat)?;
        let [storage_region, buffer_region] = components.map(|placement| region.view(placement));
        Ok(Self {
            config,
            storage_region,
            buffer_region,
        })
    }

    /// Takes a process slot in the storage manager and in the buffer pool.
    pub(crate) fn attach_pool(&self) -> pagestage::Result<BufferPool> {
        let storage = StorageManager::attach(&self.storage_region, &self.config.to_node_config())?;
        BufferPool::attach(
            &self.buffer_region,
            &self.config.buffer,
            self.config.limits.max_processes,
            storage,
        )
    }
}

fn wrap_encoding_error(error: impl Display) -> ComputeError {
    ComputeError::ConfigEncoding {
        detail: error.to_string(),
    }
}
