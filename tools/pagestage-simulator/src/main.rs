//! The command line of the simulator.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use clap::Parser;
use pagestage_simulator::{Bug, Limits, Options, run_schedules};
use serde::Deserialize;
use serde::de::value::{Error, StrDeserializer};

/// Runs seeded schedules of faults against the store's consensus, and fails if one violates a property.
#[derive(Parser)]
struct Arguments {
    /// The first seed.
    #[arg(long, default_value_t = 0)]
    seed: u64,
    /// The number of schedules.
    #[arg(long, default_value_t = 1)]
    count: u64,
    /// Start no schedule after this long.
    #[arg(long, value_parser = humantime::parse_duration)]
    duration: Option<Duration>,
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u16).range(1..))]
    threads: u16,
    /// Stop after this many violations.
    #[arg(long, default_value_t = 10)]
    max_violations: usize,
    /// The size of each cluster. By default, the seed selects it.
    #[arg(long, value_parser = clap::value_parser!(u32).range(3..=100))]
    nodes: Option<u32>,
    /// Whether each cluster starts with extra voters. By default, the seed selects it.
    #[arg(long)]
    extra_voters: Option<bool>,
    /// Let most faults hide an answer that its sender then forgets.
    #[arg(long)]
    hide_answers: bool,
    /// Enable a deliberate bug, such as SkipQuarantine.
    #[arg(long, value_parser = parse_bug)]
    bug: Option<Bug>,
    /// Print the faults and the changes of each replica. Twice, also print each message.
    #[arg(short, long, action = clap::ArgAction::Count)]
    verbose: u8,
}

fn parse_bug(name: &str) -> Result<Bug, Error> {
    Bug::deserialize(StrDeserializer::new(name))
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    let options = Options {
        node_count: arguments.nodes,
        has_extra_voters: arguments.extra_voters,
        hides_answers: arguments.hide_answers,
        bug: arguments.bug,
        verbosity: arguments.verbose,
    };
    let start_time = Instant::now();
    let limits = Limits {
        deadline: arguments.duration.map(|duration| start_time + duration),
        max_violation_count: arguments.max_violations,
    };
    let seeds = arguments.seed..arguments.seed.saturating_add(arguments.count);
    let summary = run_schedules(seeds, &options, limits, arguments.threads.into());
    for (seed, violation) in &summary.violations {
        println!("seed {seed}: {violation}");
    }
    println!(
        "{} schedules in {:.1?}, {} violations\n{:?}",
        summary.schedule_count,
        start_time.elapsed(),
        summary.violations.len(),
        summary.counts
    );
    ExitCode::from(u8::from(!summary.violations.is_empty()))
}
