//! Creation and growth of a local cluster's directory.

use std::path::Path;

use pagestage_transport::Role;

use crate::config_file::CLIENT_FILE_NAME;
use crate::error::{ClusterError, Result};
use crate::files::{create_private_directory, lock_directory, write_private_file};
use crate::layout::{Membership, validate_node_counts};
use crate::templates::{ConfigWriter, NodeSettings, select_zone, validate_zones};
use crate::{ClusterLayout, ClusterOptions, ConfigFile, Node};

/// Writes the missing files of the cluster that `options` describes to `directory`.
pub(crate) fn initialize_directory(
    directory: &Path,
    options: &ClusterOptions,
    temporary: bool,
) -> Result<ClusterLayout> {
    validate_node_counts(options.store_node_count, options.compute_node_count)?;
    validate_zones(&options.store_zones)?;
    create_private_directory(directory)?;
    let _lock = lock_directory(directory)?;
    let layout = if ClusterLayout::exists(directory) {
        extend_layout(ClusterLayout::open(directory)?, options)?
    } else if directory.join(CLIENT_FILE_NAME).exists() {
        return Err(ClusterError::Refused(format!(
            "{} holds the {CLIENT_FILE_NAME} of another cluster",
            directory.display()
        )));
    } else {
        let mut layout = ClusterLayout::allocate(
            directory,
            options.store_node_count,
            options.compute_node_count,
        )?;
        layout.manifest.tls = options.tls;
        layout.manifest.temporary = temporary;
        write_private_file(&layout.get_bootstrap_marker_path(), "")?;
        layout
    };
    // The manifest comes first: after a crash, a second call completes the other files with the
    // same addresses.
    layout.save_manifest()?;
    write_config_files(&layout, options)?;
    Ok(layout)
}

/// Returns `layout` with the node counts of `options`.
fn extend_layout(mut layout: ClusterLayout, options: &ClusterOptions) -> Result<ClusterLayout> {
    let directory = layout.get_directory().display().to_string();
    let manifest = &mut layout.manifest;
    if options.tls && !manifest.tls {
        return Err(ClusterError::Refused(format!(
            "the cluster in {directory} was created without TLS"
        )));
    }
    for (kind, count, requested_count) in [
        (
            "store",
            &mut manifest.store_node_count,
            options.store_node_count,
        ),
        (
            "compute",
            &mut manifest.compute_node_count,
            options.compute_node_count,
        ),
    ] {
        if requested_count < *count {
            return Err(ClusterError::Refused(format!(
                "the cluster in {directory} has {count} {kind} nodes and cannot shrink to {requested_count}"
            )));
        }
        *count = requested_count;
    }
    Ok(layout)
}

fn write_config_files(layout: &ClusterLayout, options: &ClusterOptions) -> Result<()> {
    let directory = layout.get_directory();
    let store_addresses = (0..options.store_node_count)
        .map(|index| layout.get_store_address(index).to_string())
        .collect();
    let authority_directory = layout
        .manifest
        .tls
        .then(|| layout.get_authority_directory());
    let mut writer = ConfigWriter::new(directory, store_addresses, authority_directory.as_deref())?;
    writer
        .added_compute_roles
        .clone_from(&options.added_compute_roles);
    writer.write_client_files(directory, Role::Admin, None)?;
    for node in layout.list_nodes() {
        let config_path = layout.get_config_path(node);
        if writer.is_added_member(node) && !config_path.exists() {
            layout.set_membership(node, Membership::Joining)?;
        }
        // Relative paths keep a copy of the directory from using the original's data.
        let (data_directory, listen_address, overrides) = match node {
            Node::Store(index) => (
                format!("{node}/data"),
                Some(layout.get_store_address(index)),
                &options.store_overrides,
            ),
            Node::Compute(_) => (node.to_string(), None, &options.compute_overrides),
        };
        let monitoring_address = layout.get_monitoring_address(node);
        writer.write_node_files(
            directory,
            &NodeSettings {
                node,
                host: None,
                zone: select_zone(&options.store_zones, node),
                data_directory,
                listen_address,
                monitoring_address,
            },
        )?;
        ConfigFile::read(&config_path)?
            .apply_overrides(overrides, |file| (options.validate_config)(node, file))?;
        if options.fault_injection {
            create_private_directory(&layout.get_fault_directory(node))?;
        }
    }
    Ok(())
}
