//! `build import`.

use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, Receiver, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use bytesize::ByteSize;
use clap::builder::{PossibleValuesParser, TypedValueParser};
use indicatif::ProgressBar;
use pagestage::{
    Build, BuildOptions, BuildReport, BuildWorker, ErrorKind, PublishMode, StorageManager,
};
use pagestage_compute::{Attachment, attach};
use pagestage_proto::{
    BlockNumber, BuildId, DatabaseId, Fork, PAGE_SIZE, Page, RelationId, RelationNumber,
};
use serde_json::json;

use super::input::{
    CHUNK_PAGE_COUNT, InputFile, Stripe, check_page_count, resolve_page_count, split_into_stripes,
};
use super::status::format_detail;
use crate::cluster_directory::ClusterDirectory;
use crate::interrupt::InterruptFlag;
use crate::output::{
    Report, convert_pages_to_bytes, create_progress_bar, format_page_count, print_message,
};
use crate::parallel::run_tasks;

const MAX_WORKER_COUNT: usize = 8;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);
const PROGRESS_LINE_INTERVAL: Duration = Duration::from_secs(5);
const CLEANUP_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
pub struct ImportArguments {
    #[command(flatten)]
    cluster: ClusterDirectory,
    /// The database; its compute node must run on this machine
    #[arg(long, value_name = "NUMBER")]
    database: DatabaseId,
    /// The relation to create
    #[arg(long, value_name = "NUMBER")]
    relation: RelationNumber,
    /// Atomically replace the relation if it exists
    #[arg(long)]
    replace: bool,
    /// How the pages reach the store [default: the node's publish.mode]
    #[arg(long, value_name = "MODE", value_parser = create_mode_parser())]
    publish_mode: Option<PublishMode>,
    /// The page count of all inputs together; required if one is a pipe or a device
    #[arg(long, value_name = "COUNT")]
    page_count: Option<u32>,
    /// Files whose pages are concatenated in this order; - is standard input
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
}

fn create_mode_parser() -> impl TypedValueParser<Value = PublishMode> {
    PossibleValuesParser::new(["streamed", "overlapped", "fenced"])
        .try_map(|name| serde_json::from_value(name.into()))
}

pub fn import_files(arguments: &ImportArguments) -> Result<Report> {
    let start_time = Instant::now();
    let inputs = arguments
        .files
        .iter()
        .map(|path| InputFile::inspect(path))
        .collect::<Result<Vec<_>>>()?;
    let page_count = resolve_page_count(&inputs, arguments.page_count)?;
    let declared_size = convert_pages_to_bytes(page_count.into());
    let node = arguments.cluster.attach_compute_node(arguments.database)?;
    let interrupt = InterruptFlag::install()?;
    node.storage().set_interrupt_callback({
        let interrupt = interrupt.clone();
        move || interrupt.is_set()
    });

    let build = begin_build(&node, arguments, declared_size).or_else(|error| {
        interrupt.check_signal()?;
        Err(error)
    })?;
    let (build_id, relation) = (build.id(), build.relation());
    print_message(&format!("Started build {build_id}"));
    let progress_bar = create_progress_bar("staging", declared_size);
    let stager = Stager {
        node: &node,
        build_id,
        relation,
        page_count,
        interrupt: &interrupt,
        progress_bar,
    };
    // After a staging error the closure is dropped with `build`, which aborts it.
    let error = match stager
        .stage_inputs(&inputs)
        .and_then(|()| Ok(publish_build(&node, build)?))
    {
        Ok(report) => return Ok(create_report(&report, start_time.elapsed())),
        Err(error) => error,
    };
    if error.downcast_ref().map(pagestage::Error::kind) == Some(ErrorKind::OutcomeUnknown) {
        bail!("{error}; `pagestage build status {build_id}` tells whether the build committed");
    }
    // The compute node deletes the staged files whether or not this process waits for it.
    node.storage().set_interrupt_callback(|| false);
    let _ = node.storage().wait_for_cleanup(relation, CLEANUP_TIMEOUT);
    interrupt
        .check_signal()
        .with_context(|| format!("build {build_id} was aborted"))?;
    Err(error)
}

