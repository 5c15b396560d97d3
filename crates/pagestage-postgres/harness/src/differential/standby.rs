//! A hot standby of the subject.
//!
//! When it has replayed all WAL, it must show the logged relations of the reference. While its
//! replay is paused, it must keep showing those from the time of the pause (W4).

use anyhow::{Context, Result};

use super::checks::{self, Description};
use super::instance::Instance;
use super::runner::Counters;
use super::script::{SessionName, StandbyEvent};
use crate::{is_crash_error, retry_until_ok};

/// A standby resets if the store has reclaimed the WAL or the pages that it needs, and only then.
const RESET_CAUSE: &str = "reclaimed";

pub struct Standby {
    pub instance: Instance,
    is_suspended: bool,
    /// The reference's contents when replay was paused.
    paused_description: Option<Description>,
    reset_count: usize,
    pub counters: Counters,
}

impl Standby {
    pub fn start(mut instance: Instance) -> Result<Self> {
        instance.server.start()?;
        Ok(Self {
            instance,
            is_suspended: false,
            paused_description: None,
            reset_count: 0,
            counters: Counters::new(),
        })
    }

    pub fn run_event(
        &mut self,
        event: StandbyEvent,
        primary: &mut Instance,
        reference: &mut Instance,
    ) -> Result<()> {
        self.resume_processes()?;
        match event {
            StandbyEvent::Restore => Ok(()),
            StandbyEvent::Crash => self.instance.kill_server(),
            // A reset during the shutdown makes that fail.
            StandbyEvent::Stop => self.instance.stop_server().or_else(|error| {
                let is_reset = self.instance.server.read_log_tail().contains(RESET_CAUSE);
                is_reset.then_some(()).ok_or(error)
            }),
            StandbyEvent::Suspend | StandbyEvent::ExpireLease => {
                self.is_suspended = true;
                self.instance.server.pause()
            }
            StandbyEvent::Verify | StandbyEvent::PauseReplay => {
                let (mut expected, _) =
                    checks::describe_replica(reference).context("on the reference")?;
                self.verify_paused_replay(&expected)?;
                self.retry_after_reset(|instance| {
                    let mut session = primary.server.connect()?;
                    // Releases the locks of crashed transactions.
                    session.run_statement("SELECT pg_log_standby_snapshot()")?;
                    let has_writers =
                        session.count_rows("pg_locks WHERE locktype = 'transactionid'")? > 0;
                    // The first call flushes the records of open transactions.
                    instance.server.wait_for_replay(&mut session)?;
                    let mut session = instance.server.wait_for_replay(&mut session)?;
                    if event == StandbyEvent::PauseReplay {
                        session.run_statement("SELECT pg_wal_replay_pause()")?;
                    }
                    let (actual, catalogs) = checks::describe_replica(instance)?;
                    // Until those end, any standby can keep the locks of a crash or a savepoint.
                    for (line, expected_line) in actual.iter().zip(&mut expected) {
                        let name = line.strip_suffix("locked").filter(|_| has_writers);
                        if name.is_some_and(|name| expected_line.starts_with(name)) {
                            expected_line.clone_from(line);
                        }
                    }
                    checks::compare_descriptions(&actual, &expected)?;
                    checks::check_databases(instance, &catalogs)
                })?;
                self.paused_description = (event == StandbyEvent::PauseReplay).then_some(expected);
                self.check_log()
            }
        }
    }

    /// Starts or wakes the server, and does not wait for its replay.
    fn resume_processes(&mut self) -> Result<()> {
        if std::mem::take(&mut self.is_suspended) {
            self.instance.server.resume()
        } else if self.instance.server.is_stopped() {
            self.instance.server.start()
        } else {
            Ok(())
        }
    }

    /// Checks the contents at the paused position, unless a restart has ended the pause.
    fn verify_paused_replay(&mut self, current: &Description) -> Result<()> {
        let Some(expected) = self.paused_description.take() else {
            return Ok(());
        };
        let mut is_paused = false;
        self.retry_after_reset(|instance| {
            // A reset would end this session.
            let mut session = instance.server.connect()?;
            is_paused = session.query_value("SELECT pg_is_wal_replay_paused()")?;
            if is_paused {
                let result = checks::describe_replica(instance).and_then(|(actual, catalogs)| {
                    checks::compare_descriptions(&actual, &expected)?;
                    checks::check_databases(instance, &catalogs)
                });
                session.run_statement("SELECT pg_wal_replay_resume()")?;
                result.context("at the paused position")?;
            }
            Ok(())
        })?;
        if is_paused && expected != *current {
            self.counters
                .insert("checks of a standby at an outdated position".into(), 1);
        }
        Ok(())
    }

    /// Repeats `check` if a reset ends its sessions. [`Self::check_log`] judges the reset.
    fn retry_after_reset(
        &mut self,
        mut check: impl FnMut(&mut Instance) -> Result<()>,
    ) -> Result<()> {
        retry_until_ok(|| {
            let result = check(&mut self.instance);
            self.instance.close_sessions()?;
            match result {
                Err(error) if is_crash_error(&error) && !self.instance.server.has_exited() => {
                    Err(error)
                }
                result => Ok(result),
            }
        })?
    }

    fn check_log(&mut self) -> Result<()> {
        let log = self.instance.server.read_log();
        let mut is_reset_expected = false;
        for line in log.lines() {
            if line.contains("pagestage service FATAL:") {
                is_reset_expected = line.contains(RESET_CAUSE);
            }
            if line.contains("reinitializing") && std::mem::take(&mut is_reset_expected) {
                continue;
            }
            if !(line.contains(" ERROR:  ") && line.contains(RESET_CAUSE)) {
                checks::check_log_line(line)?;
            }
        }
        let reset_count = self.instance.server.count_resets();
        let new_count = reset_count - std::mem::replace(&mut self.reset_count, reset_count);
        self.counters
            .insert("resets of a standby".into(), new_count as u64);
        Ok(())
    }

    /// Returns the server as a primary. It may be far behind when its promotion begins.
    pub fn promote(mut self) -> Result<Instance> {
        self.resume_processes()?;
        self.retry_after_reset(|instance| {
            let session = instance.get_session(&SessionName::new(0, "postgres"))?;
            retry_until_ok(|| {
                match session.query_value::<bool>("SELECT pg_promote(true, 1)") {
                    // The promotion completed after the previous call's timeout.
                    Err(error) if format!("{error:#}").contains("recovery is not in progress") => {
                        Ok(Ok(()))
                    }
                    Ok(false) => anyhow::bail!("the promotion does not complete"),
                    result => Ok(result.map(drop)),
                }
            })?
        })
        .and_then(|()| self.check_log())
        .with_context(|| self.instance.server.read_log_tail())?;
        // From here on, no reset is expected.
        self.instance.server.clear_log()?;
        Ok(self.instance)
    }
}
