//! Each test runs a random history, and then one operation with a power loss before each of its steps.

mod model;

use proptest::prelude::*;

use self::model::{Failure, Result, World};
use super::Refusal;
use super::standby::StartingBase;

/// An index selects a directory modulo their number.
#[derive(Debug, Clone, Copy)]
enum Event {
    Commit { is_shipped: bool },
    Checkpoint { renews_base_copy: bool },
    Override,
    Start(usize, StartingBase),
    Promote(usize),
    RequestStandby(usize),
    Restore { is_standby: bool },
}

/// Each event has the number of steps before its power loss.
fn generate_history() -> impl Strategy<Value = Vec<(Event, usize)>> {
    let base = prop_oneof![3 => Just(StartingBase::Latest), 1 => Just(StartingBase::Replayed)];
    let event = prop_oneof![
        3 => prop::bool::weighted(0.8).prop_map(|is_shipped| Event::Commit { is_shipped }),
        2 => any::<bool>().prop_map(|renews_base_copy| Event::Checkpoint { renews_base_copy }),
        1 => Just(Event::Override),
        5 => (0..12usize, base).prop_map(|(index, base)| Event::Start(index, base)),
        2 => (0..12usize).prop_map(Event::Promote),
        1 => (0..12usize).prop_map(Event::RequestStandby),
        2 => prop::bool::weighted(0.7).prop_map(|is_standby| Event::Restore { is_standby }),
    ];
    let step_budget = prop_oneof![2 => Just(usize::MAX), 1 => 0..30usize];
    prop::collection::vec((event, step_budget), 0..30)
}

fn run_event(world: &mut World, event: Event, step_budget: usize) -> Result {
    world.step_budget = step_budget;
    let (directory_count, mut result) = (world.directories.len(), Ok(()));
    match event {
        Event::Commit { is_shipped } => world.commit(is_shipped),
        Event::Checkpoint { renews_base_copy } => world.checkpoint(renews_base_copy),
        Event::Override => world.override_quarantine(),
        Event::Start(index, base) => result = world.start_server(index % directory_count, base),
        Event::Promote(index) => result = world.promote_server(index % directory_count),
        Event::RequestStandby(index) => world.request_standby(index % directory_count),
        Event::Restore { is_standby } => result = world.restore_directory(is_standby),
    }
    world.step_budget = usize::MAX;
    result
}

fn create_world(history: Vec<(Event, usize)>) -> World {
    let mut world = World::new();
    for (event, step_budget) in history {
        // A failure is a part of the history.
        let _ = run_event(&mut world, event, step_budget);
    }
    world
}

/// Returns the directories whose server would start as the primary.
fn list_primaries(world: &World) -> Vec<usize> {
    let is_primary = |&index: &usize| {
        let mut world = world.clone();
        world.start_server(index, StartingBase::Latest).is_ok() && world.primary == Some(index)
    };
    (0..world.directories.len()).filter(is_primary).collect()
}

/// Returns the result of `event`, and the world after a power loss before each of its steps. Checks
/// that the primary can start until the control page changes, and that no two servers can (W5).
fn crash_at_each_step(world: &World, event: Event) -> (Result, Vec<World>) {
    let (primaries, mut worlds) = (list_primaries(world), Vec::new());
    loop {
        let mut next = world.clone();
        let result = run_event(&mut next, event, worlds.len());
        let next_primaries = list_primaries(&next);
        assert!(next_primaries.len() <= 1, "{next_primaries:?} can start");
        if next.store.control.run_id == world.store.control.run_id {
            assert_eq!(next_primaries, primaries, "after {} steps", worlds.len());
        }
        if result != Err(Failure::PowerLoss) {
            return (result, worlds);
        }
        worlds.push(next);
    }
}

