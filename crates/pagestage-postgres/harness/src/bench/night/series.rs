//! Several nights in a row on one machine, with bystanders and with kills of a store node.

use std::ops::Range;
use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::{Result, ensure};
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::unistd::Pid;
use pagestage_cluster::{ClusterOptions, LocalCluster, Node};

use super::plot::{ServerActivity, write_plot};
use super::usage::{LEVEL_NAMES, Usage, measure_usage};
use super::{LoadOptions, ServerOptions, Traffic, load_server, measure_server, sleep_until};
use crate::bench::phases::{Timeline, get_duration};
use crate::bench::rebuild::SCRIPTS;
use crate::bench::report::{get_percentile, print_header, sort_values};
use crate::bench::{DatasetOptions, run_on_all};
use crate::dataset::IndexKind;
use crate::run_directory::get_program;
use crate::{RunDirectory, TrafficReport};

/// It is always the same node, so that the others show what a process accumulates.
pub(super) const KILLED_NODE: Node = Node::Store(1);
const KILL_DELAY: Duration = Duration::from_secs(1);
/// The store deletes the old indexes within the pause after a night.
const STORE_SETTINGS: &str = "database.retention = '3s'";
/// A level has returned if the second half of the nights exceeds the first by at most this factor.
const MAX_LEVEL_RATIO: f64 = 1.1;

#[derive(clap::Args)]
pub struct SeriesOptions {
    #[arg(long, default_value_t = 40)]
    servers: u32,
    /// So many of the servers only answer queries.
    #[arg(long, default_value_t = 8, value_parser = clap::value_parser!(u32).range(1..))]
    bystanders: u32,
    #[arg(long, default_value_t = 6, value_parser = clap::value_parser!(u16).range(3..))]
    store_nodes: u16,
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(2..))]
    nights: u32,
    /// The nights, from 1, in which a store node is killed after 1 s. It restarts after the rebuilds.
    #[arg(long, value_delimiter = ',')]
    kill_nights: Vec<u32>,
    /// Give the store two fifths of the cores, the bystanders one fifth, and the other servers the rest.
    #[arg(long)]
    separate_cores: bool,
    #[arg(long, default_value = "gist-sorted")]
    index: IndexKind,
    #[command(flatten)]
    dataset: DatasetOptions,
    /// A line for postgresql.conf. Can be repeated.
    #[arg(long)]
    setting: Vec<String>,
    /// Transactions per second on each server.
    #[arg(long, default_value_t = 200, value_parser = clap::value_parser!(u32).range(1..))]
    rate: u32,
    /// The length of each of the two intervals without rebuilds before a night.
    #[arg(long, default_value_t = 5)]
    control_seconds: u64,
    /// The pause before the first night and after each, at whose end the levels are measured.
    #[arg(long, default_value_t = 10)]
    pause_seconds: u64,
    /// Write an SVG of each server's p99 and progress. For root, the user nobody writes it.
    #[arg(long, value_parser = |text: &str| std::path::absolute(text))]
    plot: Option<PathBuf>,
}

struct Night {
    /// The ratio of the first to the second shows the noise.
    controls: [Range<SystemTime>; 2],
    rebuilds: Range<SystemTime>,
    /// One for each server that is no bystander.
    timelines: Vec<Timeline>,
    /// Before the controls, before and after the rebuilds, and after the pause.
    usages: [Usage; 4],
}

/// Runs `step` in a thread whose new processes use only those `fifths` of the cores.
fn run_on_cores<T: Send>(
    options: &SeriesOptions,
    fifths: Range<usize>,
    step: impl Fn() -> Result<T> + Sync,
) -> Result<T> {
    let results = run_on_all([()], |()| {
        if options.separate_cores {
            let (own_thread, mut selected) = (Pid::from_raw(0), CpuSet::new());
            let allowed = sched_getaffinity(own_thread)?;
            let cores = Vec::from_iter(
                (0..CpuSet::count()).filter(|core| allowed.is_set(*core) == Ok(true)),
            );
            ensure!(
                cores.len() >= 5,
                "--separate-cores needs 5 cores, but has {}",
                cores.len()
            );
            let [start, end] = [fifths.start, fifths.end].map(|fifth| cores.len() * fifth / 5);
            (cores[start..end].iter()).try_for_each(|core| selected.set(*core))?;
            sched_setaffinity(own_thread, &selected)?;
        }
        step()
    });
    Ok(results?.remove(0))
}

