//! `build list`.

use std::cmp::Reverse;
use std::io;
use std::time::Duration;

use anyhow::{Result, ensure};
use console::{Term, truncate_str};
use pagestage_client::StoreClient;
use pagestage_proto::{BuildOutcome, BuildStatus, DatabaseId};
use serde_json::json;

use super::status::{BuildRow, POLL_INTERVAL, format_builds};
use crate::cluster_directory::{ClusterDirectory, list_databases};
use crate::interrupt::InterruptFlag;
use crate::output::{Report, print_message};
use crate::parallel::map_concurrently;

/// A database without a leader must not freeze the live view of the others for long.
const WATCH_REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
const MAX_WATCHED_ENDED_BUILDS: usize = 10;

/// The builds of the databases that answered: running ones first, and then the newest first.
struct BuildList {
    rows: Vec<BuildRow>,
    errors: Vec<String>,
}

/// Lists the builds of all databases concurrently, over connections that persist between calls.
struct BuildLister {
    selected_database: Option<DatabaseId>,
    /// Most ended builds per database.
    ended_limit: usize,
    /// Never empty.
    clients: Vec<StoreClient>,
}

impl BuildLister {
    fn fetch_builds(&mut self) -> Result<BuildList> {
        let databases = list_databases(&mut self.clients[0], self.selected_database)?;
        self.clients
            .resize(databases.len().max(1), self.clients[0].clone());
        let results = map_concurrently(
            self.clients.iter_mut().zip(databases),
            |(client, database)| {
                client.list_builds(database).map_err(|error| {
                    format!("cannot list the builds of database {database}: {error}")
                })
            },
        );
        let mut builds: Vec<&BuildStatus> = (results.iter().flatten())
            .flat_map(|builds| {
                let running_count =
                    builds.partition_point(|status| status.outcome == BuildOutcome::Running);
                builds
                    .iter()
                    .take(running_count.saturating_add(self.ended_limit))
            })
            .collect();
        builds.sort_by_key(|status| {
            (
                status.outcome != BuildOutcome::Running,
                status.build.database,
                Reverse(status.build.generation),
            )
        });
        Ok(BuildList {
            rows: builds.into_iter().map(BuildRow::from).collect(),
            errors: results
                .iter()
                .filter_map(|result| result.as_ref().err().cloned())
                .collect(),
        })
    }
}

pub fn list_builds(
    cluster: &ClusterDirectory,
    selected_database: Option<DatabaseId>,
    ended_limit: usize,
) -> Result<Report> {
    let BuildList { rows, errors } = BuildLister {
        selected_database,
        ended_limit,
        clients: vec![cluster.create_client()?],
    }
    .fetch_builds()?;
    ensure!(errors.is_empty() || !rows.is_empty(), errors.join("\n"));
    for error in &errors {
        print_message(&format!("error: {error}"));
    }
    Ok(Report {
        is_success: errors.is_empty(),
        ..Report::new(
            format_builds(&rows),
            json!({"builds": rows, "errors": errors}),
        )
    })
}

/// Redraws the list on a terminal, and otherwise prints it after each change.
pub fn watch_builds(
    cluster: &ClusterDirectory,
    selected_database: Option<DatabaseId>,
    json_output: bool,
) -> Result<Report> {
    ensure!(
        !json_output,
        "--watch cannot be combined with --json, which prints one object"
    );
    let interrupt = InterruptFlag::install()?;
    let mut client = cluster.create_client()?;
    client.set_timeout(Some(WATCH_REQUEST_TIMEOUT));
    let mut lister = BuildLister {
        selected_database,
        ended_limit: usize::MAX,
        clients: vec![client],
    };
    let terminal = Term::buffered_stdout();
    let mut history = WatchHistory::default();
    let (mut previous_text, mut drawn_line_count) = (String::new(), 0);
    while !interrupt.is_set() {
        let text = match lister.fetch_builds() {
            Ok(list) => [vec![history.format_rows(list.rows)], list.errors]
                .concat()
                .join("\n"),
            Err(error) => format!("{error:#}"),
        };
        if text != previous_text {
            match draw_frame(&terminal, &text, drawn_line_count) {
                Err(error) if error.kind() == io::ErrorKind::BrokenPipe => break,
                result => drawn_line_count = result?,
            }
            previous_text = text;
        }
        std::thread::sleep(POLL_INTERVAL);
    }
    Ok(Report::new("", json!({})))
}

/// Replaces the last `previous_line_count` lines with as much of `text` as fits in the terminal.
/// Returns the number of lines that the next frame replaces.
fn draw_frame(terminal: &Term, text: &str, previous_line_count: usize) -> io::Result<usize> {
    let mut line_count = 0;
    if terminal.is_term() {
        let (row_count, column_count) = terminal.size();
        terminal.clear_last_lines(previous_line_count)?;
        for line in text.lines().take(row_count.saturating_sub(1).into()) {
            terminal.write_line(&truncate_str(line, column_count.into(), ">"))?;
            line_count += 1;
        }
    } else {
        terminal.write_line(&format!("{text}\n"))?;
    }
    terminal.flush().map(|()| line_count)
}

/// The builds that the live view has seen running, most recently seen first.
#[derive(Default)]
struct WatchHistory(Vec<String>);

impl WatchHistory {
    /// Formats the running builds, and the last few that ended while the view was open.
    fn format_rows(&mut self, mut rows: Vec<BuildRow>) -> String {
        let running_ids: Vec<String> = rows
            .iter()
            .filter(|row| row.is_running())
            .map(|row| row.build_id.clone())
            .collect();
        self.0.retain(|build_id| !running_ids.contains(build_id));
        self.0.truncate(MAX_WATCHED_ENDED_BUILDS);
        self.0.splice(..0, running_ids);
        rows.retain(|row| self.0.contains(&row.build_id));
        if rows.is_empty() {
            "No build is running.".to_owned()
        } else {
            format_builds(&rows)
        }
    }
}