/// Returns the expected result of a start of the directory `index`, which has a signal file (S13).
fn get_standby_result(world: &World, index: usize) -> Result {
    match world.has_unstored_wal(index) {
        true => Err(Failure::Refused(Refusal::UnstoredChanges)),
        false => Ok(()),
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1000))]

    #[test]
    fn interrupted_start_or_refresh_is_completed_by_the_next(history in generate_history(), index in 0..12usize) {
        let world = create_world(history);
        let event = Event::Start(index, StartingBase::Latest);
        let (result, worlds) = crash_at_each_step(&world, event);
        let index = index % world.directories.len();
        if world.directories[index].has_signal_file && result != Err(Failure::Inapplicable) {
            prop_assert_eq!(result, get_standby_result(&world, index));
        }
        for mut world in worlds {
            prop_assert_eq!(run_event(&mut world, event, usize::MAX), result);
        }
    }

    #[test]
    fn interrupted_promotion_can_be_completed(history in generate_history(), index in 0..12usize) {
        let mut world = create_world(history);
        world.restore_directory(true).unwrap();
        let index = index % world.directories.len();
        let (result, worlds) = crash_at_each_step(&world, Event::Promote(index));
        if world.directories[index].has_signal_file && result != Err(Failure::Inapplicable) {
            prop_assert_eq!(result, get_standby_result(&world, index));
        }
        for mut next in worlds.into_iter().filter(|_| result.is_ok()) {
            if next.store.control.run_id != world.store.control.run_id {
                // The start that completes the promotion can be interrupted too.
                let start = Event::Start(index, StartingBase::Latest);
                for next in crash_at_each_step(&next, start).1 {
                    prop_assert_eq!(list_primaries(&next), [index]);
                }
            }
            prop_assert_eq!(next.promote_server(index), Ok(()));
            prop_assert_eq!(next.primary, Some(index));
            prop_assert!(next.store.wal.starts_with(&world.store.wal));
        }
    }

    #[test]
    fn interrupted_restore_can_be_repeated(history in generate_history(), is_standby: bool) {
        let world = create_world(history);
        let (result, worlds) = crash_at_each_step(&world, Event::Restore { is_standby });
        prop_assert_eq!(result, Ok(()));
        for mut next in worlds {
            let index = next.directories.len();
            prop_assert_eq!(next.start_server(index - 1, StartingBase::Latest), Err(Failure::Inapplicable));
            prop_assert_eq!(next.restore_directory(is_standby), Ok(()));
            prop_assert_eq!(next.start_server(index, StartingBase::Latest), Ok(()));
            match is_standby {
                true => prop_assert_eq!(&next.store, &world.store),
                false => prop_assert_eq!(list_primaries(&next), [index]),
            }
        }
    }

    #[test]
    fn refused_start_changes_nothing(history in generate_history()) {
        let world = create_world(history);
        for index in 0..world.directories.len() {
            let mut next = world.clone();
            if next.start_server(index, StartingBase::Latest).is_err() {
                prop_assert_eq!(&next.store, &world.store);
                prop_assert_eq!(&next.directories, &world.directories);
            }
        }
    }

    /// W8. Only a promotion that has written the control page ends the delay.
    #[test]
    fn delayed_standby_is_never_refreshed(history in generate_history()) {
        let world = create_world(history);
        let primaries = list_primaries(&world);
        for index in (0..world.directories.len()).filter(|index| !primaries.contains(index)) {
            for base in [StartingBase::Replayed, StartingBase::Expired] {
                let mut next = world.clone();
                let result = next.start_server(index, base);
                prop_assert_eq!(next.refresh_count, world.refresh_count);
                prop_assert!(base == StartingBase::Replayed || result.is_err());
            }
        }
    }
}

#[test]
fn standby_with_a_lost_commit_is_refreshed_unless_it_is_delayed() {
    let mut world = World::new();
    world.restore_directory(true).unwrap();
    world.commit(true);
    world.start_server(1, StartingBase::Latest).unwrap();
    world.override_quarantine();
    let result = world.start_server(1, StartingBase::Replayed);
    assert!(
        matches!(result, Err(Failure::Refused(Refusal::DelayLost(_)))),
        "{result:?}"
    );
    world.start_server(1, StartingBase::Latest).unwrap();
    assert_eq!(world.refresh_count, 1);
}

#[test]
fn primary_with_an_unstored_commit_rejoins_only_after_a_promotion() {
    let mut world = World::new();
    world.restore_directory(true).unwrap();
    world.commit(false);
    world.request_standby(0);
    assert_eq!(
        world.start_server(0, StartingBase::Latest),
        Err(Failure::Refused(Refusal::UnstoredChanges))
    );
    world.promote_server(1).unwrap();
    world.commit(true);
    let (result, worlds) = crash_at_each_step(&world, Event::Start(0, StartingBase::Latest));
    assert_eq!(result, Ok(()));
    for mut next in worlds {
        next.promote_server(0).unwrap();
        assert!(next.store.wal.starts_with(&world.store.wal));
    }
}

#[test]
fn page_header_before_a_checkpoint_is_no_record() {
    let segment_bytes = 1 << 20;
    for (checkpoint_position, expected) in [(40, 0), (8192 + 24, 8192), (8192 + 40, 8192 + 40)] {
        let file = super::ControlFile {
            checkpoint_position: segment_bytes + checkpoint_position,
            segment_bytes,
            ..Default::default()
        };
        assert_eq!(file.get_end_before_checkpoint(), segment_bytes + expected);
    }
}
