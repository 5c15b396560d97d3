//! Seeded schedules. `pagestage-simulator --seed N --verbose` repeats one with its trace.

use pagestage_simulator::{Bug, Limits, Options, Property, Summary, run_schedule, run_schedules};

const THREAD_COUNT: usize = 2;

fn run_until_violation(schedule_count: u64, options: &Options) -> Summary {
    let limits = Limits {
        deadline: None,
        max_violation_count: 1,
    };
    run_schedules(0..schedule_count, options, limits, THREAD_COUNT)
}

/// This takes about a minute of one core.
#[test]
fn seeded_schedules_keep_every_property() {
    const SCHEDULE_COUNT: u64 = 5000;
    let Summary {
        schedule_count,
        counts,
        violations,
    } = run_until_violation(SCHEDULE_COUNT, &Options::default());
    assert_eq!((schedule_count, violations), (SCHEDULE_COUNT, Vec::new()));
    // A change that keeps the faults from reaching these paths must not pass.
    for count in [
        counts.damaged_disks,
        counts.second_failures,
        counts.history_changes,
        counts.configuration_changes,
        counts.snapshots,
        counts.writes,
        counts.reads,
    ] {
        assert!(count > SCHEDULE_COUNT / 4, "{counts:?}");
    }
}

#[test]
fn a_cluster_of_100_nodes_keeps_every_property() {
    let options = Options {
        node_count: Some(100),
        ..Options::default()
    };
    let summary = run_until_violation(4, &options);
    assert_eq!(summary.violations, []);
    assert!(summary.counts.max_node_count >= 100);
}

#[test]
fn a_seed_repeats_exactly() {
    let run_seeds = || Vec::from_iter((0..100).map(|seed| run_schedule(seed, &Options::default())));
    // Another thread has other keys in its hash maps, and another state in the generator of `raft`.
    let outcomes = std::thread::spawn(run_seeds).join().unwrap();
    assert_eq!(outcomes, run_seeds());
    assert!(
        outcomes
            .windows(2)
            .all(|pair| pair[0].trace_hash != pair[1].trace_hash)
    );
}

const SAFETY: &[Property] = {
    use Property::*;
    &[OneHistory, NoLoss, Linearizability, Assertions]
};

/// The search ends at its first violation, usually within a few hundred schedules.
fn assert_bug_is_found(bug: Bug, properties: &[Property], correct_options: &Options) {
    let options = Options {
        bug: Some(bug),
        ..correct_options.clone()
    };
    let found = (0..20_000).find_map(|seed| {
        let violation = run_schedule(seed, &options).violation?;
        properties
            .contains(&violation.property)
            .then_some((seed, violation))
    });
    let (seed, violation) = found.unwrap_or_else(|| panic!("no schedule has found {bug:?}"));
    println!("{bug:?}: seed {seed}: {violation}");
    assert_eq!(
        run_schedule(seed, &options).violation,
        Some(violation),
        "{bug:?}"
    );
    assert_eq!(
        run_schedule(seed, correct_options).violation,
        None,
        "{bug:?}"
    );
}

#[test]
fn each_seeded_bug_of_four_voters_is_found_and_repeats() {
    let options = Options {
        node_count: Some(4),
        has_extra_voters: Some(true),
        hides_answers: true,
        ..Options::default()
    };
    for bug in [
        Bug::HearTooFewVoters,
        Bug::CountReplacedProcess,
        Bug::IgnoreSilentCandidate,
        Bug::SkipJointConfiguration,
    ] {
        assert_bug_is_found(bug, SAFETY, &options);
    }
    assert_eq!(run_until_violation(1000, &options).violations, []);
}

#[test]
fn each_seeded_bug_is_found_and_repeats() {
    for (bug, properties) in [
        (Bug::SkipQuarantine, SAFETY),
        (Bug::AnswerBeforeSync, SAFETY),
        (Bug::KeepMatchIndex, SAFETY),
        (Bug::HearOnePeer, SAFETY),
        (Bug::AdmitWithoutQuorum, SAFETY),
        (Bug::VoteForAnyLog, SAFETY),
        (Bug::VoteInReportedTerm, SAFETY),
        (Bug::IgnoreHistory, SAFETY),
        (Bug::RequireLearnerPosition, &[Property::Progress]),
    ] {
        assert_bug_is_found(bug, properties, &Options::default());
    }
}
