//! This test changes the working directory, so it has its own process.

use std::fs;
use std::path::PathBuf;

use pagestage_pgdata::archive::{CONTROL_FILE, ServerPaths, pack_base_copy};

#[test]
fn base_copy_omits_signal_files() {
    let directory = tempfile::tempdir().unwrap();
    std::env::set_current_dir(&directory).unwrap();
    for name in ["PG_VERSION", "recovery.signal", "standby.signal"] {
        fs::write(name, "").unwrap();
    }
    let paths = ServerPaths {
        config_file: directory.path().join("postgresql.conf"),
        hba_file: directory.path().join("pg_hba.conf"),
        ident_file: directory.path().join("pg_ident.conf"),
        emptied_directories: Vec::new(),
        private_key: None,
        tablespace_version_name: "PG_17_202406281".to_owned(),
    };
    let mut output = Vec::new();
    pack_base_copy(&paths, b"control", None, &mut output).unwrap();

    let mut archive = tar::Archive::new(zstd::Decoder::new(&output[..]).unwrap());
    let entries = archive.entries().unwrap();
    let names = Vec::from_iter(entries.map(|entry| entry.unwrap().path().unwrap().into_owned()));
    assert_eq!(names, ["PG_VERSION", CONTROL_FILE].map(PathBuf::from));
}
