//! `pagestage postgres init`.
//!
//! A new database takes the tablespace of its template, and a relation that of its database. Dumps name
//! neither. So the command puts all three databases of a new server into the store.

use std::ffi::OsString;
use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use pagestage_client::StoreClient;
use pagestage_pgdata::{format_setting, state_file};
use pagestage_proto::Epoch;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::json;

use super::programs::ServerPrograms;
use super::store_access::StoreAccess;
use crate::UsageError;
use crate::interrupt::InterruptFlag;
use crate::output::{Report, print_message};

/// Is in the data directory from the end of `initdb` until the databases are in the store. It has the
/// settings of the command, which may then be repeated. A base copy and a backup omit such a name.
const PROGRESS_FILE_NAME: &str = "pgsql_tmp_init";

/// Each script can be repeated after a crash at any point.
const PREPARE_SCRIPT: &str = include_str!("init/prepare.sql");
const REPLACE_SCRIPT: &str = include_str!("init/replace.sql");

/// A tablespace without a location needs no mapping in a restore or a backup.
const IN_PLACE_SETTING: &str =
    "allow_in_place_tablespaces = on   # a standby or a backup does not start without it\n";

/// Fails any start but that of this command. A repetition would otherwise drop what a user has put into
/// `postgres` meanwhile.
const INCOMPLETE_SETTING: &str =
    "shared_preload_libraries = '\"pagestage postgres init is incomplete; repeat it\"'\n";

/// It only names the private socket.
const PORT: &str = "5432";
const POLL_INTERVAL: Duration = Duration::from_millis(50);

#[derive(clap::Args)]
pub struct InitArguments {
    #[command(flatten)]
    access: StoreAccess,
    /// The data directory to create; it must be empty or not exist
    #[arg(long, value_name = "DIRECTORY")]
    pgdata: PathBuf,
    /// The name of the superuser [default: that of the operating system's user]
    #[arg(long, short = 'U', value_name = "NAME")]
    username: Option<String>,
    #[command(flatten)]
    programs: ServerPrograms,
    /// Further options for initdb, such as --locale, --auth or --set
    #[arg(last = true, value_name = "INITDB_OPTION")]
    initdb_options: Vec<OsString>,
}

struct NewServer {
    program_directory: PathBuf,
    data_directory: PathBuf,
    username: Option<String>,
}

pub fn initialize_server(arguments: InitArguments) -> Result<Report> {
    let is_reserved = |option: &OsString| {
        let prefixes = ["-U", "--u", "-D", "--pg"];
        (prefixes.iter()).any(|prefix| option.as_encoded_bytes().starts_with(prefix.as_bytes()))
    };
    if arguments.initdb_options.iter().any(is_reserved) {
        Err(UsageError(
            "pass --username and --pgdata before \"--\"".into(),
        ))?;
    }
    let (store, settings) = arguments.access.load_settings()?;
    let settings = String::from_iter(
        (settings.iter().filter(|(_, value)| !value.is_empty()))
            .map(|(name, value)| format_setting(name, value)),
    );
    let server = NewServer {
        program_directory: arguments.programs.find_directory()?,
        data_directory: std::path::absolute(&arguments.pgdata)?,
        username: arguments.username,
    };
    let (database, progress_path) = (
        arguments.access.database,
        server.data_directory.join(PROGRESS_FILE_NAME),
    );
    let interrupt = InterruptFlag::install()?;
    match state_file::read_file(&progress_path)? {
        Some(previous) => ensure!(
            previous == settings.as_bytes(),
            "{:?} is from an unfinished init with other arguments:\n{}",
            arguments.pgdata,
            String::from_utf8_lossy(&previous)
        ),
        None => {
            ensure!(
                StoreClient::new(&store)?.get_epoch(database)? == Epoch(0),
                "store database {database} is in use; choose another number, restore its server with \
                 `pagestage postgres restore`, or delete it with `pagestage database drop`"
            );
            print_message("Running initdb");
            server.run_initdb(&arguments.initdb_options)?;
            server.append_settings(&settings)?;
            state_file::replace_file(&progress_path, settings.as_bytes())?;
        }
    }
    (server.move_databases(&interrupt))
        .context("the server is incomplete; repeat the command to continue")?;
    state_file::remove_file(&progress_path)?;
    let text = format!(
        "Created a server whose databases are in store database {database}. To start it:\n  pg_ctl start -D {:?}",
        arguments.pgdata
    );
    Ok(Report::new(
        text,
        json!({"database": database, "pgdata": server.data_directory.to_string_lossy()}),
    ))
}

