//! Reports as text tables.

use std::fmt::{self, Display, Formatter};

use comfy_table::{CellAlignment, Table, presets};

use super::{Comparison, Report};
use crate::bound::{BoundSummary, SlowestRequest};
use crate::latency::RequestClass;

/// Returns a Markdown table whose columns are right-aligned, except the first.
pub fn create_table<const N: usize>(
    header: [&str; N],
    rows: impl Iterator<Item = [String; N]>,
) -> Table {
    let mut table = Table::new();
    table
        .load_style(presets::ASCII_MARKDOWN)
        .set_header(header)
        .add_rows(rows);
    for column in table.column_iter_mut().skip(1) {
        column.set_cell_alignment(CellAlignment::Right);
    }
    table
}

fn format_number(value: impl Into<Option<f64>>, precision: usize) -> String {
    value
        .into()
        .map_or("-".to_owned(), |value| format!("{value:.precision$}"))
}

fn format_megabytes(bytes: impl Into<Option<u64>>) -> String {
    format_number(bytes.into().map(|bytes| bytes as f64 / 1e6), 0)
}

fn format_rate(bytes_per_second: f64) -> String {
    format!("{:.0} MB/s", bytes_per_second / 1e6)
}

impl Report {
    fn create_build_table(&self) -> Table {
        let header = [
            "build",
            "node",
            "cycle",
            "MB",
            "write s",
            "publish s",
            "total s",
            "publish rate",
            "fence ms",
        ];
        let rows = self.builds.iter().map(|build| {
            [
                build.name.clone(),
                build.node.to_string(),
                build.cycle.to_string(),
                format_megabytes(build.get_index_bytes()),
                format_number(build.write_seconds, 3),
                format_number(build.publish_seconds, 3),
                format_number(build.total_seconds, 3),
                match build.abort_reason {
                    Some(_) => "aborted".to_owned(),
                    None => build.publish_rate.map_or("-".to_owned(), format_rate),
                },
                format_number(build.fence_hold_ms, 3),
            ]
        });
        create_table(header, rows)
    }

    fn create_fault_table(&self) -> Table {
        use RequestClass::*;
        let header = ["fault", "max read ms", "max latest read ms", "max write ms"];
        let rows = self.faults.iter().map(|fault| {
            let format_maximum = |classes: &[RequestClass]| {
                let by_node = classes
                    .iter()
                    .filter_map(|class| fault.max_latency_ms.get(class));
                let values = by_node.flat_map(|latencies| latencies.values().copied());
                format_number(values.max_by(f64::total_cmp), 0)
            };
            [
                format!("{} of store-{}", fault.kind, fault.store_node),
                format_maximum(&[RemoteRead, CachedRead, RangeRead, BuildingRead]),
                format_maximum(&[LatestRead]),
                format_maximum(&[DurableWrite, LocalWrite]),
            ]
        });
        create_table(header, rows)
    }

    fn create_cycle_table(&self) -> Table {
        let header = [
            "cycle",
            "written/index byte",
            "sent MB",
            "store disk MB",
            "store RAM MB",
            "compute RAM MB",
            "store fds",
            "compute fds",
        ];
        let rows = self.cycles.iter().map(|cycle| {
            let usage = cycle.resources;
            [
                cycle.cycle.to_string(),
                format_number(cycle.disk_bytes_per_index_byte, 2),
                format_megabytes(cycle.bytes.network_sent),
                format_megabytes(usage.store_disk_bytes),
                format_megabytes(usage.store.map(|store| store.private_memory_bytes)),
                format_megabytes(
                    usage.compute.private_memory_bytes + usage.queries.private_memory_bytes,
                ),
                format_number(usage.store.map(|store| store.descriptor_count as f64), 0),
                (usage.compute.descriptor_count + usage.queries.descriptor_count).to_string(),
            ]
        });
        create_table(header, rows)
    }
}

