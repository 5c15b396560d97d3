//! Each rule of the checker accepts a correct history and rejects a minimally different one.

use std::time::Duration;

use pagestage::{BuildOptions, Error, RelationKind};
use pagestage_proto::*;

use super::disks::inspect_directories;
use super::{CheckOptions, CheckReport, Property, check_events};
use crate::history::page::{Version, generate_pages};
use crate::history::{Blocks, Event, Operation, Output, Timestamp};

const DATABASE: DatabaseId = DatabaseId(0);
const RELATION: RelationId = RelationId {
    number: RelationNumber(7),
    generation: Generation(1 << 32 | 1),
};
const BLOCK: Blocks = Blocks {
    relation: RELATION,
    fork: Fork::MAIN,
    range: 0..1,
};
const COMMITTED: Output = Output::Outcome(BuildOutcome::Committed {
    commit_lsn: Lsn(10),
    page_count: 1,
});
const ABORTED: Output = Output::Outcome(BuildOutcome::Aborted(AbortReason::EpochEnded));

/// A history without concurrent calls.
#[derive(Clone)]
struct History {
    events: Vec<Event>,
    epoch: u32,
    host: &'static str,
}

impl History {
    /// Creates a relation, or begins its build, and writes version 1 of its page.
    fn new(operation: Operation) -> Self {
        Self {
            events: Vec::new(),
            epoch: 1,
            host: "first",
        }
        .add_call(operation, Output::Created(RELATION))
        .add_write(1)
    }

    /// Version 1 is durable at LSN 10.
    fn create_table() -> Self {
        Self::new(Operation::Create(RELATION.number, RelationKind::Permanent)).add_flush(10)
    }

    fn begin_build() -> Self {
        Self::new(Operation::Begin(RELATION.number, BuildOptions::default()))
    }

    fn add_event(&self, operation: Operation, result: Option<Result<Output, Error>>) -> Self {
        let (mut history, start_time) = (self.clone(), 10 * self.events.len() as Timestamp);
        history.events.push(Event {
            process: "test".into(),
            host: self.host.into(),
            database: DATABASE,
            epoch: Epoch(self.epoch),
            operation,
            start_time,
            end_time: if result.is_some() {
                start_time + 1
            } else {
                Timestamp::MAX
            },
            result,
        });
        history
    }

    fn add_call(&self, operation: Operation, output: Output) -> Self {
        self.add_event(operation, Some(Ok(output)))
    }

    fn add_error(&self, operation: Operation, error: impl Into<Error>) -> Self {
        self.add_event(operation, Some(Err(error.into())))
    }

    fn add_write(&self, version: Version) -> Self {
        self.add_call(Operation::Write(BLOCK, version), Output::Done)
    }

    fn add_flush(&self, lsn: u64) -> Self {
        self.add_call(Operation::Flush(RELATION), Output::Durable(Lsn(lsn)))
    }

    fn add_read(&self, lsn: u64, version: Version) -> Self {
        self.add_call(
            Operation::Read(BLOCK, ReadPoint::At(Lsn(lsn)), None),
            Output::Pages(Lsn(lsn), vec![version]),
        )
    }

    fn add_local_read(&self, version: Version) -> Self {
        self.add_call(
            Operation::ReadLocal(BLOCK),
            Output::LocalPages(vec![version]),
        )
    }

    fn add_status(&self, output: Output) -> Self {
        self.add_call(Operation::GetBuildStatus(RELATION), output)
    }

    fn switch_epoch(&self, epoch: u32) -> Self {
        Self {
            epoch,
            ..self.clone()
        }
        .add_call(Operation::Evict, Output::Done)
    }

    fn list_violations_with(&self, options: &CheckOptions) -> Vec<Property> {
        let mut report = CheckReport::default();
        let builds = check_events(&self.events, options, &mut report);
        inspect_directories(options, &builds, &mut report).unwrap();
        report
            .violations
            .iter()
            .map(|violation| violation.property)
            .collect()
    }

    fn list_violations(&self) -> Vec<Property> {
        self.list_violations_with(&CheckOptions::default())
    }
}

