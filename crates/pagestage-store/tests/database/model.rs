//! Compares a replica with a model that keeps a full copy of the database at every LSN.

use std::collections::BTreeMap;
use std::time::Duration;

use pagestage_proto::*;
use pagestage_store::database::{Command, View};
use proptest::collection::vec;
use proptest::prelude::*;

use crate::replica::*;

const NUMBER_COUNT: u64 = 2;
const MAX_BLOCKS: usize = 6;

#[derive(Debug, Clone)]
enum Change {
    Write {
        fork: u8,
        first_block: usize,
        fills: Vec<u8>,
    },
    Extend {
        fork: u8,
        block_count: usize,
    },
    Truncate {
        fork: u8,
        block_count: usize,
    },
    Expose,
    Drop,
}

#[derive(Debug, Clone)]
enum Operation {
    Create(Visibility),
    Change(Change),
    /// Begins a build if none is open, and logs pages of it.
    Build {
        extent_lengths: Vec<usize>,
        pages: Vec<(usize, u8)>,
    },
    Commit(Visibility),
    Abort,
    Attach,
    AdvanceHorizon {
        lag: u64,
    },
    /// Aborts the open rewrite, if another is due.
    BeginRewrite,
    /// Commits the extents of the last begun rewrite that `extent_mask` selects.
    EndRewrite {
        extent_mask: u8,
    },
    RewriteAll,
    Reclaim,
    Checkpoint,
    PowerLoss,
    Snapshot,
}

fn generate_operation() -> impl Strategy<Value = Operation> {
    let (fork, block, fill) = (
        prop_oneof![4 => Just(0u8), 1 => Just(1)],
        0..MAX_BLOCKS,
        0..20u8,
    );
    let visibility = prop_oneof![2 => Just(Visibility::Public), 1 => Just(Visibility::Provisional)];
    let change = prop_oneof![
        10 => (fork.clone(), block.clone(), vec(fill.clone(), 1..4))
            .prop_map(|(fork, first_block, fills)| Change::Write { fork, first_block, fills }),
        3 => (fork.clone(), block.clone()).prop_map(|(fork, block_count)| Change::Extend { fork, block_count }),
        5 => (fork, block.clone()).prop_map(|(fork, block_count)| Change::Truncate { fork, block_count }),
        3 => Just(Change::Expose),
        1 => Just(Change::Drop),
    ];
    prop_oneof![
        3 => visibility.clone().prop_map(Operation::Create),
        30 => change.prop_map(Operation::Change),
        6 => (vec(1..4usize, 0..3), vec((block, fill), 0..5))
            .prop_map(|(extent_lengths, pages)| Operation::Build { extent_lengths, pages }),
        4 => visibility.prop_map(Operation::Commit),
        1 => prop_oneof![Just(Operation::Abort), Just(Operation::Attach)],
        6 => (0..6u64).prop_map(|lag| Operation::AdvanceHorizon { lag }),
        3 => Just(Operation::BeginRewrite),
        3 => prop_oneof![Just(u8::MAX), any::<u8>()].prop_map(|extent_mask| Operation::EndRewrite { extent_mask }),
        3 => Just(Operation::RewriteAll),
        4 => Just(Operation::Reclaim),
        3 => prop_oneof![Just(Operation::Checkpoint), Just(Operation::PowerLoss), Just(Operation::Snapshot)],
    ]
}

/// Truncations of one fork between rewrites, which [`generate_operation`] rarely combines.
fn generate_truncation_operation() -> impl Strategy<Value = Operation> {
    let (fork, block) = (0, 0..MAX_BLOCKS);
    let change = prop_oneof![
        (block.clone(), vec(1..20u8, 2..5)).prop_map(move |(first_block, fills)| Change::Write {
            fork,
            first_block,
            fills
        }),
        Just(Change::Extend {
            fork,
            block_count: MAX_BLOCKS
        }),
        block.prop_map(move |block_count| Change::Truncate { fork, block_count }),
    ];
    prop_oneof![
        8 => change.prop_map(Operation::Change),
        4 => Just(Operation::AdvanceHorizon { lag: 0 }),
        1 => Just(Operation::BeginRewrite),
        1 => Just(Operation::EndRewrite { extent_mask: u8::MAX }),
        2 => Just(Operation::Reclaim),
    ]
}

