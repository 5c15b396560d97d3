//! `build abort`, `pause`, `resume`, `prioritize` and `cap`.

use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use pagestage_client::{ClientError, StoreClient};
use pagestage_cluster::load_client_config;
use pagestage_proto::{BuildControl, BuildOutcome, BuildStatus, StoreError};

use super::BuildSelector;
use super::status::create_build_report;
use crate::output::Report;

const RETRY_INTERVAL: Duration = Duration::from_millis(50);

/// Sends `control` until the build's status shows its effect, because a change of leader loses it.
pub fn apply_control(selector: &BuildSelector, control: BuildControl) -> Result<Report> {
    let build_id = selector.build_id;
    let config = load_client_config(&selector.cluster.path)?;
    let mut client = StoreClient::new(&config)?;
    let start_time = Instant::now();
    let mut was_accepted = false;
    loop {
        match client.control_build(build_id, control) {
            Ok(()) => was_accepted = true,
            Err(ClientError::Store(StoreError::BuildEnded(_))) => {}
            Err(error) => return Err(error.into()),
        }
        let status = client.get_build_status(build_id)?;
        match status.outcome {
            _ if is_applied(control, &status) => return Ok(create_build_report(&status)),
            // A control that speeds the build up can let it commit before its next progress report.
            BuildOutcome::Committed { .. }
                if was_accepted
                    && !matches!(control, BuildControl::Abort | BuildControl::SetPaused(true)) =>
            {
                return Ok(create_build_report(&status));
            }
            BuildOutcome::Committed { commit_lsn, .. } => {
                bail!("build {build_id} has already committed, at LSN {commit_lsn}")
            }
            BuildOutcome::Aborted(reason) => bail!("build {build_id} was aborted: {reason}"),
            BuildOutcome::Running => {}
        }
        ensure!(
            start_time.elapsed() < config.timeout,
            "the compute node of database {} did not confirm the request within {:?}; if that node is down, \
             its restart aborts build {build_id}",
            build_id.database,
            config.timeout
        );
        std::thread::sleep(RETRY_INTERVAL);
    }
}

fn is_applied(control: BuildControl, status: &BuildStatus) -> bool {
    match (control, &status.progress) {
        (BuildControl::Abort, _) => matches!(status.outcome, BuildOutcome::Aborted(_)),
        (BuildControl::SetPaused(is_paused), Some(progress)) => progress.is_paused == is_paused,
        (BuildControl::SetPriority(priority), Some(progress)) => progress.priority == priority,
        (BuildControl::SetRateCap(rate_cap), Some(progress)) => progress.rate_cap == rate_cap,
        (_, None) => false,
    }
}