#[test]
fn acknowledged_write_is_visible_from_its_lsn_and_not_before_its_call() {
    let history = History::create_table().add_write(2).add_flush(20);
    assert_eq!(
        history
            .add_read(10, 1)
            .add_read(15, 2)
            .add_read(20, 2)
            .list_violations(),
        []
    );
    assert_eq!(history.add_read(19, 1).list_violations(), []);
    for (lsn, version) in [(20, 1), (10, 2), (10, 0), (20, 3)] {
        assert_eq!(
            history.add_read(lsn, version).list_violations(),
            [Property::P5]
        );
    }
}

#[test]
fn write_with_an_unknown_outcome_takes_effect_at_one_lsn_or_never() {
    let history = History::create_table().add_event(Operation::Write(BLOCK, 2), None);
    assert_eq!(history.add_read(30, 1).list_violations(), []);
    assert_eq!(
        history.add_read(30, 2).add_read(20, 1).list_violations(),
        []
    );
    assert_eq!(
        history.add_read(20, 2).add_read(30, 1).list_violations(),
        [Property::P5]
    );
    assert_eq!(
        history.add_read(20, 1).add_read(20, 2).list_violations(),
        [Property::P5]
    );
}

#[test]
fn truncated_page_does_not_return() {
    let history = History::create_table()
        .add_call(Operation::Truncate(BLOCK), Output::Done)
        .add_flush(20);
    assert_eq!(history.add_read(20, 0).list_violations(), []);
    assert_eq!(history.add_read(20, 1).list_violations(), [Property::P5]);
}

#[test]
fn writer_loses_an_unflushed_write_only_in_a_restart() {
    let history = History::create_table().add_write(2);
    assert_eq!(history.add_local_read(2).list_violations(), []);
    assert_eq!(history.add_local_read(1).list_violations(), [Property::P5]);
    assert_eq!(
        history.switch_epoch(2).add_local_read(1).list_violations(),
        []
    );
    assert_eq!(
        history.switch_epoch(2).add_local_read(0).list_violations(),
        [Property::P5]
    );
    assert_eq!(
        History::begin_build().add_local_read(0).list_violations(),
        [Property::P3]
    );
}

#[test]
fn replaced_writer_changes_nothing() {
    let history = History::create_table()
        .switch_epoch(2)
        .switch_epoch(1)
        .add_write(2);
    assert_eq!(history.add_read(20, 1).list_violations(), []);
    assert_eq!(history.add_read(20, 2).list_violations(), [Property::P5]);
    assert_eq!(history.add_flush(20).list_violations(), [Property::P5]);
}

#[test]
fn latest_read_is_stale_only_beyond_the_clock_skew() {
    let history = History {
        host: "second",
        ..History::create_table().add_write(2).add_flush(20)
    }
    .add_call(
        Operation::Read(BLOCK, ReadPoint::Latest, None),
        Output::Pages(Lsn(10), vec![1]),
    );
    assert_eq!(history.list_violations(), [Property::Linearizability]);
    let options = CheckOptions {
        clock_skew: Duration::from_secs(1),
        ..CheckOptions::default()
    };
    assert_eq!(history.list_violations_with(&options), []);
}

#[test]
fn build_is_visible_exactly_from_its_commit() {
    let reported = History::begin_build().add_call(Operation::Finish(RELATION), COMMITTED);
    let unreported = History::begin_build()
        .add_event(Operation::Finish(RELATION), None)
        .add_status(COMMITTED);
    for history in [reported, unreported] {
        assert_eq!(history.add_read(10, 1).list_violations(), []);
        assert_eq!(history.add_read(10, 0).list_violations(), [Property::P1]);
        assert_eq!(history.add_read(9, 1).list_violations(), [Property::P1]);
        let not_found = StoreError::RelationNotFound {
            relation: RELATION,
            lsn: Lsn(10),
        };
        assert_eq!(
            history
                .add_error(Operation::Read(BLOCK, ReadPoint::Latest, None), not_found)
                .list_violations(),
            [Property::P1]
        );
        for status in [ABORTED, Output::Outcome(BuildOutcome::Running)] {
            assert_eq!(
                history.add_status(status).list_violations(),
                [Property::BuildStatus]
            );
        }
    }
}

