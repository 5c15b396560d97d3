//! Runs `pagestage` commands against a temporary cluster.

use std::fs;
use std::io::{BufRead, BufReader, Write};
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::process::{Child, ChildStderr, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

use pagestage_cluster::{ClusterOptions, LocalCluster};
use pagestage_proto::PAGE_SIZE;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

pub const EXECUTABLE: &str = env!("CARGO_BIN_EXE_pagestage");
/// Only ends a test that hangs.
const WAIT_TIMEOUT: Duration = Duration::from_secs(120);

pub fn generate_pages(seed: u64, page_count: usize) -> Vec<u8> {
    let mut pages = vec![0; page_count * PAGE_SIZE];
    SmallRng::seed_from_u64(seed).fill_bytes(&mut pages);
    pages
}

#[track_caller]
pub fn wait_until(description: &str, mut condition: impl FnMut() -> bool) {
    let start_time = Instant::now();
    while !condition() {
        assert!(
            start_time.elapsed() < WAIT_TIMEOUT,
            "timed out waiting until {description}"
        );
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Returns every file and directory below `directory`.
pub fn list_paths(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory).into_iter().flatten().flatten();
    entries
        .flat_map(|entry| list_paths(&entry.path()).into_iter().chain([entry.path()]))
        .collect()
}

/// Returns `pagestage` with the whitespace-separated `arguments`, to run in `directory`.
pub fn create_command(directory: &Path, arguments: &str) -> Command {
    let mut command = Command::new(EXECUTABLE);
    command
        .args(arguments.split_whitespace())
        .current_dir(directory)
        .env("PAGESTAGE_CLUSTER", ".");
    command
}

pub fn run_command(directory: &Path, arguments: &str) -> CommandOutput {
    let output = create_command(directory, arguments).output().unwrap();
    CommandOutput {
        exit_code: output.status.code(),
        stdout: output.stdout,
        stderr: String::from_utf8(output.stderr).unwrap(),
    }
}

pub struct CommandOutput {
    pub exit_code: Option<i32>,
    pub stdout: Vec<u8>,
    pub stderr: String,
}

impl CommandOutput {
    #[track_caller]
    pub fn assert_exit_code(self, expected: i32) -> Self {
        assert_eq!(
            self.exit_code,
            Some(expected),
            "{}{}",
            self.get_text(),
            self.stderr
        );
        self
    }

    #[track_caller]
    pub fn assert_success(self) -> Self {
        self.assert_exit_code(0)
    }

    #[track_caller]
    pub fn assert_error(self, expected_exit_code: i32, expected_message: &str) -> Self {
        assert!(
            self.stderr.contains(expected_message),
            "expected {expected_message:?} in: {}",
            self.stderr
        );
        self.assert_exit_code(expected_exit_code)
    }

    pub fn get_text(&self) -> String {
        String::from_utf8_lossy(&self.stdout).into_owned()
    }

    /// Fails unless standard output is exactly one JSON object.
    #[track_caller]
    pub fn parse_json(&self) -> Value {
        Value::Object(serde_json::from_slice(&self.stdout).unwrap())
    }
}

/// A running command. Dropping it kills the process.
pub struct BackgroundCommand {
    child: Child,
    stdout: BufReader<ChildStdout>,
    stderr: BufReader<ChildStderr>,
}

impl BackgroundCommand {
    pub fn spawn(command: &mut Command) -> Self {
        Self::spawn_with_stdin(command, Stdio::piped())
    }

    pub fn spawn_with_stdin(command: &mut Command, stdin: Stdio) -> Self {
        let mut child = command
            .stdin(stdin)
            .stdout(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()
            .unwrap();
        Self {
            stdout: BufReader::new(child.stdout.take().unwrap()),
            stderr: BufReader::new(child.stderr.take().unwrap()),
            child,
        }
    }

    /// A command that has exited takes no more input; its exit code tells why.
    pub fn write_stdin(&mut self, bytes: &[u8]) {
        let result = self.child.stdin.as_mut().unwrap().write_all(bytes);
        if let Err(error) = result {
            assert_eq!(error.kind(), std::io::ErrorKind::BrokenPipe);
        }
    }

    pub fn close_stdin(&mut self) {
        self.child.stdin = None;
    }

    pub fn wait_for_stdout(&mut self, text: &str) -> String {
        find_line(&mut self.stdout, text)
    }

    pub fn wait_for_stderr(&mut self, text: &str) -> String {
        find_line(&mut self.stderr, text)
    }

    pub fn send_signal(&self, signal: Signal) {
        kill_process(Pid::from_child(&self.child), signal).unwrap();
    }

    /// Leaves standard input open. The remaining output must fit in the pipes.
    pub fn wait_for_exit(mut self) -> CommandOutput {
        wait_until("the command exits", || {
            self.child.try_wait().unwrap().is_some()
        });
        CommandOutput {
            exit_code: self.child.wait().unwrap().code(),
            stdout: std::io::read_to_string(&mut self.stdout)
                .unwrap()
                .into_bytes(),
            stderr: std::io::read_to_string(&mut self.stderr).unwrap(),
        }
    }
}

impl Drop for BackgroundCommand {
    fn drop(&mut self) {
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }
}

fn find_line(reader: &mut impl BufRead, text: &str) -> String {
    let mut output = String::new();
    let line = reader
        .lines()
        .map(Result::unwrap)
        .inspect(|line| output += line)
        .find(|line| line.contains(text));
    line.unwrap_or_else(|| panic!("expected {text:?} in: {output}"))
}

/// A temporary cluster. Commands run in its directory, which also holds the test's files.
pub struct TestCluster(LocalCluster);

impl TestCluster {
    pub fn start() -> Self {
        Self::start_with(|_| {})
    }

    pub fn start_with(configure: impl FnOnce(&mut ClusterOptions)) -> Self {
        let cluster = Self::create_with(configure);
        cluster.up().unwrap_or_else(|error| panic!("{error}"));
        cluster
    }

    pub fn create_with(configure: impl FnOnce(&mut ClusterOptions)) -> Self {
        let mut options = ClusterOptions {
            compute_node_count: 1,
            ..ClusterOptions::new(EXECUTABLE)
        };
        configure(&mut options);
        Self(LocalCluster::create_temporary(options).unwrap())
    }

    pub fn get_path(&self, file_name: &str) -> PathBuf {
        self.get_directory().join(file_name)
    }

    pub fn write_file(&self, file_name: &str, contents: impl AsRef<[u8]>) {
        fs::write(self.get_path(file_name), contents).unwrap();
    }

    pub fn read_file(&self, file_name: &str) -> Vec<u8> {
        fs::read(self.get_path(file_name)).unwrap()
    }

    pub fn run_command(&self, arguments: &str) -> CommandOutput {
        run_command(self.get_directory(), arguments)
    }

    /// Runs a command with `--json`, and requires that it succeeds.
    #[track_caller]
    pub fn run_json(&self, arguments: &str) -> Value {
        self.run_command(&format!("{arguments} --json"))
            .assert_success()
            .parse_json()
    }

    pub fn spawn_command(&self, arguments: &str) -> BackgroundCommand {
        BackgroundCommand::spawn(&mut create_command(self.get_directory(), arguments))
    }

    /// Creates or replaces `relation` of database 0.
    #[track_caller]
    pub fn import_pages(&self, relation: u64, pages: &[u8]) -> Value {
        self.write_file("input", pages);
        self.run_json(&format!(
            "build import --database 0 --relation {relation} --replace input"
        ))
    }

    /// Starts an import of `pages` that keeps writing until its standard input closes.
    /// Returns it and its build id once the store reports its progress.
    pub fn start_import(&self, relation: u64, pages: &[u8]) -> (BackgroundCommand, String) {
        let mut import = self.spawn_command(&format!(
            "build import --database 0 --relation {relation} --replace --json --page-count {} -",
            pages.len() / PAGE_SIZE
        ));
        let build_id = import
            .wait_for_stderr("Started build")
            .rsplit(' ')
            .next()
            .unwrap()
            .to_owned();
        import.write_stdin(pages);
        self.wait_for_build(&build_id, |status| status["phase"] == "writing");
        (import, build_id)
    }

    #[track_caller]
    pub fn wait_for_build(&self, build_id: &str, condition: impl Fn(&Value) -> bool) {
        wait_until("the build has the expected status", || {
            condition(
                &self
                    .run_command(&format!("build status {build_id} --json"))
                    .parse_json(),
            )
        });
    }

    #[track_caller]
    pub fn assert_contents(&self, relation: u64, expected_pages: &[u8]) {
        self.run_json(&format!(
            "relation export --database 0 --relation {relation} --output output"
        ));
        assert!(
            self.read_file("output") == expected_pages,
            "relation {relation} has other contents"
        );
    }

    #[track_caller]
    pub fn wait_for_empty_staging(&self) {
        wait_until("no staged file remains", || {
            !list_paths(&self.get_staging_directory(0))
                .iter()
                .any(|path| path.is_file())
        });
    }

    /// Returns the first output of `cluster status` that satisfies `condition`.
    #[track_caller]
    pub fn wait_for_status(&self, condition: impl Fn(&Value) -> bool) -> Value {
        let mut status = Value::Null;
        wait_until("the cluster has the expected status", || {
            status = self.run_command("cluster status --json").parse_json();
            condition(&status)
        });
        status
    }
}

impl Deref for TestCluster {
    type Target = LocalCluster;

    fn deref(&self) -> &LocalCluster {
        &self.0
    }
}
