//! The shared memory, and what each process needs to use it.

pub mod build_table;
pub mod interrupt;
pub mod local_file;
pub mod memory_reserve;
pub mod node;
pub mod participant;
pub mod relation;
pub mod settings;
