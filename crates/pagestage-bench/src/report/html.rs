//! The `--report` file: a self-contained HTML page, or the plot alone.

use std::fs;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, ensure};

use super::plot::render_plot;
use super::{Comparison, Report};

/// The path of an `.html` or `.svg` file. It is checked before the run, which may take hours.
#[derive(Debug, Clone)]
pub struct PlotFile(PathBuf);

impl FromStr for PlotFile {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let path = std::path::absolute(text)?;
        ensure!(
            has_extension(&path, "html") || has_extension(&path, "svg"),
            "the extension must be .html or .svg"
        );
        ensure!(
            path.parent().is_some_and(Path::is_dir),
            "the parent directory does not exist"
        );
        Ok(Self(path))
    }
}

fn has_extension(path: &Path, expected: &str) -> bool {
    path.extension()
        .is_some_and(|extension| extension.eq_ignore_ascii_case(expected))
}

impl PlotFile {
    pub fn write(&self, reports: &[Report]) -> Result<()> {
        let plot = render_plot(reports)?;
        let contents = if has_extension(&self.0, "svg") {
            plot
        } else {
            render_page(reports, &plot)
        };
        fs::write(&self.0, contents).with_context(|| format!("cannot write {}", self.0.display()))
    }
}

fn render_page(reports: &[Report], plot: &str) -> String {
    let mut sections = vec![Comparison::new(reports).to_string()];
    sections.extend(reports.iter().map(Report::to_string));
    let text = sections
        .join("\n\n\n")
        .replace('&', "&amp;")
        .replace('<', "&lt;");
    format!(
        r#"<!DOCTYPE html>
<html lang="en">
<meta charset="utf-8">
<meta name="viewport" content="width=device-width">
<title>pagestage benchmark</title>
<style>
body {{ font-family: sans-serif; margin: 2em; }}
svg {{ max-width: 100%; height: auto; }}
pre {{ overflow-x: auto; }}
</style>
<h1>pagestage benchmark</h1>
{plot}
<p>Latency is measured from each request's scheduled arrival. Shading marks publish intervals.</p>
<pre>{text}</pre>
</html>
"#
    )
}
