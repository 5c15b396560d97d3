//! A store whose disks have all returned to backups uses a build's ID again, but not its job's (B6).

use std::time::Duration;

use pagestage_proto::{BuilderKey, BuilderPoll, JobId};

use super::*;
use crate::restores::lost_writes::{back_up_store_disks, restore_store_disks};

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
    testbed.server.stop()?;
    back_up_store_disks(&testbed)?;
    let lost_job = receive_first_job(&mut testbed)?;

    restore_store_disks(&testbed)?;
    let job = receive_first_job(&mut testbed)?;
    assert_ne!(job, lost_job);
    assert_ne!(job.assignment, lost_job.assignment);
    Ok(())
}