impl Display for BoundSummary {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let header = [
            "nodes",
            "request",
            "interval",
            "pairs",
            "control p99 ms",
            "p99 ratio",
            "90% interval",
            "worst node",
        ];
        let rows = self.figures.iter().map(|figure| {
            [
                figure.group.to_string(),
                figure.class.to_string(),
                figure.interval.to_string(),
                figure.ratios.len().to_string(),
                format_number(figure.median_control_p99_ms, 2),
                format_number(figure.median_ratio, 2),
                (figure.ratio_interval)
                    .map_or("-".to_owned(), |[low, high]| format!("{low:.2}-{high:.2}")),
                (figure.worst_node).map_or("-".to_owned(), |worst| {
                    format!("{:.2} on {}", worst.ratio, worst.node)
                }),
            ]
        });
        writeln!(formatter, "{}\n", create_table(header, rows))?;
        let format_request = |request: Option<SlowestRequest>| {
            format_number(request.map(|request| request.latency_ms), 0)
        };
        writeln!(
            formatter,
            "Slowest:      {} ms with builds, {} ms without",
            format_request(self.slowest_with_builds),
            format_request(self.slowest_without_builds)
        )?;
        write!(formatter, "Bound:        {}", self.verdict)?;
        (self.reasons.iter()).try_for_each(|reason| write!(formatter, "\n  {reason}"))
    }
}

impl Display for Report {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "{} ({})\n\n{}\n",
            self.name,
            self.mode,
            self.create_build_table()
        )?;
        writeln!(formatter, "{}\n", self.create_cycle_table())?;
        if let Some(bound) = &self.bound {
            writeln!(formatter, "{bound}")?;
            writeln!(
                formatter,
                "Load:         {:.0} requests/s; CPU steal time up to {:.1}%",
                self.load.requests_per_second,
                self.max_steal_fraction * 100.0
            )?;
        }
        if !self.faults.is_empty() {
            writeln!(formatter, "\n{}\n", self.create_fault_table())?;
        }
        let roofline = &self.roofline;
        writeln!(
            formatter,
            "Hardware:     read {}, CPU {}, network {}, disk {}",
            format_rate(roofline.local_read_rate),
            format_rate(roofline.cpu_rate),
            format_rate(roofline.network_rate),
            format_rate(roofline.store_disk_rate),
        )?;
        writeln!(
            formatter,
            "Roofline:     {}, limited by {} at compression ratio {:.2}",
            format_rate(roofline.publish_rate),
            roofline.limiting_resource,
            roofline.compression_ratio
        )?;
        writeln!(
            formatter,
            "Publish rate: {}, {:.0}% of the roofline",
            format_rate(self.publish_rate),
            self.roofline_fraction * 100.0
        )?;
        writeln!(
            formatter,
            "Verified:     {} pages, {} violations",
            self.verified_page_count,
            self.violations.values().sum::<u64>()
        )?;
        if self.passed {
            write!(formatter, "PASSED")
        } else {
            write!(formatter, "FAILED: {}", self.failures.join("; "))
        }
    }
}

impl Display for Comparison {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let header = [
            "workload",
            "mode",
            "publish rate",
            "of roofline",
            "mean publish s",
            "mean total s",
            "worst p99 ratio",
            "bound",
            "max fence ms",
            "passed",
        ];
        let rows = self.runs.iter().map(|run| {
            [
                run.name.clone(),
                run.mode.to_string(),
                format_rate(run.publish_rate),
                format!("{:.0}%", run.roofline_fraction * 100.0),
                format_number(run.mean_publish_seconds, 4),
                format_number(run.mean_total_seconds, 4),
                format_number(run.worst_p99_ratio, 2),
                run.verdict
                    .map_or("-".to_owned(), |verdict| verdict.to_string()),
                format_number(run.max_fence_hold_ms, 3),
                run.passed.to_string(),
            ]
        });
        create_table(header, rows).fmt(formatter)
    }
}
