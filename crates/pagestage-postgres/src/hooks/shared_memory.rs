//! The postmaster's hooks that request and initialize the extension's shared memory.

use std::path::Path;
use std::ptr::NonNull;
use std::sync::OnceLock;

use pagestage::{NodeConfig, ReadOnlyConfig};
use pagestage_pgdata::state_file::STANDBY_SIGNAL_FILE;
use pagestage_shmem::{Layout, Placement, Region, Shared};
use pgrx::pg_sys::ffi::pg_guard_ffi_boundary;
use pgrx::prelude::*;

use crate::error::{OrRaise, Result};
use crate::hooks::lifecycle;
use crate::shared::build_table::{BuildSlot, BuildTable};
use crate::shared::node::{self, Header, Node};
use crate::shared::{insertion_logs, settings};
use crate::storage::tablespace;
use crate::wal::{self, consumers, intent};

/// What the postmaster computes once, and reuses when it recreates shared memory after a crash.
struct MemoryLayout {
    config: NodeConfig,
    header: Placement<Shared<Header>>,
    builds: Placement<Shared<[BuildSlot]>>,
    region: Placement<Region>,
    read_only: Option<(Placement<Region>, ReadOnlyConfig)>,
    size: usize,
}

static LAYOUT: OnceLock<MemoryLayout> = OnceLock::new();
static mut PREVIOUS_REQUEST_HOOK: pg_sys::shmem_request_hook_type = None;
static mut PREVIOUS_STARTUP_HOOK: pg_sys::shmem_startup_hook_type = None;

pub fn install_hooks() {
    // SAFETY: hooks are installed while the postmaster loads the library.
    unsafe {
        PREVIOUS_REQUEST_HOOK = pg_sys::shmem_request_hook;
        pg_sys::shmem_request_hook = Some(request_memory);
        PREVIOUS_STARTUP_HOOK = pg_sys::shmem_startup_hook;
        pg_sys::shmem_startup_hook = Some(initialize_memory);
    }
}

#[pg_guard]
unsafe extern "C-unwind" fn request_memory() {
    lifecycle::prepare_data_directory().or_raise();
    intent::create_empty_file();
    // SAFETY: `MaxBackends` is final, and requests are allowed, when the server runs this hook.
    unsafe {
        if let Some(previous_hook) = PREVIOUS_REQUEST_HOOK {
            pg_guard_ffi_boundary(|| previous_hook());
        }
        let process_count = pg_sys::MaxBackends as u32 + pg_sys::NUM_AUXILIARY_PROCS;
        let layout = LAYOUT.get_or_init(|| compute_layout(process_count).or_raise());
        pg_sys::RequestAddinShmemSpace(layout.size);
        insertion_logs::request_locks();
        for name in [consumers::LOCK_NAME, wal::required::LOCK_NAME] {
            pg_sys::RequestNamedLWLockTranche(name.as_ptr(), 1);
        }
    }
}

fn is_standby_requested() -> bool {
    Path::new(STANDBY_SIGNAL_FILE).exists()
}

fn compute_layout(process_count: u32) -> Result<MemoryLayout> {
    // The surplus covers processes that have released their `PGPROC` but have not yet detached.
    let config = settings::load_node_config(process_count + 32)?;
    let mut layout = Layout::new();
    let mut read_only = None;
    if is_standby_requested() {
        let read_only_config = settings::load_read_only_config()?;
        let size = read_only_config.compute_memory_size(&config)?;
        read_only = Some((layout.add_region(size), read_only_config));
    }
    Ok(MemoryLayout {
        header: layout.add(),
        builds: layout.add_slice(config.limits.max_builds as usize),
        region: layout.add_region(pagestage::compute_memory_size(&config)?),
        read_only,
        size: layout.size(),
        config,
    })
}

#[pg_guard]
unsafe extern "C-unwind" fn initialize_memory() {
    let layout = LAYOUT
        .get()
        .expect("the request hook runs before the startup hook");
    // SAFETY: the allocation is cache-aligned, zero-filled because the segment is new, and private
    // to this extension. The postmaster unmaps it only before it runs this hook again.
    let memory = unsafe {
        if let Some(previous_hook) = PREVIOUS_STARTUP_HOOK {
            pg_guard_ffi_boundary(|| previous_hook());
        }
        let base = pg_sys::ShmemInitStruct(c"pagestage".as_ptr(), layout.size, &mut false);
        Region::from_raw_parts(
            NonNull::new(base.cast()).expect("ShmemInitStruct does not return null"),
            layout.size,
        )
    };
    let node = Node {
        header: memory.view(layout.header),
        builds: BuildTable::new(memory.view(layout.builds)),
        region: memory.view(layout.region),
        config: &layout.config,
        // After a promotion, a reset starts a primary.
        read_only: (layout.read_only.as_ref())
            .filter(|_| is_standby_requested())
            .map(|(region, config)| (memory.view(*region), config)),
    };
    pagestage::initialize_memory(&node.region, node.config).or_raise();
    node.set_tablespace(tablespace::read_oid().or_raise());
    tablespace::restore_link(node.get_tablespace()).or_raise();
    lifecycle::check_data_checksums().or_raise();
    node::set_node(node);
}
