//! What a peer may do, as named by its certificate (R9).

use std::fmt;

use pagestage_proto::{DatabaseId, StoreNodeId};
use serde::{Deserialize, Serialize};

const NAME_SUFFIX: &str = ".pagestage.internal";

/// The authority of a peer. A listener without TLS is on loopback, admits only its own user and
/// root, and treats them as [`Role::Local`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Reader,
    Writer(DatabaseId),
    Admin,
    Store(StoreNodeId),
    Local,
    /// Opens only the monitoring endpoints.
    Monitor,
}

impl Role {
    /// Returns whether the peer may attach to, append to and upload for `database`.
    pub fn can_write(self, database: DatabaseId) -> bool {
        self == Self::Writer(database) || self == Self::Local
    }

    /// Returns whether the peer may read the provisional relations of `database`, which include a
    /// PostgreSQL server's WAL, base copy and configuration.
    pub fn can_read_provisional(self, database: DatabaseId) -> bool {
        self == Self::Reader || self.can_write(database) || self.can_administer()
    }

    /// Returns whether the peer may change membership, and control any build or reader lease.
    pub fn can_administer(self) -> bool {
        matches!(self, Self::Admin) || self.can_replicate()
    }

    /// Returns whether the peer may send Raft messages and repair copies.
    pub fn can_replicate(self) -> bool {
        matches!(self, Self::Store(_) | Self::Local)
    }

    /// Returns the DNS subject alternative name that grants this role.
    pub fn to_certificate_name(self) -> String {
        format!("{self}{NAME_SUFFIX}")
    }

    pub(crate) fn from_certificate_name(name: &str) -> Option<Self> {
        match name.strip_suffix(NAME_SUFFIX)? {
            "reader" => Some(Self::Reader),
            "admin" => Some(Self::Admin),
            "monitor" => Some(Self::Monitor),
            label => match label.split_once('-')? {
                ("writer", database) => database.parse().ok().map(Self::Writer),
                ("store", node) => node.parse().ok().map(Self::Store),
                _ => None,
            },
        }
    }
}

impl fmt::Display for Role {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Reader => write!(formatter, "reader"),
            Self::Writer(database) => write!(formatter, "writer-{database}"),
            Self::Admin => write!(formatter, "admin"),
            Self::Store(node) => write!(formatter, "store-{node}"),
            Self::Local => write!(formatter, "local"),
            Self::Monitor => write!(formatter, "monitor"),
        }
    }
}
