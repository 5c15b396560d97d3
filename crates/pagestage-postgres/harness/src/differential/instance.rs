//! One server of a schedule, with its sessions and tablespace directories.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::fs::{self, File};
use std::io;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::process::Command;

use anyhow::{Result, ensure};
use pagestage_proto::PAGE_SIZE;
use postgres::error::SqlState;
use rand::prelude::*;

use super::script::{STANDBY_COUNT, SessionName};
use crate::{Server, Session, retry_until_ok, run_command};

/// On the reference, this is a local tablespace like the others.
pub const STORE_TABLESPACE: &str = "pagestage";
pub const TABLESPACES: &[&str] = &[STORE_TABLESPACE, "local_a", "local_b"];

/// The directories of the subject and its standbys, whose roles change at a promotion.
pub const SERVER_NAMES: [&str; STANDBY_COUNT + 1] = ["server-0", "server-1", "server-2"];

const TABLESPACE_PARENTS: [&str; 2] = ["tablespaces", "moved-tablespaces"];

/// A statement's rows and row count as text, or the server's error.
pub type Outcome = Result<Vec<String>, StatementError>;

#[derive(Debug)]
pub struct StatementError {
    pub code: SqlState,
    pub message: String,
    /// The names of the table, the column and the constraint.
    pub object_names: [Option<String>; 3],
}

pub struct Instance {
    pub server: Server,
    /// Each session with the pid of its backend.
    sessions: BTreeMap<SessionName, (Session, i32)>,
    tablespace_parent: PathBuf,
}

impl Instance {
    /// Returns a stopped server in `directory`, without a data directory.
    pub fn new(directory: PathBuf) -> Result<Self> {
        let instance = Self {
            tablespace_parent: directory.join(TABLESPACE_PARENTS[0]),
            server: Server::new(directory)?,
            sessions: BTreeMap::new(),
        };
        instance.create_tablespace_directories()?;
        Ok(instance)
    }

    /// Like [`Self::new`], with a copy of the data directory `template`.
    pub fn create(directory: PathBuf, template: &Path) -> Result<Self> {
        let instance = Self::new(directory)?;
        copy_directory(template, &instance.server.get_data_directory())?;
        Ok(instance)
    }

    fn create_tablespace_directories(&self) -> Result<()> {
        for name in TABLESPACES {
            fs::create_dir_all(self.tablespace_parent.join(name))?;
        }
        Ok(())
    }

    /// Deletes all files in the location of the tablespace `name`.
    pub fn empty_location(&self, name: &str) -> Result<()> {
        fs::remove_dir_all(self.tablespace_parent.join(name))?;
        self.create_tablespace_directories()
    }

    fn delete_files(&self) -> Result<()> {
        fs::remove_dir_all(self.server.get_data_directory())?;
        Ok(fs::remove_dir_all(&self.tablespace_parent)?)
    }

    /// Leaves the stopped server without a data directory, and with empty tablespace locations.
    pub fn clear_files(&mut self, moves_tablespaces: bool) -> Result<()> {
        self.delete_files()?;
        if moves_tablespaces {
            let is_first = self.tablespace_parent.ends_with(TABLESPACE_PARENTS[0]);
            (self.tablespace_parent).set_file_name(TABLESPACE_PARENTS[usize::from(is_first)]);
            // Its links are to the previous locations.
            self.delete_disk_copy()?;
        }
        self.create_tablespace_directories()
    }

    /// Makes the restore `command` move the tablespaces of any server to this one's locations.
    pub fn map_tablespaces(&self, command: &mut Command) {
        let directories = SERVER_NAMES.map(|name| self.server.get_directory().with_file_name(name));
        let parents = directories.map(|path| TABLESPACE_PARENTS.map(|parent| path.join(parent)));
        for parent in parents.as_flattened() {
            for name in TABLESPACES {
                command.arg(format!(
                    "--tablespace-mapping={}={}",
                    parent.join(name).display(),
                    self.tablespace_parent.join(name).display()
                ));
            }
        }
    }

    /// Returns each directory of the server with the path of its copy.
    fn list_copied_directories(&self) -> [(PathBuf, PathBuf); 2] {
        let copy = self.server.get_directory().join("disk-copy");
        [
            (self.server.get_data_directory(), copy.join("data")),
            (self.tablespace_parent.clone(), copy.join("tablespaces")),
        ]
    }

    pub fn has_disk_copy(&self) -> bool {
        self.server.get_directory().join("disk-copy").exists()
    }

    fn delete_disk_copy(&self) -> Result<()> {
        if self.has_disk_copy() {
            fs::remove_dir_all(self.server.get_directory().join("disk-copy"))?;
        }
        Ok(())
    }