#[derive(Debug, Clone, PartialEq)]
struct ModelRelation {
    id: RelationId,
    visibility: Visibility,
    created_lsn: Lsn,
    is_built: bool,
    forks: [Option<Vec<u8>>; FORK_COUNT],
}

struct ModelBuild {
    id: RelationId,
    extent_fills: Vec<u8>,
    fills: Vec<u8>,
}

type Catalog = BTreeMap<u64, ModelRelation>;

struct Model {
    replica: Replica,
    catalog: Catalog,
    /// The catalog at each LSN.
    history: Vec<Catalog>,
    builds: BTreeMap<u64, ModelBuild>,
    horizon_lsn: Lsn,
    end_command: Option<Command>,
}

impl Model {
    fn get_next_lsn(&self) -> Lsn {
        Lsn(self.history.len() as u64)
    }

    /// Appends the record whose effect `catalog` already has.
    fn append_record(&mut self, record: Record) {
        self.replica.append_records([record]);
        self.history.push(self.catalog.clone());
    }

    fn run_operation(mut self, number: u64, operation: Operation) -> Self {
        match operation {
            Operation::Create(visibility) if !self.catalog.contains_key(&number) => {
                let relation = self.replica.allocate_relation(number);
                self.insert_relation(relation, visibility, None);
                self.append_record(Record::CreateRelation {
                    relation,
                    visibility,
                });
            }
            Operation::Change(change) => self.change_relation(number, change),
            Operation::Build {
                extent_lengths,
                pages,
            } => self.write_build(number, &extent_lengths, &pages),
            Operation::Commit(visibility) if let Some(build) = self.builds.remove(&number) => {
                let record = Record::CommitBuild {
                    relation: build.id,
                    fork_sizes: [Some(build.fills.len() as u32), None, None, None],
                    digest: compute_digest(0, &build.fills),
                    replaces: self
                        .catalog
                        .get(&number)
                        .map(|replaced| replaced.id.generation),
                    visibility,
                };
                self.insert_relation(build.id, visibility, Some(build.fills));
                self.append_record(record);
            }
            Operation::Abort if let Some(build) = self.builds.remove(&number) => {
                self.append_record(Record::AbortBuild {
                    relation: build.id,
                    reason: AbortReason::Requested,
                });
            }
            Operation::Create(_) | Operation::Commit(_) | Operation::Abort => {}
            Operation::Attach => {
                self.replica.attach_writer();
                self.builds.clear();
            }
            Operation::AdvanceHorizon { lag } => {
                let lsn = Lsn(self.get_next_lsn().0.saturating_sub(1 + lag));
                self.replica.advance_horizon(lsn);
                self.horizon_lsn = self.horizon_lsn.max(lsn);
            }
            Operation::BeginRewrite => {
                self.end_command = self.replica.begin_rewrite().or(self.end_command);
            }
            Operation::EndRewrite { extent_mask } => self.end_rewrite(extent_mask),
            Operation::RewriteAll => {
                self.replica.rewrite_cold_pages();
                self.check_every_lsn();
            }
            Operation::Reclaim => {
                self.replica.reclaim_extents();
                self.replica.database.reclaim_space().unwrap();
                self.check_every_lsn();
            }
            Operation::Checkpoint => assert_eq!(
                self.replica.database.checkpoint().unwrap(),
                self.replica.log.len() as u64
            ),
            Operation::PowerLoss => self.replica = self.replica.restart_after_power_loss(),
            Operation::Snapshot => self.replica = self.replica.copy_by_snapshot(),
        }
        self
    }

