//! Markdown tables of where a night's time went.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::path::Path;
use std::time::SystemTime;

use anyhow::{Context, Result};

use super::plot::{ServerActivity, write_plot};
use super::{CONTROL_INTERVAL, Record, ServerRecord};
use crate::TrafficReport;
use crate::bench::machine::RATE_NAMES;
use crate::bench::phases::{Phase, get_duration};
use crate::bench::rebuild::SCRIPTS;
use crate::bench::report::{get_percentile, print_header, sort_values};

/// The servers that finish after this percentile are the tail.
const TAIL_PERCENTILE: usize = 90;
/// A smaller share of the time is not listed.
const MIN_WAIT_PERCENT: f64 = 0.5;

pub(super) fn print_report(records: &[Record], plot_path: Option<&Path>) -> Result<()> {
    let mut servers: Vec<_> = records.iter().flat_map(|record| &record.servers).collect();
    servers.sort_by_key(|server| server.build.interval.end);
    let start_time = (servers
        .iter()
        .map(|server| server.build.interval.start)
        .min())
    .context("no record has a server")?;
    let night = start_time..get_percentile(&servers, 100).build.interval.end;
    let body = start_time..get_percentile(&servers, TAIL_PERCENTILE).build.interval.end;
    let sum = |get_value: fn(&ServerRecord) -> i64| {
        servers.iter().map(|server| get_value(server)).sum::<i64>() as f64
    };
    println!(
        "{} servers rebuilt {:.1} GB of indexes on {:.0} million rows and {:.1} GB of tables in {:.1} s.",
        servers.len(),
        sum(|server| server.build.index_bytes) / 1e9,
        sum(|server| server.row_count.into()) / 1e6,
        sum(|server| server.table_bytes) / 1e9,
        get_seconds(&night)
    );
    print_phases(&servers, start_time);
    print_waits(&servers, &body);
    print_machines(records, &body)?;
    print_latencies(&servers, &night);
    print_tail(&servers);
    let activities = Vec::from_iter(servers.iter().map(|server| ServerActivity {
        traffic: &server.traffic,
        spans: server.timeline.0.iter().collect(),
    }));
    let interval = night.start - CONTROL_INTERVAL..night.end;
    plot_path.map_or(Ok(()), |path| write_plot(path, &activities, &interval))
}

fn get_seconds(interval: &Range<SystemTime>) -> f64 {
    get_duration(interval).as_secs_f64()
}

fn list_phases(servers: &[&ServerRecord]) -> BTreeSet<Phase> {
    let spans = servers.iter().flat_map(|server| &server.timeline.0);
    spans.map(|span| span.phase).collect()
}

fn print_phases(servers: &[&ServerRecord], start_time: SystemTime) {
    print_header(&[
        "Phase",
        "Median duration, s",
        "Half had finished, s",
        "90%",
        "The last",
    ]);
    let print_row = |name: &str, durations: Vec<f64>, end_times: Vec<f64>| {
        let [half, most, all] = [50, TAIL_PERCENTILE, 100].map(|p| get_percentile(&end_times, p));
        let duration = get_percentile(&durations, 50);
        println!("| {name} | {duration:.1} | {half:.1} | {most:.1} | {all:.1} |");
    };
    for phase in list_phases(servers) {
        let timelines = || servers.iter().map(|server| &server.timeline);
        let durations = timelines().filter_map(|timeline| timeline.sum_phases().remove(&phase));
        let intervals = timelines().filter_map(|timeline| timeline.find_interval(phase));
        print_row(
            &phase.to_string(),
            sort_values(durations.map(|duration| duration.as_secs_f64())),
            sort_values(intervals.map(|interval| get_seconds(&(start_time..interval.end)))),
        );
    }
    let builds = || servers.iter().map(|server| &server.build);
    print_row(
        "whole rebuild",
        sort_values(builds().map(|build| build.seconds)),
        sort_values(builds().map(|build| get_seconds(&(start_time..build.interval.end)))),
    );
}

