//! Decides which of a holder's builds need a query in the next round (R18). It performs no I/O.
//!
//! A build is settled when its local copies match its manifest, and all replicas that answered,
//! which are a majority, agree on it. It is pending again after any local append, and after any change
//! in those replicas' digests for its bucket, in their histories, or in the set of replicas that answer.
//! Each round compares whole digests, so no notification exists that could be lost.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use pagestage_proto::bulk::{BUILD_BUCKET_COUNT, Disposition, DispositionQuery, DispositionReport};
use pagestage_proto::{DatabaseId, Generation, HistoryId, StoreNodeId};

use super::catalog::get_bucket;

/// What one replica says about a build.
pub(super) type Answer = (HistoryId, Disposition);

/// What the replicas have answered for one pending build.
pub(super) struct Outcome {
    pub generation: Generation,
    /// The newest answer in the history of a majority.
    pub answer: Option<Answer>,
    is_unanimous: bool,
}

/// The local builds of one database.
#[derive(Default)]
pub(super) struct PendingBuilds {
    /// The answer that the build's local copies are known to match.
    reconciled_answers: HashMap<Generation, Option<Answer>>,
    pending: BTreeSet<Generation>,
    /// Those of the last round, without their dispositions.
    reports: BTreeMap<StoreNodeId, DispositionReport>,
}

/// Returns the newest of `answers` in the history of a majority of `replica_count` replicas.
fn select_answer(answers: &[Answer], replica_count: usize) -> Option<Answer> {
    let has_majority = |(history, _): &Answer| {
        2 * answers.iter().filter(|(other, _)| other == history).count() > replica_count
    };
    answers.iter().copied().filter(has_majority).max()
}

impl PendingBuilds {
    /// Records that the build is new, or that its local copies must be compared with its manifest again.
    pub fn invalidate_build(&mut self, generation: Generation) {
        self.reconciled_answers.insert(generation, None);
        self.pending.insert(generation);
    }

    pub fn remove_build(&mut self, generation: Generation) {
        self.reconciled_answers.remove(&generation);
        self.pending.remove(&generation);
    }

    pub fn is_empty(&self) -> bool {
        self.reconciled_answers.is_empty()
    }

    pub fn count_pending_builds(&self) -> usize {
        self.pending.len()
    }

    pub fn build_query(&self, database: DatabaseId, replica: StoreNodeId) -> DispositionQuery {
        DispositionQuery {
            database,
            known_digest: self.reports.get(&replica).map(|report| report.digest),
            generations: self.pending.iter().copied().collect(),
        }
    }

    /// Takes the answers to [`Self::build_query`], and returns the outcome of each build in those queries.
    pub fn record_reports(
        &mut self,
        mut reports: BTreeMap<StoreNodeId, DispositionReport>,
        replica_count: usize,
    ) -> Vec<Outcome> {
        reports.retain(|_, report| report.dispositions.len() == self.pending.len());
        let build_outcome = |(index, generation): (usize, &Generation)| {
            let answers = Vec::from_iter(
                reports
                    .values()
                    .map(|report| (report.history, report.dispositions[index])),
            );
            Outcome {
                generation: *generation,
                answer: select_answer(&answers, replica_count),
                is_unanimous: answers.iter().all(|answer| *answer == answers[0]),
            }
        };
        let outcomes = self.pending.iter().enumerate().map(build_outcome).collect();

        let mut is_bucket_changed = [!self.reports.keys().eq(reports.keys()); BUILD_BUCKET_COUNT];
        for (replica, report) in &mut reports {
            report.dispositions = Vec::new();
            let Some(previous) = self.reports.get(replica) else {
                continue;
            };
            if report.digest == previous.digest {
                report.bucket_digests.clone_from(&previous.bucket_digests);
            }
            for (bucket, is_changed) in is_bucket_changed.iter_mut().enumerate() {
                *is_changed |= report.history != previous.history
                    || report.bucket_digests.get(bucket) != previous.bucket_digests.get(bucket);
            }
        }
        self.reports = reports;
        if is_bucket_changed.contains(&true) {
            let generations = self.reconciled_answers.keys();
            (self.pending).extend(
                generations.filter(|generation| is_bucket_changed[get_bucket(**generation)]),
            );
        }
        outcomes
    }

    /// Returns whether the local copies are known to match the answer in `outcome`.
    pub fn is_reconciled(&self, outcome: &Outcome) -> bool {
        outcome.answer.is_some()
            && self.reconciled_answers.get(&outcome.generation) == Some(&outcome.answer)
    }

    /// Records that the build has no local copy outside a manifest of `extent_count` extents.
    pub fn record_reconciliation(
        &mut self,
        generation: Generation,
        history: HistoryId,
        extent_count: usize,
    ) {
        let extent_count = Reverse(extent_count);
        (self.reconciled_answers).insert(
            generation,
            Some((history, Disposition::Committed { extent_count })),
        );
    }

