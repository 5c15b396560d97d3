//! Extends, appends and deletion in one process, against the same calls on a bare file.

use std::fs::{self, File};
use std::io::Write;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use pagestage::BuildOptions;
use pagestage_compute::Attachment;
use pagestage_proto::{BlockNumber, Fork, Page, RelationId, RelationNumber};

use super::{Measurement, MeasurementPair};
use crate::clock::read_thread_cpu_time;
use crate::process::micro_worker::PAGE;

const NUMBER: RelationNumber = RelationNumber(2);
const BULK_PAGES: u32 = 32;
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(3600);

type Append = fn(&Attachment, RelationId, BlockNumber, &[&Page]) -> pagestage::Result<()>;

/// Measures each way to add `page_count` pages, and the deletion that follows the bulk append.
pub fn measure_operations(
    attachment: &Attachment,
    page_count: u32,
) -> Result<Vec<(&'static str, MeasurementPair)>> {
    let extend: Append = |attachment, relation, block, pages| {
        attachment
            .storage()
            .extend(relation, Fork::MAIN, block, pages)
    };
    let operations: [(_, _, Append); 4] = [
        ("zero_extend", 1, |attachment, relation, block, _| {
            attachment
                .storage()
                .zero_extend(relation, Fork::MAIN, block.0 + 1)
        }),
        ("append", 1, extend),
        ("pool_append", 1, |attachment, relation, _, pages| {
            attachment
                .pool()
                .append_page(relation, Fork::MAIN, pages[0])
                .map(drop)
        }),
        ("bulk_append", BULK_PAGES, extend),
    ];
    let mut pairs = Vec::new();
    for (name, batch_pages, append) in operations {
        let batch = vec![PAGE; batch_pages as usize];
        let page_count = page_count.next_multiple_of(batch_pages);
        let staged = measure_staged(attachment, page_count, &batch, append)?;
        let bare = measure_bare(attachment, page_count, &batch)?;
        pairs.push((name, MeasurementPair::new(staged.append, bare.append)));
        if batch_pages == BULK_PAGES {
            pairs.push(("delete", MeasurementPair::new(staged.delete, bare.delete)));
        }
    }
    Ok(pairs)
}

struct FileMeasurements {
    append: Measurement,
    delete: Measurement,
}

fn measure_staged(
    attachment: &Attachment,
    page_count: u32,
    batch: &[Page],
    append: Append,
) -> Result<FileMeasurements> {
    let storage = attachment.storage();
    let build = storage.begin_build(NUMBER, BuildOptions::default())?;
    let (relation, pages) = (build.relation(), Vec::from_iter(batch));
    let append = measure_call(page_count, || {
        for block in (0..page_count).step_by(pages.len()) {
            append(attachment, relation, BlockNumber(block), &pages)?;
        }
        Ok(attachment.pool().flush_relation(relation)?)
    })?;
    let delete = measure_call(page_count, || {
        attachment.pool().abort_build(build)?;
        ensure!(
            storage.wait_for_cleanup(relation, CLEANUP_TIMEOUT)?,
            "relation {relation} was not deleted within {CLEANUP_TIMEOUT:?}"
        );
        Ok(())
    })?;
    Ok(FileMeasurements { append, delete })
}

fn measure_bare(
    attachment: &Attachment,
    page_count: u32,
    batch: &[Page],
) -> Result<FileMeasurements> {
    let path = attachment.config().node_directory.join("bare-sequential");
    let append = measure_call(page_count, || {
        let mut file = File::create(&path)?;
        for _ in (0..page_count).step_by(batch.len()) {
            file.write_all(batch.as_flattened())?;
        }
        Ok(())
    })?;
    let delete = measure_call(page_count, || Ok(fs::remove_file(&path)?))?;
    Ok(FileMeasurements { append, delete })
}

fn measure_call(page_count: u32, call: impl FnOnce() -> Result<()>) -> Result<Measurement> {
    let (start_time, initial_cpu_time) = (Instant::now(), read_thread_cpu_time());
    call()?;
    let cpu_time = read_thread_cpu_time() - initial_cpu_time;
    Ok(Measurement {
        operations_per_second: f64::from(page_count) / start_time.elapsed().as_secs_f64(),
        cpu_ns_per_operation: cpu_time.as_nanos() as f64 / f64::from(page_count),
    })
}
