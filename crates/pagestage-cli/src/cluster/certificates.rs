//! `cluster issue-certificate`.

use std::path::PathBuf;

use anyhow::Result;
use pagestage_cluster::{Host, Identity, Role, issue_client_files};
use serde_json::json;

use crate::output::Report;

#[derive(clap::Args)]
pub struct IssueArguments {
    /// The directory that `cluster init` or `cluster up --tls` wrote
    #[arg(long = "dir", value_name = "DIRECTORY")]
    cluster_directory: PathBuf,
    /// Roles such as writer-1, standby-0 or reader-0, separated by commas; the first names the files
    #[arg(long, value_name = "ROLE", value_delimiter = ',', num_args = 1.., required = true)]
    roles: Vec<Role>,
    /// The machine whose monitoring endpoints use the certificate
    #[arg(long)]
    host: Option<Host>,
    /// The directory for tls/ and client.toml; an existing client.toml is kept
    #[arg(long = "output", value_name = "DIRECTORY")]
    output_directory: PathBuf,
}

pub fn issue_certificate(arguments: IssueArguments) -> Result<Report> {
    let identity = Identity::new(arguments.roles[0], arguments.roles);
    let text = format!("Issued a certificate for {identity}");
    let paths = issue_client_files(
        &arguments.cluster_directory,
        identity,
        arguments.host.as_ref(),
        &arguments.output_directory,
    )?;
    let [certificate, private_key] =
        [paths.certificate, paths.private_key].map(|path| path.display().to_string());
    Ok(Report::new(
        format!("{text}: {certificate}"),
        json!({"certificate": certificate, "private_key": private_key}),
    ))
}
