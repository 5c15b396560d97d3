//! `relation export`.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use pagestage_client::StoreClient;
use pagestage_proto::{Fork, PageRange};
use serde_json::json;

use super::SnapshotSelector;
use super::output_file::{OutputFile, is_standard_output};
use super::scan::scan_ranges;
use crate::interrupt::InterruptFlag;
use crate::output::{Report, convert_pages_to_bytes, format_page_count};

#[derive(clap::Args)]
pub struct ExportArguments {
    #[command(flatten)]
    selector: SnapshotSelector,
    /// The file to create or atomically replace; - is standard output
    #[arg(long, short, value_name = "FILE")]
    output: PathBuf,
    /// The fork to export
    #[arg(long, value_name = "NUMBER", default_value_t = Fork::MAIN)]
    fork: Fork,
}

pub fn export_relation(arguments: &ExportArguments, json_output: bool) -> Result<Report> {
    let (path, fork) = (&arguments.output, arguments.fork);
    let is_standard_output = is_standard_output(path);
    ensure!(
        !(json_output && is_standard_output),
        "--json cannot be combined with an export to standard output"
    );
    let (client, snapshot) = arguments.selector.resolve_snapshot("export")?;
    let page_count: u64 = fork
        .to_index()
        .and_then(|index| snapshot.info.fork_sizes[index])
        .with_context(|| {
            format!(
                "relation {} has no fork {fork}",
                snapshot.info.relation.number
            )
        })?
        .into();

    let describe_write = || format!("cannot write {}", path.display());
    let output_file = OutputFile::create(path, convert_pages_to_bytes(page_count).0)
        .with_context(describe_write)?;
    // Only a temporary file needs cleanup. A handler would not interrupt a blocked write to a pipe.
    let interrupt = if output_file.is_stream() {
        InterruptFlag::default()
    } else {
        InterruptFlag::install()?
    };
    let copy_range = |client: &mut StoreClient, range: PageRange, buffer: &mut [u8]| {
        interrupt.check_signal()?;
        let interrupt = interrupt.clone();
        client.set_interrupt_check(move || interrupt.is_set());
        client.read_pages(range, snapshot.at, buffer)?;
        let offset = convert_pages_to_bytes(range.first_block.0.into()).0;
        output_file
            .write_pages(buffer, offset)
            .with_context(describe_write)
    };
    let ranges = snapshot.list_ranges(fork);
    let result = scan_ranges(
        &client,
        snapshot.lease.as_ref(),
        &ranges,
        "exporting",
        |client, range, buffer| {
            copy_range(client, range, buffer).inspect_err(|_| output_file.cancel_writes())
        },
    );
    interrupt.check_signal()?;
    result?;
    output_file.commit().with_context(describe_write)?;

    let text = format!(
        "Exported {} at LSN {} to {}",
        format_page_count(page_count),
        snapshot.lsn,
        path.display()
    );
    Ok(Report::new(
        if is_standard_output { "" } else { &text },
        json!({"lsn": snapshot.lsn, "page_count": page_count}),
    ))
}
