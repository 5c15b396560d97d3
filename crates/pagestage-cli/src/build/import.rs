//! `build import`.

use std::path::PathBuf;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::time::{Duration, Instant};

use anyhow::{Result, anyhow, ensure};
use bytesize::ByteSize;
use indicatif::ProgressBar;
use pagestage::{Build, BuildOptions, BuildReport, BuildWorker, ErrorKind};
use pagestage_compute::{Attachment, attach};
use pagestage_proto::{BlockNumber, BuildId, DatabaseId, Fork, PAGE_SIZE, Page, RelationNumber};
use serde_json::json;

use super::input::{CHUNK_PAGE_COUNT, InputFile, Stripe, count_known_pages, split_into_stripes};
use super::status::get_phase_name;
use crate::cluster_directory::ClusterDirectory;
use crate::interrupt::{InterruptFlag, Interrupted};
use crate::output::{
    Report, convert_pages_to_bytes, create_progress_bar, format_page_count, print_message,
};
use crate::parallel::run_tasks;

const MAX_WORKER_COUNT: usize = 8;
const PROGRESS_INTERVAL: Duration = Duration::from_millis(100);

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
    /// Files whose pages are concatenated in this order; - is standard input
    #[arg(value_name = "FILE", required = true)]
    files: Vec<PathBuf>,
}

pub fn import_files(arguments: &ImportArguments) -> Result<Report> {
    let start_time = Instant::now();
    let inputs = arguments
        .files
        .iter()
        .map(|path| InputFile::inspect(path))
        .collect::<Result<Vec<_>>>()?;
    let declared_size = convert_pages_to_bytes(count_known_pages(&inputs)?.into());
    let node = arguments.cluster.attach_compute_node(arguments.database)?;

    let options = BuildOptions {
        declared_bytes: declared_size.0,
        replace: arguments.replace,
        ..BuildOptions::default()
    };
    let build = node
        .storage()
        .begin_build(arguments.relation, options)
        .map_err(|error| match error {
            pagestage::Error::RelationExists(_) => {
                anyhow!(
                    "relation {} already exists in database {}; pass --replace to replace it",
                    arguments.relation,
                    arguments.database
                )
            }
            pagestage::Error::RelationBuilding(relation) => {
                let build_id = BuildId {
                    database: arguments.database,
                    generation: relation.generation,
                };
                anyhow!(
                    "relation {} is already being built, by build {build_id}",
                    arguments.relation
                )
            }
            error => error.into(),
        })?;
    let build_id = build.id();
    print_message(&format!("Started build {build_id}"));

    // Until the publish starts, a signal ends the process and the compute node aborts the build
    // (F6). That also works while a read of a pipe blocks. After an error, dropping `build` aborts it.
    stage_inputs(
        &node,
        &build,
        &inputs,
        &create_progress_bar("staging", declared_size),
    )?;
    ensure!(
        node.storage()
            .get_block_count(build.relation(), Fork::MAIN)?
            > 0,
        "the input is empty"
    );

    let interrupt = InterruptFlag::install()?;
    node.storage().set_interrupt_callback({
        let interrupt = interrupt.clone();
        move || interrupt.is_set()
    });
    match publish_build(&node, build) {
        Ok(report) => Ok(create_report(&report, start_time.elapsed())),
        Err(error) if error.kind() == ErrorKind::OutcomeUnknown => Err(anyhow!(
            "{error}; `pagestage build status {build_id}` tells whether the build committed"
        )),
        Err(_) if interrupt.is_set() => {
            Err(anyhow!(Interrupted).context(format!("build {build_id} was aborted")))
        }
        Err(error) => Err(error.into()),
    }
}

fn stage_inputs(
    node: &Attachment,
    build: &Build,
    inputs: &[InputFile],
    progress_bar: &ProgressBar,
) -> Result<()> {
    let segment_page_count = node.config().staging.segment_size.0 / PAGE_SIZE as u64;
    if let Some(stripes) =
        split_into_stripes(inputs, segment_page_count).filter(|stripes| stripes.len() > 1)
    {
        node.storage()
            .zero_extend(build.relation(), Fork::MAIN, count_known_pages(inputs)?)?;
        return stage_stripes(node, build, &stripes, progress_bar);
    }
    let mut next_block = BlockNumber(0);
    inputs.iter().try_for_each(|input| {
        input.read_sequentially(&InterruptFlag::default(), |pages| {
            node.storage().extend(
                build.relation(),
                Fork::MAIN,
                next_block,
                &Vec::from_iter(pages),
            )?;
            next_block.0 += pages.len() as u32;
            progress_bar.inc(size_of_val(pages) as u64);
            Ok(())
        })
    })
}

fn stage_stripes(
    node: &Attachment,
    build: &Build,
    stripes: &[Stripe<'_>],
    progress_bar: &ProgressBar,
) -> Result<()> {
    // A node without free process slots makes the import slower, but does not fail it.
    let worker_nodes: Vec<Attachment> = (1..stripes.len().min(MAX_WORKER_COUNT))
        .map_while(|_| attach(&node.config().node_directory).ok())
        .collect();
    let memberships = worker_nodes
        .iter()
        .map(|node| node.storage().join_build(build.id()))
        .collect::<Result<Vec<_>, _>>()?;
    let mut workers: Vec<(_, Vec<Page>)> = worker_nodes
        .iter()
        .chain([node])
        .map(|node| {
            (
                node.storage(),
                vec![[0; PAGE_SIZE]; CHUNK_PAGE_COUNT as usize],
            )
        })
        .collect();
    let relation = build.relation();
    let result = run_tasks(&mut workers, stripes, |(storage, buffer), stripe| {
        stripe.read_chunks(buffer, |first_block, pages| {
            storage.extend(relation, Fork::MAIN, first_block, &Vec::from_iter(pages))?;
            progress_bar.inc(size_of_val(pages) as u64);
            Ok(())
        })
    });
    let leave_result = memberships.into_iter().try_for_each(BuildWorker::leave);
    result.and(leave_result.map_err(Into::into))
}

/// Finishes `build`, and shows its progress on a terminal.
fn publish_build(node: &Attachment, build: Build) -> pagestage::Result<BuildReport> {
    let (node_directory, build_id) = (&node.config().node_directory, build.id());
    let progress_bar = create_progress_bar("flushing", ByteSize(0));
    std::thread::scope(|scope| {
        let (_stop_on_drop, stop_receiver) = mpsc::channel::<()>();
        if !progress_bar.is_hidden()
            && let Ok(observer) = attach(node_directory)
        {
            scope.spawn(move || {
                while stop_receiver.recv_timeout(PROGRESS_INTERVAL)
                    == Err(RecvTimeoutError::Timeout)
                {
                    show_progress(&observer, build_id, &progress_bar);
                }
            });
        }
        // The pages bypassed the buffer pool, so there is nothing to flush.
        build.finish(|_| Ok(()))
    })
}

fn show_progress(observer: &Attachment, build_id: BuildId, progress_bar: &ProgressBar) {
    let builds = observer.storage().list_builds().unwrap_or_default();
    if let Some(progress) = builds.iter().find(|progress| progress.build == build_id) {
        progress_bar.set_message(if bool::default() {
            "paused"
        } else {
            get_phase_name(progress.phase)
        });
        progress_bar.set_length(progress.total_bytes);
        progress_bar.set_position(progress.published_bytes);
    }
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
