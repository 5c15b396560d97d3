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

/// Asserts that of the relations of `database` in the store, exactly the catalogs are not public.
fn check_public_relations(testbed: &Testbed, database: &str) -> Result<()> {
    let (_, infos) =
        (testbed.cluster.create_client()?).list_relations(DATABASE, ReadPoint::Latest)?;
    let public_numbers = BTreeSet::from_iter(infos.iter().map(|info| info.relation.number.0));
    let rows = testbed.server.connect_to(database)?.query_rows(
        "SELECT relname::text, class.oid < 12000,
                pg_database.oid::bigint << 32 | pg_relation_filenode(class.oid)::bigint
         FROM pg_class AS class JOIN pg_database ON datname = current_database()
         WHERE relkind IN ('r', 'i', 't') AND NOT relisshared",
    )?;
    for row in rows {
        let (name, is_catalog): (String, bool) = (row.get(0), row.get(1));
        let is_public = public_numbers.contains(&(row.get::<_, i64>(2) as u64));
        assert_eq!(is_public, !is_catalog, "{name} in {database}");
    }
    Ok(())
}

#[test]
fn catalogs_are_never_public() -> Result<()> {
    let mut testbed = Testbed::start("max_prepared_transactions = 1")?;
    (testbed.connect()?).run_statement("CREATE DATABASE source TABLESPACE pagestage")?;
    check_public_relations(&testbed, "source")?;
    let mut session = testbed.server.connect_to("source")?;
    for statement in [
        "CREATE TABLE items (id int PRIMARY KEY, name text)",
        "VACUUM FULL pg_user_mapping, pg_class, pg_proc, items",
        "BEGIN; REINDEX TABLE pg_user_mapping; CREATE TABLE mixed (name text); COMMIT",
        "BEGIN; REINDEX TABLE pg_foreign_server; CREATE TABLE prepared (name text);
         PREPARE TRANSACTION 'test'",
        "CHECKPOINT",
        "COMMIT PREPARED 'test'",
    ] {
        session.run_script(statement)?;
    }
    check_public_relations(&testbed, "source")?;
    drop(session);
    // The rewritten catalogs of this template have ordinary file numbers.
    (testbed.connect()?).run_statement("CREATE DATABASE copy TEMPLATE source")?;
    check_public_relations(&testbed, "copy")?;
    // Recovery carries out the intents again.
    testbed.server.kill_and_restart()?;
    ["source", "copy"]
        .iter()
        .try_for_each(|database| check_public_relations(&testbed, database))
}