pub(super) fn run_series(options: &SeriesOptions) -> Result<()> {
    let SeriesOptions {
        servers: server_count,
        bystanders: bystander_count,
        ..
    } = *options;
    ensure!(
        bystander_count < server_count,
        "--bystanders {bystander_count} is not below --servers {server_count}"
    );
    let directory = RunDirectory::create()?;
    let cluster = LocalCluster::create(
        directory.get_path().join("cluster"),
        ClusterOptions {
            store_node_count: options.store_nodes.into(),
            compute_node_count: 0,
            store_overrides: STORE_SETTINGS.parse()?,
            ..ClusterOptions::new(get_program("pagestage"))
        },
    )?;
    let start_store = || run_on_cores(options, 0..2, || Ok(cluster.up()?));
    start_store()?;
    let load = LoadOptions {
        servers: ServerOptions {
            directory: directory.get_path().into(),
            databases: (0..server_count).collect(),
            stock: false,
        },
        cluster: Some(cluster.get_directory().into()),
        indexes: vec![options.index],
        dataset: options.dataset.clone(),
        setting: options.setting.clone(),
    };
    let databases = &load.servers.databases;
    eprintln!("Loading the tables");
    run_on_all(databases, |&database| load_server(&load, database))?;
    let get_fifths = |database| {
        if database < bystander_count {
            2..3
        } else {
            3..5
        }
    };
    let servers = run_on_all(databases, |&database| {
        run_on_cores(options, get_fifths(database), || {
            load.servers.start_server(database)
        })
    })?;
    let mut loads = run_on_all(servers.iter().zip(databases), |(server, &database)| {
        run_on_cores(options, get_fifths(database), || {
            Traffic::start(&server.0, options.index, options.rate)
        })
    })?;

    let sleep = |seconds| {
        let start_time = SystemTime::now();
        std::thread::sleep(Duration::from_secs(seconds));
        start_time..SystemTime::now()
    };
    let run_night = |number: u32| -> Result<Night> {
        eprintln!("Night {number}");
        let first_usage = measure_usage(&cluster, &servers)?;
        let controls = [(); 2].map(|()| sleep(options.control_seconds));
        let (second_usage, start_time) = (measure_usage(&cluster, &servers)?, SystemTime::now());
        let records = std::thread::scope(|scope| {
            let rebuilding = servers.iter().zip(databases).skip(bystander_count as usize);
            let rebuilds = scope.spawn(|| {
                run_on_all(rebuilding, |(server, &database)| {
                    measure_server(&server.0, database, options.index, start_time)
                })
            });
            if options.kill_nights.contains(&number) {
                sleep_until(start_time + KILL_DELAY);
                cluster.kill_node(KILLED_NODE)?;
            }
            rebuilds.join().expect("a rebuild does not panic")
        })?;
        let (rebuilds, third_usage) = (
            start_time..SystemTime::now(),
            measure_usage(&cluster, &servers)?,
        );
        start_store()?;
        sleep(options.pause_seconds);
        Ok(Night {
            controls,
            rebuilds,
            timelines: records.into_iter().map(|record| record.timeline).collect(),
            usages: [
                first_usage,
                second_usage,
                third_usage,
                measure_usage(&cluster, &servers)?,
            ],
        })
    };
    sleep(options.pause_seconds);
    let nights = (1..=options.nights)
        .map(run_night)
        .collect::<Result<Vec<_>>>()?;
    let reports = run_on_all(&mut loads, Traffic::stop)?;

    print_latencies(options, &nights, &reports[..bystander_count as usize]);
    print_usages(options, &nights);
    if let Some(path) = &options.plot {
        let describe_server = |(index, traffic): (usize, _)| {
            let index = index.checked_sub(bystander_count as usize);
            let timelines = nights
                .iter()
                .filter_map(|night| Some(&night.timelines[index?]));
            let spans = timelines.flat_map(|timeline| &timeline.0).collect();
            ServerActivity { traffic, spans }
        };
        let interval = nights[0].controls[0].start..nights[nights.len() - 1].usages[3].time;
        write_plot(
            path,
            &Vec::from_iter(reports.iter().enumerate().map(describe_server)),
            &interval,
        )?;
    }
    run_on_all(loads.iter().zip(&reports), |(load, report)| {
        load.check_results(report)
    })?;
    println!("\nAll {server_count} servers have their acknowledged updates and a complete index.");
    Ok(())
}

