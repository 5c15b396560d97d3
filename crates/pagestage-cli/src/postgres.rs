//! `pagestage postgres`.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use bytesize::ByteSize;
use pagestage_cluster::load_client_config;
use pagestage_pgdata::{RestoreOptions, TablespaceMapping, restore_data_directory};
use pagestage_proto::DatabaseId;

use crate::backup::{BackupPoint, describe_restore};
use crate::cluster_directory::ClusterDirectory;
use crate::output::Report;

#[derive(clap::Subcommand)]
pub enum PostgresCommand {
    /// Create a data directory from the store; without --standby, the previous server stops permanently
    Restore(RestoreArguments),
}

#[derive(clap::Args)]
pub struct RestoreArguments {
    #[command(flatten)]
    cluster: ClusterDirectory,
    /// The server's pagestage.database
    #[arg(long, value_name = "NUMBER")]
    database: DatabaseId,
    /// The data directory to create; it must be empty or not exist
    #[arg(long, value_name = "DIRECTORY")]
    pgdata: PathBuf,
    /// Create the tablespace that was in the directory OLD in NEW; can be repeated
    #[arg(long, value_name = "OLD=NEW")]
    tablespace_mapping: Vec<String>,
    /// Create a hot standby, and leave the database's server running
    #[arg(long, conflicts_with = "repository")]
    standby: bool,
    #[command(flatten)]
    backup: BackupPoint,
    /// The certificate for the restore and the restored server [default: from client.toml]
    #[arg(long, value_name = "FILE", requires = "tls_private_key")]
    tls_certificate: Option<PathBuf>,
    /// The private key of --tls-certificate
    #[arg(long, value_name = "FILE", requires = "tls_certificate")]
    tls_private_key: Option<PathBuf>,
}

pub fn run_command(PostgresCommand::Restore(arguments): PostgresCommand) -> Result<Report> {
    let mut store = load_client_config(&arguments.cluster.path)?;
    // An empty value selects the files in client.toml, and not those of the previous server.
    let mut tls_values = [String::new(), String::new()];
    if let Some((certificate, private_key)) =
        arguments.tls_certificate.zip(arguments.tls_private_key)
    {
        let tls =
            (store.tls.as_mut()).context("--tls-certificate needs a cluster that uses TLS")?;
        tls_values = [format_path(&certificate)?, format_path(&private_key)?];
        (tls.certificate, tls.private_key) = (certificate, private_key);
    }
    let [certificate, private_key] = tls_values;
    let mut options = RestoreOptions {
        store,
        is_standby: arguments.standby,
        database: arguments.database,
        data_directory: arguments.pgdata.clone(),
        tablespace_mapping: TablespaceMapping::parse(&arguments.tablespace_mapping)?,
        settings: vec![
            ("pagestage.cluster", format_path(&arguments.cluster.path)?),
            ("pagestage.database", arguments.database.to_string()),
            ("pagestage.tls_certificate", certificate),
            ("pagestage.tls_private_key", private_key),
        ],
    };
    let (backup_report, report) = if arguments.backup.has_repository() {
        // The restored `archive_command` names the archive of the source (K3).
        options.settings.push(("archive_mode", "off".into()));
        let (backup_report, report) = (arguments.backup)
            .run_restore(|restore, progress| restore.restore_server(&options, progress))?;
        (Some(backup_report), report)
    } else {
        (None, restore_data_directory(&options)?)
    };
    let note = match report.lacks_offline_changes {
        true => {
            "The server was lost before it had stored its changes by pg_resetwal, pg_checksums or a \
                 session without the store. The restored server lacks them.\n"
        }
        false if report.lacks_key_files => {
            "The certificate may not read the primary's key files. If the settings name one, such as \
                 ssl_key_file, give the standby its own before the start.\n"
        }
        false => "",
    };
    let text = format!(
        "{note}Restored {} of files. The first start replays {} of WAL:\n  pg_ctl start -D {:?}",
        ByteSize(report.file_bytes),
        ByteSize(report.wal_bytes),
        arguments.pgdata
    );
    let mut output = Report::new(text, report);
    if let Some(backup_report) = backup_report {
        output.text = format!("{}\n{}", describe_restore(&backup_report), output.text);
        output.json["backup"] = serde_json::to_value(backup_report)?;
    }
    Ok(output)
}

/// Returns `path` as the value of a setting, for a server with another working directory.
fn format_path(path: &Path) -> Result<String> {
    let text = std::path::absolute(path)?.into_os_string().into_string();
    text.ok()
        .with_context(|| format!("the path {path:?} is not UTF-8"))
}
