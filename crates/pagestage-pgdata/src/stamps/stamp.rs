//! The value of a stamp, and the decisions that depend on it (W9). Nothing here does I/O.

use std::fmt;
use std::path::PathBuf;

use crate::{Error, Result};

/// Identifies one state of a directory.
#[derive(Debug, Default, Clone, Copy, PartialEq, Eq)]
struct StampId {
    /// Random for each process that writes stamps, so two histories never share an identifier.
    writer: u64,
    sequence: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Stamp {
    id: StampId,
    /// The entry of the list when this stamp was written. A crash can leave the list in that state.
    parent: StampId,
    /// Random for each server, and the same in all its stamps. A name without it is valid too.
    pub owner: Option<u64>,
}

impl Stamp {
    /// Returns a stamp that continues no other, if `writer` is new.
    pub fn create_first(writer: u64) -> Self {
        Self {
            id: StampId {
                writer,
                sequence: 0,
            },
            parent: StampId::default(),
            owner: None,
        }
    }

    pub fn with_owner(self, owner: u64) -> Self {
        let owner = Some(owner);
        Self { owner, ..self }
    }

    /// Returns the stamp that replaces `self`, which must continue `listed`.
    pub fn create_successor(self, listed: Self, writer: u64) -> Self {
        Self {
            id: StampId {
                writer,
                sequence: self.id.sequence.max(listed.id.sequence) + 1,
            },
            parent: listed.id,
            owner: self.owner,
        }
    }

    /// Returns whether a directory with this stamp has every change that it had at `listed`.
    pub fn continues(self, listed: Self) -> bool {
        self.parent == listed.id
            || (self.id.writer == listed.id.writer && self.id.sequence >= listed.id.sequence)
    }

    /// The inverse of `to_string`.
    pub fn parse(text: &str) -> Option<Self> {
        let numbers = text.split('-').map(|field| u64::from_str_radix(field, 16));
        let numbers: Vec<_> = numbers.collect::<Result<_, _>>().ok()?;
        let (&[writer, sequence, parent_writer, parent_sequence], owners) =
            numbers.split_first_chunk()?;
        (owners.len() <= 1).then_some(Self {
            id: StampId { writer, sequence },
            parent: StampId {
                writer: parent_writer,
                sequence: parent_sequence,
            },
            owner: owners.first().copied(),
        })
    }
}

impl fmt::Display for Stamp {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { id, parent, owner } = self;
        write!(
            formatter,
            "{:x}-{:x}-{:x}-{:x}",
            id.writer, id.sequence, parent.writer, parent.sequence
        )?;
        owner.map_or(Ok(()), |owner| write!(formatter, "-{owner:x}"))
    }
}

/// The relation of a directory to the server's list of stamps.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DirectoryState {
    /// The directory is new, is being dropped, or is of a release without stamps.
    Unlisted,
    Current,
    /// It has another stamp, as on an older disk, or below the mount point of a moved directory.
    Outdated,
    /// It has no stamp, as in an empty mount point.
    Unstamped,
    /// It does not exist, or cannot be read.
    Unreachable,
}

impl DirectoryState {
    /// `found` is `None` if the directory cannot be read. Two stamps result from a copy of one
    /// state over another, whose files can be of either.
    pub fn compare_stamps(listed: &[Stamp], found: Option<&[Stamp]>) -> Self {
        match (listed, found) {
            ([], _) => Self::Unlisted,
            (_, None) => Self::Unreachable,
            (_, Some([])) => Self::Unstamped,
            (&[listed], Some([found])) if found.continues(listed) => Self::Current,
            _ => Self::Outdated,
        }
    }
}

