//! An exhaustive check of the finish protocol with stateright.
//!
//! The model follows `finish.rs`, `fence.rs`, `staging/io.rs` and `service/cleanup.rs` step by step,
//! and must change with them. It has one build of two pages, one evictor per page, the publisher,
//! cleanup, the node's log and the store. At any step the host may modify a buffer, the cache may
//! evict an entry, the build may be aborted, an evictor may be killed, or the node may crash.
//! In overlapped mode, before the seal, the publisher may upload a page any number of times, such an
//! upload may fail, and the builder may truncate the relation.
//!
//! The fence is an ideal reader-writer lock here; `pagestage-shmem` checks its atomics with loom.

mod evictor;
mod publisher;
mod store;
mod system;

use pagestage::PublishMode;
use stateright::{Checker, HasDiscoveries, Model, Property};

use crate::publisher::PublisherStep;
use crate::store::Outcome;
use crate::system::{Action, System};

const PAGE_COUNT: usize = 2;

/// The contents of a page: the number of modifications since it was all zeros.
type Version = u8;

/// A deliberate deviation from the protocol.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Bug {
    SkipStateRecheck,
    SkipCachePin,
    SkipFence,
    SkipFlush,
    ClearDirtyMarkAfterRead,
    FlipWithoutCompareAndSwap,
    ReleaseFenceBeforeCommitRecord,
    DeleteWithoutDrain,
    KeepTruncatedExtent,
    KeepFailedExtent,
}

#[derive(Clone, Copy)]
struct FinishModel {
    mode: PublishMode,
    bug: Option<Bug>,
}

impl FinishModel {
    fn uses_extents(self) -> bool {
        self.mode != PublishMode::Fenced
    }

    fn has_bug(self, bug: Bug) -> bool {
        self.bug == Some(bug)
    }
}

const COMMIT_IS_COMPLETE: &str = "P1: a commit has all that the builder wrote before the seal";
const NO_WRITE_IS_LOST: &str = "P3: a completed write reaches the store unless the build aborts";
const NO_EVICTION_FAILS: &str = "P3: no eviction fails or touches a deleted file";
const ABORT_IS_INVISIBLE: &str = "P2: an aborted build never becomes visible";
const NO_RECORD_IS_REJECTED: &str = "C5, R3: the store accepts every record";

impl Model for FinishModel {
    type State = System;
    type Action = Action;

    fn init_states(&self) -> Vec<System> {
        vec![System::default()]
    }

    fn actions(&self, _: &System, actions: &mut Vec<Action>) {
        actions.extend(Action::list_all());
    }

    fn next_state(&self, system: &System, action: Action) -> Option<System> {
        let mut system = system.clone();
        system.apply_action(*self, action).map(|()| system)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        let (always, sometimes) = (Property::<Self>::always, Property::<Self>::sometimes);
        vec![
            always(COMMIT_IS_COMPLETE, |_, system| {
                !system.store.is_committed() || system.store.has_at_least(system.sealed_versions)
            }),
            always(NO_WRITE_IS_LOST, |_, system| {
                let is_log_durable = system.log.is_empty() && !system.has_crashed;
                let written_versions = system.pages.map(|page| page.written_version);
                !(system.store.is_committed() && is_log_durable)
                    || system.store.has_at_least(written_versions)
            }),
            always(NO_EVICTION_FAILS, |_, system| !system.has_eviction_failed),
            always(ABORT_IS_INVISIBLE, |_, system| {
                !(system.is_abort_reported && system.store.is_committed())
            }),
            always(NO_RECORD_IS_REJECTED, |_, system| {
                !system.store.has_rejected_record
            }),
            always("P1: a reported commit survives a crash", |_, system| {
                !system.is_commit_reported || system.store.is_committed()
            }),
            always(
                "P2: every run ends with an outcome and without files",
                |model, system| {
                    let is_complete =
                        system.are_files_deleted && system.store.outcome != Outcome::Open;
                    let mut protocol_actions =
                        Action::list_all().filter(|action| action.is_guaranteed());
                    is_complete
                        || protocol_actions.any(|action| model.next_state(system, action).is_some())
                },
            ),
            // These show that the model reaches the cases that matter.
            sometimes("a late write is committed", |_, system| {
                system.is_commit_reported
                    && system.pages[0].file_version > Some(system.sealed_versions[0])
            }),
            sometimes("an early extent is committed", |model, system| {
                model.mode != PublishMode::Overlapped
                    || system.publisher.step == PublisherStep::AppendCommit
                        && system.publisher.has_early_extent[0]
            }),
            sometimes("a write is logged after the commit", |_, system| {
                system.store.is_committed()
                    && system.store.images[0] > system.pages[0].file_version
                    && !system.was_evictor_killed
            }),
            sometimes(
                "a build commits although an evictor was killed",
                |_, system| system.is_commit_reported && system.was_evictor_killed,
            ),
            sometimes("a crash precedes the report of a commit", |_, system| {
                system.has_crashed && system.store.is_committed() && !system.is_commit_reported
            }),
        ]
    }
}

fn check_protocol(mode: PublishMode) {
    let checker = FinishModel { mode, bug: None }
        .checker()
        .threads(2)
        .spawn_dfs()
        .join();
    println!("{} states", checker.unique_state_count());
    checker.assert_properties();
}

#[test]
fn fenced_mode_keeps_every_property() {
    check_protocol(PublishMode::Fenced);
}

#[test]
fn streamed_mode_keeps_every_property() {
    check_protocol(PublishMode::Streamed);
}

#[test]
fn overlapped_mode_keeps_every_property() {
    check_protocol(PublishMode::Overlapped);
}

#[test]
fn each_seeded_bug_violates_its_property() {
    for (bug, property) in [
        (Bug::SkipStateRecheck, NO_WRITE_IS_LOST),
        (Bug::SkipStateRecheck, NO_EVICTION_FAILS),
        (Bug::SkipCachePin, NO_EVICTION_FAILS),
        (Bug::SkipFence, NO_WRITE_IS_LOST),
        (Bug::SkipFlush, COMMIT_IS_COMPLETE),
        (Bug::ClearDirtyMarkAfterRead, NO_WRITE_IS_LOST),
        (Bug::FlipWithoutCompareAndSwap, ABORT_IS_INVISIBLE),
        (Bug::ReleaseFenceBeforeCommitRecord, NO_RECORD_IS_REJECTED),
        (Bug::DeleteWithoutDrain, NO_EVICTION_FAILS),
        (Bug::KeepTruncatedExtent, COMMIT_IS_COMPLETE),
        (Bug::KeepFailedExtent, NO_RECORD_IS_REJECTED),
    ] {
        let model = FinishModel {
            mode: match bug {
                Bug::KeepTruncatedExtent | Bug::KeepFailedExtent => PublishMode::Overlapped,
                _ => PublishMode::Streamed,
            },
            bug: Some(bug),
        };
        let checker = model
            .checker()
            .finish_when(HasDiscoveries::AnyOf([property].into()))
            .spawn_bfs()
            .join();
        let path = checker
            .discovery(property)
            .unwrap_or_else(|| panic!("{bug:?} does not violate \"{property}\""));
        println!("{bug:?}: {:?}", path.into_actions());
    }
}
