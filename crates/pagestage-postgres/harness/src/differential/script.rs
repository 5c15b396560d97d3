//! The text form of a schedule: one step per line.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Error, Result};

use self::StandbyEvent::{Crash, ExpireLease, PauseReplay, Restore, Stop, Suspend, Verify};

/// Identifies a connection. It is opened by the first statement that names it.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct SessionName {
    pub number: u32,
    pub database: String,
}

impl SessionName {
    pub fn new(number: u32, database: &str) -> Self {
        Self {
            number,
            database: database.to_owned(),
        }
    }
}

/// A way to stop the servers and start them again. [`Step::Verify`] is implied after each.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Recovery {
    /// A fast shutdown.
    Restart,
    /// SIGKILL of every process.
    Crash,
    /// A crash, and a second one at the end of redo, which is therefore repeated.
    DoubleCrash,
    /// A crash in which the subject loses all its files, and a restore from the store.
    Restore,
    /// A restore with new locations for all tablespaces.
    MovedRestore,
    /// A restore, and a crash at the end of its redo.
    RestoreAndCrash,
    /// A restore, and a second one at the end of its redo.
    DoubleRestore,
    /// A crash after which the subject has the files of the last [`Step::CopyDisk`]. If it refuses
    /// them, it is restored.
    OldDisk,
    /// The promotion of the standby with this index, after a crash of the subject.
    Failover(usize),
    /// The same while the subject is suspended. It wakes afterwards, and must stop.
    Takeover(usize),
}

pub const STANDBY_COUNT: usize = 2;

/// With it, no removal of rows may make replay wait for a snapshot (S11).
pub const FEEDBACK_SETTING: &str = "hot_standby_feedback = on";

/// Each first restores, starts or wakes the standby as needed.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StandbyEvent {
    /// Replaces the standby with a new one.
    Restore,
    Crash,
    Stop,
    /// SIGSTOP of every process.
    Suspend,
    /// Also ends the leases of all standbys. Those that run acquire new ones.
    ExpireLease,
    /// Compares the standby with the reference.
    Verify,
    /// Also pauses replay until the next comparison, which first checks that nothing has changed.
    PauseReplay,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Step {
    /// Selects data checksums. It has no effect after the first start.
    EnableChecksums,
    /// Makes the reference an unpatched server, which has the bugs that the patches fix. It has no
    /// effect after the first start.
    UseUnpatchedReference,
    /// A line of `postgresql.conf`, for the next start.
    Configure(String),
    /// One SQL statement. `{tablespaces}` stands for the parent of the tablespace directories.
    Statement(SessionName, String),
    /// Closes all sessions.
    Disconnect,
    /// Closes all sessions, and runs all checks.
    Verify,
    /// Copies the subject's files while its processes are paused.
    CopyDisk,
    /// Makes the subject begin a new base copy, which the next steps overlap.
    RenewBaseCopy,
    /// Damages or deletes each file of every page cache. The seed selects how.
    DamageCache(usize),
    /// SIGKILL and a start of the store node with this index.
    KillStoreNode(usize),
    Standby(usize, StandbyEvent),
    /// Verifies the standby with this index, and takes a snapshot of each database there. Until the
    /// last [`Step::VerifySnapshots`], statements must be MVCC-safe and outside of transaction blocks.
    OpenSnapshots(usize),
    /// Checks the rows of those snapshots, and closes them if replay waits for one.
    VerifySnapshots,
    Recover(Recovery),
    /// Starts the backup agent, unless it runs.
    StartBackup,
    /// SIGKILL of the backup agent.
    KillBackup,
    /// Records the time and the reference's contents.
    RecordTime,
    /// Restores the recorded time with this index from the backup, and compares it with those contents.
    RestoreTime(usize),
}