fn begin_build(
    node: &Attachment,
    arguments: &ImportArguments,
    declared_size: ByteSize,
) -> Result<Build> {
    let ImportArguments {
        database,
        relation,
        replace,
        ..
    } = *arguments;
    let options = BuildOptions {
        declared_bytes: declared_size.0,
        replace,
        publish_mode: arguments.publish_mode,
        ..BuildOptions::default()
    };
    let result = node.storage().begin_build(relation, options);
    // The store must know the build's id, or the relation that a refusal names, before they are reported.
    // On a full store, a flush would also wait for the refused pages of other relations.
    let is_stored = match &result {
        Ok(_) => false,
        Err(pagestage::Error::RelationExists(_)) => {
            arguments.cluster.has_relation(database, relation)?
        }
        &Err(pagestage::Error::RelationBuilding(RelationId { generation, .. })) => {
            let build = BuildId {
                database,
                generation,
            };
            arguments
                .cluster
                .create_client()?
                .get_build_status(build)
                .is_ok()
        }
        Err(_) => true,
    };
    if !is_stored {
        node.storage().flush_log()?;
    }
    result.map_err(|error| match error {
        pagestage::Error::RelationExists(_) => anyhow!("relation {relation} already exists in database {database}; pass --replace to replace it"),
        pagestage::Error::RelationBuilding(RelationId { generation, .. }) => {
            anyhow!("relation {relation} is already being built, by build {}", BuildId { database, generation })
        }
        error => error.into(),
    })
}

/// Copies the inputs into the build's staged files.
struct Stager<'a> {
    node: &'a Attachment,
    build_id: BuildId,
    relation: RelationId,
    /// The build commits only if the inputs have exactly this many pages.
    page_count: u32,
    interrupt: &'a InterruptFlag,
    progress_bar: ProgressBar,
}

impl Stager<'_> {
    fn stage_inputs(self, inputs: &[InputFile]) -> Result<()> {
        let segment_page_count = self.node.config().staging.segment_size.0 / PAGE_SIZE as u64;
        match split_into_stripes(inputs, segment_page_count) {
            Some(stripes) => {
                (self.node.storage()).zero_extend(self.relation, Fork::MAIN, self.page_count)?;
                self.stage_in_parallel(&stripes)
            }
            None => self.stage_in_order(inputs),
        }
    }

    fn stage_in_order(&self, inputs: &[InputFile]) -> Result<()> {
        let storage = self.node.storage();
        let check_build = || {
            self.interrupt.check_signal()?;
            storage.check_health()?;
            Ok(storage.check_modifiable(self.relation)?)
        };
        let mut next_block = BlockNumber(0);
        for input in inputs {
            input.read_sequentially(check_build, |pages| {
                ensure!(
                    pages.len() as u32 <= self.page_count - next_block.0,
                    "the input has more pages than --page-count, which is {}",
                    self.page_count
                );
                self.stage_pages(storage, next_block, pages)?;
                next_block.0 += pages.len() as u32;
                Ok(())
            })?;
        }
        check_page_count(next_block.0, self.page_count)
    }

    fn stage_in_parallel(&self, stripes: &[Stripe<'_>]) -> Result<()> {
        // A node without free process slots makes the import slower, but does not fail it.
        let worker_nodes: Vec<Attachment> = (1..stripes.len().min(MAX_WORKER_COUNT))
            .map_while(|_| attach(&self.node.config().node_directory).ok())
            .collect();
        let memberships = worker_nodes
            .iter()
            .map(|node| node.storage().join_build(self.build_id))
            .collect::<Result<Vec<_>, _>>()?;
        let mut workers: Vec<(_, Vec<Page>)> = worker_nodes
            .iter()
            .chain([self.node])
            .map(|node| {
                (
                    node.storage(),
                    vec![[0; PAGE_SIZE]; CHUNK_PAGE_COUNT as usize],
                )
            })
            .collect();
        let result = run_tasks(&mut workers, stripes, |(storage, buffer), stripe| {
            stripe.read_chunks(buffer, |first_block, pages| {
                self.stage_pages(storage, first_block, pages)
            })
        });
        // Workers also leave after an error, so that the abort is not recorded as a worker's death.
        let leave_result = memberships.into_iter().try_for_each(BuildWorker::leave);
        result.and(leave_result.map_err(Into::into))
    }

    fn stage_pages(
        &self,
        storage: &StorageManager,
        first_block: BlockNumber,
        pages: &[Page],
    ) -> Result<()> {
        self.interrupt.check_signal()?;
        storage.extend(
            self.relation,
            Fork::MAIN,
            first_block,
            &Vec::from_iter(pages),
        )?;
        self.progress_bar.inc(size_of_val(pages) as u64);
        Ok(())
    }
}

