//! `bench micro`: staged page operations against bare system calls in the same pattern.
//!
//! All processes are workers of one build and access its blocks uniformly at random. The bare
//! variant uses files of the same segment size, written the same way, on the same file system.

mod sequential;

use std::collections::BTreeMap;
use std::fmt::{self, Display, Formatter};
use std::fs::File;
use std::hint::black_box;
use std::io::Write;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use pagestage::{BuildOptions, RelationKind, StorageManager};
use pagestage_proto::{BlockNumber, Fork, RelationId, RelationNumber};
use serde::Serialize;

use crate::clock::Timestamp;
use crate::plan::count_pages;
use crate::process::micro_worker::{
    Operation, PAGE, Round, RoundResult, WorkerTask, get_bare_path,
};
use crate::process::{ChildProcess, Task};
use crate::report::create_table;
use crate::resources::read_process_usage;
use crate::run::{Target, TargetArguments, raise_descriptor_limit};
use crate::workload::{Override, Workload};

/// Time for every worker to receive a round before it starts.
const START_DELAY: Duration = Duration::from_millis(50);

/// Arguments of `bench micro`.
#[derive(Debug, clap::Args)]
pub struct MicroArguments {
    /// Processes that access the build concurrently
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u32).range(1..=1024))]
    processes: u32,
    /// Other relations, which are looked up continuously to churn the persistence cache
    #[arg(long, default_value_t = 50_000, value_parser = clap::value_parser!(u32).range(..=1_000_000))]
    relations: u32,
    /// Size of the build
    #[arg(long, default_value = "1GiB")]
    size: ByteSize,
    /// Pages per call of the writes that fill the build
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u32).range(1..=1024))]
    fill_pages: u32,
    /// Also measure extends, appends and deletion in one process
    #[arg(long)]
    sequential: bool,
    /// Override a key of the compute node, such as staging.segment_size=64MiB
    #[arg(long = "set", value_name = "KEY=VALUE")]
    overrides: Vec<Override>,
    /// Length of one measurement
    #[arg(long, default_value = "1s", value_parser = pagestage_proto::duration::parse_duration)]
    duration: Duration,
    /// Measurements of each operation, alternating between staged and bare
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u32).range(1..))]
    repetitions: u32,
    /// Parent directory of the temporary cluster [default: $TMPDIR]
    #[arg(long = "dir", value_name = "DIRECTORY")]
    parent_directory: Option<PathBuf>,
}

/// One operation in one repetition, over all processes.
#[derive(Debug, Clone, Copy, Serialize)]
pub struct Measurement {
    operations_per_second: f64,
    cpu_ns_per_operation: f64,
}

/// A staged operation and its system call, measured back to back.
#[derive(Debug, Serialize)]
pub struct MeasurementPair {
    staged: Measurement,
    bare: Measurement,
    /// Elapsed time per staged operation over that per bare one.
    time_ratio: f64,
}

impl MeasurementPair {
    fn new(staged: Measurement, bare: Measurement) -> Self {
        Self {
            staged,
            bare,
            time_ratio: bare.operations_per_second / staged.operations_per_second,
        }
    }
}

/// The output of `bench micro`, with one element per repetition.
#[derive(Debug, Default, Serialize)]
pub struct MicroReport {
    write: Vec<MeasurementPair>,
    read: Vec<MeasurementPair>,
    cache_hit: Vec<Measurement>,
    /// Operations of one process, counted in pages.
    sequential: BTreeMap<&'static str, Vec<MeasurementPair>>,
    /// Sum over the workers, after the last round.
    page_table_bytes: u64,
}

pub fn run_micro_benchmark(arguments: &MicroArguments) -> Result<MicroReport> {
    let MicroArguments { size, duration, .. } = *arguments;
    ensure!(
        (ByteSize::kib(8)..=ByteSize::tib(1)).contains(&size),
        "--size is {size}, and must be from 8 KiB to 1 TiB"
    );
    ensure!(
        duration <= Duration::from_secs(3600),
        "--duration is {duration:?}, and must be at most 1h"
    );
    let target = start_cluster(arguments)?;
    let node = &target.nodes[0];
    let attachment = node.attach()?;
    let storage = attachment.storage();
    let create_relation = |number| storage.create(RelationNumber(number), RelationKind::Permanent);
    let relations = (3..3 + u64::from(arguments.relations))
        .map(create_relation)
        .collect::<Result<Vec<_>, _>>()?;

    let build = storage.begin_build(
        RelationNumber(1),
        BuildOptions {
            declared_bytes: size.0,
            ..BuildOptions::default()
        },
    )?;
    let task = WorkerTask {
        node: node.clone(),
        build: build.id(),
        page_count: count_pages(size),
        segment_pages: count_pages(attachment.config().staging.segment_size),
    };
    write_initial_pages(storage, build.relation(), &task, arguments.fill_pages)?;
    let task = Task::Micro(task);
    let spawn_worker = |index| ChildProcess::spawn(format!("worker {index}"), &task);
    let mut workers = (0..arguments.processes)
        .map(spawn_worker)
        .collect::<Result<Vec<_>>>()?;
    for worker in &mut workers {
        worker.receive::<()>()?;
    }

    let mut measure_operation =
        |operation| run_round(&mut workers, storage, &relations, operation, duration);
    let mut report = MicroReport::default();
    // The first repetition is a warm-up.
    for repetition in 0..=arguments.repetitions {
        for (pairs, staged, bare) in [
            (
                &mut report.write,
                Operation::StagedWrite,
                Operation::BareWrite,
            ),
            (&mut report.read, Operation::StagedRead, Operation::BareRead),
        ] {
            let (staged, bare) = (measure_operation(staged)?, measure_operation(bare)?);
            pairs.push(MeasurementPair::new(staged, bare));
        }
        report
            .cache_hit
            .push(measure_operation(Operation::CacheHit)?);
        if repetition == 0 {
            report = MicroReport::default();
        }
    }
    report.page_table_bytes =
        read_process_usage(workers.iter().map(ChildProcess::get_pid)).page_table_bytes;
    for _ in (0..arguments.repetitions).filter(|_| arguments.sequential) {
        for (name, pair) in sequential::measure_operations(&attachment, count_pages(size))? {
            report.sequential.entry(name).or_default().push(pair);
        }
    }
    Ok(report)
}

