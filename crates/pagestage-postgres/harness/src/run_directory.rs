//! The directory, the user and the programs of one run.

use std::os::unix::fs::PermissionsExt;
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};
use std::sync::Mutex;

use anyhow::{Context, Result, ensure};
use nix::unistd::{self, User};

/// Runs when its standard input closes, so also after SIGKILL of the owner.
const CLEANUP_SCRIPT: &str = r#"
read -r _
for pid_file in "$1"/*/data/postmaster.pid; do
    "$2" stop --mode immediate --pgdata "${pid_file%/*}"
done
"$3" cluster down --dir "$1/cluster"
rm -rf "$1"
"#;

/// A private temporary directory. Dropping it stops the servers in it and removes it.
pub struct RunDirectory {
    path: PathBuf,
    cleanup_process: Child,
}

impl RunDirectory {
    /// Also switches a process that runs as root to the user `nobody`, as PostgreSQL requires.
    pub fn create() -> Result<Self> {
        drop_privileges().context("cannot switch from root to the user nobody")?;
        let path = tempfile::Builder::new()
            .prefix("pagestage-pg-")
            .permissions(PermissionsExt::from_mode(0o700))
            .tempdir()?
            .keep();
        let cleanup_process = Command::new("/bin/sh")
            .args(["-c", CLEANUP_SCRIPT, "cleanup"])
            .args([&path, &get_program("pg_ctl"), &get_program("pagestage")])
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null())
            .process_group(0)
            .spawn()?;
        Ok(Self {
            path,
            cleanup_process,
        })
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Leaves the directory and its servers in place when this process ends.
    pub fn disable_cleanup(&mut self) -> Result<()> {
        Ok(self.cleanup_process.kill()?)
    }
}

impl Drop for RunDirectory {
    fn drop(&mut self) {
        // `wait` first closes the standard input.
        let _ = self.cleanup_process.wait();
    }
}

/// Switches a process that runs as root to the user `nobody`.
pub(crate) fn drop_privileges() -> Result<()> {
    static LOCK: Mutex<()> = Mutex::new(());
    let _guard = LOCK.lock();
    if unistd::geteuid().is_root() {
        let user = User::from_name("nobody")?.context("the user does not exist")?;
        std::env::set_current_dir("/")?;
        unistd::setgroups(&[])?;
        unistd::setgid(user.gid)?;
        unistd::setuid(user.uid)?;
    }
    Ok(())
}

/// Returns the directory in which `postgres/build.sh` has built the server.
pub fn get_build_directory() -> PathBuf {
    std::env::var_os("PAGESTAGE_POSTGRES_BUILD_DIR")
        .expect("PAGESTAGE_POSTGRES_BUILD_DIR is not set; use the postgres/run-* scripts")
        .into()
}

pub(crate) fn get_program(name: impl AsRef<Path>) -> PathBuf {
    get_build_directory().join("install/bin").join(name)
}

/// Returns a command for an installed program. The caller's `PG*` variables could redirect it to
/// another server, so they are removed.
pub fn create_command(name: impl AsRef<Path>) -> Command {
    let mut command = Command::new(get_program(name));
    for (key, _) in std::env::vars_os().filter(|(key, _)| key.as_encoded_bytes().starts_with(b"PG"))
    {
        command.env_remove(key);
    }
    command.stdin(Stdio::null());
    command
}

/// Runs `command` and returns its standard output. A failure includes all of its output.
pub fn run_command(command: &mut Command) -> Result<String> {
    let output = command
        .output()
        .with_context(|| format!("cannot start {command:?}"))?;
    let [stdout, stderr] =
        [&output.stdout, &output.stderr].map(|bytes| String::from_utf8_lossy(bytes));
    ensure!(
        output.status.success(),
        "{command:?} failed ({}):\n{stdout}{stderr}",
        output.status
    );
    Ok(stdout.into_owned())
}
