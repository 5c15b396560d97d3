//! Results on standard output, as text or JSON, and progress on standard error.

use std::io::{self, Write};
use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use comfy_table::{Table, presets};
use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use pagestage_proto::PAGE_SIZE;
use serde::Serialize;

const PROGRESS_TEMPLATE: &str = "{prefix:<10} [{bar:20}] {binary_bytes}/{binary_total_bytes}  {binary_bytes_per_sec}  {eta} left  {wide_msg}";

/// The result of a command, in both output formats.
pub struct Report {
    pub text: String,
    pub json: serde_json::Value,
    /// False if the command ran to its end and found a problem, which the report describes.
    pub is_success: bool,
    /// The exit code unless `is_success`.
    pub failure_code: u8,
}

impl Report {
    pub fn new(text: impl Into<String>, json: impl Serialize) -> Self {
        let json = serde_json::to_value(json).expect("reports have string keys");
        Self {
            text: text.into(),
            json,
            is_success: true,
            failure_code: crate::EXIT_FAILURE,
        }
    }

    pub fn print(&self, json_output: bool) -> Result<()> {
        match (json_output, self.text.as_str()) {
            (true, _) => print_line(&self.json.to_string()),
            (false, "") => Ok(()),
            (false, text) => print_line(text),
        }
    }
}

/// Prints `text` and a newline. A closed pipe, as in `| head`, is not an error.
pub fn print_line(text: &str) -> Result<()> {
    match writeln!(io::stdout(), "{text}") {
        Err(error) if error.kind() == io::ErrorKind::BrokenPipe => Ok(()),
        result => result.context("cannot write to standard output"),
    }
}

/// Prints `text` and a newline to standard error, and ignores a failed write.
pub fn print_message(text: &str) {
    pagestage_cluster::print_message!("{text}");
}

/// Aligns `rows` in columns below `header`.
pub fn format_table<const N: usize>(
    header: [&str; N],
    rows: impl IntoIterator<Item = [String; N]>,
) -> String {
    let mut table = Table::new();
    table
        .load_style(presets::NOTHING)
        .set_header(header)
        .add_rows(rows);
    for column in table.column_iter_mut() {
        column.set_padding((0, 2));
    }
    table.trim_fmt()
}

/// Formats a table cell that may have no value.
pub fn format_optional(value: Option<impl ToString>) -> String {
    value.map_or_else(|| "-".to_owned(), |value| value.to_string())
}

pub fn convert_pages_to_bytes(page_count: u64) -> ByteSize {
    ByteSize(page_count * PAGE_SIZE as u64)
}

/// Formats a size as in `128 pages (1.0 MiB)`.
pub fn format_page_count(page_count: u64) -> String {
    format!(
        "{} ({})",
        format_count(page_count, "page"),
        convert_pages_to_bytes(page_count)
    )
}

/// Formats `count` with the singular or the plural of `noun`.
pub fn format_count(count: u64, noun: &str) -> String {
    format!("{count} {noun}{}", if count == 1 { "" } else { "s" })
}

/// Creates a progress bar that is drawn only if standard error is a terminal.
pub fn create_progress_bar(label: &'static str, total_size: ByteSize) -> ProgressBar {
    let style = ProgressStyle::with_template(PROGRESS_TEMPLATE).expect("the template is valid");
    let progress_bar = ProgressBar::new(total_size.0)
        .with_style(style.progress_chars("=> "))
        .with_prefix(label)
        .with_finish(ProgressFinish::AndClear);
    if !progress_bar.is_hidden() {
        progress_bar.enable_steady_tick(Duration::from_millis(200));
    }
    progress_bar
}
