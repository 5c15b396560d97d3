//! The `--bindir` option, which locates the programs of the patched PostgreSQL.

use std::path::PathBuf;

use anyhow::{Context, Result};

/// Where the Debian package has them. It installs this program in `/usr/bin`.
const PACKAGE_DIRECTORY: &str = "/usr/lib/pagestage/postgresql-17/bin";

#[derive(clap::Args)]
pub struct ServerPrograms {
    /// The directory of the server's programs [default: that of this program, or of the package]
    #[arg(long, value_name = "DIRECTORY")]
    bindir: Option<PathBuf>,
}

impl ServerPrograms {
    /// Returns the absolute path of the directory that has `postgres`.
    pub fn find_directory(&self) -> Result<PathBuf> {
        let directories = match &self.bindir {
            Some(directory) => vec![std::path::absolute(directory)?],
            None => vec![
                std::env::current_exe()?.with_file_name(""),
                PACKAGE_DIRECTORY.into(),
            ],
        };
        (directories
            .iter()
            .find(|path| path.join("postgres").is_file())
            .cloned())
        .with_context(|| format!("none of {directories:?} has the program postgres; pass --bindir"))
    }
}