    /// The command stays, so that a later operation delivers a duplicate.
    fn end_rewrite(&mut self, extent_mask: u8) {
        let Some(mut command) = self.end_command.clone() else {
            return;
        };
        let Command::EndRewrite { build, extents, .. } = &mut command else {
            unreachable!("{command:?} is not an end command");
        };
        extents.retain(|extent| extent_mask >> (extent.id.sequence % 8) & 1 == 1);
        let is_open = self.replica.database.get_open_rewrite() == Some(*build);
        assert_eq!(self.replica.apply_command(command).is_ok(), is_open);
        self.replica.reclaim_extents();
        self.check_every_lsn();
    }

    fn insert_relation(
        &mut self,
        id: RelationId,
        visibility: Visibility,
        built_fills: Option<Vec<u8>>,
    ) {
        let (created_lsn, is_built) = (self.get_next_lsn(), built_fills.is_some());
        let forks = [Some(built_fills.unwrap_or_default()), None, None, None];
        self.catalog.insert(
            id.number.0,
            ModelRelation {
                id,
                visibility,
                created_lsn,
                is_built,
                forks,
            },
        );
    }

    fn change_relation(&mut self, number: u64, change: Change) {
        let lsn = self.get_next_lsn();
        let Some(expected) = self.catalog.get_mut(&number) else {
            return;
        };
        let relation = expected.id;
        let record = match change {
            Change::Write {
                fork,
                first_block,
                fills,
            } => {
                let blocks = expected.forks[usize::from(fork)].get_or_insert_default();
                blocks.resize(blocks.len().max(first_block + fills.len()), 0);
                blocks[first_block..][..fills.len()].copy_from_slice(&fills);
                let create_image = |fill: u8| match fill % 2 {
                    0 => make_image(fill),
                    _ => compress_image(make_image(fill)),
                };
                let images = fills.into_iter().map(create_image).collect();
                Record::WritePages {
                    relation,
                    fork: Fork(fork),
                    first_block: BlockNumber(first_block as u32),
                    images,
                }
            }
            Change::Extend { fork, block_count } => {
                let blocks = expected.forks[usize::from(fork)].get_or_insert_default();
                blocks.resize(blocks.len().max(block_count), 0);
                Record::ExtendFork {
                    relation,
                    fork: Fork(fork),
                    block_count: block_count as u32,
                }
            }
            Change::Truncate { fork, block_count } => {
                if let Some(blocks) = &mut expected.forks[usize::from(fork)] {
                    blocks.truncate(block_count);
                }
                Record::TruncateFork {
                    relation,
                    fork: Fork(fork),
                    block_count: block_count as u32,
                }
            }
            Change::Expose => {
                if expected.visibility == Visibility::Provisional {
                    (expected.visibility, expected.created_lsn) = (Visibility::Public, lsn);
                }
                Record::ExposeRelation { relation }
            }
            Change::Drop => {
                self.catalog.remove(&number);
                self.append_record(Record::DropRelation { relation });
                // An eviction that raced with the drop.
                make_write(relation, 0, &[99])
            }
        };
        self.append_record(record);
    }

    fn write_build(&mut self, number: u64, extent_lengths: &[usize], pages: &[(usize, u8)]) {
        let mut build = self.builds.remove(&number).unwrap_or_else(|| {
            let id = self.replica.allocate_relation(number);
            self.append_record(Record::BeginBuild { relation: id });
            let fills: Vec<u8> = extent_lengths
                .iter()
                .zip(100..)
                .flat_map(|(length, fill)| vec![fill; *length])
                .collect();
            if !fills.is_empty() {
                self.replica
                    .prepare_build(id, make_manifest(id, &fills))
                    .unwrap();
            }
            ModelBuild {
                id,
                extent_fills: fills.clone(),
                fills,
            }
        });
        for &(block, fill) in pages {
            let block = block.min(build.fills.len());
            build.fills.resize(build.fills.len().max(block + 1), 0);
            build.fills[block] = fill;
            self.append_record(make_build_page(
                build.id,
                block as u32,
                fill,
                build.extent_fills.get(block).copied(),
            ));
        }
        self.builds.insert(number, build);
    }

