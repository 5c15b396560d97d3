//! SVG plots of foreground latency and publish rate over time, one column per run.

use anyhow::Result;
use plotters::coord::Shift;
use plotters::coord::ranged1d::{AsRangedCoord, ValueFormatter};
use plotters::prelude::*;

use super::{Report, TimelinePoint};

const MIN_WIDTH: u32 = 960;
const COLUMN_WIDTH: u32 = 560;
const HEIGHT: u32 = 600;
const FONT: (&str, u32) = ("sans-serif", 16);
const PUBLISH_INTERVAL_COLOR: RGBColor = RGBColor(255, 241, 208);

struct Series {
    label: &'static str,
    color: RGBColor,
    get_value: fn(&TimelinePoint) -> Option<f64>,
}

const LATENCY_SERIES: [Series; 2] = [
    Series {
        label: "durable write",
        color: RGBColor(213, 94, 0),
        get_value: |point| point.durable_write_p99_ms,
    },
    Series {
        label: "remote read",
        color: RGBColor(0, 114, 178),
        get_value: |point| point.remote_read_p99_ms,
    },
];

const RATE_SERIES: [Series; 2] = [
    Series {
        label: "publish",
        color: RGBColor(0, 158, 115),
        get_value: |point| Some(point.publish_rate / 1e6),
    },
    Series {
        label: "logged writes",
        color: RGBColor(120, 120, 120),
        get_value: |point| Some(point.logged_write_rate / 1e6),
    },
];

/// Returns an SVG document. All columns have the same vertical axes.
pub fn render_plot(reports: &[Report]) -> Result<String> {
    let list_values = |series: &'static [Series]| {
        let points = reports.iter().flat_map(|report| &report.timeline);
        points.flat_map(move |point| series.iter().filter_map(|series| (series.get_value)(point)))
    };
    let min_latency = list_values(&LATENCY_SERIES).fold(1.0, f64::min).max(0.001) / 1.5;
    let max_latency = list_values(&LATENCY_SERIES).fold(5.0, f64::max) * 2.0;
    let max_rate = list_values(&RATE_SERIES).fold(1.0, f64::max) * 1.1;

    let mut svg = String::new();
    let size = (MIN_WIDTH.max(COLUMN_WIDTH * reports.len() as u32), HEIGHT);
    let root = SVGBackend::with_string(&mut svg, size).into_drawing_area();
    root.fill(&WHITE)?;
    for (column, report) in root.split_evenly((1, reports.len())).iter().zip(reports) {
        let column = column.titled(&format!("{}: {}", report.name, report.mode), (FONT.0, 22))?;
        let (top, bottom) = column.split_vertically(HEIGHT * 11 / 20);
        draw_chart(
            &top,
            report,
            "foreground p99 (ms)",
            (min_latency..max_latency).log_scale(),
            &LATENCY_SERIES,
        )?;
        draw_chart(&bottom, report, "MB/s", 0.0..max_rate, &RATE_SERIES)?;
    }
    root.present()?;
    drop(root);
    Ok(svg)
}

fn draw_chart<Y>(
    area: &DrawingArea<SVGBackend<'_>, Shift>,
    report: &Report,
    y_label: &str,
    y_axis: Y,
    all_series: &[Series],
) -> Result<()>
where
    Y: AsRangedCoord<Value = f64, CoordDescType: ValueFormatter<f64>>,
{
    let end_seconds = report.timeline.last().map_or(1.0, |point| point.seconds);
    let mut chart = ChartBuilder::on(area)
        .margin(10)
        .x_label_area_size(36)
        .y_label_area_size(60)
        .build_cartesian_2d(0.0..end_seconds, y_axis)?;
    let y_range = chart.y_range();
    chart.draw_series(
        report
            .builds
            .iter()
            .filter(|build| build.is_committed())
            .map(|build| {
                let start = build.publish_start_seconds;
                let corners = [
                    (start, y_range.start),
                    (start + build.publish_seconds, y_range.end),
                ];
                Rectangle::new(corners, PUBLISH_INTERVAL_COLOR.filled())
            }),
    )?;
    let format_label = |value: &f64| (*value as f32).to_string();
    chart
        .configure_mesh()
        .max_light_lines(0)
        .y_labels(7)
        .label_style(FONT)
        .x_label_formatter(&format_label)
        .y_label_formatter(&format_label)
        .x_desc("seconds")
        .y_desc(y_label)
        .draw()?;

    for series in all_series {
        let style = series.color.stroke_width(2);
        let points = report
            .timeline
            .iter()
            .filter_map(|point| Some((point.seconds, (series.get_value)(point)?)));
        chart
            .draw_series(LineSeries::new(points, style))?
            .label(series.label)
            .legend(move |(x, y)| PathElement::new([(x, y), (x + 16, y)], style));
    }
    chart
        .configure_series_labels()
        .position(SeriesLabelPosition::UpperLeft)
        .label_font(FONT)
        .background_style(WHITE.mix(0.8))
        .draw()?;
    Ok(())
}
