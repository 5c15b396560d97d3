//! Durable notes of what a transaction's outcome means for a relation.
//!
//! An intent is an empty file whose name holds its fields. It is also a WAL record, whose redo
//! recreates the file, so the directory needs an fsync only at checkpoints.

use std::fmt;
use std::fs::{self, File};
use std::io::ErrorKind;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use pagestage_pgdata::state_file;
use pagestage_proto::RelationNumber;
use pgrx::pg_sys::TransactionId;

use crate::error::{Error, PathContext, Result};

pub const DIRECTORY: &str = "pagestage/intents";

/// The target of the intents that are links.
const EMPTY_FILE: &str = "pagestage/empty";

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum IntentKind {
    /// Expose the relation after a commit, and drop it after an abort.
    Create,
    /// Like [`Self::Hidden`], in the new database of a CREATE DATABASE.
    Copy,
    /// Drop the relation after an abort. After a commit it stays hidden, as a catalog or an invalid
    /// index does, unless it also gets a [`Self::Build`].
    Hidden,
    /// Expose the hidden relation after a commit.
    Build,
    /// Drop the relation after a commit.
    Drop,
}

impl IntentKind {
    const ALL: [Self; 5] = [
        Self::Create,
        Self::Copy,
        Self::Hidden,
        Self::Build,
        Self::Drop,
    ];

    pub fn is_creation(self) -> bool {
        matches!(self, Self::Create | Self::Copy | Self::Hidden)
    }

    pub fn is_exposure(self) -> bool {
        matches!(self, Self::Create | Self::Build)
    }

    fn get_name(self) -> &'static str {
        match self {
            Self::Create => "create",
            Self::Copy => "copy",
            Self::Hidden => "hidden",
            Self::Build => "build",
            Self::Drop => "drop",
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Intent {
    pub kind: IntentKind,
    pub number: RelationNumber,
    /// The transaction or subtransaction whose outcome decides.
    pub xid: TransactionId,
    /// Its top-level transaction, which may be prepared.
    pub top_xid: TransactionId,
}

impl Intent {
    fn get_path(&self) -> PathBuf {
        Path::new(DIRECTORY).join(self.to_string())
    }

    pub fn create_file(&self) -> Result<()> {
        let path = self.get_path();
        let result = match File::create(&path) {
            // A link needs no inode, so a drop can still free space on a full file system.
            Err(error) if error.kind() == ErrorKind::StorageFull => {
                fs::hard_link(EMPTY_FILE, &path).or(Err(error))
            }
            result => result.map(drop),
        };
        Ok(result.with_path("create", &path)?)
    }

    pub fn remove_file(&self) -> Result<()> {
        Ok(state_file::remove_file(&self.get_path())?)
    }
}

/// Precedes the server's start, which a full disk must not prevent.
pub fn create_empty_file() {
    let _ = File::create(EMPTY_FILE);
}

pub fn list_intents() -> Result<Vec<Intent>> {
    state_file::list_directory(DIRECTORY)?
        .iter()
        .map(|name| name.parse())
        .collect()
}

impl fmt::Display for Intent {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self {
            kind,
            number,
            xid,
            top_xid,
        } = self;
        write!(formatter, "v1.{}.{number}.{xid}.{top_xid}", kind.get_name())
    }
}

impl FromStr for Intent {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse_fields = || {
            let ["v1", kind_name, number, xid, top_xid] = text.split('.').collect::<Vec<_>>()[..]
            else {
                return None;
            };
            Some(Self {
                kind: IntentKind::ALL
                    .into_iter()
                    .find(|kind| kind.get_name() == kind_name)?,
                number: number.parse().ok()?,
                xid: xid.parse::<u32>().ok()?.into(),
                top_xid: top_xid.parse::<u32>().ok()?.into(),
            })
        };
        parse_fields().ok_or_else(|| {
            pagestage_pgdata::Error::UnknownFormat(format!("intent {text:?} in {DIRECTORY}")).into()
        })
    }
}
