//! Composes one file of a relation from the previous base copy and from the disk (W10).

use std::io::{self, Read};

use pagestage_proto::{PAGE_SIZE, Page};

use super::changes::{BlockSource, ChecksumFunction, Defect, FileChanges};
use super::files::Segment;

/// Reads the blocks of a segment in the new copy, and collects the defects of those from the disk.
pub struct SegmentReader<'a, P, F> {
    changes: &'a FileChanges,
    compute_checksum: Option<ChecksumFunction>,
    segment: Segment,
    /// The segment in the previous copy, and its length in blocks.
    previous: Option<(P, u32)>,
    /// Reads the block at an index of the file, and returns false beyond its end.
    read_block: F,
    next_index: u32,
    /// By block number in the relation.
    pub defects: Vec<(u32, Defect)>,
    /// The last block that comes from the previous copy, and is not zeros.
    pub last_kept_block: Option<u32>,
}

impl<'a, P: Read, F: FnMut(u32, &mut Page) -> io::Result<bool>> SegmentReader<'a, P, F> {
    pub fn new(
        changes: &'a FileChanges,
        compute_checksum: Option<ChecksumFunction>,
        segment: Segment,
        previous: Option<(P, u32)>,
        read_block: F,
    ) -> Self {
        Self {
            changes,
            compute_checksum,
            segment,
            previous,
            read_block,
            next_index: 0,
            defects: Vec::new(),
            last_kept_block: None,
        }
    }

    fn read_page(&mut self, page: &mut Page) -> io::Result<()> {
        let (index, block) = (self.next_index, self.segment.first_block + self.next_index);
        self.next_index += 1;
        let previous = (self.previous.as_mut()).filter(|(_, block_count)| index < *block_count);
        let source =
            (self.changes).get_block_source(self.segment.relation, block, previous.is_some());
        if let Some((input, _)) = previous {
            input.read_exact(page)?;
        }
        if source == BlockSource::PreviousCopy {
            if *page != [0; PAGE_SIZE] {
                self.last_kept_block = Some(block);
            }
            return Ok(());
        }
        let mut read_and_verify = || {
            let exists = (self.read_block)(index, page)?;
            if !exists {
                page.fill(0);
            }
            io::Result::Ok(source.find_defect(exists.then_some(page), block, self.compute_checksum))
        };
        // The first read can overlap a write, which has no record in an index build.
        if read_and_verify()?.is_some()
            && let Some(defect) = read_and_verify()?
        {
            self.defects.push((block, defect));
        }
        Ok(())
    }
}

