//! Hot standbys of a testbed's server.

use std::fs;
use std::process::Command;

use anyhow::{Context, Result, ensure};

use crate::{Server, Session, Testbed, create_command, retry_until_ok, run_command};

impl Testbed {
    /// Returns the command that restores `standby`, with its tablespaces inside its own directory.
    pub fn create_standby_command(&self, standby: &Server) -> Result<Command> {
        let mut command = self.create_restore_command(standby);
        command.arg("--standby");
        for link in fs::read_dir(self.server.get_data_directory().join("pg_tblspc"))? {
            let link = link?;
            // The tablespace that `postgres init` creates is inside the data directory.
            if !link.file_type()?.is_symlink() {
                continue;
            }
            let new_location = standby.get_directory().join(link.file_name());
            command.arg(format!(
                "--tablespace-mapping={}={}",
                fs::read_link(link.path())?.display(),
                new_location.display()
            ));
        }
        Ok(command)
    }

    /// Restores and starts a standby in the directory `name`, with fault points and the additional
    /// `settings`.
    pub fn start_standby(&self, name: &str, settings: &str) -> Result<Server> {
        let mut standby = Server::new(self.directory.get_path().join(name))?;
        run_command(&mut self.create_standby_command(&standby)?)?;
        standby.append_settings(settings)?;
        standby.enable_faults()?;
        standby.start()?;
        Ok(standby)
    }
}

impl Server {
    /// Waits until this standby has replayed the commits of `primary`, and returns a session of it.
    pub fn wait_for_replay(&self, primary: &mut Session) -> Result<Session> {
        let position: String = primary.query_value("SELECT pg_current_wal_flush_lsn()::text")?;
        // A flush can end inside a record, which the next commit completes.
        primary.run_statement("SELECT pg_logical_emit_message(true, '', '')")?;
        let result = retry_until_ok(|| {
            let mut session = self.connect()?;
            let query = format!("SELECT pg_last_wal_replay_lsn() >= '{position}'");
            ensure!(session.query_value::<bool>(&query)?, "expected: {query}");
            Ok(session)
        });
        result.with_context(|| self.read_log_tail())
    }

    /// Waits until `primary` keeps the rows of the snapshots that this standby has now (S11).
    pub fn wait_for_feedback(&self, primary: &Server) -> Result<()> {
        let xmin: i64 = (self.connect()?)
            .query_value("SELECT min(backend_xmin::text::bigint) FROM pg_stat_activity")?;
        // After this commit, only a standby with such a snapshot reports so old a horizon.
        let mut session = primary.connect()?;
        self.wait_for_replay(&mut session)?;
        let position: String = session.query_value("SELECT pg_current_wal_flush_lsn()::text")?;
        self.wait_for_replay(&mut session)?;
        let source = format!(
            "pagestage_standbys WHERE replay_lsn >= '{position}' AND xmin::text::bigint <= {xmin}"
        );
        retry_until_ok(|| {
            ensure!(session.count_rows(&source)? > 0, "expected: {source}");
            let actual = session.get_statistic("feedback_xmin")?;
            ensure!((1..=xmin).contains(&actual), "feedback_xmin is {actual}");
            Ok(())
        })
    }

    /// Runs `pg_ctl promote`, which waits until the server is a primary.
    pub fn promote(&self) -> Result<()> {
        let mut command = create_command("pg_ctl");
        command
            .arg("promote")
            .arg("-D")
            .arg(self.get_data_directory());
        run_command(&mut command)
            .map(drop)
            .with_context(|| self.read_log_tail())
    }
}
