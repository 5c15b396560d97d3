//! Tests of one database replica, without Raft or a network.

mod builds;
mod durability;
mod epochs;
mod model;
mod replica;
