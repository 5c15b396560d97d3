//! Seeded schedules of DDL, DML and recoveries, compared with a server without the extension.
//!
//! A schedule's seed fixes its steps, but not when background processes write. A failure is printed
//! as a script, which does not depend on the generator.

mod backup;
mod checks;
mod environment;
mod generator;
pub(crate) mod hnsw;
mod index_method;
mod instance;
mod runner;
mod script;
mod snapshot;
mod standby;
mod statements;

use std::path::PathBuf;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering};
use std::{fmt, fs, thread};

use anyhow::{Context, Result, bail, ensure};

use self::environment::{DataTemplates, Store};
use self::generator::Generator;
use self::runner::{Counters, Runner, add_counters};
use self::script::Step;

#[derive(clap::Args)]
pub struct ScheduleOptions {
    /// Number of schedules.
    #[arg(long)]
    pub schedules: u64,
    /// Seed of the first schedule. Each further one has the next number.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// Schedules that run at once.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u32).range(1..))]
    pub jobs: u32,
    /// Compare with an unpatched server. It shares no fault of a patch, but can fail in a recovery.
    #[arg(long)]
    pub unpatched_reference: bool,
    /// Also back the server up, kill the agent, and restore random times.
    #[arg(long)]
    pub backups: bool,
    /// Run the concurrent builds on a builder.
    #[arg(long)]
    pub builders: bool,
}

#[derive(clap::Args)]
pub struct ReplayOptions {
    /// Script that a failed schedule has printed.
    #[arg(long)]
    pub replay: PathBuf,
    /// Remove steps while the script fails with an error that contains this text.
    #[arg(long, value_name = "TEXT")]
    pub reduce: Option<String>,
}

/// Its text form is a script, with the error and the server log as comments.
struct Failure {
    steps: Vec<Step>,
    error: String,
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&script::format_script(&self.steps))?;
        (self.error.lines()).try_for_each(|line| writeln!(formatter, "# {line}"))
    }
}

/// Runs `schedule` on new servers. The outer error means that it could not begin.
fn run_on_new_servers(
    templates: &DataTemplates,
    store: &mut Store,
    schedule: impl FnOnce(&mut Runner) -> Result<()>,
) -> Result<Result<Counters, Failure>> {
    let mut runner = Runner::new(templates, store)?;
    Ok(
        match schedule(&mut runner).and_then(|()| runner.check_builder()) {
            Ok(()) => Ok(runner.counters),
            Err(error) => Err(Failure {
                error: format!("error: {error:#}\n{}", runner.read_log_tail()),
                steps: runner.steps,
            }),
        },
    )
}

/// Runs all schedules, also after a failure.
pub fn run_schedules(options: &ScheduleOptions) -> Result<()> {
    let templates = DataTemplates::create()?;
    let next_index = AtomicU64::new(0);
    let totals = Mutex::new((Counters::new(), Vec::new()));
    let run_job = || -> Result<()> {
        let mut store = Store::start()?;
        loop {
            let index = next_index.fetch_add(1, Ordering::Relaxed);
            if index >= options.schedules {
                return Ok(());
            }
            let seed = options.seed.wrapping_add(index);
            let result = run_on_new_servers(&templates, &mut store, |runner| {
                if options.unpatched_reference {
                    runner.run_step(Step::UseUnpatchedReference)?;
                }
                if options.builders {
                    runner.run_step(Step::Configure(runner::BUILDER_SETTING.into()))?;
                }
                Generator::new(runner, seed, options.backups).run_schedule()
            })?;
            let (counters, failed_seeds) = &mut *totals.lock().expect("no job panics");
            match result {
                Ok(schedule_counters) => {
                    eprintln!("seed {seed} agrees");
                    add_counters(counters, schedule_counters);
                }
                Err(failure) => {
                    println!("# seed {seed} fails\n{failure}");
                    failed_seeds.push(seed);
                }
            }
        }
    };
    thread::scope(|scope| {
        let jobs: Vec<_> = (0..options.jobs).map(|_| scope.spawn(run_job)).collect();
        (jobs.into_iter()).try_for_each(|job| job.join().expect("no job panics"))
    })?;
    let (counters, failed_seeds) = totals.into_inner()?;
    for (name, count) in counters {
        println!("# {count:>7} {name}");
    }
    ensure!(
        failed_seeds.is_empty(),
        "the schedules with seeds {failed_seeds:?} failed"
    );
    println!("# All {} schedules agree", options.schedules);
    Ok(())
}

/// Runs the steps of `script`, and fails with the first disagreement.
pub fn replay_script(script: &str) -> Result<()> {
    replay_and_reduce(script, None)
}

pub fn replay_file(options: &ReplayOptions) -> Result<()> {
    let script = fs::read_to_string(&options.replay)
        .with_context(|| format!("cannot read {}", options.replay.display()))?;
    replay_and_reduce(&script, options.reduce.as_deref())
}

fn replay_and_reduce(script: &str, error_text: Option<&str>) -> Result<()> {
    let steps = script::parse_script(script)?;
    let (templates, mut store) = (DataTemplates::create()?, Store::start()?);
    let mut find_failure = |steps: &[Step]| -> Result<Option<Failure>> {
        let result = run_on_new_servers(&templates, &mut store, |runner| {
            (steps.iter()).try_for_each(|step| runner.run_step(step.clone()).map(drop))
        })?;
        Ok(result.err())
    };
    let Some(mut failure) = find_failure(&steps)? else {
        println!("# All {} steps agree", steps.len());
        return Ok(());
    };
    if let Some(error_text) = error_text {
        // Tries to remove runs of steps, from half of the script down to single steps.
        let mut run_length = failure.steps.len();
        while run_length > 1 {
            run_length = run_length.div_ceil(2);
            let mut end = failure.steps.len() - 1;
            while end > 0 {
                let start = end.saturating_sub(run_length);
                let candidate = [&failure.steps[..start], &failure.steps[end..]].concat();
                failure = find_failure(&candidate)?
                    .filter(|reduced| reduced.error.contains(error_text))
                    .unwrap_or(failure);
                end = start.min(failure.steps.len() - 1);
            }
            eprintln!("{} steps remain", failure.steps.len());
        }
    }
    println!("{failure}");
    bail!("the script fails")
}
