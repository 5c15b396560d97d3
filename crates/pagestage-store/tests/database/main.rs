//! Tests of one database replica, without Raft or a network.

mod builds;
mod changes;
mod compression;
mod durability;
mod epochs;
mod file_reuse;
mod lookups;
mod model;
mod replica;
mod rewrites;
mod snapshots;