fn start_cluster(arguments: &MicroArguments) -> Result<Target> {
    raise_descriptor_limit()?;
    let (max_processes, max_relations) = (
        (arguments.processes + 64).max(256),
        (arguments.relations * 2).max(131_072),
    );
    let mut compute = toml::Value::Table(toml::toml! {
        limits.max_processes = max_processes
        limits.max_relations = max_relations
    });
    for assignment in &arguments.overrides {
        assignment.apply_to(&mut compute)?;
    }
    let target_arguments = TargetArguments {
        parent_directory: arguments.parent_directory.clone(),
        ..TargetArguments::default()
    };
    Target::open(
        &Workload {
            compute: compute.try_into()?,
            ..Workload::default()
        },
        &target_arguments,
    )
}

/// Fills the build and the bare files with equal calls, whose size sets that of the folios.
fn write_initial_pages(
    storage: &StorageManager,
    relation: RelationId,
    task: &WorkerTask,
    batch_pages: u32,
) -> Result<()> {
    let batch = vec![PAGE; batch_pages as usize];
    for segment in 0..task.count_segments() {
        let mut bare_file = File::create(get_bare_path(&task.node.directory, segment))?;
        let end_block = task.page_count.min((segment + 1) * task.segment_pages);
        for first_block in (segment * task.segment_pages..end_block).step_by(batch_pages as usize) {
            let pages = &batch[..batch_pages.min(end_block - first_block) as usize];
            storage.extend(
                relation,
                Fork::MAIN,
                BlockNumber(first_block),
                &Vec::from_iter(pages),
            )?;
            bare_file.write_all(pages.as_flattened())?;
        }
    }
    Ok(())
}

/// Runs `operation` in all workers, while this process looks up `relations` in a loop.
fn run_round(
    workers: &mut [ChildProcess],
    storage: &StorageManager,
    relations: &[RelationId],
    operation: Operation,
    duration: Duration,
) -> Result<Measurement> {
    let start = Timestamp::now() + START_DELAY;
    let end = start + duration;
    for (seed, worker) in (0..).zip(&mut *workers) {
        worker.send(&Round {
            operation,
            seed,
            start,
            end,
        })?;
    }
    for &relation in relations
        .iter()
        .cycle()
        .take_while(|_| Timestamp::now() < end)
    {
        black_box(storage.get_persistence(relation)?);
    }

    let (mut operation_count, mut cpu_time, mut last_end) = (0.0, Duration::ZERO, end);
    for worker in workers {
        let result: RoundResult = worker
            .receive()?
            .context("a worker exited during a round")?;
        operation_count += result.operation_count as f64;
        cpu_time += result.cpu_time;
        last_end = last_end.max(result.end);
    }
    Ok(Measurement {
        operations_per_second: operation_count / (last_end - start).as_secs_f64(),
        cpu_ns_per_operation: cpu_time.as_nanos() as f64 / operation_count,
    })
}

impl Display for MicroReport {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let header = [
            "operation",
            "staged per s",
            "bare per s",
            "time ratio",
            "staged CPU ns",
            "bare CPU ns",
        ];
        let format_row = |name: &str, pair: &MeasurementPair| {
            [
                name.to_owned(),
                format!("{:.0}", pair.staged.operations_per_second),
                format!("{:.0}", pair.bare.operations_per_second),
                format!("{:.2}", pair.time_ratio),
                format!("{:.0}", pair.staged.cpu_ns_per_operation),
                format!("{:.0}", pair.bare.cpu_ns_per_operation),
            ]
        };
        let write_rows = self.write.iter().map(|pair| format_row("write", pair));
        let read_rows = self.read.iter().map(|pair| format_row("read", pair));
        let sequential_rows = self
            .sequential
            .iter()
            .flat_map(|(name, pairs)| pairs.iter().map(|pair| format_row(name, pair)));
        let hit_times: Vec<_> = self
            .cache_hit
            .iter()
            .map(|hit| format!("{:.1}", hit.cpu_ns_per_operation))
            .collect();
        let table = create_table(header, write_rows.chain(read_rows).chain(sequential_rows));
        write!(
            formatter,
            "{table}\n\nPersistence cache hit, CPU ns: {}\nPage tables of all workers: {}",
            hit_times.join(", "),
            ByteSize(self.page_table_bytes)
        )
    }
}
