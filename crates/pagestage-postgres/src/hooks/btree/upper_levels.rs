//! The leader's last step: it joins the tasks' leaves, and writes the internal pages (G9).

use super::leaves::locate_last_leaf;
use super::level::LevelWriter;
use super::order::KeyOrder;
use super::output::Output;
use super::page::{NO_BLOCK, Page};
use super::spill::{Stream, StreamReader};
use super::tuple::{Tuple, create_minus_infinity, get_first, iterate_tuples, replace_block};

/// `BTREE_NONLEAF_FILLFACTOR`.
const INTERNAL_FILL_FACTOR: usize = 70;

/// The writer of a level above the leaves.
struct ParentLevel {
    writer: LevelWriter,
    /// The high key of the last child, which is the lower bound of the next one.
    low_key: Vec<u64>,
}

impl ParentLevel {
    fn begin(&mut self, level: u32) {
        self.writer.begin(level, INTERNAL_FILL_FACTOR, NO_BLOCK);
        get_first(&[create_minus_infinity(NO_BLOCK)]).copy_to(&mut self.low_key);
    }

    fn add_child(&mut self, output: &mut Output, block: u32, high_key: Option<Tuple>) {
        self.low_key[0] = replace_block(self.low_key[0], block);
        self.writer.add_tuple(output, get_first(&self.low_key));
        if let Some(high_key) = high_key {
            high_key.copy_to(&mut self.low_key);
        }
    }
}

pub struct UpperLevels {
    order: KeyOrder,
    reader: StreamReader,
    parent: ParentLevel,
    /// The tuples of the last leaf of one task, and the first tuple of the next task.
    last_tuples: Vec<u64>,
    first_tuple: Vec<u64>,
}

impl UpperLevels {
    pub fn new(order: KeyOrder, batch_length: usize) -> Self {
        Self {
            order,
            reader: StreamReader::default(),
            parent: ParentLevel {
                writer: LevelWriter::new(batch_length),
                low_key: Vec::new(),
            },
            last_tuples: Vec::new(),
            first_tuple: Vec::new(),
        }
    }

    /// Completes the index from the stream of each task.
    pub fn write_levels(
        &mut self,
        output: &mut Output,
        task_count: usize,
        get_stream: impl Fn(usize) -> Stream,
    ) {
        // This adds the fixed blocks, if no task has needed another one.
        output.reserve_blocks(0);
        if task_count == 0 {
            return output.write_metapage(NO_BLOCK, 0);
        }
        let mut level = 0;
        let (mut previous_block, mut last_block) = (NO_BLOCK, NO_BLOCK);
        self.parent.begin(1);
        for task in 0..task_count {
            if task > 0 {
                self.write_boundary_leaf(
                    output,
                    [previous_block, last_block],
                    task,
                    get_stream(task),
                );
            }
            previous_block = self
                .read_task(output, get_stream(task))
                .unwrap_or(last_block);
            last_block = locate_last_leaf(task);
        }
        let mut last_page = Page::new(level, None, &self.last_tuples);
        loop {
            last_page.set_siblings(previous_block, NO_BLOCK);
            output.write_pages(&[last_block], std::slice::from_mut(&mut last_page));
            if previous_block == NO_BLOCK {
                return output.write_metapage(last_block, level);
            }
            self.parent.add_child(output, last_block, None);
            (level, last_block) = (level + 1, output.reserve_blocks(1));
            let tuples;
            (previous_block, tuples) = self.parent.writer.finish(output, last_block);
            last_page = Page::new(level, None, tuples);
            self.reader
                .open_stream(output.downlinks.end_stream(&mut output.files));
            self.parent.begin(level + 1);
            while let Some(high_key) = self.reader.read_tuple(&mut output.files) {
                (self.parent).add_child(output, high_key.get_address().0, Some(high_key));
            }
        }
    }

    /// Adds the written leaves of a task to their parents. Returns the last of their blocks.
    fn read_task(&mut self, output: &mut Output, stream: Stream) -> Option<u32> {
        let mut block = None;
        self.last_tuples.clear();
        self.reader.open_stream(stream);
        self.reader.read_tuple(&mut output.files);
        while let Some(tuple) = self.reader.read_tuple(&mut output.files) {
            match tuple.is_pivot() {
                true => (self.parent).add_child(
                    output,
                    *block.insert(tuple.get_address().0),
                    Some(tuple),
                ),
                false => self.last_tuples.extend_from_slice(tuple.as_words()),
            }
        }
        block
    }

    /// Writes the leaf `block`, which precedes those of `next_task`.
    fn write_boundary_leaf(
        &mut self,
        output: &mut Output,
        [previous_block, block]: [u32; 2],
        next_task: usize,
        next_stream: Stream,
    ) {
        self.reader.open_stream(next_stream);
        (self
            .reader
            .read_tuple(&mut output.files)
            .expect("a task has a tuple"))
        .copy_to(&mut self.first_tuple);
        let next_block = match self.reader.read_tuple(&mut output.files) {
            Some(high_key) if high_key.is_pivot() => high_key.get_address().0,
            _ => locate_last_leaf(next_task),
        };
        let last_left = iterate_tuples(&self.last_tuples)
            .last()
            .expect("a leaf has a tuple");
        let first_right = get_first(&self.first_tuple);
        let ordering = self.order.compare_keys(last_left, first_right);
        assert!(
            (ordering.then(last_left.get_last_address().cmp(&first_right.get_address()))).is_lt(),
            "the operator class orders the keys inconsistently (G7)"
        );
        let mut page = output.create_leaf(&self.last_tuples, last_left, first_right);
        page.set_siblings(previous_block, next_block);
        output.write_pages(&[block], std::slice::from_mut(&mut page));
        self.parent
            .add_child(output, block, Some(page.get_high_key()));
    }
}
