//! Writes relations that PostgreSQL built to files, for the `content` of a workload.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::path::PathBuf;

use anyhow::{Context, Result};

use super::deployment::Deployment;
use super::{DatasetOptions, format_value, rebuild};
use crate::dataset::IndexKind;

#[derive(clap::Args)]
pub struct PagesOptions {
    /// Receives one file for each index, named as in --indexes, and one for each of their tables.
    /// A file holds at most the first 1 GiB of its relation.
    output_directory: PathBuf,
    /// Indexes to build.
    #[arg(long, value_delimiter = ',', default_value = "gist-sorted,hnsw")]
    indexes: Vec<IndexKind>,
    #[command(flatten)]
    dataset: DatasetOptions,
}

pub fn write_pages(options: &PagesOptions) -> Result<()> {
    let directory = &options.output_directory;
    fs::create_dir_all(directory)
        .with_context(|| format!("cannot create {}", directory.display()))?;
    let mut file_names = BTreeMap::new();
    for &index in &options.indexes {
        file_names.insert(index.get_name(), format_value(index));
        file_names.insert(index.get_table(), index.get_table().to_owned());
    }
    // Under root, the deployment switches this process to a user that may not create the files.
    let mut outputs = Vec::new();
    for (relation, file_name) in file_names {
        let path = directory.join(file_name);
        let file =
            File::create(&path).with_context(|| format!("cannot create {}", path.display()))?;
        outputs.push((relation, path, file));
    }
    let deployment = Deployment::create_stock("fsync = off\nautovacuum = off")?.start()?;
    rebuild::create_tables(&deployment.server, &options.dataset, &options.indexes)?;
    let mut session = deployment.server.connect()?;
    for &index in &options.indexes {
        index.create_index(&mut session)?;
    }
    session.run_statement("CHECKPOINT")?;
    for (relation, path, mut file) in outputs {
        let source: String =
            session.query_value(&format!("SELECT pg_relation_filepath('{relation}')"))?;
        let mut source = File::open(deployment.server.get_data_directory().join(source))?;
        io::copy(&mut source, &mut file)
            .with_context(|| format!("cannot write {}", path.display()))?;
    }
    Ok(())
}
