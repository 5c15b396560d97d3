//! Identifier types.

use std::fmt;
use std::num::ParseIntError;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

macro_rules! define_identifiers {
    ($($(#[$attribute:meta])* $name:ident($inner:ty);)*) => {$(
        $(#[$attribute])*
        #[derive(Debug, Default, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
        #[derive(Serialize, Deserialize)]
        #[serde(transparent)]
        pub struct $name(pub $inner);

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }

        impl FromStr for $name {
            type Err = ParseIntError;

            fn from_str(text: &str) -> Result<Self, Self::Err> {
                text.parse().map(Self)
            }
        }
    )*};
}

define_identifiers! {
    /// Random identity of a cluster. Nodes refuse connections that name another one.
    ClusterId(u64);
    /// A store node. It keeps its identifier when its disk is replaced.
    StoreNodeId(u32);
    /// A database: one ordered log with one writer.
    DatabaseId(u32);
    /// Random identity that a compute node persists, so that its restart is not a second writer.
    WriterId(u64);
    /// Random identity that a reader chooses for a lease.
    ReaderLeaseId(u64);
    /// Random identity of a log. It tells a database from an earlier one with its number (R15).
    LogId(u64);
    /// One history of a Raft group. Each override of the quarantine starts another (R13).
    HistoryId(u64);
    /// One attachment of a writer to a database, from 1. A higher epoch fences all lower ones.
    Epoch(u32);
    /// Position in a database's log. Each record takes the next one, and an attach can skip many
    /// (R14). `Lsn(0)` is the empty log.
    Lsn(u64);
    /// The host's number for a relation. Numbers are reused.
    RelationNumber(u64);
    /// One incarnation of a relation, unique in its database and never reused or zero.
    Generation(u64);
    /// One of a relation's [`FORK_COUNT`] independent page sequences.
    Fork(u8);
    /// Index of a page in a fork.
    BlockNumber(u32);
}

/// Number of forks that a relation can have.
pub const FORK_COUNT: usize = 4;

/// Block count of each fork; `None` for a fork that does not exist.
pub type ForkSizes = [Option<u32>; FORK_COUNT];

impl Fork {
    /// The fork that every relation has from its creation.
    pub const MAIN: Self = Self(0);
    /// Every valid fork.
    pub const ALL: [Self; FORK_COUNT] = [Self(0), Self(1), Self(2), Self(3)];

    /// Returns the index into per-fork arrays, or `None` if the fork is out of range.
    pub fn to_index(self) -> Option<usize> {
        Some(usize::from(self.0)).filter(|index| *index < FORK_COUNT)
    }
}

impl Lsn {
    /// Returns the following position.
    pub fn next(self) -> Self {
        Self(self.0 + 1)
    }
}

impl Generation {
    /// Builds the `counter`-th generation of `epoch`. Epochs are unique, so no state is persisted.
    pub fn new(epoch: Epoch, counter: u32) -> Self {
        Self(u64::from(epoch.0) << 32 | u64::from(counter))
    }

    /// Returns whether this names a store's rewrite of cold pages (R10). No writer has epoch 0.
    pub fn is_rewrite(self) -> bool {
        self.epoch() == Epoch(0)
    }

    /// Returns the epoch that allocated this generation.
    pub fn epoch(self) -> Epoch {
        Epoch((self.0 >> 32) as u32)
    }
}

/// A relation in one database.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RelationId {
    pub number: RelationNumber,
    pub generation: Generation,
}

impl fmt::Display for RelationId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} (generation {})",
            self.number, self.generation
        )
    }
}

/// A build, named by the generation that it creates. Its text form is `database-epoch-counter`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BuildId {
    pub database: DatabaseId,
    pub generation: Generation,
}

impl fmt::Display for BuildId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let (epoch, counter) = (self.generation.epoch(), self.generation.0 as u32);
        formatter.pad(&format!("{}-{epoch}-{counter}", self.database))
    }
}

/// Text that is not a [`BuildId`].
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("build id {0:?} is not of the form DATABASE-EPOCH-COUNTER, such as 0-1-7")]
pub struct ParseBuildIdError(String);

impl FromStr for BuildId {
    type Err = ParseBuildIdError;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let fields: Result<Vec<u32>, _> = text.split('-').map(str::parse).collect();
        match fields.as_deref() {
            Ok(&[database, epoch, counter]) => Ok(Self {
                database: DatabaseId(database),
                generation: Generation::new(Epoch(epoch), counter),
            }),
            _ => Err(ParseBuildIdError(text.to_owned())),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn build_id_round_trips_through_text() {
        let build: BuildId = "3-2-17".parse().unwrap();
        assert_eq!(build.generation.epoch(), Epoch(2));
        assert_eq!(build.to_string(), "3-2-17");
        for malformed in ["", "3-2", "3-2-17-1", "a-2-17", "3-2-4294967296"] {
            assert!(malformed.parse::<BuildId>().is_err(), "{malformed}");
        }
    }
}
