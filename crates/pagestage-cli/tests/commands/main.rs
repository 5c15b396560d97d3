//! Tests of the command line, against real node processes.

mod builds;
mod cluster;
mod configuration;
mod demo;
mod formats;
mod harness;
mod listings;
mod log_recovery;
mod membership;
mod monitoring;
mod processes;
mod relations;
mod tls;
mod zones;
