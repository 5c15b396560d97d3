//! `pagestage postgres`.

mod builder;
mod init;
mod programs;
mod rebuild;
mod store_access;

use std::path::PathBuf;

use anyhow::Result;
use bytesize::ByteSize;
use pagestage_pgdata::{RestoreOptions, TablespaceMapping, restore_data_directory};

use self::store_access::StoreAccess;
use crate::backup::{BackupPoint, describe_restore};
use crate::output::Report;

#[derive(clap::Subcommand)]
pub enum PostgresCommand {
    /// Create a server whose databases are in the store
    Init(init::InitArguments),
    /// Rebuild indexes concurrently on many servers, largest first
    Rebuild(rebuild::RebuildArguments),
    /// Create a data directory from the store; without --standby, the previous server stops permanently
    Restore(RestoreArguments),
    /// Build indexes for the primaries of some databases, until it is stopped
    Builder(builder::BuilderArguments),
}

#[derive(clap::Args)]
pub struct RestoreArguments {
    #[command(flatten)]
    access: StoreAccess,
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
}

pub fn run_command(command: PostgresCommand) -> Result<Report> {
    match command {
        PostgresCommand::Init(arguments) => init::initialize_server(arguments),
        PostgresCommand::Rebuild(arguments) => rebuild::rebuild_indexes(arguments),
        PostgresCommand::Restore(arguments) => restore_server(arguments),
        PostgresCommand::Builder(arguments) => builder::run_command(arguments),
    }
}

fn restore_server(arguments: RestoreArguments) -> Result<Report> {
    let (store, settings) = arguments.access.load_settings()?;
    let mut options = RestoreOptions {
        store,
        is_standby: arguments.standby,
        is_disposable: false,
        database: arguments.access.database,
        data_directory: arguments.pgdata.clone(),
        tablespace_mapping: TablespaceMapping::parse(&arguments.tablespace_mapping)?,
        settings,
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
