//! `pagestage database`.

use anyhow::{Result, anyhow};
use bytesize::ByteSize;
use pagestage_client::ClientError;
use pagestage_proto::{DatabaseId, DatabaseStatus, StoreError, StoreNodeId};
use serde_json::{Value, json};

use crate::cluster_directory::ClusterDirectory;
use crate::output::{Report, convert_pages_to_bytes, format_count, format_table, print_message};

#[derive(clap::Subcommand)]
pub enum DatabaseCommand {
    /// List the store's databases, with their sizes and writers
    List {
        #[command(flatten)]
        cluster: ClusterDirectory,
    },
    /// Limit the size of a database; it takes effect within a second
    SetQuota {
        #[command(flatten)]
        cluster: ClusterDirectory,
        /// The database to limit
        #[arg(long, value_name = "NUMBER")]
        database: DatabaseId,
        /// The SIZE in `database list` at which growth fails, such as 2TiB, or "none"
        #[arg(value_name = "SIZE", value_parser = parse_quota)]
        quota: Quota,
    },
    /// Delete a database and all its data; it must have no running writer
    Drop {
        #[command(flatten)]
        cluster: ClusterDirectory,
        /// The database to delete
        #[arg(long, value_name = "NUMBER")]
        database: DatabaseId,
    },
}

/// `None` is no limit.
#[derive(Clone, Copy)]
pub struct Quota(Option<u64>);

fn parse_quota(text: &str) -> Result<Quota, String> {
    match text {
        "none" => Ok(Quota(None)),
        _ => text.parse().map(|size: ByteSize| Quota(Some(size.0))),
    }
}

fn format_quota(quota_bytes: Option<u64>) -> String {
    quota_bytes.map_or("none".to_owned(), |bytes| ByteSize(bytes).to_string())
}

/// A drop has found a running writer.
#[derive(Debug, thiserror::Error)]
#[error("database {0} has a running writer; stop its server or compute node first")]
pub struct WriterRunning(DatabaseId);

pub fn run_command(command: DatabaseCommand) -> Result<Report> {
    match command {
        DatabaseCommand::List { cluster } => list_databases(&cluster),
        DatabaseCommand::SetQuota {
            cluster,
            database,
            quota,
        } => set_quota(&cluster, database, quota),
        DatabaseCommand::Drop { cluster, database } => drop_database(&cluster, database),
    }
}

/// A database without a leader is reported as an error, and hides no other.
fn list_databases(cluster: &ClusterDirectory) -> Result<Report> {
    let mut client = cluster.create_client()?;
    let (mut databases, mut errors) = (Vec::new(), Vec::new());
    for (database, replicas) in client.fetch_current_cluster_map()?.placements {
        match client.get_database_status(database) {
            Ok(status) => databases.extend(status.map(|status| (status, replicas))),
            Err(error) => errors.push(format!("database {database}: {:#}", anyhow!(error))),
        }
    }
    errors
        .iter()
        .for_each(|error| print_message(&format!("error: {error}")));
    let header = [
        "DATABASE",
        "RELATIONS",
        "SIZE",
        "STORED",
        "WRITER",
        "READERS",
        "NODES",
        "QUOTA",
        "SPACE",
    ];
    let rows = databases
        .iter()
        .map(|(status, replicas)| format_row(status, replicas));
    let objects = databases
        .iter()
        .map(|(status, replicas)| format_object(status, replicas));
    Ok(Report {
        is_success: errors.is_empty(),
        ..Report::new(
            format_table(header, rows),
            json!({"databases": Vec::from_iter(objects), "errors": errors}),
        )
    })
}

fn format_row(status: &DatabaseStatus, replicas: &[StoreNodeId]) -> [String; 9] {
    [
        status.database.to_string(),
        status.relation_count.to_string(),
        convert_pages_to_bytes(status.page_count).to_string(),
        ByteSize(status.stored_bytes).to_string(),
        match status.writer {
            _ if status.is_sealed => "none, dropping".to_owned(),
            Some(_) => format!("live, epoch {}", status.epoch),
            None => "none".to_owned(),
        },
        status.reader_lease_count.to_string(),
        Vec::from_iter(replicas.iter().map(StoreNodeId::to_string)).join(","),
        format_quota(status.space_limits.quota_bytes),
        status.space_state.to_string(),
    ]
}

fn format_object(status: &DatabaseStatus, replicas: &[StoreNodeId]) -> Value {
    json!({
        "database": status.database,
        "relation_count": status.relation_count,
        "total_bytes": convert_pages_to_bytes(status.page_count).0,
        "stored_bytes": status.stored_bytes,
        "quota_bytes": status.space_limits.quota_bytes,
        "reserved_bytes": status.space_limits.reserved_bytes,
        "space": status.space_state,
        "last_lsn": status.last_lsn,
        "epoch": status.epoch,
        // Many JSON parsers would round the number.
        "writer": status.writer.map(|writer| writer.id.to_string()),
        "reader_lease_count": status.reader_lease_count,
        "replicas": replicas,
        "dropping": status.is_sealed,
    })
}

fn set_quota(
    cluster: &ClusterDirectory,
    database: DatabaseId,
    Quota(quota_bytes): Quota,
) -> Result<Report> {
    cluster.create_client()?.set_quota(database, quota_bytes)?;
    Ok(Report::new(
        format!(
            "The quota of database {database} is {}",
            format_quota(quota_bytes)
        ),
        json!({"database": database, "quota_bytes": quota_bytes}),
    ))
}

fn drop_database(cluster: &ClusterDirectory, database: DatabaseId) -> Result<Report> {
    let mut client = cluster.create_client()?;
    let Some(status) = client.get_database_status(database)? else {
        let text = format!("Database {database} does not exist");
        return Ok(Report::new(
            text,
            json!({"database": database, "dropped": false}),
        ));
    };
    client.drop_database(&status).map_err(|error| match error {
        ClientError::Store(StoreError::WriterActive { .. } | StoreError::EpochChanged { .. }) => {
            anyhow!(WriterRunning(database))
        }
        error => anyhow!(error),
    })?;
    let text = format!(
        "Dropped database {database}, which had {} of {}. The nodes free the space in the background.",
        format_count(status.relation_count, "relation"),
        convert_pages_to_bytes(status.page_count)
    );
    Ok(Report::new(
        text,
        json!({"database": database, "dropped": true}),
    ))
}
