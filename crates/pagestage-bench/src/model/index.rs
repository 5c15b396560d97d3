//! The model of one index: its live generation, and the one that is being built.

use std::ops::Deref;
use std::sync::atomic::Ordering::SeqCst;
use std::sync::atomic::{AtomicU8, AtomicU32, AtomicU64};
use std::time::Duration;

use pagestage_proto::{Generation, Lsn, RelationId, RelationNumber};
use pagestage_shmem::{Event, Layout, Region, Shared, shared_struct};

use super::{Model, PageVersions, TrackedRelation};
use crate::content::PageGenerator;
use crate::plan::IndexPlan;

/// The life cycle of an [`IndexGeneration`].
#[derive(Debug, Clone, Copy, PartialEq, Eq, strum::FromRepr)]
#[repr(u8)]
pub enum IndexStage {
    Unused,
    Building,
    Live,
    /// Its replacement is publishing, so that it may cease to exist at any time.
    Retiring,
}

shared_struct! {
    /// The shared fields of an [`IndexGeneration`].
    pub struct GenerationState {
        stage: AtomicU8,
        /// Requests that use the generation. It is not reinitialized while there are any.
        pin_count: AtomicU32,
        number: AtomicU64,
        generation: AtomicU64,
        page_count: AtomicU32,
        commit_lsn: AtomicU64,
        /// Pages that the builder and its workers have added.
        pub allocated_pages: AtomicU32,
        /// Sum over the builder and its workers of the write phases that they have completed.
        pub completed_phases: AtomicU32,
        /// Signals changes of `pin_count` and `completed_phases`.
        pub changed: Event,
    }
}

/// The model of one generation of an index.
pub struct IndexGeneration {
    pub state: Shared<GenerationState>,
    versions: Shared<[PageVersions]>,
    node: usize,
    generator: PageGenerator,
}

impl IndexGeneration {
    pub fn get_stage(&self) -> IndexStage {
        IndexStage::from_repr(self.state.stage.load(SeqCst)).expect("only an IndexStage is stored")
    }

    pub fn set_stage(&self, stage: IndexStage) {
        self.state.stage.store(stage as u8, SeqCst);
    }

    pub fn get_commit_lsn(&self) -> Lsn {
        Lsn(self.state.commit_lsn.load(SeqCst))
    }

    fn get_versions(&self) -> &[PageVersions] {
        &self.versions[..self.state.page_count.load(SeqCst) as usize]
    }

    pub fn get_relation<'a>(&'a self, model: &'a Model) -> TrackedRelation<'a> {
        let relation = RelationId {
            number: RelationNumber(self.state.number.load(SeqCst)),
            generation: Generation(self.state.generation.load(SeqCst)),
        };
        TrackedRelation {
            generator: &self.generator,
            ..model.track_table(self.node, relation, self.get_versions())
        }
    }

    /// Waits until no request uses this unused generation, and clears its page versions.
    pub fn clear(&self) {
        let state = &self.state;
        state
            .changed
            .wait_until(Duration::MAX, || state.pin_count.load(SeqCst) == 0);
        self.get_versions()
            .iter()
            .for_each(|versions| versions.reset(0));
        state.allocated_pages.store(0, SeqCst);
        state.completed_phases.store(0, SeqCst);
    }

    /// Makes a cleared generation the model of a build of `page_count` pages.
    pub fn start_build(&self, relation: RelationId, page_count: u32) {
        self.state.number.store(relation.number.0, SeqCst);
        self.state.generation.store(relation.generation.0, SeqCst);
        self.state.page_count.store(page_count, SeqCst);
        self.set_stage(IndexStage::Building);
    }

    /// Records the current page versions as those at `commit_lsn`, and admits queries.
    pub fn record_commit(&self, commit_lsn: Lsn) {
        self.get_versions()
            .iter()
            .for_each(|versions| versions.reset(versions.get_completed()));
        self.state.commit_lsn.store(commit_lsn.0, SeqCst);
        self.set_stage(IndexStage::Live);
    }
}

/// Keeps an [`IndexGeneration`] from being cleared for a later build.
pub struct PinnedGeneration<'a>(&'a IndexGeneration);

impl Deref for PinnedGeneration<'_> {
    type Target = IndexGeneration;

    fn deref(&self) -> &IndexGeneration {
        self.0
    }
}

impl Drop for PinnedGeneration<'_> {
    fn drop(&mut self) {
        self.state.pin_count.fetch_sub(1, SeqCst);
        self.state.changed.notify_all();
    }
}

/// The two generations of an index, which its builds use alternately.
pub struct IndexModel {
    generations: [IndexGeneration; 2],
}

impl IndexModel {
    /// Reserves memory in `layout`, and returns the function that views it.
    pub(super) fn add_to_layout(
        layout: &mut Layout,
        index: &IndexPlan,
    ) -> std::io::Result<impl FnOnce(&Region) -> Self + use<>> {
        let page_count = index.get_max_page_count() as usize;
        let placements = [(); 2].map(|()| (layout.add(), layout.add_slice(page_count)));
        let (node, generator) = (index.node, PageGenerator::new(&index.spec.content)?);
        Ok(move |region: &Region| Self {
            generations: placements.map(|(state, versions)| IndexGeneration {
                state: region.view(state),
                versions: region.view(versions),
                node,
                generator: generator.clone(),
            }),
        })
    }

    /// Returns a generation in `stage`. The caller must know that no other process changes stages.
    pub fn find_generation(&self, stage: IndexStage) -> Option<&IndexGeneration> {
        self.generations
            .iter()
            .find(|generation| generation.get_stage() == stage)
    }

    /// Pins a generation that is in one of `stages`.
    pub fn pin_generation(&self, stages: &[IndexStage]) -> Option<PinnedGeneration<'_>> {
        self.generations.iter().find_map(|generation| {
            // The pin precedes the check, so that `clear` cannot run between the check and the use.
            generation.state.pin_count.fetch_add(1, SeqCst);
            Some(PinnedGeneration(generation)).filter(|pinned| stages.contains(&pinned.get_stage()))
        })
    }
}
