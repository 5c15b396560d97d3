//! Names of a cluster's nodes.

use std::fmt;
use std::str::FromStr;

/// One node of a cluster, written as `store-0` or `compute-1`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, PartialOrd, Ord)]
pub enum Node {
    /// The store node with this index, from 0.
    Store(usize),
    /// The compute node with this index, from 0. It writes the database with the same number.
    Compute(usize),
}

impl Node {
    /// Returns `store` or `compute`, which is also the subcommand that runs the node.
    pub fn get_kind(self) -> &'static str {
        match self {
            Self::Store(_) => "store",
            Self::Compute(_) => "compute",
        }
    }

    /// Returns the name of the node's configuration file.
    pub fn get_config_file_name(self) -> String {
        format!("{self}.toml")
    }

    /// Returns the index of the node among those of its kind.
    pub fn get_index(self) -> usize {
        match self {
            Self::Store(index) | Self::Compute(index) => index,
        }
    }
}

impl fmt::Display for Node {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.get_kind(), self.get_index())
    }
}

impl FromStr for Node {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name
            .split_once('-')
            .map(|(kind, index)| (kind, index.parse()))
        {
            Some(("store", Ok(index))) => Ok(Self::Store(index)),
            Some(("compute", Ok(index))) => Ok(Self::Compute(index)),
            _ => Err(format!(
                "expected a node name such as store-0 or compute-1, found {name:?}"
            )),
        }
    }
}