    /// Ends the queries for the build, if `outcome` allows it.
    pub fn try_settle_build(&mut self, outcome: &Outcome) {
        if outcome.is_unanimous && self.is_reconciled(outcome) {
            self.pending.remove(&outcome.generation);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use pagestage_proto::{
        BlockNumber, BuildId, Digest, ExtentDescriptor, ExtentId, Fork, Manifest,
    };
    use proptest::prelude::*;

    use super::super::catalog::BuildCatalog;
    use super::*;
    use crate::database::BuildExtents;

    /// Two of them share a bucket.
    const GENERATIONS: [Generation; 3] = [Generation(1), Generation(2), Generation(257)];

    /// A build is undecided at stage 0, has 2 and 1 extents at stages 1 and 2, and is then reclaimable.
    type Stages = [usize; 3];

    fn build_id(generation: Generation) -> BuildId {
        BuildId {
            database: DatabaseId(0),
            generation,
        }
    }

    fn get_extents(stages: Stages, generation: Generation) -> BuildExtents {
        let extent = ExtentDescriptor {
            id: ExtentId {
                build: build_id(generation),
                sequence: 0,
            },
            fork: Fork::MAIN,
            first_block: BlockNumber(0),
            block_count: 1,
            digest: Digest(0),
            stored_bytes: 4096,
            holders: Vec::new(),
        };
        match stages[GENERATIONS.binary_search(&generation).unwrap()] {
            0 => BuildExtents::Undecided,
            stage @ 1..=2 => BuildExtents::Retained(Arc::new(Manifest {
                extents: vec![extent; 3 - stage],
                ..Manifest::default()
            })),
            _ => BuildExtents::Reclaimable,
        }
    }

    #[derive(Default)]
    struct Model {
        log: Vec<Stages>,
        /// For each replica, the log indexes of its catalog and of its state.
        indexes: [(usize, usize); 3],
        builds: PendingBuilds,
        /// The holder's copies of each build.
        copy_counts: BTreeMap<Generation, usize>,
    }

    impl Model {
        fn run_round(&mut self, answering_mask: usize) {
            let mut reports = BTreeMap::new();
            for replica in (0..3).filter(|replica| answering_mask >> replica & 1 == 1) {
                let (node, (catalog_index, index)) =
                    (StoreNodeId(replica as u32), self.indexes[replica]);
                let builds = GENERATIONS.into_iter().filter_map(|generation| {
                    match get_extents(self.log[catalog_index], generation) {
                        BuildExtents::Retained(manifest) => Some((build_id(generation), manifest)),
                        _ => None,
                    }
                });
                let query = self.builds.build_query(DatabaseId(0), node);
                let get_current = |generation| Some(get_extents(self.log[index], generation));
                let report = BuildCatalog::new(builds.collect()).build_report(
                    &query,
                    HistoryId::ORIGINAL,
                    get_current,
                );
                reports.insert(node, report.unwrap());
            }
            for outcome in self.builds.record_reports(reports, 3) {
                let generation = outcome.generation;
                match outcome.answer {
                    Some((_, Disposition::Reclaimable)) => {
                        self.copy_counts.remove(&generation);
                        self.builds.remove_build(generation);
                    }
                    Some((history, Disposition::Committed { extent_count })) => {
                        if !self.builds.is_reconciled(&outcome) {
                            (self.copy_counts.entry(generation))
                                .and_modify(|count| *count = extent_count.0.min(*count));
                            self.builds
                                .record_reconciliation(generation, history, extent_count.0);
                        }
                        self.builds.try_settle_build(&outcome);
                    }
                    _ => {}
                }
            }
        }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(2000))]

        #[test]
        fn orphans_are_deleted_and_queries_end_after_any_lag_or_lost_answer(
            steps in prop::collection::vec((0..6, 0..3_usize, 0..12_usize), 0..40),
            final_mask in prop::sample::select(vec![0b011, 0b101, 0b110, 0b111]),
        ) {
            let mut model = Model { log: vec![[0; 3]], ..Model::default() };
            for generation in GENERATIONS {
                model.copy_counts.insert(generation, 3);
                model.builds.invalidate_build(generation);
            }
            for (operation, index, mask) in steps {
                let last_index = model.log.len() - 1;
                match operation {
                    0 => {
                        model.log.push(model.log[last_index]);
                        model.log[last_index + 1][index] += 1;
                    }
                    1 => model.indexes[index].1 = last_index,
                    2 => model.indexes[index] = (last_index, last_index),
                    3 if mask == 0 => {
                        *model.copy_counts.entry(GENERATIONS[index]).or_default() += 1;
                        model.builds.invalidate_build(GENERATIONS[index]);
                    }
                    _ => model.run_round(mask.min(0b111)),
                }
            }
            let last_index = model.log.len() - 1;
            model.indexes = [(last_index, last_index); 3];
            (0..2).for_each(|_| model.run_round(final_mask));
            for generation in GENERATIONS {
                let copy_count = model.copy_counts.get(&generation).copied();
                let extents = get_extents(model.log[last_index], generation);
                prop_assert_eq!(model.builds.pending.contains(&generation), extents == BuildExtents::Undecided);
                match extents {
                    BuildExtents::Undecided => prop_assert!(copy_count >= Some(3)),
                    BuildExtents::Retained(manifest) => prop_assert_eq!(copy_count, Some(manifest.extents.len())),
                    BuildExtents::Reclaimable => prop_assert_eq!(copy_count, None),
                }
            }
        }
    }
}