const COMMANDS: &[(&str, Step)] = &[
    ("\\checksums", Step::EnableChecksums),
    ("\\unpatched-reference", Step::UseUnpatchedReference),
    ("\\disconnect", Step::Disconnect),
    ("\\verify", Step::Verify),
    ("\\verify-snapshots", Step::VerifySnapshots),
    ("\\start-backup", Step::StartBackup),
    ("\\kill-backup", Step::KillBackup),
    ("\\record-time", Step::RecordTime),
    ("\\copy-disk", Step::CopyDisk),
    ("\\renew-base-copy", Step::RenewBaseCopy),
    ("\\restart", Step::Recover(Recovery::Restart)),
    ("\\crash", Step::Recover(Recovery::Crash)),
    ("\\double-crash", Step::Recover(Recovery::DoubleCrash)),
    ("\\restore", Step::Recover(Recovery::Restore)),
    ("\\moved-restore", Step::Recover(Recovery::MovedRestore)),
    (
        "\\restore-and-crash",
        Step::Recover(Recovery::RestoreAndCrash),
    ),
    ("\\double-restore", Step::Recover(Recovery::DoubleRestore)),
    ("\\old-disk", Step::Recover(Recovery::OldDisk)),
];

type CreateStep = fn(usize) -> Step;

/// These take a number.
const INDEXED_COMMANDS: &[(&str, CreateStep)] = &[
    ("\\damage-cache", Step::DamageCache),
    ("\\kill-store-node", Step::KillStoreNode),
    ("\\restore-time", Step::RestoreTime),
    ("\\open-snapshots", Step::OpenSnapshots),
    ("\\failover", |index| {
        Step::Recover(Recovery::Failover(index))
    }),
    ("\\takeover", |index| {
        Step::Recover(Recovery::Takeover(index))
    }),
    ("\\restore-standby", |index| Step::Standby(index, Restore)),
    ("\\crash-standby", |index| Step::Standby(index, Crash)),
    ("\\stop-standby", |index| Step::Standby(index, Stop)),
    ("\\suspend-standby", |index| Step::Standby(index, Suspend)),
    ("\\expire-standby", |index| {
        Step::Standby(index, ExpireLease)
    }),
    ("\\verify-standby", |index| Step::Standby(index, Verify)),
    ("\\pause-standby", |index| Step::Standby(index, PauseReplay)),
];

impl fmt::Display for Step {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Self::Configure(setting) => write!(formatter, "\\set {setting}"),
            &(Self::DamageCache(number)
            | Self::KillStoreNode(number)
            | Self::Standby(number, _)
            | Self::OpenSnapshots(number)
            | Self::RestoreTime(number)
            | Self::Recover(Recovery::Failover(number) | Recovery::Takeover(number))) => {
                let command = (INDEXED_COMMANDS.iter()).find(|(_, create)| create(number) == *self);
                write!(formatter, "{} {number}", command.expect("it is listed").0)
            }
            Self::Statement(SessionName { number, database }, sql) => {
                write!(formatter, "{number}@{database}: {sql}")
            }
            _ => {
                let command = COMMANDS.iter().find(|(_, step)| step == self);
                formatter.write_str(command.expect("COMMANDS lists the other steps").0)
            }
        }
    }
}

impl FromStr for Step {
    type Err = Error;

    fn from_str(line: &str) -> Result<Self> {
        if let Some((_, step)) = COMMANDS.iter().find(|(name, _)| *name == line) {
            return Ok(step.clone());
        }
        if let Some(setting) = line.strip_prefix("\\set ") {
            return Ok(Self::Configure(setting.to_owned()));
        }
        if let Some((word, number)) = line.split_once(' ')
            && let Some((_, create)) = INDEXED_COMMANDS.iter().find(|(name, _)| *name == word)
        {
            return Ok(create(number.parse()?));
        }
        let parse_statement = || {
            let (session, sql) = line.split_once(": ")?;
            let (number, database) = session.split_once('@')?;
            let session = SessionName::new(number.parse().ok()?, database);
            Some(Self::Statement(session, sql.to_owned()))
        };
        parse_statement()
            .with_context(|| format!("expected a command or NUMBER@DATABASE: SQL, found {line:?}"))
    }
}

/// Ignores empty lines and those that start with `#`.
pub fn parse_script(script: &str) -> Result<Vec<Step>> {
    script
        .lines()
        .map(str::trim)
        .filter(|line| !line.is_empty() && !line.starts_with('#'))
        .map(str::parse)
        .collect()
}

pub fn format_script(steps: &[Step]) -> String {
    steps.iter().map(|step| format!("{step}\n")).collect()
}