/// Fails if a disk is missing. Otherwise returns an outdated directory, if there is one: a standby
/// must then replace its files, and any other server must not start.
///
/// A standby does not fill the directory of a missing disk, which is on another file system.
pub fn find_outdated_directory(states: &[(PathBuf, DirectoryState)]) -> Result<Option<PathBuf>> {
    let mut outdated_path = None;
    for (path, state) in states {
        match state {
            DirectoryState::Unlisted | DirectoryState::Current => {}
            DirectoryState::Outdated => outdated_path = Some(path.clone()),
            DirectoryState::Unstamped => return Err(Error::StampMissing(path.clone())),
            DirectoryState::Unreachable => return Err(Error::DirectoryMissing(path.clone())),
        }
    }
    Ok(outdated_path)
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[derive(Debug, Clone)]
    enum Step {
        /// Copies the mounted disk.
        CopyDisk,
        /// Copies the disk that has the list and the control file.
        CopyList,
        /// Restarts the server with the disk and the list at these indexes; `None` keeps the list.
        Restart(usize, Option<usize>),
        /// A checkpoint, which fails before it changes the list unless the field is true.
        Checkpoint(bool),
    }

    fn generate_step() -> impl Strategy<Value = Step> {
        prop_oneof![
            2 => Just(Step::CopyDisk),
            1 => Just(Step::CopyList),
            3 => (0..8usize, prop::option::weighted(0.2, 0..8usize))
                .prop_map(|(disk, list)| Step::Restart(disk, list)),
            4 => prop::bool::weighted(0.7).prop_map(Step::Checkpoint),
        ]
    }

    /// A stamp, with the checkpoints whose changes the disk has, or which the list requires.
    type History = (Stamp, Vec<usize>);

    proptest! {
        #[test]
        fn accepted_disk_has_every_listed_checkpoint_and_the_used_disk_is_accepted(
            steps in prop::collection::vec(generate_step(), 0..60),
        ) {
            let first: History = (Stamp::create_first(1), Vec::new());
            let (mut disks, mut lists) = (vec![first.clone()], vec![first.clone()]);
            let (mut list, mut mounted_index, mut writer) = (first, 0, 2);
            for (step_index, step) in steps.into_iter().enumerate() {
                match step {
                    Step::CopyDisk => disks.push(disks[mounted_index].clone()),
                    Step::CopyList => lists.push(list.clone()),
                    Step::Restart(disk_index, list_index) => {
                        writer += 1;
                        let disk_index = disk_index % disks.len();
                        let next_list = list_index.map_or(&list, |index| &lists[index % lists.len()]);
                        if disks[disk_index].0.continues(next_list.0) {
                            (mounted_index, list) = (disk_index, next_list.clone());
                        }
                    }
                    Step::Checkpoint(is_complete) => {
                        let disk = &mut disks[mounted_index];
                        disk.0 = disk.0.create_successor(list.0, writer);
                        disk.1.push(step_index);
                        if is_complete {
                            list = disk.clone();
                        }
                    }
                }
                prop_assert!(disks[mounted_index].0.continues(list.0));
                for (_, checkpoints) in disks.iter().filter(|disk| disk.0.continues(list.0)) {
                    prop_assert!(list.1.last().is_none_or(|last| checkpoints.contains(last)));
                }
            }
        }

        #[test]
        fn text_of_a_stamp_parses(first_writer: u64, writer: u64, owner: Option<u64>) {
            let first = Stamp::create_first(first_writer);
            let stamp = Stamp { owner, ..first.create_successor(first, writer) };
            prop_assert_eq!(Stamp::parse(&stamp.to_string()), Some(stamp));
        }

        #[test]
        fn start_needs_every_disk_and_finds_any_outdated_one(
            states in prop::collection::vec(prop::sample::select(&[
                DirectoryState::Unlisted,
                DirectoryState::Current,
                DirectoryState::Outdated,
                DirectoryState::Unstamped,
                DirectoryState::Unreachable,
            ][..]), 0..5),
        ) {
            let lacks_disk = states.contains(&DirectoryState::Unstamped)
                || states.contains(&DirectoryState::Unreachable);
            let expected = (!lacks_disk).then(|| states.contains(&DirectoryState::Outdated));
            let states = Vec::from_iter(states.into_iter().map(|state| (PathBuf::new(), state)));
            let result = find_outdated_directory(&states);
            prop_assert_eq!(result.ok().map(|path| path.is_some()), expected);
        }
    }

    #[test]
    fn directory_with_two_stamps_is_outdated() {
        let first = Stamp::create_first(1);
        let second = first.create_successor(first, 2);
        assert_eq!(
            DirectoryState::compare_stamps(&[second], Some(&[first, second])),
            DirectoryState::Outdated
        );
    }
}
