//! Range checks of a workload. Each error names the key and its value.

use std::fmt::Debug;
use std::ops::RangeInclusive;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use pagestage_proto::{MAX_READ_BLOCKS, PAGE_SIZE};

use super::{
    BuildSpec, FaultSpec, FaultTrigger, Foreground, Mix, Phase, Relations, Schedule, Workload,
};
use crate::content::{Content, PageGenerator};
use crate::report::MIN_GROWTH_CYCLES;

const PROBABILITY: RangeInclusive<f64> = 0.0..=1.0;
const ZIPF_EXPONENT: RangeInclusive<f64> = 0.0..=10.0;
const ACCESSES_PER_PAGE: RangeInclusive<f64> = 0.0..=1e6;
const MAX_DURATION: Duration = Duration::from_secs(30 * 24 * 3600);
const DELAY: RangeInclusive<Duration> = Duration::ZERO..=MAX_DURATION;
const PERIOD: RangeInclusive<Duration> = Duration::from_millis(1)..=MAX_DURATION;
/// Keeps every block number inside `u32`.
const MAX_RELATION_SIZE: ByteSize = ByteSize::tib(16);

fn check_range<T: PartialOrd + Debug>(key: &str, value: T, range: RangeInclusive<T>) -> Result<()> {
    ensure!(
        range.contains(&value),
        "{key} is {value:?}, and must be from {:?} to {:?}",
        range.start(),
        range.end()
    );
    Ok(())
}

impl Workload {
    /// Checks every value. The nodes check the `compute` and `store` overrides.
    pub fn validate(&self) -> Result<()> {
        let Self {
            topology, roofline, ..
        } = self;
        ensure!(self.extends.is_none(), "extends is valid only in a file");
        check_range("topology.compute_nodes", topology.compute_nodes, 1..=1024)?;
        check_range("topology.store_nodes", topology.store_nodes, 3..=256)?;
        check_range(
            "topology.query_processes",
            topology.query_processes,
            0..=1024,
        )?;
        if let Some(cores) = topology.cores {
            check_range("topology.cores.store", cores.store, 1..=1024)?;
            check_range("topology.cores.builders", cores.builders, 1..=1024)?;
            check_range("topology.cores.bystanders", cores.bystanders, 1..=1024)?;
        }
        let probe_sizes = ByteSize::mib(8)..=ByteSize::tib(1);
        check_range("roofline.probe_size", roofline.probe_size, probe_sizes)?;
        for (key, rate) in [
            ("roofline.network_rate", roofline.network_rate),
            ("roofline.store_disk_rate", roofline.store_disk_rate),
        ] {
            ensure!(
                rate != Some(ByteSize(0)),
                "{key} is 0, and must be positive"
            );
        }
        validate_schedule(&self.run)?;
        validate_relations(&self.relations)?;
        validate_foreground(&self.foreground)?;
        for (index, build) in self.builds.iter().enumerate() {
            validate_build(build, topology.compute_nodes)
                .with_context(|| format!("builds.{index}"))?;
        }
        for (index, fault) in self.faults.iter().enumerate() {
            self.validate_fault(fault)
                .with_context(|| format!("faults.{index}"))?;
        }
        Ok(())
    }

    fn validate_fault(&self, fault: &FaultSpec) -> Result<()> {
        check_range(
            "store_node",
            fault.store_node,
            0..=self.topology.store_nodes - 1,
        )?;
        check_range("cycle", fault.cycle, 0..=self.run.cycles - 1)?;
        check_range("duration", fault.duration, DELAY)?;
        match fault.at {
            FaultTrigger::Time(delay) => check_range("at", delay, DELAY),
            FaultTrigger::WriteProgress(fraction) | FaultTrigger::PublishProgress(fraction) => {
                check_range("at", fraction, PROBABILITY)
            }
        }
    }
}

fn validate_schedule(run: &Schedule) -> Result<()> {
    if let Some(max_growth) = run.max_growth {
        check_range("run.max_growth", max_growth, 0.0..=100.0)?;
        ensure!(
            run.cycles >= MIN_GROWTH_CYCLES,
            "run.cycles is {}, and run.max_growth requires at least {MIN_GROWTH_CYCLES}",
            run.cycles
        );
    }
    check_range("run.cycles", run.cycles, 1..=100_000)?;
    check_range("run.warm_up", run.warm_up, DELAY)?;
    check_range("run.control", run.control, DELAY)?;
    check_range("run.post_commit", run.post_commit, DELAY)?;
    check_range("run.finish_at", run.finish_at, DELAY)?;
    check_range("run.timeout", run.timeout, PERIOD)
}