    /// Applies the listed changes to the catalog at the horizon, and compares it at each LSN (R15).
    fn check_changes(&self) {
        let last_lsn = Lsn(self.get_next_lsn().0 - 1);
        let open_view = |lsn| {
            let at = ReadPoint::ProvisionalAt(lsn);
            self.replica.database.get_view(at, Duration::ZERO).unwrap()
        };
        let view = open_view(last_lsn);
        let (mut changes, cursor) = view.list_changes(self.horizon_lsn, None).unwrap();
        assert_eq!(cursor, None);
        changes.sort();
        let mut changes = changes.into_iter().peekable();
        let index_by_id = |catalog: &Catalog| {
            BTreeMap::from_iter(
                catalog
                    .values()
                    .map(|relation| (relation.id, (relation.visibility, relation.forks.clone()))),
            )
        };
        let mut relations = index_by_id(&self.history[self.horizon_lsn.0 as usize]);
        for lsn in (self.horizon_lsn.0 + 1..=last_lsn.0).map(Lsn) {
            while let Some(change) = changes.next_if(|change| change.lsn == lsn) {
                let relation = change.relation;
                if let ChangeKind::Create {
                    visibility,
                    fork_sizes,
                } = change.kind
                {
                    let at = ReadPoint::ProvisionalAt(lsn);
                    let forks = Fork::ALL.map(|fork| {
                        let blocks = 0..fork_sizes[usize::from(fork.0)]?;
                        Some(self.replica.read_fork(at, relation, fork, blocks).unwrap())
                    });
                    relations.insert(relation, (visibility, forks));
                }
                let (visibility, forks) = relations.get_mut(&relation).unwrap();
                match change.kind {
                    ChangeKind::Create { .. } => {}
                    ChangeKind::Resize { fork, block_count } => forks[usize::from(fork.0)]
                        .get_or_insert_default()
                        .resize(block_count as usize, 0),
                    ChangeKind::Write { fork, block } => {
                        let page = WrittenPage {
                            relation,
                            fork,
                            block,
                            lsn,
                        };
                        forks[usize::from(fork.0)].as_mut().unwrap()[block.0 as usize] =
                            match &view.read_written_pages(&[page]).unwrap()[..] {
                                [PageRun::Image(image)] => image.decompress().unwrap().data[0],
                                [PageRun::Zero] => 0,
                                runs => panic!("{runs:?} is not one page"),
                            };
                    }
                    ChangeKind::Expose => *visibility = Visibility::Public,
                    ChangeKind::Drop => drop(relations.remove(&relation)),
                }
            }
            assert_eq!(
                relations,
                index_by_id(&self.history[lsn.0 as usize]),
                "LSN {lsn}"
            );
        }
        assert_eq!(changes.next(), None);
        if let Some(reclaimed_lsn) = self.horizon_lsn.0.checked_sub(1) {
            let result = view.list_changes(Lsn(reclaimed_lsn), None);
            assert!(matches!(result, Err(StoreError::HistoryReclaimed { .. })));
        }
        for lsn in [self.horizon_lsn, last_lsn] {
            self.check_last_changes(&open_view(lsn));
        }
    }

    /// Checks that each block has had its contents since the reported LSN, whenever it has existed.
    fn check_last_changes(&self, view: &View<'_>) {
        let history = &self.history[..=view.get_lsn().0 as usize];
        for (number, relation) in &history[history.len() - 1] {
            for (block, fill) in relation.forks[0].iter().flatten().enumerate() {
                let range = PageRange {
                    database: DATABASE,
                    relation: relation.id,
                    fork: Fork::MAIN,
                    first_block: BlockNumber(block as u32),
                    block_count: 1,
                };
                let [lsn] = view.list_last_changes(&range).unwrap()[..] else {
                    panic!("one block has one LSN");
                };
                let earlier = history[lsn.0 as usize..]
                    .iter()
                    .filter_map(|catalog| catalog.get(number));
                for earlier in earlier.filter(|earlier| earlier.id == relation.id) {
                    let earlier_fill = earlier.forks[0].as_ref().unwrap().get(block);
                    assert_eq!(
                        earlier_fill.unwrap_or(&0),
                        fill,
                        "block {block} since LSN {lsn}"
                    );
                }
            }
        }
    }