#[test]
fn unfinished_failed_or_incomplete_build_never_commits() {
    let build = BuildId {
        database: DATABASE,
        generation: RELATION.generation,
    };
    let error = Error::BuildAborted {
        build,
        reason: AbortReason::Operator,
        errno: None,
    };
    for history in [
        History::begin_build(),
        History::begin_build().add_error(Operation::Finish(RELATION), error),
        History::begin_build()
            .add_call(Operation::Join(RELATION), Output::Done)
            .add_event(Operation::Finish(RELATION), None),
    ] {
        assert_eq!(history.add_status(ABORTED).list_violations(), []);
        assert_eq!(
            history.add_status(COMMITTED).list_violations(),
            [Property::P2]
        );
        assert_eq!(history.add_read(10, 1).list_violations(), [Property::P2]);
    }
}

#[test]
fn store_reports_a_build_as_ended_only_after_another_cause_ended_it() {
    let error = StoreError::BuildEnded(BuildId {
        database: DATABASE,
        generation: RELATION.generation,
    });
    let history = History::begin_build().add_error(Operation::Finish(RELATION), error);
    assert_eq!(history.add_status(ABORTED).list_violations(), []);
    let refused = Output::Outcome(BuildOutcome::Aborted(AbortReason::StoreRefused));
    assert_eq!(
        history.add_status(refused).list_violations(),
        [Property::P4]
    );
}

#[test]
fn history_is_reclaimed_only_after_the_retention_period() {
    let error = StoreError::HistoryReclaimed {
        lsn: Lsn(10),
        horizon_lsn: Lsn(20),
    };
    let history = History::create_table()
        .add_call(
            Operation::Read(BLOCK, ReadPoint::Latest, None),
            Output::Pages(Lsn(10), vec![1]),
        )
        .add_write(2)
        .add_flush(20)
        .add_error(Operation::Read(BLOCK, ReadPoint::At(Lsn(10)), None), error);
    let list_violations = |microseconds| {
        history.list_violations_with(&CheckOptions {
            retention: Duration::from_micros(microseconds),
            ..CheckOptions::default()
        })
    };
    assert_eq!(list_violations(30), []);
    assert_eq!(list_violations(40), [Property::P5]);
}

#[test]
fn history_is_not_reclaimed_under_a_lease() {
    let error = StoreError::HistoryReclaimed {
        lsn: Lsn(10),
        horizon_lsn: Lsn(20),
    };
    let history = (History::create_table().add_write(2).add_flush(20))
        .add_error(Operation::Read(BLOCK, ReadPoint::At(Lsn(10)), None), error);
    let renew_lease = |lsn| history.add_call(Operation::RenewLease(Lsn(lsn)), Output::Done);
    assert_eq!(renew_lease(20).list_violations(), []);
    assert_eq!(renew_lease(19).list_violations(), [Property::P5]);
}

#[test]
fn staging_error_needs_a_fault_and_never_reaches_an_evictor() {
    let error = Error::LocalRelationFailed {
        relation: RELATION,
        errno: None,
    };
    let damaged = History::begin_build().add_call(Operation::DamageStaging, Output::Done);
    assert_eq!(
        damaged
            .add_error(Operation::ReadLocal(BLOCK), error.clone())
            .list_violations(),
        []
    );
    assert_eq!(
        damaged
            .add_error(Operation::Evict, error.clone())
            .list_violations(),
        [Property::P3]
    );
    assert_eq!(
        History::begin_build()
            .add_error(Operation::ReadLocal(BLOCK), error)
            .list_violations(),
        [Property::P4]
    );
}

#[test]
fn store_disk_holds_no_unlogged_page_and_no_aborted_extent() {
    let directory = tempfile::tempdir().unwrap();
    std::fs::write(
        directory.path().join("0-1-1.5.extents"),
        generate_pages(DATABASE, &BLOCK, 1)[0],
    )
    .unwrap();
    let options = CheckOptions {
        store_directories: vec![directory.path().into()],
        ..CheckOptions::default()
    };
    let finishing = History::begin_build().add_event(Operation::Finish(RELATION), None);
    let local_only = History::new(Operation::Create(RELATION.number, RelationKind::LocalOnly));
    assert_eq!(
        finishing
            .add_status(COMMITTED)
            .list_violations_with(&options),
        []
    );
    assert_eq!(
        finishing.add_status(ABORTED).list_violations_with(&options),
        [Property::P2]
    );
    assert_eq!(local_only.list_violations_with(&options), [Property::P3]);
    assert_eq!(
        History::begin_build().list_violations_with(&options),
        [Property::P3, Property::P2]
    );
}