/// Needs buffers of at least one page, and has no end.
impl<P: Read, F: FnMut(u32, &mut Page) -> io::Result<bool>> Read for SegmentReader<'_, P, F> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let pages = buffer.as_chunks_mut().0;
        pages.iter_mut().try_for_each(|page| self.read_page(page))?;
        Ok(pages.len() * PAGE_SIZE)
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::super::files::{Relation, SEGMENT_BLOCK_COUNT};
    use super::super::record::FileChange;
    use super::*;

    const RELATION: Relation = Relation {
        tablespace: 1663,
        database: 5,
        number: 20000,
    };
    const XID: u32 = 700;
    const SEGMENT_COUNT: u32 = 4;

    #[derive(Debug, Clone, Copy)]
    enum Operation {
        /// Writes an existing block, or the next one.
        Write(u32),
        Truncate(u32),
        /// Drops the relation, and reuses its number.
        Recreate,
    }

    #[derive(Debug, Clone, Copy)]
    enum Damage {
        DeleteSegment(u32),
        ShortenSegment(u32, usize),
        CorruptBlock(usize),
        ZeroBlock(usize),
        /// Replaces the files by those after this many operations.
        RollBack(usize),
    }

    fn compute_checksum(page: &Page, block: u32) -> u16 {
        (crc32c::crc32c(&page[10..]) ^ crc32c::crc32c(&page[..8]) ^ block) as u16
    }

    fn create_page(lsn: u32, block: u32) -> Page {
        let mut page = [lsn as u8; PAGE_SIZE];
        page[..8].copy_from_slice(&[0u32.to_ne_bytes(), lsn.to_ne_bytes()].concat());
        let checksum = compute_checksum(&page, block);
        page[8..10].copy_from_slice(&checksum.to_ne_bytes());
        page
    }

    /// Applies `operation` to `pages` as the record at `position`.
    fn run_operation(
        operation: Operation,
        position: u32,
        pages: &mut Vec<Page>,
        changes: &mut FileChanges,
    ) {
        match operation {
            Operation::Write(block) => {
                let block = block.min(pages.len() as u32);
                pages.resize(pages.len().max(block as usize + 1), [0; PAGE_SIZE]);
                pages[block as usize] = create_page(position + 1, block);
                changes.apply_change(FileChange::WriteBlock {
                    relation: RELATION,
                    block,
                    xid: XID,
                    lsn_bound: position.into(),
                    replaces_page: true,
                });
                changes.apply_change(FileChange::CommitTransaction(XID));
            }
            Operation::Truncate(block_count) => {
                pages.truncate(block_count as usize);
                changes.apply_change(FileChange::TruncateRelation {
                    relation: RELATION,
                    block_count: pages.len() as u32,
                    position: position.into(),
                });
            }
            Operation::Recreate => {
                pages.clear();
                changes.apply_change(FileChange::DropRelation {
                    relation: RELATION,
                    position: position.into(),
                });
                changes.apply_change(FileChange::CreateRelation(RELATION));
            }
        }
    }

    type Files = Vec<Option<Vec<Page>>>;

    fn split_segments(pages: &[Page]) -> Files {
        let mut files = Files::from_iter(
            pages
                .chunks(SEGMENT_BLOCK_COUNT as usize)
                .map(|pages| Some(pages.to_vec())),
        );
        files.resize(SEGMENT_COUNT as usize, None);
        files[0].get_or_insert_default();
        files
    }

    /// Returns the pages of the new copy, and the blocks that are defective or in no copied file.
    fn renew_copy(changes: &FileChanges, previous: &Files, files: &Files) -> (Vec<Page>, Vec<u32>) {
        let (mut pages, mut defective_blocks, mut segments) = (Vec::new(), Vec::new(), Vec::new());
        for (index, (previous, file)) in (0..).zip(previous.iter().zip(files)) {
            let segment = Segment::find_for_block(RELATION, index * SEGMENT_BLOCK_COUNT);
            let [previous_count, file_count] =
                [previous, file].map(|pages| pages.as_ref().map(|pages| pages.len() as u32));
            let Some(block_count) =
                changes.count_segment_blocks(segment, previous_count, file_count)
            else {
                continue;
            };
            let read_block = |index: u32, output: &mut Page| {
                let page = file.as_ref().and_then(|pages| pages.get(index as usize));
                Ok(page.map(|page| *output = *page).is_some())
            };
            let previous =
                (previous.as_ref().map(|pages| pages.as_flattened())).zip(previous_count);
            let mut reader = SegmentReader::new(
                changes,
                Some(compute_checksum),
                segment,
                previous,
                read_block,
            );
            let mut output = vec![[0; PAGE_SIZE]; block_count as usize];
            reader.read_exact(output.as_flattened_mut()).unwrap();
            pages.extend(output);
            defective_blocks.extend(reader.defects.iter().map(|(block, _)| block));
            segments.push(segment);
        }
        let omitted_blocks = (changes.iterate_required_blocks()).filter(|&(relation, block)| {
            !segments.contains(&Segment::find_for_block(relation, block))
        });
        defective_blocks.extend(omitted_blocks.map(|(_, block)| block));
        (pages, defective_blocks)
    }

    fn generate_operations() -> impl Strategy<Value = Vec<Operation>> {
        let block_count = SEGMENT_COUNT * SEGMENT_BLOCK_COUNT;
        let operation = prop_oneof![
            20 => (0..block_count).prop_map(Operation::Write),
            2 => (0..block_count).prop_map(Operation::Truncate),
            1 => Just(Operation::Recreate),
        ];
        prop::collection::vec(operation, 0..20)
    }

    fn generate_damage() -> impl Strategy<Value = Damage> {
        prop_oneof![
            (0..SEGMENT_COUNT).prop_map(Damage::DeleteSegment),
            (0..SEGMENT_COUNT, 0..4usize)
                .prop_map(|(index, count)| Damage::ShortenSegment(index, count)),
            (0..16usize).prop_map(Damage::CorruptBlock),
            (0..16usize).prop_map(Damage::ZeroBlock),
            (0..20usize).prop_map(Damage::RollBack),
        ]
    }

    /// Returns the states of the relation from the previous copy on, and the changes since that copy.
    fn run_history(
        earlier: &[Operation],
        operations: &[Operation],
    ) -> (Vec<Vec<Page>>, FileChanges) {
        let (mut pages, mut changes) = (Vec::new(), FileChanges::new(0));
        for (position, &operation) in (10..).step_by(2).zip(earlier) {
            run_operation(operation, position, &mut pages, &mut FileChanges::new(0));
        }
        let mut states = vec![pages.clone()];
        for (position, &operation) in (100..).step_by(2).zip(operations) {
            run_operation(operation, position, &mut pages, &mut changes);
            states.push(pages.clone());
        }
        (states, changes)
    }

    #[test]
    fn file_from_before_a_truncation_or_drop_is_refused() {
        for removal in [Operation::Truncate(0), Operation::Recreate] {
            let (states, changes) = run_history(&[Operation::Write(0)], &[removal]);
            let files = split_segments(&states[0]);
            assert_eq!(renew_copy(&changes, &files, &files).1, [0], "{removal:?}");
        }
    }

    #[test]
    fn page_without_a_wal_lsn_is_accepted_after_a_truncation() {
        let (states, changes) = run_history(&[Operation::Write(0)], &[Operation::Truncate(0)]);
        let pages = [[0; PAGE_SIZE], create_page(1, 1)];
        let result = renew_copy(
            &changes,
            &split_segments(&states[0]),
            &split_segments(&pages),
        );
        assert!(result == (pages.to_vec(), Vec::new()));
    }

    proptest! {
        #[test]
        fn copy_of_damaged_files_has_every_block_or_is_refused(
            earlier in generate_operations(),
            operations in generate_operations(),
            damage in generate_damage(),
        ) {
            let (states, changes) = run_history(&earlier, &operations);
            let expected = &states[operations.len()];
            let mut pages = expected.clone();
            match damage {
                Damage::CorruptBlock(block) if block < pages.len() => pages[block][4096] ^= 1,
                Damage::ZeroBlock(block) if block < pages.len() => pages[block].fill(0),
                Damage::RollBack(count) => pages = states[count.min(operations.len())].clone(),
                _ => {}
            }
            let mut files = split_segments(&pages);
            match damage {
                Damage::DeleteSegment(index) => files[index as usize] = None,
                Damage::ShortenSegment(index, count) => {
                    files[index as usize].iter_mut().for_each(|pages| pages.truncate(count))
                }
                _ => {}
            }
            let (copy, defective_blocks) = renew_copy(&changes, &split_segments(&states[0]), &files);
            prop_assert!(!defective_blocks.is_empty() || copy == *expected);
        }

        #[test]
        fn copy_of_intact_files_is_accepted_although_they_change_meanwhile(
            earlier in generate_operations(),
            operations in generate_operations(),
            later in generate_operations(),
        ) {
            let (states, changes) = run_history(&earlier, &operations);
            let expected = &states[operations.len()];
            let (mut pages, mut later_changes) = (expected.clone(), FileChanges::new(0));
            for (position, &operation) in (200..).step_by(2).zip(&later) {
                run_operation(operation, position, &mut pages, &mut later_changes);
            }
            let (copy, defective_blocks) =
                renew_copy(&changes, &split_segments(&states[0]), &split_segments(&pages));
            for block in defective_blocks {
                prop_assert!(later_changes.replaces_block(RELATION, block));
            }
            for (block, page) in (0..).zip(expected) {
                prop_assert!(
                    later_changes.replaces_block(RELATION, block)
                        || copy.get(block as usize) == Some(page)
                );
            }
        }
    }
}
