//! Tests of the command line, against real node processes.

mod backups;
mod builder_pool;
mod builds;
mod cluster;
mod configuration;
mod databases;
mod demo;
mod exports;
mod formats;
mod harness;
mod imports;
mod listings;
mod log_recovery;
mod membership;
mod monitoring;
mod processes;
mod relations;
mod roles;
mod setup;
mod tls;
mod zones;
