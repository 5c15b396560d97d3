//! A server whose log cannot be written, and one whose certificates are renewed.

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
