//! The marks of a `DROP DATABASE`, which invalidates its database and removes its relations before its
//! commit. No state between the two has exactly the committed transactions (K2).

const START_PREFIX: &str = "pagestage: dropping database ";
const COMMIT_PREFIX: &str = "pagestage: dropped database ";

/// Each has the OID of the database. Backups store its name.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DropMark {
    /// A restore point that precedes every change of the statement, which can still fail.
    Start(u32),
    /// The commit record.
    Commit(u32),
}

impl DropMark {
    pub fn format_name(self) -> String {
        match self {
            Self::Start(database) => format!("{START_PREFIX}{database}"),
            Self::Commit(database) => format!("{COMMIT_PREFIX}{database}"),
        }
    }

    pub fn parse_name(name: &[u8]) -> Option<Self> {
        let parse_oid = |prefix| {
            str::from_utf8(name)
                .ok()?
                .strip_prefix(prefix)?
                .parse()
                .ok()
        };
        (parse_oid(START_PREFIX).map(Self::Start)).or(parse_oid(COMMIT_PREFIX).map(Self::Commit))
    }
}
