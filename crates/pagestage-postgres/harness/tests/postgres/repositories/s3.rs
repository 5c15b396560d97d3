//! Repositories on an S3 server.

use std::sync::atomic::Ordering::SeqCst;

use super::object_store::{S3Server, start_proxy};
use super::*;

#[test]
fn server_is_restored_from_s3_into_a_new_store_after_the_loss_of_both() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let s3 = S3Server::start(&testbed.directory.get_path().join("s3"))?;
    let repository = s3.create_repository();
    session.run_statement("CREATE INDEX items_name ON items (name)")?;
    let agent = start_agent(&testbed, &repository)?;
    session.run_script(&format!(
        "{}; REINDEX INDEX CONCURRENTLY items_name; UPDATE items SET name = 'a' WHERE id % 50 = 0",
        format_insert("items", 70_000, 90_000)
    ))?;
    let expected = session.query_text(CHECKSUM)?;
    repository.wait_for_time(&get_server_time(&mut session)?)?;

    testbed.server.kill()?;
    testbed.cluster.kill_all_nodes()?;
    drop(agent);
    testbed.server.delete_files()?;
    fs::remove_dir_all(testbed.cluster.get_directory())?;

    let new_site = Testbed::create("")?;
    let cluster_directory = new_site.cluster.get_directory();
    run_command(&mut repository.create_restore_command(
        DATABASE,
        &testbed.server,
        cluster_directory,
        DATABASE,
    ))?;
    testbed.server.start()?;
    check_items(&testbed.server, &expected)?;
    testbed
        .connect()?
        .run_script("DELETE FROM items WHERE id > 100; REINDEX INDEX items_name; CHECKPOINT")?;

    // The new database has the number of the lost one, but must not continue its backup (K3, K7).
    let windows = repository.list_windows()?;
    assert_fails_with(
        back_up_once(&new_site, &repository, DATABASE),
        "has the backup of another database with the number 0",
    );
    assert_eq!(repository.list_windows()?, windows);
    let mut denied = repository.clone();
    denied
        .environment
        .push(("AWS_SECRET_ACCESS_KEY", "wrong".into()));
    assert_fails_with(denied.list_windows(), "SignatureDoesNotMatch");
    testbed.server.stop()
}

#[test]
fn errors_timeouts_and_paged_listings_of_the_object_store_only_cost_time() -> Result<()> {
    let (testbed, mut session) = start_with_items("")?;
    let s3 = S3Server::start(&testbed.directory.get_path().join("s3"))?;
    let (repository, proxy) = start_proxy(&s3)?;
    session.run_statement("CREATE INDEX items_name ON items (name)")?;
    let mut agent = start_agent(&testbed, &repository)?;
    session
        .run_script("UPDATE items SET name = 'a' WHERE id % 50 = 0; REINDEX INDEX items_name")?;

    proxy.is_unavailable.store(true, SeqCst);
    session.run_script("UPDATE items SET name = 'b' WHERE id % 70 = 0; CHECKPOINT")?;
    let (time, expected) = (
        get_server_time(&mut session)?,
        session.query_text(CHECKSUM)?,
    );
    session.run_script("TRUNCATE items; INSERT INTO items VALUES (1, 'c')")?;
    retry_until_ok(|| {
        agent
            .read_log()
            .contains("503")
            .then_some(())
            .context("the agent reports no error")
    })?;
    proxy.is_unavailable.store(false, SeqCst);
    repository
        .wait_for_time(&get_server_time(&mut session)?)
        .with_context(|| agent.read_log())?;
    agent.check_running()?;
    drop(agent);

    assert_eq!(repository.list_windows()?.len(), 1);
    check_items(
        &restore_copy(&testbed, &repository, 1, &["--target-time", &time])?,
        &expected,
    )?;
    run_command(&mut repository.create_agent_command(
        testbed.cluster.get_directory(),
        DATABASE,
        "--once --snapshot-interval 0s",
    ))?;
    assert_ne!(
        repository.run_json("prune --retention 0s")?["deleted_object_count"],
        0
    );
    assert_eq!(
        repository.run_json("verify")?["problems"],
        serde_json::json!([])
    );
    check_items(
        &restore_copy(&testbed, &repository, 2, &[])?,
        &session.query_text(CHECKSUM)?,
    )?;
    assert!(proxy.count_timeouts() > 0 && proxy.continued_listing_count.load(SeqCst) > 0);
    Ok(())
}
