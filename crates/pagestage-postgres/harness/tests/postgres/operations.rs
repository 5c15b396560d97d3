//! A server's log, certificates, metrics and build history.

use std::fs::File;
use std::os::fd::OwnedFd;

use pagestage_cluster::CertificateAuthority;
use pagestage_postgres_harness::DATABASE;
use pagestage_proto::StoreNodeId;
use pagestage_transport::Role;

use super::*;

#[test]
fn server_starts_and_builds_although_its_log_cannot_be_written() -> Result<()> {
    let (mut testbed, _) = start_with_items("")?;
    let full_device = File::options().write(true).open("/dev/full")?;
    let closed_pipe = File::from(OwnedFd::from(std::io::pipe()?.1));
    for (index, log) in [("items_enospc", full_device), ("items_epipe", closed_pipe)] {
        testbed.server.stop()?;
        testbed.server.spawn_postmaster_with_log(log)?;
        testbed.server.wait_until_ready()?;
        BackgroundScript::start(&testbed, &format!("CREATE INDEX {index} ON items (name)"))?
            .join()?;
        testbed.check_consistency()?;
    }
    Ok(())
}

#[test]
fn server_uses_renewed_certificates_without_a_restart() -> Result<()> {
    let mut testbed = Testbed::create_with_tls("shared_buffers = 2MB", true)?;
    let directory = testbed.cluster.get_directory().to_owned();
    let cluster_id = testbed.cluster.load_client_config()?.cluster_id;
    let open_authority =
        |name| CertificateAuthority::open_or_create(&directory.join(name), cluster_id);
    let tls = open_authority("ca")?.issue_certificate(Role::Writer(DATABASE), None, &directory)?;
    testbed.server.append_settings(&format!(
        "pagestage.tls_certificate = '{}'\npagestage.tls_private_key = '{}'",
        tls.certificate.display(),
        tls.private_key.display(),
    ))?;
    testbed.start_server()?;
    let mut session = testbed.connect()?;
    session.run_script(&format!(
        "CREATE TABLE items (id int, name text); {}",
        format_insert("items", 1, ITEM_COUNT)
    ))?;

    std::fs::write(&tls.private_key, "partially copied")?;
    assert_eq!(testbed.connect()?.count_rows("items")?, ITEM_COUNT);

    // The restarted store refuses the old certificate, and presents one of the new authority.
    testbed.cluster.down()?;
    let store_roles = [0, 1, 2].map(|index| Role::Store(StoreNodeId(index)));
    for role in store_roles
        .into_iter()
        .chain([Role::Writer(DATABASE), Role::Admin])
    {
        open_authority("new-ca")?.issue_certificate(role, None, &directory)?;
    }
    testbed.cluster.up()?;
    // A reset of the server would have ended this session.
    session.run_script("CREATE INDEX items_name ON items (name); CHECKPOINT")?;
    assert_eq!(session.count_rows("items")?, ITEM_COUNT);
    testbed.check_consistency()
}

#[test]
fn overlapped_build_appears_in_the_metrics_and_in_the_history_after_a_restart() -> Result<()> {
    // No other test listens on this loopback address, so the port stays free.
    let address = std::net::TcpListener::bind("127.0.0.2:0")?.local_addr()?;
    let settings = format!("pagestage.monitoring_address = '{address}'");
    let (mut testbed, mut session) = start_with_items(&settings)?;
    session.run_script(
        r#"SET pagestage.publish_mode = overlapped; CREATE INDEX "Größe" ON items (name)"#,
    )?;
    assert!(pagestage_cluster::fetch_health(address)?.ready);
    let metrics = pagestage_cluster::fetch_metrics(address)?;
    for sample in [
        "compute_attached 1",
        "staging_quota_bytes ",
        "staging_reserved_bytes ",
        "aborted_builds_total 0",
    ] {
        assert!(
            metrics.contains(&format!("\npagestage_{sample}")),
            "{sample}: {metrics}"
        );
    }

    testbed.server.stop()?;
    testbed.server.start()?;
    let row_count = testbed.connect()?.count_rows(
        r#"pagestage_build_history WHERE index_name = 'public."Größe"' AND outcome = 'committed'
           AND datname = current_database() AND start_time + elapsed < pg_postmaster_start_time()
           AND total_bytes > 0 AND phase_seconds ?& '{writing,committing}' AND wait_seconds IS NOT NULL"#,
    )?;
    assert_eq!(row_count, 1);
    testbed.check_consistency()
}

#[test]
fn build_history_has_byte_escapes_for_a_name_in_another_encoding() -> Result<()> {
    let testbed = Testbed::start("")?;
    let mut session = testbed.connect()?;
    session.run_statement("CREATE DATABASE latin TEMPLATE template0 ENCODING LATIN1 LOCALE 'C'")?;
    testbed.server.connect_to("latin")?.run_script(
        r#"SET default_tablespace = pagestage; CREATE TABLE items (id int);
           CREATE INDEX "Größe" ON items (id)"#,
    )?;
    // The name is null until the store has the history, which follows the commit.
    let names: Vec<String> = pagestage_postgres_harness::retry_until_ok(|| {
        session
            .query_column("SELECT index_name FROM pagestage_build_history WHERE datname = 'latin'")
    })?;
    assert_eq!(names, [r#"public."Gr\xf6\xdfe""#]);

    let schema = "ö".repeat(63);
    testbed.server.connect_to("latin")?.run_script(&format!(
        r#"SET default_tablespace = pagestage; CREATE SCHEMA "{schema}";
           CREATE TABLE "{schema}".items (id int); CREATE INDEX long_id ON "{schema}".items (id)"#
    ))?;
    let name: String = pagestage_postgres_harness::retry_until_ok(|| {
        session.query_value(
            "SELECT index_name FROM pagestage_build_history
             WHERE datname = 'latin' AND index_name NOT LIKE 'public.%'",
        )
    })?;
    assert_eq!(name, "long_id");
    Ok(())
}

#[test]
fn primary_and_standby_are_ready_only_while_the_store_answers() -> Result<()> {
    // No other test listens on these loopback addresses, so the ports stay free.
    let select_address = |host| std::net::TcpListener::bind((host, 0))?.local_addr();
    let addresses = [select_address("127.0.0.4")?, select_address("127.0.0.5")?];
    let settings = addresses.map(|address| format!("pagestage.monitoring_address = '{address}'"));
    let testbed = Testbed::start(&settings[0])?;
    let _standby = testbed.start_standby("standby", &settings[1])?;
    let wait_for_readiness = |expected| {
        pagestage_postgres_harness::retry_until_ok(|| {
            for address in addresses {
                let health = pagestage_cluster::fetch_health(address)?;
                anyhow::ensure!(health.ready == expected, "{address}: {health:?}");
            }
            Ok(())
        })
    };
    wait_for_readiness(true)?;
    testbed.cluster.kill_all_nodes()?;
    wait_for_readiness(false)?;
    testbed.cluster.up()?;
    wait_for_readiness(true)
}
