//! `pagestage relation`.

mod catalog;
mod export;
mod output_file;
mod scan;
mod verify;

use anyhow::Result;
use pagestage_client::{ClientError, StoreClient};
use pagestage_proto::{DatabaseId, Lsn, ReadPoint, RelationNumber, StoreError};

use self::scan::RelationSnapshot;
use crate::cluster_directory::ClusterDirectory;
use crate::output::Report;

#[derive(clap::Subcommand)]
pub enum RelationCommand {
    /// List the relations in the store
    List(catalog::ListArguments),
    /// Copy a relation's pages from the store to a file; exit with 3 if it does not exist
    Export(export::ExportArguments),
    /// Read every page of a relation from the store and check it against its hash
    Verify(verify::VerifyArguments),
    /// Drop a relation; its database's compute node must run on this machine
    Drop(RelationSelector),
}

pub fn run_command(command: RelationCommand, json_output: bool) -> Result<Report> {
    match command {
        RelationCommand::List(arguments) => catalog::list_relations(&arguments),
        RelationCommand::Export(arguments) => export::export_relation(&arguments, json_output),
        RelationCommand::Verify(arguments) => verify::verify_relation(&arguments),
        RelationCommand::Drop(selector) => catalog::drop_relation(&selector),
    }
}

#[derive(clap::Args)]
pub struct RelationSelector {
    #[command(flatten)]
    cluster: ClusterDirectory,
    /// The database
    #[arg(long, value_name = "NUMBER")]
    database: DatabaseId,
    /// The relation
    #[arg(long, value_name = "NUMBER")]
    relation: RelationNumber,
}

#[derive(clap::Args)]
struct SnapshotSelector {
    #[command(flatten)]
    selector: RelationSelector,
    /// Read the relation as it was at this LSN [default: the latest]
    #[arg(long)]
    lsn: Option<Lsn>,
    /// Slow down when the reads delay queries
    // It is off because a slower scan of a changing relation can outlast `database.retention`, and then
    // fails. Use it beside queries, for a relation that does not change. See journal/foreground-bound.md.
    #[arg(long)]
    paced: bool,
}

/// The error that makes the process exit with 3.
#[derive(Debug, thiserror::Error)]
#[error("relation {relation} does not exist in database {database}{detail}")]
pub struct RelationNotFound {
    database: DatabaseId,
    relation: RelationNumber,
    detail: String,
}

impl SnapshotSelector {
    /// Looks the relation up, and fixes the LSN of all later reads.
    fn resolve_snapshot(&self) -> Result<(StoreClient, RelationSnapshot)> {
        let RelationSelector {
            ref cluster,
            database,
            relation,
        } = self.selector;
        let mut client = cluster.create_client()?;
        if self.paced {
            client.enable_read_pacing();
        }
        let detail = match client.lookup_relation(
            database,
            relation,
            self.lsn.map_or(ReadPoint::Latest, ReadPoint::At),
        ) {
            Ok((lsn, Some(info))) => {
                return Ok((
                    client,
                    RelationSnapshot {
                        database,
                        lsn,
                        info,
                    },
                ));
            }
            Ok((lsn, None)) => format!(" at LSN {lsn}"),
            Err(ClientError::Store(error @ StoreError::DatabaseNotFound(_))) => {
                format!(": {error}")
            }
            Err(error) => return Err(error.into()),
        };
        Err(RelationNotFound {
            database,
            relation,
            detail,
        }
        .into())
    }
}
