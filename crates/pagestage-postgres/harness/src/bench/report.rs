//! Alternating runs of each case, and the table of their results.

use anyhow::{Context, Result};

use super::Figures;

pub struct Report {
    columns: Vec<String>,
    rows: Vec<Row>,
}

struct Row {
    case: String,
    figure: String,
    /// For each column, the value of each run.
    values: Vec<Vec<f64>>,
}

impl Report {
    pub fn new(columns: impl IntoIterator<Item = String>) -> Self {
        Self {
            columns: columns.into_iter().collect(),
            rows: Vec::new(),
        }
    }

    /// Calls `measure` with each column's index in turn, `repeat_count` times.
    pub fn measure_case(
        &mut self,
        case: &str,
        repeat_count: u32,
        mut measure: impl FnMut(usize) -> Result<Figures>,
    ) -> Result<()> {
        for column in (0..repeat_count)
            .flat_map(|_| 0..self.columns.len())
            .collect::<Vec<_>>()
        {
            let name = format!("{case} on {}", self.columns[column]);
            let mut figures = measure(column).with_context(|| name.clone())?;
            figures.retain(|(_, value)| !value.is_nan());
            let texts = (figures.iter())
                .map(|(figure, value)| format!("{figure}: {}", format_number(*value)));
            eprintln!("{name}: {}", texts.collect::<Vec<_>>().join("; "));
            self.add_figures(case, column, figures);
        }
        Ok(())
    }

    /// A figure that earlier runs lacked gets a row after that of its predecessor.
    fn add_figures(&mut self, case: &str, column: usize, figures: Figures) {
        let mut next_index = self.rows.len();
        for (figure, value) in figures {
            let is_match = |row: &Row| row.case == case && row.figure == figure;
            let index = self.rows.iter().position(is_match).unwrap_or_else(|| {
                let (case, values) = (case.to_owned(), vec![Vec::new(); self.columns.len()]);
                self.rows.insert(
                    next_index,
                    Row {
                        case,
                        figure,
                        values,
                    },
                );
                next_index
            });
            self.rows[index].values[column].push(value);
            next_index = index + 1;
        }
    }

    /// Prints a Markdown table. A cell has the median, the range and the ratio to the first column.
    pub fn print_table(mut self) {
        println!("| Case | Figure | {} |", self.columns.join(" | "));
        println!("|---|---|{}", "---|".repeat(self.columns.len()));
        for row in &mut self.rows {
            (row.values.iter_mut()).for_each(|values| values.sort_by(f64::total_cmp));
            let get_median = |values: &[f64]| values.get(values.len() / 2).copied();
            let format_cell = |(column, values): (usize, &Vec<f64>)| {
                let Some(median) = get_median(values) else {
                    return "-".to_owned();
                };
                let [middle, min, max] =
                    [median, values[0], values[values.len() - 1]].map(format_number);
                let ratio = get_median(&row.values[0])
                    .filter(|reference| column > 0 && *reference > 0.0)
                    .map(|reference| format!(", {:.2}x", median / reference));
                format!("{middle} ({min}-{max}){}", ratio.unwrap_or_default())
            };
            let cells: Vec<_> = row.values.iter().enumerate().map(format_cell).collect();
            println!("| {} | {} | {} |", row.case, row.figure, cells.join(" | "));
        }
    }
}

fn format_number(value: f64) -> String {
    let decimal_count = match value {
        100.0.. => 0,
        10.0.. => 1,
        _ => 2,
    };
    format!("{value:.decimal_count$}")
}

/// Returns the least of the `sorted` values that `percentile` percent of them do not exceed.
pub(super) fn get_percentile<T: Copy>(sorted: &[T], percentile: usize) -> T {
    sorted[(sorted.len() * percentile).div_ceil(100) - 1]
}

pub(super) fn sort_values(values: impl Iterator<Item = f64>) -> Vec<f64> {
    let mut values: Vec<f64> = values.collect();
    values.sort_by(f64::total_cmp);
    values
}

pub(super) fn print_header(columns: &[&str]) {
    println!(
        "\n| {} |\n|{}",
        columns.join(" | "),
        "---|".repeat(columns.len())
    );
}
