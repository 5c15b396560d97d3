//! The names of the files that a renewal verifies.

use std::path::{Path, PathBuf};

use pagestage_proto::PAGE_SIZE;

use crate::archive::TABLESPACE_DIRECTORY;

/// From `catalog/pg_tablespace_d.h`.
const DEFAULT_TABLESPACE: u32 = 1663;
const GLOBAL_TABLESPACE: u32 = 1664;

/// `RELSEG_SIZE`. A test reaches a second segment with a few blocks.
pub const SEGMENT_BLOCK_COUNT: u32 = if cfg!(test) { 4 } else { 131_072 };

/// `SLRU_PAGES_PER_SEGMENT`.
pub const LOG_SEGMENT_PAGE_COUNT: u64 = 32;

/// A `RelFileLocator`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Relation {
    pub tablespace: u32,
    pub database: u32,
    pub number: u32,
}

/// One file of a relation's main fork.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Segment {
    pub relation: Relation,
    pub first_block: u32,
}

/// Returns the tablespace and the database of a file, and its name.
pub fn parse_database_path(path: &Path) -> Option<(u32, u32, &str)> {
    let names = Vec::from_iter(path.to_str()?.split('/'));
    match names[..] {
        ["global", name] => Some((GLOBAL_TABLESPACE, 0, name)),
        ["base", database, name] => Some((DEFAULT_TABLESPACE, database.parse().ok()?, name)),
        [TABLESPACE_DIRECTORY, tablespace, _, database, name] => {
            Some((tablespace.parse().ok()?, database.parse().ok()?, name))
        }
        _ => None,
    }
}

impl Segment {
    pub fn find_for_block(relation: Relation, block: u32) -> Self {
        Self {
            relation,
            first_block: block - block % SEGMENT_BLOCK_COUNT,
        }
    }

    /// Returns `None` unless `path`, from the data directory, is a file of a main fork.
    pub fn parse_path(path: &Path) -> Option<Self> {
        let (tablespace, database, name) = parse_database_path(path)?;
        let (number, index) = name.split_once('.').unwrap_or((name, "0"));
        let segment = Self {
            relation: Relation {
                tablespace,
                database,
                number: number.parse().ok()?,
            },
            first_block: index
                .parse::<u32>()
                .ok()?
                .checked_mul(SEGMENT_BLOCK_COUNT)?,
        };
        (segment.get_name() == name).then_some(segment)
    }

    fn get_name(self) -> String {
        match self.first_block / SEGMENT_BLOCK_COUNT {
            0 => self.relation.number.to_string(),
            index => format!("{}.{index}", self.relation.number),
        }
    }

    /// `version_name` is the subdirectory of each tablespace.
    pub fn get_path(self, version_name: &str) -> PathBuf {
        let (database, name) = (self.relation.database, self.get_name());
        PathBuf::from(match self.relation.tablespace {
            GLOBAL_TABLESPACE => format!("global/{name}"),
            DEFAULT_TABLESPACE => format!("base/{database}/{name}"),
            oid => format!("{TABLESPACE_DIRECTORY}/{oid}/{version_name}/{database}/{name}"),
        })
    }
}

/// A log of transaction states. Its files only grow, until a truncation removes whole ones.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum StatusLog {
    Commits,
    Offsets,
    Members,
    Timestamps,
}

impl StatusLog {
    fn get_directory(self) -> &'static Path {
        Path::new(match self {
            Self::Commits => "pg_xact",
            Self::Offsets => "pg_multixact/offsets",
            Self::Members => "pg_multixact/members",
            Self::Timestamps => "pg_commit_ts",
        })
    }

    /// Returns the log of which `path` is a segment, and the number of that segment's first page.
    pub fn parse_path(path: &Path) -> Option<(Self, u64)> {
        let number = u32::from_str_radix(path.file_name()?.to_str()?, 16).ok()?;
        let logs = [
            Self::Commits,
            Self::Offsets,
            Self::Members,
            Self::Timestamps,
        ];
        let log = (logs.into_iter()).find(|log| path.parent() == Some(log.get_directory()))?;
        Some((log, u64::from(number) * LOG_SEGMENT_PAGE_COUNT))
    }

    pub fn find_for_path(path: &Path) -> Option<Self> {
        Self::parse_path(path).map(|(log, _)| log)
    }

    /// Returns the file that has `page`, and the offset at which that page ends.
    pub fn locate_page(self, page: u64) -> (PathBuf, u64) {
        let name = format!("{:04X}", page / LOG_SEGMENT_PAGE_COUNT);
        let end = (page % LOG_SEGMENT_PAGE_COUNT + 1) * PAGE_SIZE as u64;
        (self.get_directory().join(name), end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_files_of_a_main_fork_are_segments() {
        for path in ["global/1262", "base/5/1259.2", "pg_tblspc/20000/PG_17/5/7"] {
            let segment = Segment::parse_path(Path::new(path)).unwrap();
            assert_eq!(segment.get_path("PG_17"), Path::new(path));
        }
        for name in [
            "1259_vm",
            "1259_fsm.1",
            "1259.0",
            "1259.old",
            "01259",
            "t3_7",
        ] {
            assert_eq!(Segment::parse_path(&Path::new("base/5").join(name)), None);
        }
    }
}