/// Finishes `build`, and shows its progress meanwhile.
fn publish_build(node: &Attachment, build: Build) -> pagestage::Result<BuildReport> {
    let (node_directory, build_id) = (&node.config().node_directory, build.id());
    std::thread::scope(|scope| {
        let (_stop_on_drop, stop_receiver) = mpsc::channel();
        scope.spawn(move || show_progress(node_directory, build_id, &stop_receiver));
        // The pages bypassed the buffer pool, so there is nothing to flush.
        build.finish(|_| Ok(()))
    })
}

/// Draws a progress bar on a terminal, and otherwise prints an occasional line.
/// An error ends only the display.
fn show_progress(
    node_directory: &Path,
    build_id: BuildId,
    stop_receiver: &Receiver<()>,
) -> Result<()> {
    let wait_for_tick =
        || stop_receiver.recv_timeout(PROGRESS_INTERVAL) == Err(RecvTimeoutError::Timeout);
    if !wait_for_tick() {
        return Ok(());
    }
    let observer = attach(node_directory)?;
    let progress_bar = create_progress_bar("flushing", ByteSize(0));
    let mut last_line_time = Instant::now();
    while let Some(progress) = observer
        .storage()
        .list_builds()?
        .iter()
        .find(|progress| progress.build == build_id)
    {
        let (phase, detail) = (progress.phase.get_name(), format_detail(progress));
        if progress_bar.is_hidden() && last_line_time.elapsed() >= PROGRESS_LINE_INTERVAL {
            let (published_size, total_size) = (
                ByteSize(progress.published_bytes),
                ByteSize(progress.total_bytes),
            );
            print_message(format!("{phase}  {published_size}/{total_size}  {detail}").trim_end());
            last_line_time = Instant::now();
        }
        progress_bar.set_prefix(phase);
        progress_bar.set_message(detail);
        progress_bar.set_length(progress.total_bytes);
        progress_bar.set_position(progress.published_bytes);
        if !wait_for_tick() {
            break;
        }
    }
    Ok(())
}

fn create_report(report: &BuildReport, total_time: Duration) -> Report {
    let BuildReport {
        build_id,
        commit_lsn,
        page_count,
        ..
    } = *report;
    let (publish_seconds, total_seconds) =
        (report.publish_time.as_secs_f64(), total_time.as_secs_f64());
    let text = format!(
        "Committed relation {} of database {}: {}\n\
         build_id         {build_id}\n\
         commit_lsn       {commit_lsn}\n\
         page_count       {page_count}\n\
         publish_seconds  {publish_seconds:.3}\n\
         total_seconds    {total_seconds:.3}",
        report.relation.number,
        build_id.database,
        format_page_count(page_count),
    );
    let json = json!({
        "build_id": build_id.to_string(),
        "commit_lsn": commit_lsn,
        "page_count": page_count,
        "publish_seconds": publish_seconds,
        "total_seconds": total_seconds,
    });
    Report::new(text, json)
}
