//! An SVG of each server's p99 and of the phases of its rebuilds over time.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result};
use plotters::coord::Shift;
use plotters::prelude::*;

use crate::TrafficReport;
use crate::bench::phases::{Span, get_duration};
use crate::bench::rebuild::SCRIPTS;

const SIZE: (u32, u32) = (1200, 900);
const FONT: (&str, u32) = ("sans-serif", 15);
const MAX_POINT_COUNT: u32 = 100;
const MIN_POINT_INTERVAL: Duration = Duration::from_secs(1);
const REBUILDING_COLOR: RGBColor = RGBColor(213, 94, 0);
const BYSTANDER_COLOR: RGBColor = RGBColor(0, 114, 178);

type Area<'a> = DrawingArea<SVGBackend<'a>, Shift>;

pub(super) struct ServerActivity<'a> {
    pub traffic: &'a TrafficReport,
    /// Empty for a bystander.
    pub spans: Vec<&'a Span>,
}

pub(super) fn write_plot(
    path: &Path,
    servers: &[ServerActivity],
    interval: &Range<SystemTime>,
) -> Result<()> {
    let root = SVGBackend::new(path, SIZE).into_drawing_area();
    root.fill(&WHITE)?;
    let areas = root.split_evenly((SCRIPTS.len() + 1, 1));
    for (script, area) in areas[..SCRIPTS.len()].iter().enumerate() {
        draw_latencies(area, servers, script, interval)?;
    }
    draw_phases(&areas[SCRIPTS.len()], servers, interval)?;
    root.present()
        .with_context(|| format!("cannot write {path:?}"))
}

fn create_chart_builder<'a, 'b>(area: &'a Area<'b>) -> ChartBuilder<'a, 'static, SVGBackend<'b>> {
    let mut builder = ChartBuilder::on(area);
    builder
        .margin(10)
        .x_label_area_size(36)
        .y_label_area_size(64);
    builder
}

fn draw_latencies(
    area: &Area,
    servers: &[ServerActivity],
    script: usize,
    interval: &Range<SystemTime>,
) -> Result<()> {
    let duration = get_duration(interval);
    let step = (duration / MAX_POINT_COUNT).max(MIN_POINT_INTERVAL);
    let list_points = |server: &ServerActivity| {
        let traffic = server.traffic.select_script(script);
        let offsets = (0..)
            .map(|index| step * index)
            .take_while(|offset| *offset < duration);
        let points = offsets.map(|offset| {
            let start_time = interval.start + offset;
            (
                offset.as_secs_f64(),
                traffic.compute_p99_ms(&(start_time..start_time + step)),
            )
        });
        Vec::from_iter(points.filter(|(_, p99_ms)| *p99_ms > 0.0))
    };
    let lines = Vec::from_iter(servers.iter().map(list_points));
    let values = || lines.iter().flatten().map(|(_, p99_ms)| *p99_ms);
    let y_range = values().fold(1.0, f64::min)..values().fold(10.0, f64::max);
    let mut chart = create_chart_builder(area)
        .build_cartesian_2d(0.0..duration.as_secs_f64(), y_range.log_scale())?;
    (chart.configure_mesh().max_light_lines(0).label_style(FONT))
        .y_desc(format!("{} p99 of each server, ms", SCRIPTS[script].0))
        .draw()?;
    for (label, color, is_bystander) in [
        ("rebuilding", REBUILDING_COLOR, false),
        ("bystander", BYSTANDER_COLOR, true),
    ] {
        let group = (servers.iter().zip(&lines))
            .filter(|(server, _)| server.spans.is_empty() == is_bystander);
        let paths =
            Vec::from_iter(group.map(|(_, points)| PathElement::new(&points[..], color.mix(0.4))));
        if !paths.is_empty() {
            (chart.draw_series(paths)?.label(label))
                .legend(move |(x, y)| PathElement::new([(x, y), (x + 16, y)], color));
        }
    }
    let mut legend = chart.configure_series_labels();
    Ok((legend
        .position(SeriesLabelPosition::UpperLeft)
        .label_font(FONT))
    .background_style(WHITE.mix(0.8))
    .draw()?)
}

fn draw_phases(
    area: &Area,
    servers: &[ServerActivity],
    interval: &Range<SystemTime>,
) -> Result<()> {
    let get_seconds = |time| get_duration(&(interval.start..time)).as_secs_f64();
    let mut chart = create_chart_builder(area)
        .build_cartesian_2d(0.0..get_seconds(interval.end), 0..servers.len())?;
    (chart.configure_mesh().disable_mesh().label_style(FONT))
        .x_desc("seconds")
        .y_desc("phases of each server")
        .draw()?;
    let spans = servers.iter().flat_map(|server| &server.spans);
    for phase in BTreeSet::from_iter(spans.map(|span| span.phase)) {
        let style = Palette99::pick(phase as usize).filled();
        let bars = servers.iter().enumerate().flat_map(|(index, server)| {
            // Spans that differ only in their wait events form one bar.
            let runs = (server.spans).chunk_by(|span, next| {
                span.phase == next.phase && span.interval.end == next.interval.start
            });
            runs.filter(|run| run[0].phase == phase).map(move |run| {
                let [start, end] =
                    [run[0].interval.start, run[run.len() - 1].interval.end].map(get_seconds);
                Rectangle::new([(start, index), (end, index + 1)], style)
            })
        });
        (chart.draw_series(bars)?.label(phase.to_string()))
            .legend(move |(x, y)| Rectangle::new([(x, y - 5), (x + 16, y + 5)], style));
    }
    let mut legend = chart.configure_series_labels();
    Ok((legend
        .position(SeriesLabelPosition::UpperLeft)
        .label_font(FONT))
    .background_style(WHITE.mix(0.8))
    .draw()?)
}
