//! What the certificates of other roles can read of a server (R9).

use std::collections::BTreeSet;
use std::fs;

use anyhow::Result;
use pagestage_client::TlsConfig;
use pagestage_cluster::{CertificateAuthority, Role};
use pagestage_postgres_harness::{DATABASE, Server, Testbed, retry_until_ok, run_command};
use pagestage_proto::ReadPoint;

use crate::restores::renew_base_copy;

fn issue_certificate(testbed: &Testbed, role: Role) -> Result<TlsConfig> {
    let directory = testbed.cluster.get_directory();
    let cluster_id = testbed.cluster.load_client_config()?.cluster_id;
    let authority = CertificateAuthority::open_or_create(&directory.join("ca"), cluster_id)?;
    Ok(authority.issue_certificate(role, None, directory)?)
}

#[test]
fn only_the_writer_restores_key_files() -> Result<()> {
    const NAMES: [&str; 4] = ["server.crt", "server.key", "old/previous", "old/keytab"];
    let mut testbed = Testbed::create_with_tls("", true)?;
    let writer = issue_certificate(&testbed, Role::Writer(DATABASE))?;
    let directory = testbed.server.get_data_directory();
    fs::create_dir(directory.join("old"))?;
    let contents: [&[u8]; 4] = [
        b"-----BEGIN CERTIFICATE-----",
        b"-----BEGIN PRIVATE KEY----- current",
        b"-----BEGIN PRIVATE KEY----- previous",
        b"\x05\x02\0\0\0\x03key",
    ];
    for (name, contents) in NAMES.iter().zip(contents) {
        fs::write(directory.join(name), contents)?;
    }
    testbed.server.append_settings(&format!(
        "pagestage.tls_certificate = '{}'\npagestage.tls_private_key = '{}'",
        writer.certificate.display(),
        writer.private_key.display(),
    ))?;
    testbed.start_server()?;
    renew_base_copy(&mut testbed.connect()?)?;

    let mut restore_count = 0;
    let mut list_restored_files = |tls: &TlsConfig| -> Result<[bool; 4]> {
        restore_count += 1;
        let name = format!("standby-{restore_count}");
        let standby = Server::new(testbed.directory.get_path().join(name))?;
        let mut command = testbed.create_standby_command(&standby)?;
        command.arg("--tls-certificate").arg(&tls.certificate);
        run_command(command.arg("--tls-private-key").arg(&tls.private_key))?;
        Ok(std::array::from_fn(|index| {
            fs::read(standby.get_data_directory().join(NAMES[index]))
                .is_ok_and(|actual| actual == contents[index])
        }))
    };
    for role in [Role::Standby(DATABASE), Role::Admin] {
        let actual = list_restored_files(&issue_certificate(&testbed, role)?)?;
        assert_eq!(actual, [true, false, false, false], "{role}");
    }
    let error = list_restored_files(&issue_certificate(&testbed, Role::Reader)?).unwrap_err();
    assert!(format!("{error:#}").contains("may not read"), "{error:#}");
    assert_eq!(list_restored_files(&writer)?, [true; 4]);

    // The two archives of the configuration alternate, and neither keeps a deleted key.
    for (index, name) in NAMES.iter().enumerate().skip(1) {
        fs::remove_file(directory.join(name))?;
        retry_until_ok(|| {
            let actual = list_restored_files(&writer)?;
            let expected = std::array::from_fn(|other| other == 0 || other > index);
            anyhow::ensure!(actual == expected, "{actual:?}");
            Ok(())
        })?;
    }
    Ok(())
}
