//! The configuration files of a cluster's nodes and clients.

use std::path::Path;

use crate::error::Result;
use crate::{ClusterLayout, ClusterOptions};

pub(crate) fn write_local_files(_layout: &ClusterLayout, _options: &ClusterOptions) -> Result<()> {
    todo!()
}

pub(crate) fn override_config_file(_path: &Path, _overrides: &toml::Table) -> Result<()> {
    todo!()
}
