//! A child process, and the JSON lines that it exchanges with its parent.

use std::io::{self, BufRead, BufReader, Write};
use std::process::{Child, ChildStdin, ChildStdout, Command, Stdio};

use anyhow::{Context, Result, bail};
use serde::Serialize;
use serde::de::DeserializeOwned;

use super::Task;

fn write_message(mut output: impl Write, message: &impl Serialize) -> Result<()> {
    let line = serde_json::to_string(message)? + "\n";
    output.write_all(line.as_bytes())?;
    Ok(output.flush()?)
}

fn read_message<T: DeserializeOwned>(input: impl BufRead) -> Result<Option<T>> {
    let line = input.lines().next().transpose()?;
    Ok(line.as_deref().map(serde_json::from_str).transpose()?)
}

pub fn send_to_parent(message: &impl Serialize) -> Result<()> {
    write_message(io::stdout(), message)
}

pub fn receive_from_parent<T: DeserializeOwned>() -> Result<T> {
    read_message(io::stdin().lock())?.context("the parent process closed standard input")
}

/// A running child. It is killed when this value is dropped or the spawning thread ends.
pub struct ChildProcess {
    name: String,
    child: Child,
    input: ChildStdin,
    output: BufReader<ChildStdout>,
}

impl ChildProcess {
    /// Runs `task` in a new process of the current executable. `name` is for error messages.
    pub fn spawn(name: String, task: &Task) -> Result<Self> {
        let mut child = Command::new(std::env::current_exe()?)
            .args(["bench", "child"])
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .spawn()
            .with_context(|| format!("cannot start {name}"))?;
        let input = child.stdin.take().expect("stdin is piped");
        let output = BufReader::new(child.stdout.take().expect("stdout is piped"));
        let mut process = Self {
            name,
            child,
            input,
            output,
        };
        process.send(task)?;
        Ok(process)
    }

    pub fn get_pid(&self) -> u32 {
        self.child.id()
    }

    pub fn send(&mut self, message: &impl Serialize) -> Result<()> {
        write_message(&mut self.input, message)
            .with_context(|| format!("cannot write to {}", self.name))
    }

    /// Returns the next message, or `None` once the child has exited successfully.
    pub fn receive<T: DeserializeOwned>(&mut self) -> Result<Option<T>> {
        let message = read_message(&mut self.output)?;
        if message.is_none() {
            self.wait_for_success()?;
        }
        Ok(message)
    }

    pub fn wait_for_success(&mut self) -> Result<()> {
        self.child.wait()?;
        self.check_not_failed()
    }

    pub fn check_not_failed(&mut self) -> Result<()> {
        match self.child.try_wait()? {
            Some(status) if !status.success() => bail!("{} ended with {status}", self.name),
            _ => Ok(()),
        }
    }
}

impl Drop for ChildProcess {
    fn drop(&mut self) {
        // Both calls do nothing for a child that has been reaped.
        let _ = self.child.kill();
        let _ = self.child.wait();
    }
}