impl NewServer {
    /// The caller's `PG*` variables could redirect the program, and a terminal's signals would end it
    /// before this process has stopped the server.
    fn create_command(&self, program: &str) -> Command {
        let mut command = Command::new(self.program_directory.join(program));
        for (name, _) in
            std::env::vars_os().filter(|(name, _)| name.as_encoded_bytes().starts_with(b"PG"))
        {
            command.env_remove(name);
        }
        command
            .env("PGDATA", &self.data_directory)
            .stdin(Stdio::null())
            .process_group(0);
        command
    }

    fn run_initdb(&self, options: &[OsString]) -> Result<()> {
        let mut command = self.create_command("initdb");
        command.args(["--data-checksums", "--no-instructions"]);
        command.args((self.username.iter()).flat_map(|name| ["--username", name]));
        // Only a foreground process can prompt for the superuser's password.
        command.process_group(rustix::process::getpgrp().as_raw_nonzero().get());
        // Its warnings, such as that about trust authentication, are for the user.
        command
            .args(options)
            .stdin(Stdio::inherit())
            .stdout(Stdio::null());
        let status = command.status().context("cannot start initdb")?;
        ensure!(status.success(), "initdb has ended with {status}");
        Ok(())
    }

    fn append_settings(&self, settings: &str) -> Result<()> {
        let configured = run_program(
            self.create_command("postgres")
                .args(["-C", "shared_preload_libraries"]),
        )?;
        let others =
            (configured.split(',').map(str::trim)).filter(|name| !["", "pagestage"].contains(name));
        let libraries = Vec::from_iter(std::iter::once("pagestage").chain(others)).join(", ");
        let lines = format!(
            "\n{}{settings}{IN_PLACE_SETTING}{INCOMPLETE_SETTING}",
            format_setting("shared_preload_libraries", &libraries)
        );
        self.edit_settings(|contents| contents + &lines)
    }

    fn edit_settings(&self, edit: impl FnOnce(String) -> String) -> Result<()> {
        let path = self.data_directory.join("postgresql.conf");
        let contents =
            fs::read_to_string(&path).with_context(|| format!("cannot read {path:?}"))?;
        Ok(state_file::replace_file(&path, edit(contents).as_bytes())?)
    }

    fn move_databases(&self, interrupt: &InterruptFlag) -> Result<()> {
        print_message("Creating the databases in the store");
        // A command that was killed has left its server running. Usually none runs, and this fails.
        let _ = run_program(
            self.create_command("pg_ctl")
                .args(["stop", "--mode=immediate"]),
        );
        let directory =
            (tempfile::Builder::new().permissions(Permissions::from_mode(0o700))).tempdir()?;
        let run = PrivateRun {
            server: self,
            directory: directory.path(),
            interrupt,
        };
        let hba_path = run.directory.join("pg_hba.conf");
        fs::write(&hba_path, "local all all trust\n")?;
        run.run_server(
            &[
                format!("--hba_file={}", hba_path.display()),
                "--shared_preload_libraries=pagestage".to_owned(),
            ],
            || {
                if run_program(run.create_psql_command("pagestage_init").arg("--command=")).is_err()
                {
                    run.run_script("template1", PREPARE_SCRIPT)?;
                }
                run.run_script("pagestage_init", REPLACE_SCRIPT)
            },
        )?;
        self.edit_settings(|contents| contents.replace(INCOMPLETE_SETTING, ""))?;
        // The store has the rules of the last run, which a restore must not get.
        run.run_server(&[], || Ok(()))
    }
}