fn validate_relations(relations: &Relations) -> Result<()> {
    for (name, tables) in [
        ("permanent", &relations.permanent),
        ("local_only", &relations.local_only),
    ] {
        let format_key = |field| format!("relations.{name}.{field}");
        check_range(&format_key("count"), tables.count, 1..=10_000_000)?;
        check_range(
            &format_key("total_size"),
            tables.total_size,
            ByteSize(0)..=MAX_RELATION_SIZE,
        )?;
        check_range(&format_key("size_skew"), tables.size_skew, ZIPF_EXPONENT)?;
    }
    check_range(
        "relations.first_number",
        relations.first_number,
        1..=1 << 62,
    )?;
    check_range("relations.churn_rate", relations.churn_rate, 0.0..=1e6)?;
    validate_content(&relations.content).context("relations")
}

fn validate_foreground(foreground: &Foreground) -> Result<()> {
    if let Some(rate) = foreground.rate {
        check_range("foreground.rate", rate, 1.0..=1e9)?;
    }
    if let Some(period) = foreground.hot_set_period {
        check_range("foreground.hot_set_period", period, PERIOD)?;
    }
    if let Some(burst) = foreground.burst {
        check_range("foreground.burst.period", burst.period, PERIOD)?;
        check_range(
            "foreground.burst.duration",
            burst.duration,
            Duration::ZERO..=burst.period,
        )?;
        check_range(
            "foreground.burst.rate_factor",
            burst.rate_factor,
            1.0..=1000.0,
        )?;
    }
    ensure!(
        foreground.mix != Mix::default(),
        "foreground.mix has no positive weight"
    );
    check_range(
        "foreground.load_fraction",
        foreground.load_fraction,
        0.001..=1.0,
    )?;
    check_range("foreground.calibration", foreground.calibration, PERIOD)?;
    check_range(
        "foreground.range_pages",
        foreground.range_pages,
        1..=MAX_READ_BLOCKS,
    )?;
    check_range("foreground.node_skew", foreground.node_skew, 0.0..=2.0)?;
    check_range(
        "foreground.relation_skew",
        foreground.relation_skew,
        ZIPF_EXPONENT,
    )?;
    check_range("foreground.page_skew", foreground.page_skew, ZIPF_EXPONENT)
}

fn validate_build(build: &BuildSpec, node_count: u32) -> Result<()> {
    for &node in build.nodes.iter().flatten() {
        check_range("nodes element", node, 0..=node_count - 1)?;
    }
    check_range("count", build.count, 1..=256)?;
    check_range("workers", build.workers, 0..=256)?;
    check_range(
        "size",
        build.size,
        ByteSize(PAGE_SIZE as u64)..=MAX_RELATION_SIZE,
    )?;
    if let Some(max_size) = build.max_size {
        check_range("max_size", max_size, build.size..=MAX_RELATION_SIZE)?;
    }
    check_range("start", build.start, DELAY)?;
    check_range(
        "scan_pages_per_page",
        build.scan_pages_per_page,
        ACCESSES_PER_PAGE,
    )?;
    check_range("cancel_probability", build.cancel_probability, PROBABILITY)?;
    for (index, phase) in build.phases.iter().enumerate() {
        validate_phase(phase).with_context(|| format!("phases.{index}"))?;
    }
    let fraction_sum: f64 = build.phases.iter().map(Phase::get_fraction).sum();
    ensure!(
        (fraction_sum - 1.0).abs() < 1e-6,
        "the fractions of phases sum to {fraction_sum}, and must sum to 1"
    );
    validate_content(&build.content)
}

fn validate_phase(phase: &Phase) -> Result<()> {
    check_range("fraction", phase.get_fraction(), PROBABILITY)?;
    match *phase {
        Phase::Insert {
            updates_per_page,
            reads_per_page,
            skew,
            ..
        } => {
            check_range("updates_per_page", updates_per_page, ACCESSES_PER_PAGE)?;
            check_range("reads_per_page", reads_per_page, ACCESSES_PER_PAGE)?;
            check_range("skew", skew, ZIPF_EXPONENT)
        }
        Phase::SparseFill { density, .. } => check_range("density", density, PROBABILITY),
        Phase::Idle { duration } => check_range("duration", duration, DELAY),
        Phase::Append { .. } | Phase::Rewrite { .. } => Ok(()),
    }
}

fn validate_content(content: &Content) -> Result<()> {
    let Content::Custom(parameters) = content else {
        return Ok(PageGenerator::new(content).map(drop)?);
    };
    check_range("content.fill", parameters.fill, 0.01..=1.0)?;
    check_range("content.repetition", parameters.repetition, PROBABILITY)?;
    check_range("content.entropy", parameters.entropy, PROBABILITY)
}