    fn check_every_lsn(&self) {
        self.check_changes();
        for number in 0..NUMBER_COUNT {
            let at = ReadPoint::Writer {
                epoch: self.replica.epoch,
                min_lsn: Lsn(0),
            };
            self.check_relation(at, number, self.catalog.get(&number))
                .unwrap();
            for (lsn, catalog) in (0..).map(Lsn).zip(&self.history) {
                let at = ReadPoint::ProvisionalAt(lsn);
                if let Some(expected) = catalog.get(&number)
                    && let Err(error) = self.check_pages(at, expected)
                {
                    assert!(
                        matches!(error, StoreError::HistoryReclaimed { .. })
                            && lsn < self.horizon_lsn
                    );
                }
                let expected = catalog
                    .get(&number)
                    .filter(|relation| relation.visibility == Visibility::Public);
                let is_live_commit =
                    (self.catalog.get(&number).zip(expected)).is_some_and(|(live, expected)| {
                        live.id == expected.id && live.is_built && live.created_lsn == lsn
                    });
                if let Err(error) = self.check_relation(ReadPoint::At(lsn), number, expected) {
                    assert_eq!(
                        error,
                        StoreError::HistoryReclaimed {
                            lsn,
                            horizon_lsn: self.horizon_lsn
                        }
                    );
                    assert!(
                        lsn < self.horizon_lsn && !is_live_commit,
                        "LSN {lsn} must be readable"
                    );
                }
            }
        }
    }

    fn check_pages(&self, at: ReadPoint, expected: &ModelRelation) -> Result<(), StoreError> {
        for fork in Fork::ALL {
            if let Some(fills) = &expected.forks[usize::from(fork.0)] {
                let blocks = 0..fills.len() as u32;
                assert_eq!(
                    &self.replica.read_fork(at, expected.id, fork, blocks)?,
                    fills,
                    "{at:?}"
                );
            }
        }
        Ok(())
    }

    fn check_relation(
        &self,
        at: ReadPoint,
        number: u64,
        expected: Option<&ModelRelation>,
    ) -> Result<(), StoreError> {
        expected.map_or(Ok(()), |expected| self.check_pages(at, expected))?;
        let expected_info = expected.map(|relation| RelationInfo {
            relation: relation.id,
            fork_sizes: relation
                .forks
                .each_ref()
                .map(|fills| fills.as_ref().map(|fills| fills.len() as u32)),
            visibility: relation.visibility,
            created_lsn: relation.created_lsn,
        });
        let view = self.replica.database.get_view(at, Duration::ZERO)?;
        assert_eq!(
            view.lookup_relation(RelationNumber(number))?,
            expected_info,
            "{at:?}"
        );
        if view.get_lsn() >= self.horizon_lsn {
            let (relations, _) = view.list_relations(None)?;
            assert_eq!(
                relations
                    .into_iter()
                    .find(|info| info.relation.number.0 == number),
                expected_info
            );
        }
        Ok(())
    }
}

fn check_operations(operations: impl IntoIterator<Item = (u64, Operation)>) {
    let model = Model {
        replica: Replica::new(),
        catalog: Catalog::new(),
        history: vec![Catalog::new()],
        builds: BTreeMap::new(),
        horizon_lsn: Lsn(0),
        end_command: None,
    };
    let run_operation = |model: Model, (number, operation)| model.run_operation(number, operation);
    (operations.into_iter().fold(model, run_operation)).check_every_lsn();
}

proptest! {
    #![proptest_config(ProptestConfig { failure_persistence: None, ..ProptestConfig::default() })]

    #[test]
    fn every_read_matches_the_model_or_reports_reclaimed_history(
        operations in vec((0..NUMBER_COUNT, generate_operation()), 1..150),
    ) {
        check_operations(operations);
    }

    #[test]
    fn truncations_mask_the_extents_of_earlier_rewrites(
        operations in vec(generate_truncation_operation(), 40..80),
    ) {
        let operations = [Operation::Create(Visibility::Public)].into_iter().chain(operations);
        check_operations(operations.map(|operation| (0, operation)));
    }
}
