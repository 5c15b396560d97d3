//! Results of fault runs.

use std::collections::BTreeMap;
use std::io::{self, Write};

use comfy_table::{CellAlignment, Table, presets};
use pagestage_proto::DatabaseId;
use serde::Serialize;
use strum::VariantArray;

use super::catalog::{FaultKind, Phase};
use super::settings::ClusterSettings;
use crate::check::CheckReport;
use crate::history::Timestamp;

#[derive(Debug, Serialize)]
pub struct InjectedFault {
    pub time: Timestamp,
    pub kind: FaultKind,
    pub database: DatabaseId,
    pub phase: Phase,
    pub target: String,
}

/// The result of one cluster's run.
#[derive(Debug, Serialize)]
pub struct RunReport {
    pub(super) name: String,
    pub(super) seconds: f64,
    pub(super) settings: ClusterSettings,
    pub(super) faults: Vec<InjectedFault>,
    /// What the checker found.
    #[serde(flatten)]
    pub check: CheckReport,
}

impl RunReport {
    pub(super) fn new(name: String, settings: ClusterSettings) -> Self {
        Self {
            name,
            seconds: 0.0,
            settings,
            faults: Vec::new(),
            check: CheckReport::default(),
        }
    }
}

/// The results of all runs of one command.
#[derive(Debug, Default, Serialize)]
pub struct Summary {
    run_count: u64,
    pub(super) seconds: f64,
    counts: BTreeMap<&'static str, u64>,
    faults: BTreeMap<FaultKind, BTreeMap<Phase, u64>>,
    pub failed_runs: Vec<RunReport>,
}

impl Summary {
    pub(super) fn add_run(&mut self, report: RunReport) {
        self.run_count += 1;
        for (name, count) in &report.check.counts {
            *self.counts.entry(name).or_default() += count;
        }
        for fault in &report.faults {
            *self
                .faults
                .entry(fault.kind)
                .or_default()
                .entry(fault.phase)
                .or_default() += 1;
        }
        let result = report
            .check
            .violations
            .first()
            .map_or("passed".to_owned(), |violation| {
                format!("FAILED: {violation}")
            });
        let _ = writeln!(
            io::stderr(),
            "{} ({:.1} s) {result}",
            report.name,
            report.seconds
        );
        if report.check.violation_count > 0 {
            self.failed_runs.push(report);
        }
    }

    fn format_fault_table(&self) -> String {
        let mut table = Table::new();
        let phases = Phase::VARIANTS.iter();
        table.load_style(presets::NOTHING).set_header(
            ["fault".to_owned()]
                .into_iter()
                .chain(phases.clone().map(Phase::to_string)),
        );
        for (kind, counts) in &self.faults {
            let counts = phases
                .clone()
                .map(|phase| counts.get(phase).unwrap_or(&0).to_string());
            table.add_row([kind.to_string()].into_iter().chain(counts));
        }
        for column in table.column_iter_mut() {
            column.set_padding((0, 1));
            column.set_cell_alignment(if column.index == 0 {
                CellAlignment::Left
            } else {
                CellAlignment::Right
            });
        }
        table.trim_fmt()
    }
}

impl std::fmt::Display for Summary {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        writeln!(formatter, "{}\n", self.format_fault_table())?;
        for (name, count) in &self.counts {
            writeln!(formatter, "{name:<32}{count}")?;
        }
        for run in &self.failed_runs {
            writeln!(formatter, "\n{} failed:", run.name)?;
            for InjectedFault {
                time,
                kind,
                database,
                phase,
                target,
            } in &run.faults
            {
                writeln!(
                    formatter,
                    "  {time} {kind} ({target}) in phase {phase} of database {database}"
                )?;
            }
            run.check
                .violations
                .iter()
                .try_for_each(|violation| writeln!(formatter, "  {violation}"))?;
        }
        write!(
            formatter,
            "\n{} of {} runs failed in {:.0} s",
            self.failed_runs.len(),
            self.run_count,
            self.seconds
        )
    }
}
