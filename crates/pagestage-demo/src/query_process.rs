//! Processes that query the live indexes, and so evict the builder's pages from the shared pool.
//!
//! A query process prints one line when it is running, and its query count when its standard input
//! closes. It exits with an error at the first wrong result.

use std::io::{self, BufRead, BufReader, Lines};
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result};

use crate::dataset::Dataset;
use crate::index::Index;
use crate::storage::query_relation;

/// The pause of a simulated client between two queries.
const QUERY_INTERVAL: Duration = Duration::from_millis(1);
/// An exact nearest-neighbour query reads the whole index, so only one in this many queries is one.
const VECTOR_QUERY_PERIOD: u64 = 50;

/// The parent's handle of a query process. Dropping it kills the process.
pub struct QueryProcess {
    child: Child,
    output_lines: Lines<BufReader<ChildStdout>>,
}

impl QueryProcess {
    pub fn spawn(node_directory: &Path, scale: u16) -> Result<Self> {
        let mut child = Command::new(std::env::current_exe()?)
            .args(["demo", "--scale", &scale.to_string(), "--query-node"])
            .arg(node_directory)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .context("cannot start a query process")?;
        let output_lines = BufReader::new(child.stdout.take().expect("stdout is piped")).lines();
        Ok(Self {
            child,
            output_lines,
        })
    }

    pub fn wait_until_running(&mut self) -> Result<()> {
        self.read_line().map(drop)
    }

    /// Stops the process, and returns the number of queries that it ran.
    pub fn stop(mut self) -> Result<u64> {
        drop(self.child.stdin.take());
        let query_count = self.read_line()?.parse()?;
        self.child.wait()?;
        Ok(query_count)
    }

    fn read_line(&mut self) -> Result<String> {
        Ok(self
            .output_lines
            .next()
            .with_context(|| format!("query process {} failed", self.child.id()))??)
    }
}

impl Drop for QueryProcess {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

/// The main function of a query process.
pub fn run_queries(node_directory: &Path, dataset: &Dataset) -> Result<()> {
    let node = pagestage_compute::attach(node_directory)?;
    let initial_relations = node.storage().list_relations()?;
    let stdin_reader = std::thread::spawn(|| io::copy(&mut io::stdin(), &mut io::sink()));
    println!("running");

    let mut query_count: u64 = 0;
    while query_count == 0 || !stdin_reader.is_finished() {
        query_count += 1;
        let index = if query_count.is_multiple_of(VECTOR_QUERY_PERIOD) {
            Index::Vector
        } else {
            Index::Spatial
        };
        query_relation(node.pool(), index.get_relation_number(), |pages| {
            let is_initial = initial_relations
                .iter()
                .any(|initial| initial.relation == pages.relation);
            let row_count = if is_initial {
                index.get_initial_row_count(dataset)
            } else {
                index.get_row_count(dataset)
            };
            index.check_query(pages, dataset, row_count, rand::random())
        })?;
        std::thread::sleep(QUERY_INTERVAL);
    }
    println!("{query_count}");
    Ok(())
}
