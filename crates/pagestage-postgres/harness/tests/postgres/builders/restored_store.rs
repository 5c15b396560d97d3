//! A store whose disks have all returned to backups uses a build's ID again, but not its job's (B6).

use std::fs;
use std::process::Command;
use std::time::Duration;

use pagestage_proto::{BuilderKey, BuilderPoll, JobId};

use super::*;

/// Restores the server, and returns the job of its first build. It kills that server.
fn receive_first_job(testbed: &mut Testbed) -> Result<JobId> {
    testbed.replace_files()?;
    testbed.server.start()?;
    let build = BackgroundScript::start(testbed, CREATION)?;
    let mut client = testbed.cluster.create_client()?;
    let job = retry_until_ok(|| {
        let poll = BuilderPoll {
            key: BuilderKey(1),
            name: "survivor".into(),
            slot_count: 1,
            foreign_job_count: 0,
            known_jobs: Vec::new(),
        };
        let jobs = client.poll_jobs(DATABASE, poll, Duration::from_millis(100))?;
        jobs.first().copied().context("the builder has no job")
    })?;
    testbed.server.kill()?;
    assert!(build.join().is_err());
    Ok(job)
}

/// With the same `JobId`, a builder would answer the new job with the index of the lost one.
#[test]
fn job_of_a_lost_build_is_not_assigned_again() -> Result<()> {
    let (mut testbed, _) = start_with_items(SETTINGS)?;
    let nodes = testbed.cluster.list_store_nodes();
    let directories =
        Vec::from_iter((nodes.iter()).map(|&node| testbed.cluster.get_node_directory(node)));
    testbed.server.stop()?;
    testbed.cluster.kill_all_nodes()?;
    for directory in &directories {
        let mut command = Command::new("cp");
        run_command(
            command
                .args(["-a", "data", "backup"])
                .current_dir(directory),
        )?;
    }
    testbed.cluster.start_nodes(&nodes)?;
    let lost_job = receive_first_job(&mut testbed)?;

    testbed.cluster.kill_all_nodes()?;
    for directory in &directories {
        fs::remove_dir_all(directory.join("data"))?;
        fs::rename(directory.join("backup"), directory.join("data"))?;
    }
    testbed.cluster.start_nodes(&nodes)?;
    let job = receive_first_job(&mut testbed)?;
    assert_ne!(job, lost_job);
    assert_ne!(job.assignment, lost_job.assignment);
    Ok(())
}
