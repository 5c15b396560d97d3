//! The number of entries that each page of a status log had at its last write (W14).
//!
//! Such a page has no LSN, but an older version of it has fewer entries. One file for each log has
//! the counts of the current run. Each checkpoint saves those of the synced pages for the next start.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{ErrorKind, Write};
use std::path::{Path, PathBuf};

use pagestage_proto::Page;

use crate::page_lsns::{DIRECTORY, LsnFile};
use crate::renewal::files::LOG_SEGMENT_PAGE_COUNT;
use crate::{Error, PathContext, Result, state_file};

/// The counts of the last checkpoint. The files have at least these, also after power loss.
pub const SAVED_PATH: &str = "pagestage/page-lsns/saved-counts";
const PENDING_PATH: &str = "pagestage/page-lsns/saved-counts.pending";
const VERSION_LINE: &str = "v1";

const COMMIT_DIRECTORY: &str = "pg_xact";
/// No start reads the files of these two.
const SUBTRANSACTION_DIRECTORY: &str = "pg_subtrans";
const SERIALIZATION_DIRECTORY: &str = "pg_serial";
const LOG_DIRECTORIES: [&str; 6] = [
    COMMIT_DIRECTORY,
    "pg_multixact/offsets",
    "pg_multixact/members",
    "pg_commit_ts",
    SUBTRANSACTION_DIRECTORY,
    SERIALIZATION_DIRECTORY,
];

pub const SEGMENT_PAGE_COUNT: usize = LOG_SEGMENT_PAGE_COUNT as usize;

/// A log whose entries stay until the server zeroes their page. The value is its directory.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct CountedLog(&'static str);

impl CountedLog {
    pub fn find_for_directory(directory: &str) -> Option<Self> {
        (LOG_DIRECTORIES.into_iter().find(|&name| name == directory)).map(Self)
    }

    fn iterate_durable() -> impl Iterator<Item = Self> {
        (LOG_DIRECTORIES.into_iter().map(Self)).filter(|log| log.is_durable())
    }

    pub fn is_durable(self) -> bool {
        ![SUBTRANSACTION_DIRECTORY, SERIALIZATION_DIRECTORY].contains(&self.0)
    }

    /// Returns the file with the counts of the current run, which has the layout of an [`LsnFile`].
    pub fn get_count_path(self) -> PathBuf {
        Path::new(DIRECTORY).join(self.0.replace('/', "-"))
    }

    pub fn get_segment_path(self, page_number: u32) -> PathBuf {
        let name = format!("{:04X}", page_number / SEGMENT_PAGE_COUNT as u32);
        Path::new(self.0).join(name)
    }

    /// Counts the transactions that have a status in `pg_xact`, and otherwise the words that are not zero.
    pub fn count_entries(self, page: &Page) -> u64 {
        let words = (page.as_chunks().0.iter()).map(|&bytes| u32::from_ne_bytes(bytes));
        let count: u32 = match self.0 {
            COMMIT_DIRECTORY => {
                (words.map(|word| ((word | word >> 1) & 0x5555_5555).count_ones())).sum()
            }
            _ => words.map(|word| u32::from(word != 0)).sum(),
        };
        count.into()
    }

    /// Returns the first page of each file.
    fn list_segments(self) -> Result<Vec<u32>> {
        let parse_name = |name: &String| {
            let first_page =
                (u32::from_str_radix(name, 16).ok()?).checked_mul(SEGMENT_PAGE_COUNT as u32)?;
            (self.get_segment_path(first_page).ends_with(name)).then_some(first_page)
        };
        let names = state_file::list_directory(self.0)?;
        Ok(names.iter().filter_map(parse_name).collect())
    }

    fn open_counts(self) -> Result<LsnFile> {
        let path = self.get_count_path();
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false);
        Ok(LsnFile(options.open(&path).with_path("open", path)?))
    }
}

/// The counts of the pages of each file, by its log and its first page.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct SegmentCounts(BTreeMap<(CountedLog, u32), Vec<u64>>);

impl SegmentCounts {
    /// Counts the entries in the files. No process may use them meanwhile.
    pub fn count_files() -> Result<Self> {
        let mut segments = BTreeMap::new();
        for log in CountedLog::iterate_durable() {
            for first_page in log.list_segments()? {
                let path = log.get_segment_path(first_page);
                let contents = fs::read(&path).with_path("read", &path)?;
                let pages = contents.as_chunks().0.iter();
                let mut counts = Vec::from_iter(pages.map(|page| log.count_entries(page)));
                counts.resize(SEGMENT_PAGE_COUNT, 0);
                segments.insert((log, first_page), counts);
            }
        }
        Ok(Self(segments))
    }

    /// Returns the counts of the current run for the files that exist.
    fn read_current() -> Result<Self> {
        let mut segments = BTreeMap::new();
        for log in CountedLog::iterate_durable() {
            let file = log.open_counts()?;
            for first_page in log.list_segments()? {
                let counts = (file.read_entries(first_page, SEGMENT_PAGE_COUNT))
                    .with_path("read", log.get_count_path())?;
                segments.insert((log, first_page), counts);
            }
        }
        Ok(Self(segments))
    }

    /// The result is empty if no checkpoint has saved any.
    pub fn read_saved() -> Result<Self> {
        let Some(bytes) = state_file::read_file(Path::new(SAVED_PATH))? else {
            return Ok(Self::default());
        };
        (str::from_utf8(&bytes).ok().and_then(Self::parse_text))
            .ok_or_else(|| Error::UnknownFormat(format!("file {SAVED_PATH:?}")))
    }

