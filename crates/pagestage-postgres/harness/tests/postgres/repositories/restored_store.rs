//! All disks of the store return to older copies, while the repository keeps its newer objects (K7).

use std::path::PathBuf;

use pagestage_fault::FaultController;
use pagestage_postgres_harness::TIMEOUT;

use super::*;
use crate::restores::lost_writes::override_without_loss;
use crate::restores::renew_base_copy;

/// Calls `change` with the directory of each store node, while all are stopped.
fn change_disks(testbed: &Testbed, change: impl Fn(PathBuf) -> Result<()>) -> Result<()> {
    let (cluster, nodes) = (&testbed.cluster, testbed.cluster.list_store_nodes());
    cluster.kill_all_nodes()?;
    (nodes.iter()).try_for_each(|&node| change(cluster.get_node_directory(node)))?;
    Ok(cluster.start_nodes(&nodes)?)
}

fn save_disks(testbed: &Testbed) -> Result<()> {
    change_disks(testbed, |directory| {
        let arguments = ["-a", "data", "saved"];
        run_command(Command::new("cp").args(arguments).current_dir(directory)).map(drop)
    })
}

fn restore_disks(testbed: &Testbed) -> Result<()> {
    change_disks(testbed, |directory| {
        fs::remove_dir_all(directory.join("data"))?;
        Ok(fs::rename(directory.join("saved"), directory.join("data"))?)
    })
}

/// A restore of the latest point would follow the override's history, and omit all later commits.
#[test]
fn agent_refuses_a_repository_with_an_override_that_the_store_has_lost() -> Result<()> {
    let (mut testbed, _) = start_with_items("")?;
    let repository = create_repository(&testbed);
    testbed.server.stop()?;
    back_up_once(&testbed, &repository, DATABASE)?;
    save_disks(&testbed)?;
    override_without_loss(&testbed)?;
    back_up_once(&testbed, &repository, DATABASE)?;
    assert_eq!(repository.list_windows()?.len(), 2);

    restore_disks(&testbed)?;
    let result = back_up_once(&testbed, &repository, DATABASE);
    assert_fails_with(result, "has a newer history of database");
    Ok(())
}

#[test]
fn snapshot_reuses_no_range_of_a_lost_lsn() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let (repository, expected) = (create_repository(&testbed), session.query_text(CHECKSUM)?);
    // The redo after a restore then rewrites no page of `items`, so its ranges count as unchanged.
    renew_base_copy(&mut session)?;
    // The saved disks have the log's identifier.
    testbed.cluster.create_client()?.identify_log(DATABASE)?;
    // The epoch continues, so the next attach skips all of its lost LSNs (R14).
    save_disks(&testbed)?;
    session.run_script("DELETE FROM items WHERE id <= 900; VACUUM items")?;
    testbed.server.stop()?;
    // The agent leaves all ranges, and neither a segment nor a committed snapshot.
    let faults = FaultController::new(testbed.directory.get_path().join("agent-faults"))?;
    let kill = faults.arm_point("backup.snapshot.written", Rule::once(Action::Kill))?;
    let cluster_directory = testbed.cluster.get_directory();
    let mut command = repository.create_agent_command(cluster_directory, DATABASE, "--once");
    command.env(pagestage_fault::DIRECTORY_VARIABLE, faults.directory());
    assert!(run_command(&mut command).is_err());
    kill.wait_for_hit(TIMEOUT)?;

    restore_disks(&testbed)?;
    testbed.replace_files()?;
    testbed.server.start()?;
    back_up_once(&testbed, &repository, DATABASE)?;
    let copy = restore_copy(&testbed, &repository, 1, &[])?;
    assert_eq!(copy.connect()?.query_text(CHECKSUM)?, expected);
    Ok(())
}

/// The manifest's name has the lost LSN, so the agent needs none of its contents for the refusal.
#[test]
fn damaged_manifest_does_not_hide_that_the_store_has_lost_its_lsn() -> Result<()> {
    let (mut testbed, mut session) = start_with_items("")?;
    let repository = create_repository(&testbed);
    testbed.cluster.create_client()?.identify_log(DATABASE)?;
    save_disks(&testbed)?;
    session.run_statement("DELETE FROM items WHERE id <= 900")?;
    testbed.server.stop()?;
    back_up_once(&testbed, &repository, DATABASE)?;
    let mut command = Command::new("sh");
    command.args([
        "-c",
        "truncate --no-create --size=-1 */history-*/snapshots/*",
    ]);
    run_command(command.current_dir(testbed.directory.get_path().join("repository")))?;
    assert!(run_command(&mut repository.create_command("verify")).is_err());

    restore_disks(&testbed)?;
    testbed.replace_files()?;
    testbed.server.start()?;
    let result = back_up_once(&testbed, &repository, DATABASE);
    assert_fails_with(result, "of its backup");
    Ok(())
}