    /// Copies the files of the running server as a snapshot of its disk would.
    pub fn copy_disk(&self) -> Result<()> {
        self.delete_disk_copy()?;
        fs::create_dir(self.server.get_directory().join("disk-copy"))?;
        self.server.pause()?;
        let result = (self.list_copied_directories().iter())
            .try_for_each(|(directory, copy)| copy_directory(directory, copy));
        self.server.resume().and(result)
    }

    /// Replaces the files of the stopped server with those of [`Self::copy_disk`].
    pub fn revert_disk(&self) -> Result<()> {
        self.delete_files()?;
        (self.list_copied_directories().iter())
            .try_for_each(|(directory, copy)| copy_directory(copy, directory))?;
        Ok(fs::remove_file(
            self.server.get_data_directory().join("postmaster.pid"),
        )?)
    }

    /// Deletes, empties, overwrites or shifts each file of the page cache (L1, L2).
    pub fn damage_page_cache(&self, seed: usize) -> Result<()> {
        let mut rng = StdRng::seed_from_u64(seed as u64);
        let mut damage_file = |path: &Path| -> io::Result<()> {
            let contents = fs::read(path)?;
            let file = File::options().write(true).open(path)?;
            match rng.random_range(0..4) {
                0 => fs::remove_file(path),
                1 => file.set_len(rng.random_range(0..=contents.len() as u64)),
                // Each block gets the valid page of its successor.
                2 => file.write_all_at(contents.get(PAGE_SIZE..).unwrap_or_default(), 0),
                _ => (0..contents.len())
                    .step_by(PAGE_SIZE)
                    .try_for_each(|start| {
                        file.write_all_at(
                            b"damage",
                            rng.random_range(start..start + PAGE_SIZE) as u64,
                        )
                    }),
            }
        };
        for path in self.server.list_page_cache_files()? {
            match damage_file(&path) {
                // The server has deleted the file since the listing.
                Err(error) if error.kind() == io::ErrorKind::NotFound => {}
                result => result?,
            }
        }
        Ok(())
    }

    /// Returns the log since the last start of the postmaster.
    pub fn read_last_log(&self) -> String {
        let log = self.server.read_log();
        (log.rsplit("starting PostgreSQL").next().unwrap_or_default()).to_owned()
    }

    pub fn stop_server(&mut self) -> Result<()> {
        let result = self.server.stop_and_keep_cache();
        self.sessions.clear();
        result
    }

    pub fn kill_server(&mut self) -> Result<()> {
        self.server.kill()?;
        self.sessions.clear();
        Ok(())
    }

    pub fn get_session(&mut self, name: &SessionName) -> Result<&mut Session> {
        let (session, _) = match self.sessions.entry(name.clone()) {
            Entry::Occupied(entry) => entry.into_mut(),
            Entry::Vacant(entry) => {
                let mut session = self.server.connect_to(&name.database)?;
                let pid = session.query_value("SELECT pg_backend_pid()")?;
                entry.insert((session, pid))
            }
        };
        Ok(session)
    }

    /// Waits until the backends have exited, and thereby released their locks and relations.
    pub fn close_sessions(&mut self) -> Result<()> {
        let sessions = std::mem::take(&mut self.sessions);
        let pids: Vec<_> = sessions.into_values().map(|(_, pid)| pid).collect();
        retry_until_ok(|| {
            for pid in &pids {
                let is_running = Path::new(&format!("/proc/{pid}")).exists();
                ensure!(!is_running, "backend {pid} does not exit");
            }
            Ok(())
        })
    }

    /// Fails only if the server gives no answer.
    pub fn run_statement(&mut self, name: &SessionName, sql: &str) -> Result<Outcome> {
        let sql = sql.replace("{tablespaces}", &self.tablespace_parent.to_string_lossy());
        let result = (self.get_session(name)).and_then(|session| session.query_text(&sql));
        result.map(Ok).or_else(|error| {
            let server_error = error.downcast_ref().and_then(postgres::Error::as_db_error);
            let outcome = server_error.map(|error| {
                Err(StatementError {
                    code: error.code().clone(),
                    message: error.message().to_owned(),
                    object_names: [error.table(), error.column(), error.constraint()]
                        .map(|name| name.map(str::to_owned)),
                })
            });
            outcome.ok_or(error)
        })
    }
}

fn copy_directory(source: &Path, destination: &Path) -> Result<()> {
    run_command(Command::new("cp").arg("-a").args([source, destination])).map(drop)
}

impl Drop for Instance {
    fn drop(&mut self) {
        if !self.server.has_exited() {
            let _ = self.server.resume();
            // Unlike SIGKILL, an immediate shutdown removes the shared memory segments.
            let _ = self.server.stop_immediately();
        }
        let _ = fs::remove_dir_all(self.server.get_directory());
    }
}
