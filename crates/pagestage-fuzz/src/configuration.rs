//! Configuration and workload files. They are parsed and validated, never started.

use std::fs;

use pagestage::ClientConfig;
use pagestage_bench::workload::Workload;
use pagestage_cluster::ConfigFile;
use pagestage_compute::ComputeConfig;
use pagestage_proto::{ClusterId, StoreAddress};
use pagestage_store::StoreConfig;
use tempfile::NamedTempFile;
use toml::{Table, Value};

use crate::Target;
use crate::fixture::{DATABASE, NODE};
use crate::input::Input;

const BOUNDARY_VALUES: &str = r#"[
    0, 1, -1, 65536, 16777215, 4294967295, 4294967296, 9223372036854775807,
    0.0, 1e308, nan, inf, true, [], {}, "", "é",
    "0 B", "1 B", "4 TiB", "64 TiB", "16 EiB", "1e99 GiB", "-1 MiB",
    "0s", "1ns", "500000000000y", "18446744073709551615s", "18446744073709551615s 1000000000ns",
]"#;

/// Replaces values and bytes of valid files, and sizes the shared memory of what is accepted.
pub fn create_configuration_target() -> Target {
    let members = vec![StoreAddress {
        id: NODE,
        address: "127.0.0.1:7400".into(),
    }];
    let client = ClientConfig::new(ClusterId(1), members.clone());
    let documents = [
        Value::try_from(StoreConfig::new(ClusterId(1), NODE, "data".into(), members)).unwrap(),
        Value::try_from(ComputeConfig::new(DATABASE, "data", client)).unwrap(),
        toml::from_str(include_str!("../../../workloads/nightly.toml")).unwrap(),
        toml::from_str(include_str!("../../../workloads/smoke.toml")).unwrap(),
    ];
    let boundary_values: Vec<Value> = BOUNDARY_VALUES
        .parse::<Value>()
        .unwrap()
        .try_into()
        .unwrap();
    let file = NamedTempFile::new().unwrap();

    Box::new(move |data| {
        let input = &mut Input(data);
        let mut document = input.choose_element(&documents).clone();
        let mut scalars = list_scalars(&mut document);
        for _ in 0..input.take_index(4) {
            let index = input.take_index(scalars.len());
            *scalars[index] = input.choose_element(&boundary_values).clone();
        }
        let mut text = toml::to_string(&document).unwrap().into_bytes();
        if input.take_bool() {
            input.damage_bytes(&mut text);
        }
        fs::write(&file, text).unwrap();
        if let Ok(file) = ConfigFile::read(file.path()) {
            check_file(&file);
        }
    })
}

fn list_scalars(value: &mut Value) -> Vec<&mut Value> {
    match value {
        Value::Table(table) => table
            .iter_mut()
            .flat_map(|(_, value)| list_scalars(value))
            .collect(),
        Value::Array(elements) => elements.iter_mut().flat_map(list_scalars).collect(),
        scalar => vec![scalar],
    }
}

fn check_file(file: &ConfigFile) {
    if let Ok((config, _)) = file.deserialize_with_table::<StoreConfig, Table>("monitoring") {
        let _ = config.validate();
    }
    if let Ok(config) = file.deserialize::<ComputeConfig>()
        && config.validate().is_ok()
    {
        pagestage::compute_memory_size(&config.to_node_config()).unwrap();
        pagestage_buffer::compute_memory_size(&config.buffer, config.limits.max_processes).unwrap();
    }
    if let Ok(document) = file.deserialize() {
        let _ = Workload::from_document(document);
    }
}
