//! `pagestage relation`.

mod catalog;
mod export;
mod output_file;
mod scan;
mod verify;

use std::time::Duration;

use anyhow::Result;
use pagestage_client::{ClientError, LeaseKeeper, StoreClient};
use pagestage_proto::{DatabaseId, Lsn, ReadPoint, RelationNumber, StoreError};

use self::scan::RelationSnapshot;
use crate::cluster_directory::ClusterDirectory;
use crate::output::{Report, print_message};

const LEASE_REQUEST_TIMEOUT: Duration = Duration::from_secs(5);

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
    /// Looks the relation up, and fixes the LSN of all later reads. `command` names the lease.
    fn resolve_snapshot(&self, command: &str) -> Result<(StoreClient, RelationSnapshot)> {
        let RelationSelector {
            ref cluster,
            database,
            relation,
        } = self.selector;
        let mut client = cluster.create_client()?;
        client.enable_read_pacing();
        let build_error = |detail| RelationNotFound {
            database,
            relation,
            detail,
        };
        let mut look_up = || {
            let lease = self.acquire_lease(&client, command)?;
            let lsn = self.lsn.or(lease.as_ref().map(LeaseKeeper::get_lsn));
            let at = lsn.map_or(ReadPoint::Latest, ReadPoint::At);
            Ok((lease, client.lookup_relation(database, relation, at)?))
        };
        let snapshot = match look_up() {
            // The lookup has waited for the store, which may have been unreachable for the lease only.
            Ok((None, _)) => look_up(),
            result => result,
        };
        let (lease, (lsn, info)) = match snapshot {
            Err(ClientError::Store(error @ StoreError::DatabaseNotFound(_))) => {
                return Err(build_error(format!(": {error}")).into());
            }
            result => result?,
        };
        if lease.is_none() {
            print_message("warning: the store logs nothing; reading without a reader lease");
        }
        let info = info.ok_or_else(|| build_error(format!(" at LSN {lsn}")))?;
        // Behind the horizon, the commit LSN stays readable. Any other is read at the leased LSN.
        let leased_lsn = lease.as_ref().filter(|_| lsn != info.created_lsn);
        let read_lsn = leased_lsn.map_or(lsn, LeaseKeeper::get_lsn);
        // A lagging replica may have answered the lookup, so the leader must rule out a change.
        if read_lsn != lsn
            && !client
                .find_generation(database, info.relation)?
                .is_some_and(|latest| {
                    latest.generation == info.relation.generation && latest.modified_lsn <= lsn
                })
        {
            let horizon_lsn = read_lsn;
            return Err(
                ClientError::Store(StoreError::HistoryReclaimed { lsn, horizon_lsn }).into(),
            );
        }
        let at = ReadPoint::At(read_lsn);
        Ok((
            client,
            RelationSnapshot {
                database,
                lsn,
                at,
                info,
                lease,
            },
        ))
    }

    /// Returns `None` if the store can log nothing, because it may still serve reads (R5).
    fn acquire_lease(
        &self,
        client: &StoreClient,
        command: &str,
    ) -> Result<Option<LeaseKeeper>, ClientError> {
        let name = format!("relation {command} {}", self.selector.relation);
        let mut client = client.clone();
        client.set_timeout(Some(LEASE_REQUEST_TIMEOUT));
        let mut lsn = self.lsn;
        loop {
            match LeaseKeeper::acquire(&client, self.selector.database, lsn, &name) {
                // The relation may still be readable there (R5). A later lease than one at the horizon
                // could be after its drop.
                Err(ClientError::Store(StoreError::HistoryReclaimed { horizon_lsn, .. })) => {
                    lsn = Some(horizon_lsn)
                }
                Err(ClientError::Timeout { .. }) => return Ok(None),
                result => return result.map(Some),
            }
        }
    }
}
