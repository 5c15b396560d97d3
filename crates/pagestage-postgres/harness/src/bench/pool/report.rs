//! Markdown tables of one run on a pool.

use std::collections::BTreeSet;

use anyhow::Result;

use super::run::{RunRecord, SCRIPTS};
use crate::bench::machine::{LEVEL_NAMES, MachineRecord, RATE_NAMES};
use crate::bench::phases::get_duration;
use crate::bench::report::{get_percentile, print_header, sort_values};

/// `machines` has the name and the record of each further machine.
pub(super) fn print_report(run: &RunRecord, machines: &[(String, MachineRecord)]) -> Result<()> {
    let seconds = get_duration(&run.during.time).as_secs_f64();
    let (row_count, indexes) = (f64::from(run.table.row_count), &run.job.servers[0].indexes);
    let rebuilt_count = indexes
        .iter()
        .filter(|index| index.outcome == "rebuilt")
        .count();
    let rebuilt_row_count = row_count * rebuilt_count as f64 / indexes.len() as f64;
    let builders = Vec::from_iter(
        run.builds
            .values()
            .filter_map(|build| build.builder.as_ref()),
    );
    println!(
        "The job rebuilt {rebuilt_count} of {} indexes ({}) in {seconds:.1} s: {:.0} rows/s, {:.0} ns per row.",
        indexes.len(),
        run.job.outcome,
        rebuilt_row_count / seconds,
        seconds / rebuilt_row_count * 1e9
    );
    println!(
        "The table has {row_count} rows in {:.2} GB, and the indexes have {:.2} GB.",
        run.table_bytes as f64 / 1e9,
        run.index_bytes as f64 / 1e9
    );
    println!(
        "The pool had {} slots, and {} builders were seen building {} indexes. Failed jobs of builders: {}. Repeated statements: {}.",
        run.slot_count,
        BTreeSet::from_iter(&builders).len(),
        builders.len(),
        run.failed_job_count,
        indexes
            .iter()
            .map(|index| index.attempt_count.saturating_sub(1))
            .sum::<u32>()
    );
    let [first, last] = run.replay_bytes.map(|bytes| bytes as f64 / 1e6);
    println!(
        "A builder had to replay {first:.0} MB of WAL at the start, and {last:.0} MB at the end."
    );
    print_phases(run);
    print_latencies(run);
    print_cpu_times(run);

    print_header(
        &[
            &["Machine, during the job", "cores"],
            &RATE_NAMES[..],
            &LEVEL_NAMES[..],
        ]
        .concat(),
    );
    let others = machines
        .iter()
        .map(|(name, machine)| (name.as_str(), machine));
    for (name, machine) in [("primary", &run.machine)].into_iter().chain(others) {
        print!("| {name} | {} |", machine.core_count);
        for rate in machine.compute_rates(&run.during.time)? {
            print!(" {rate:.2} |");
        }
        for [min, max] in machine.find_level_ranges(&run.during.time) {
            print!(" {min:.0} to {max:.0} |");
        }
        println!();
    }
    Ok(())
}

fn print_phases(run: &RunRecord) {
    print_header(&[
        "Phase",
        "Builds",
        "Median, s",
        "Longest, s",
        "Share of the builds' time",
    ]);
    let spans = || run.builds.values().flat_map(|build| &build.phases);
    let total_seconds: f64 = spans().map(|(_, seconds)| seconds).sum();
    // A short phase is missing from the samples of some builds, so it follows its predecessor.
    let mut phases = Vec::new();
    for build in run.builds.values() {
        let mut next_index = 0;
        for (phase, _) in &build.phases {
            if !phases.contains(&phase) {
                phases.insert(next_index, phase);
            }
            next_index = 1 + phases.iter().take_while(|other| **other != phase).count();
        }
    }
    for phase in phases {
        let values = sort_values(spans().filter(|span| span.0 == *phase).map(|span| span.1));
        let [median, max] = [50, 100].map(|percentile| get_percentile(&values, percentile));
        let percent = 100.0 * values.iter().sum::<f64>() / total_seconds;
        println!(
            "| {phase} | {} | {median:.2} | {max:.2} | {percent:.1}% |",
            values.len()
        );
    }
}

fn print_latencies(run: &RunRecord) {
    print_header(&[
        "Requests",
        "Median before, ms",
        "During",
        "p99 before",
        "During",
        "Ratio",
        "Slowest before",
        "During",
    ]);
    for (script, (name, _)) in SCRIPTS.iter().enumerate() {
        let traffic = run.traffic.select_script(script);
        let [median, p99, max] = [50, 99, 100].map(|percentile| {
            [&run.before, &run.during]
                .map(|interval| traffic.compute_percentile_ms(percentile, &interval.time))
        });
        println!(
            "| {name} | {:.2} | {:.2} | {:.1} | {:.1} | {:.2} | {:.0} | {:.0} |",
            median[0],
            median[1],
            p99[0],
            p99[1],
            p99[1] / p99[0],
            max[0],
            max[1]
        );
    }
}

fn print_cpu_times(run: &RunRecord) {
    print_header(&[
        "Processes of the primary",
        "Cores before",
        "During",
        "Additional CPU seconds",
    ]);
    let seconds = get_duration(&run.during.time).as_secs_f64();
    for (index, name) in ["sessions of the traffic", "all others"]
        .into_iter()
        .enumerate()
    {
        let [before, during] = [&run.before, &run.during].map(|interval| {
            interval.cpu_seconds[index] / get_duration(&interval.time).as_secs_f64()
        });
        println!(
            "| {name} | {before:.2} | {during:.2} | {:.1} |",
            (during - before) * seconds
        );
    }
}
