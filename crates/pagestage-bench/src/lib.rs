//! The `pagestage bench` subcommands: a workload driver and a micro benchmark.
//!
//! A run has one coordinator (`run`) and many child processes (`process`). Each derives the same
//! `plan` from the `workload`. They share a `model` that holds the expected version of every page,
//! from which `content` recomputes the page, so every read is checked.

// `eprintln!` panics if the write fails.
#![warn(clippy::print_stderr)]

mod bound;
mod clock;
mod command;
pub mod content;
mod cores;
mod latency;
mod micro;
mod model;
mod parallel;
mod plan;
mod process;
mod random;
mod report;
mod resources;
mod roofline;
mod run;
pub mod workload;

pub use command::{BenchCommand, run_command};