    fn format_text(&self) -> String {
        let lines = self.0.iter().map(|(&(log, first_page), counts)| {
            let counts = Vec::from_iter(counts.iter().map(u64::to_string));
            format!("{} {first_page} {}\n", log.0, counts.join(" "))
        });
        format!("{VERSION_LINE}\n{}", String::from_iter(lines))
    }

    fn parse_text(text: &str) -> Option<Self> {
        let mut lines = text.lines();
        lines.next().filter(|&line| line == VERSION_LINE)?;
        let parse_line = |line: &str| {
            let mut fields = line.split(' ');
            let log = CountedLog::find_for_directory(fields.next()?)?;
            let first_page = fields.next()?.parse().ok()?;
            let counts: Vec<u64> = Option::from_iter(fields.map(|field| field.parse().ok()))?;
            (counts.len() == SEGMENT_PAGE_COUNT).then_some(((log, first_page), counts))
        };
        lines.map(parse_line).collect::<Option<_>>().map(Self)
    }

    /// Returns a page that has fewer entries than in `earlier`.
    ///
    /// A truncation removes files in any order, so only the last one of `pg_xact` must exist.
    pub fn find_outdated_page(&self, earlier: &Self) -> Option<(CountedLog, u32)> {
        let has_commits = self.0.keys().any(|(log, _)| log.0 == COMMIT_DIRECTORY);
        earlier.0.iter().find_map(|(&(log, first_page), expected)| {
            let index = match self.0.get(&(log, first_page)) {
                Some(counts) => (counts.iter().zip(expected)).position(|(a, b)| a < b)?,
                None if log.0 == COMMIT_DIRECTORY && !has_commits => 0,
                None => return None,
            };
            Some((log, first_page + index as u32))
        })
    }

    /// Makes these the counts of the current run.
    pub fn write_current(&self) -> Result<()> {
        for (&(log, first_page), counts) in &self.0 {
            (log.open_counts()?.write_entries(first_page, counts))
                .with_path("write", log.get_count_path())?;
        }
        Ok(())
    }
}

/// Removes the counts of the previous run.
pub fn remove_current() -> Result<()> {
    (LOG_DIRECTORIES.into_iter().map(CountedLog))
        .try_for_each(|log| state_file::remove_file(&log.get_count_path()))?;
    state_file::remove_file(Path::new(PENDING_PATH))
}

/// Follows the decrease of a count of the current run, and precedes the write of that page.
pub fn remove_saved() -> Result<()> {
    // A checkpoint can rename the first file to the second one meanwhile.
    ([PENDING_PATH, SAVED_PATH].iter())
        .try_for_each(|path| state_file::remove_file(Path::new(path)))?;
    // Power loss must not keep the page together with a higher count.
    state_file::sync_directory(DIRECTORY)
}

/// Syncs the pages that have the current counts, and prepares [`complete_save`]. Returns whether it
/// has anything to do.
pub fn prepare_save() -> Result<bool> {
    let (saved, current) = (SegmentCounts::read_saved()?, SegmentCounts::read_current()?);
    if saved == current {
        return Ok(false);
    }
    for (&(log, first_page), counts) in &current.0 {
        // A page can have been written since the server's own sync.
        if saved.0.get(&(log, first_page)) != Some(counts) {
            let path = log.get_segment_path(first_page);
            match File::open(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
                result => (result.and_then(|file| file.sync_data())).with_path("fsync", path)?,
            }
        }
    }
    let write_and_sync = || {
        let mut file = File::create(PENDING_PATH)?;
        file.write_all(current.format_text().as_bytes())?;
        file.sync_all()
    };
    write_and_sync().with_path("write", PENDING_PATH)?;
    // A count that decreases after this test removes the file.
    Ok((SegmentCounts::read_current()?.find_outdated_page(&current)).is_none())
}

/// Follows the new stamps (W9), after which no start accepts an earlier copy of a log's directory.
pub fn complete_save() -> Result<()> {
    match fs::rename(PENDING_PATH, SAVED_PATH) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(()),
        result => {
            result.with_path("rename", PENDING_PATH)?;
            state_file::sync_directory(DIRECTORY)
        }
    }
}

#[cfg(test)]
mod tests {
    use pagestage_proto::PAGE_SIZE;
    use proptest::prelude::*;

    use super::*;

    const COMMITS: CountedLog = CountedLog(COMMIT_DIRECTORY);

    proptest! {
        #[test]
        fn count_is_the_number_of_transactions_with_a_status(
            statuses in prop::collection::btree_map(0..4 * PAGE_SIZE, 1..4u8, 0..64),
        ) {
            let mut page = [0; PAGE_SIZE];
            for (index, status) in &statuses {
                page[index / 4] |= status << (index % 4 * 2);
            }
            prop_assert_eq!(COMMITS.count_entries(&page), statuses.len() as u64);
        }
    }

    #[test]
    fn page_is_outdated_unless_a_truncation_can_have_removed_it() {
        let create_counts = |segments: &[(u32, u64)]| {
            let entries = segments.iter().map(|&(first_page, count)| {
                let mut counts = vec![1; SEGMENT_PAGE_COUNT];
                counts[3] = count;
                ((COMMITS, first_page), counts)
            });
            SegmentCounts(entries.collect())
        };
        let saved = create_counts(&[(0, 5), (32, 5)]);
        assert_eq!(
            SegmentCounts::parse_text(&saved.format_text()).as_ref(),
            Some(&saved)
        );
        let find_page = |segments| create_counts(segments).find_outdated_page(&saved);
        assert_eq!(find_page(&[(0, 5), (32, 6), (64, 0)]), None);
        assert_eq!(find_page(&[(32, 5)]), None);
        assert_eq!(find_page(&[(0, 6), (32, 4)]), Some((COMMITS, 35)));
        assert_eq!(find_page(&[]), Some((COMMITS, 0)));
    }
}
