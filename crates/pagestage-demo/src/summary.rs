//! The result of the demo.

use std::fmt;

use bytesize::ByteSize;
use indicatif::HumanCount;
use pagestage::{Lsn, PAGE_SIZE};
use serde::Serialize;

use crate::index::PROBE_COUNT;
use crate::ivf::LIST_COUNT;

/// A wrong query result ends the demo with an error, so every counted query was correct.
#[derive(Serialize)]
pub struct Summary {
    pub passed: bool,
    pub indexes: Vec<IndexSummary>,
    pub staged_page_writes: u64,
    pub cross_process_evictions: u64,
    pub eviction_errors: u64,
    pub concurrent_query_count: u64,
    pub remote_query_count: u64,
    pub approximate_recall: f64,
    pub total_seconds: f64,
}

#[derive(Serialize)]
pub struct IndexSummary {
    pub name: &'static str,
    pub row_count: u64,
    pub page_count: u64,
    pub build_seconds: f64,
    pub publish_seconds: f64,
    pub fence_hold_seconds: f64,
    pub commit_lsn: Lsn,
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        writeln!(
            formatter,
            "Index         Rows        Size      Build      Publish   Fence held   Commit LSN"
        )?;
        for index in &self.indexes {
            writeln!(formatter, "{index}")?;
        }
        let published_page_count = self.indexes.iter().map(|index| index.page_count).sum();
        write!(
            formatter,
            "\nStaging     {} page writes stayed on local disk; {} pages were published\n\
             Evictions   query processes evicted {} of the builder's dirty pages, with {} errors\n\
             compute-0   {} queries ran during the rebuilds; all match brute force\n\
             compute-1   {} queries read the new indexes from the store; all match brute force\n\
             Recall      {:.1}% when a search reads {PROBE_COUNT} of {LIST_COUNT} IVF lists\n\n\
             The demo {} in {:.1} s.",
            HumanCount(self.staged_page_writes),
            HumanCount(published_page_count),
            HumanCount(self.cross_process_evictions),
            self.eviction_errors,
            HumanCount(self.concurrent_query_count),
            HumanCount(self.remote_query_count),
            self.approximate_recall * 100.0,
            if self.passed { "passed" } else { "failed" },
            self.total_seconds,
        )
    }
}

impl fmt::Display for IndexSummary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{:<6} {:>11} {:>11} {:>8.2} s {:>9.1} ms {:>9.3} ms {:>12}",
            self.name,
            HumanCount(self.row_count).to_string(),
            ByteSize(self.page_count * PAGE_SIZE as u64).to_string(),
            self.build_seconds,
            self.publish_seconds * 1e3,
            self.fence_hold_seconds * 1e3,
            self.commit_lsn,
        )
    }
}