fn print_latencies(options: &SeriesOptions, nights: &[Night], bystanders: &[TrafficReport]) {
    let mut pooled = TrafficReport::default();
    bystanders.iter().for_each(|report| pooled.extend(report));
    let scripts = Vec::from_iter((0..SCRIPTS.len()).map(|script| pooled.select_script(script)));
    let columns = SCRIPTS.map(|(name, _)| format!("Bystanders' {name} p99 before; during, ms"));
    print_header(&[
        "Night",
        "Rebuilds, s",
        &columns[0],
        &columns[1],
        "Slowest, ms",
    ]);
    for (number, night) in (1..).zip(nights) {
        let note = if options.kill_nights.contains(&number) {
            ", kill"
        } else {
            ""
        };
        print!(
            "| {number}{note} | {:.1} |",
            get_duration(&night.rebuilds).as_secs_f64()
        );
        for traffic in &scripts {
            let [before, during] = [&night.controls[1], &night.rebuilds]
                .map(|interval| traffic.compute_p99_ms(interval));
            print!(" {before:.1}; {during:.1} |");
        }
        let until_pause_end = night.rebuilds.start..night.usages[3].time;
        println!(
            " {:.0} |",
            pooled.compute_percentile_ms(100, &until_pause_end)
        );
    }
    print_header(&[
        "Median ratio of the bystanders' p99 (range)",
        "During the rebuilds",
        "In the pause",
        "In another control interval",
    ]);
    for (traffic, (name, _)) in scripts.iter().zip(SCRIPTS) {
        let format_ratios = |get_interval: fn(&Night) -> Range<SystemTime>| {
            let ratios = sort_values(nights.iter().map(|night| {
                traffic.compute_p99_ms(&get_interval(night))
                    / traffic.compute_p99_ms(&night.controls[1])
            }));
            let [median, max] = [50, 100].map(|percentile| get_percentile(&ratios, percentile));
            format!("{median:.2} ({:.2} to {max:.2})", ratios[0])
        };
        println!(
            "| {name} | {} | {} | {} |",
            format_ratios(|night| night.rebuilds.clone()),
            format_ratios(|night| night.rebuilds.end..night.usages[3].time),
            format_ratios(|night| night.controls[0].clone()),
        );
    }
}

fn print_usages(options: &SeriesOptions, nights: &[Night]) {
    print_header(&[
        "Level",
        "Before the first night",
        "After each night",
        "Second half over the first",
        "Returned",
    ]);
    for (index, name) in LEVEL_NAMES.iter().enumerate() {
        let values = Vec::from_iter(nights.iter().map(|night| night.usages[3].levels[index]));
        let (first_half, second_half) = values.split_at(values.len() / 2);
        let find_max = |values: &[f64]| values.iter().copied().fold(0.0, f64::max);
        let ratio = find_max(second_half) / find_max(first_half);
        println!(
            "| {name} | {:.0} | {} | {ratio:.2} | {} |",
            nights[0].usages[0].levels[index],
            Vec::from_iter(values.iter().map(|value| format!("{value:.0}"))).join(", "),
            if ratio <= MAX_LEVEL_RATIO {
                "yes"
            } else {
                "no"
            }
        );
    }

    print_header(&[
        "Processes",
        "Cores without rebuilds",
        "Additional CPU seconds of a night without a kill, median",
    ]);
    let nights = (1..)
        .zip(nights)
        .filter(|(number, _)| !options.kill_nights.contains(number));
    let usages = Vec::from_iter(nights.map(|(_, night)| &night.usages));
    for (index, name) in ["store", "servers"]
        .iter()
        .enumerate()
        .filter(|_| !usages.is_empty())
    {
        let subtract = |start: &Usage, end: &Usage| {
            (
                end.cpu_seconds[index] - start.cpu_seconds[index],
                get_duration(&(start.time..end.time)).as_secs_f64(),
            )
        };
        let compute_cores = |[first, second, ..]: &[Usage; 4]| {
            let (cpu_seconds, seconds) = subtract(first, second);
            cpu_seconds / seconds
        };
        let compute_addition = |usages: &[Usage; 4]| {
            let (cpu_seconds, seconds) = subtract(&usages[1], &usages[2]);
            cpu_seconds - compute_cores(usages) * seconds
        };
        let find_median = |compute: &dyn Fn(&[Usage; 4]) -> f64| {
            get_percentile(
                &sort_values(usages.iter().map(|usages| compute(usages))),
                50,
            )
        };
        println!(
            "| {name} | {:.1} | {:.1} |",
            find_median(&compute_cores),
            find_median(&compute_addition)
        );
    }
}