/// Runs of the server on a socket in `directory`, which only this user can reach.
struct PrivateRun<'a> {
    server: &'a NewServer,
    directory: &'a Path,
    interrupt: &'a InterruptFlag,
}

impl PrivateRun<'_> {
    /// Starts the server with `options`, calls `work`, and stops the server. A failure prints its log.
    fn run_server(&self, options: &[String], work: impl FnOnce() -> Result<()>) -> Result<()> {
        let log_path = self.directory.join("log");
        let log = File::create(&log_path)?;
        let mut command = self.server.create_command("postgres");
        command
            .arg("-k")
            .arg(self.directory)
            .args(["-p", PORT, "-h", ""]);
        command.args([
            "--logging_collector=off",
            "--log_destination=stderr",
            "--pagestage.monitoring_address=",
        ]);
        command.args(options).stdout(log.try_clone()?).stderr(log);
        let mut postmaster = command.spawn().context("cannot start postgres")?;
        let result =
            (self.wait_until_ready(&mut postmaster).and_then(|()| work())).and_then(|()| {
                kill_process(Pid::from_child(&postmaster), Signal::INT)?;
                self.wait_for_success(&mut postmaster)
                    .context("the shutdown has failed")
            });
        if postmaster.try_wait()?.is_none() {
            kill_process(Pid::from_child(&postmaster), Signal::QUIT)?;
            postmaster.wait()?;
        }
        if result.is_err() && !self.interrupt.is_set() {
            print_message(String::from_utf8_lossy(&fs::read(&log_path)?).trim_end());
        }
        result
    }

    fn create_client_command(&self, program: &str) -> Command {
        let mut command = self.server.create_command(program);
        command
            .arg("--host")
            .arg(self.directory)
            .args(["--port", PORT]);
        command.args((self.server.username.iter()).flat_map(|name| ["--username", name]));
        command
    }

    fn create_psql_command(&self, database: &str) -> Command {
        let mut command = self.create_client_command("psql");
        command.args([
            "--no-psqlrc",
            "--quiet",
            "--set=ON_ERROR_STOP=1",
            "--dbname",
            database,
        ]);
        command
    }

    fn wait_until_ready(&self, postmaster: &mut Child) -> Result<()> {
        while !(self
            .create_client_command("pg_isready")
            .arg("--quiet")
            .status()?)
        .success()
        {
            self.interrupt.check_signal()?;
            ensure!(
                postmaster.try_wait()?.is_none(),
                "the server has not started"
            );
            std::thread::sleep(POLL_INTERVAL);
        }
        Ok(())
    }

    /// Leaves `child` running after an interrupt. The end of the server then ends it.
    fn wait_for_success(&self, child: &mut Child) -> Result<()> {
        loop {
            if let Some(status) = child.try_wait()? {
                ensure!(status.success(), "the process has ended with {status}");
                return Ok(());
            }
            self.interrupt.check_signal()?;
            std::thread::sleep(POLL_INTERVAL);
        }
    }

    fn run_script(&self, database: &str, script: &str) -> Result<()> {
        let path = self.directory.join("script.sql");
        fs::write(&path, script)?;
        let mut command = self.create_psql_command(database);
        let mut psql = command
            .arg("--file")
            .arg(path)
            .stdout(Stdio::null())
            .spawn()?;
        self.wait_for_success(&mut psql).context("psql has failed")
    }
}

/// Returns the standard output of `command`. A failure includes its standard error.
fn run_program(command: &mut Command) -> Result<String> {
    let program = command.get_program().to_owned();
    let output = (command.output()).with_context(|| format!("cannot start {program:?}"))?;
    ensure!(
        output.status.success(),
        "{program:?} has failed:\n{}",
        String::from_utf8_lossy(&output.stderr).trim_end()
    );
    Ok(String::from_utf8_lossy(&output.stdout).into_owned())
}
