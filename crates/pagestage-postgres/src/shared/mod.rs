//! The shared memory, and what each process needs to use it.

pub mod build_table;
pub mod control_file;
pub mod insertion_logs;
pub mod interrupt;
pub mod local_file;
pub mod locks;
pub mod maintenance;
pub mod memory_reserve;
pub mod mount_table;
pub mod node;
pub mod page_checksum;
pub mod participant;
pub mod read_only;
pub mod relation;
pub mod settings;
pub mod state;
pub mod store_client;
pub mod wal_progress;