/// Prints the states of the rebuilding processes within `interval`, as shares of all servers' time.
fn print_waits(servers: &[&ServerRecord], interval: &Range<SystemTime>) {
    print_header(&[
        "Phase",
        "State of the rebuilding process",
        "Share of the time up to the 90%",
    ]);
    let total_seconds = get_seconds(interval) * servers.len() as f64;
    let mut percentages = BTreeMap::<_, f64>::new();
    for span in servers.iter().flat_map(|server| &server.timeline.0) {
        let seconds = get_seconds(&(span.interval.start..span.interval.end.min(interval.end)));
        let state = span.wait_event.as_deref().unwrap_or("running or runnable");
        *percentages.entry((span.phase, state)).or_default() += 100.0 * seconds / total_seconds;
    }
    for ((phase, state), percent) in &percentages {
        if *percent >= MIN_WAIT_PERCENT {
            println!("| {phase} | {state} | {percent:.1}% |");
        }
    }
    let finished_percent = 100.0 - percentages.values().sum::<f64>();
    println!("| | finished | {finished_percent:.1}% |");
}

fn print_machines(records: &[Record], interval: &Range<SystemTime>) -> Result<()> {
    print_header(&[&["Machines, mean (maximum) up to the 90%"], &RATE_NAMES[..]].concat());
    for (name, is_store) in [("with servers", false), ("with only store nodes", true)] {
        let machines: Vec<_> = (records.iter())
            .filter(|record| record.servers.is_empty() == is_store)
            .map(|record| &record.machine)
            .collect();
        let Some(first) = machines.first() else {
            continue;
        };
        let rates = machines
            .iter()
            .map(|machine| machine.compute_rates(interval));
        let rates = rates.collect::<Result<Vec<_>>>()?;
        print!("| {} {name}, {} cores |", machines.len(), first.core_count);
        for index in 0..RATE_NAMES.len() {
            let values = sort_values(rates.iter().map(|rates| rates[index]));
            let mean = values.iter().sum::<f64>() / values.len() as f64;
            print!(" {mean:.2} ({:.2}) |", get_percentile(&values, 100));
        }
        println!();
    }
    Ok(())
}

fn print_latencies(servers: &[&ServerRecord], night: &Range<SystemTime>) {
    print_header(&[
        "Requests",
        "Median, ms",
        "p99",
        "Slowest",
        "p99 of the worst server",
    ]);
    let control = night.start - CONTROL_INTERVAL..night.start;
    for (script, (name, _)) in SCRIPTS.iter().enumerate() {
        let reports: Vec<_> = (servers.iter())
            .map(|server| server.traffic.select_script(script))
            .collect();
        let mut pooled = TrafficReport::default();
        reports.iter().for_each(|report| pooled.extend(report));
        for (label, interval) in [("before", &control), ("during", night)] {
            let [median, p99, max] =
                [50, 99, 100].map(|p| pooled.compute_percentile_ms(p, interval));
            let worst =
                (reports.iter().map(|report| report.compute_p99_ms(interval))).fold(0.0, f64::max);
            println!("| {name}, {label} | {median:.2} | {p99:.1} | {max:.0} | {worst:.1} |");
        }
    }
}

/// Compares the servers of the tail with the first and the median one. `servers` is in the order of
/// their end times.
fn print_tail(servers: &[&ServerRecord]) {
    let phases = list_phases(servers);
    let names: Vec<String> = phases.iter().map(Phase::to_string).collect();
    let mut columns = vec![
        "Rank",
        "Database",
        "Rebuild, s",
        "On a CPU",
        "In the run queue",
    ];
    columns.extend(names.iter().map(String::as_str));
    print_header(&columns);
    let tail_start = (servers.len() * TAIL_PERCENTILE).div_ceil(100);
    let ranks = [1, servers.len().div_ceil(2), servers.len()].into_iter();
    for rank in ranks
        .chain(tail_start + 1..servers.len())
        .collect::<BTreeSet<_>>()
    {
        let server = servers[rank - 1];
        print!(
            "| {rank} | {} | {:.1} | {:.1} | {:.1} |",
            server.database, server.build.seconds, server.cpu_seconds, server.run_queue_seconds
        );
        let durations = server.timeline.sum_phases();
        for phase in &phases {
            print!(
                " {:.1} |",
                durations
                    .get(phase)
                    .copied()
                    .unwrap_or_default()
                    .as_secs_f64()
            );
        }
        println!();
    }
}
