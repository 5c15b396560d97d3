//! The primary's decisions about a build on a builder. They are pure functions.

use pagestage_catch_up::should_run_round;
use pagestage_proto::{BuilderKey, BuilderStatus};

use crate::Version;

/// After this many failed jobs, the primary builds the index itself.
const MAX_FAILURE_COUNT: usize = 3;

/// Another release of the operating system changes dozens of libraries.
const MAX_LISTED_DIFFERENCE_COUNT: usize = 5;

/// A builder replays about this much WAL in the time of one round trip to the store.
const WAL_BYTES_PER_ROUND_TRIP: u64 = 128 << 10;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Choice<'a> {
    Builder(&'a BuilderStatus),
    Wait,
    BuildLocally,
    /// Every builder in the pool has other versions, so a wait would not end.
    Refuse,
}

/// Chooses where one index is built.
#[derive(Debug, Default)]
pub struct Selector {
    /// Whether the build waits for a builder, instead of running locally.
    must_wait: bool,
    /// Has one entry for each failed job.
    failed_builders: Vec<BuilderKey>,
    mismatched_builders: Vec<BuilderKey>,
    /// Those that have answered [`crate::Reply::Busy`] since the last wait.
    busy_builders: Vec<BuilderKey>,
}

impl Selector {
    pub fn new(must_wait: bool) -> Self {
        Self {
            must_wait,
            ..Self::default()
        }
    }

    pub fn record_failure(&mut self, key: BuilderKey) {
        self.failed_builders.push(key);
    }

    pub fn record_mismatch(&mut self, key: BuilderKey) {
        self.mismatched_builders.push(key);
    }

    pub fn record_busy(&mut self, key: BuilderKey) {
        self.busy_builders.push(key);
    }

    /// `seed` spreads simultaneous builds over the builders that are equally good.
    pub fn choose_builder<'a>(&mut self, builders: &'a [BuilderStatus], seed: u64) -> Choice<'a> {
        let count_failures = |builder: &BuilderStatus| {
            (self.failed_builders.iter())
                .filter(|key| **key == builder.key)
                .count()
        };
        let mut candidates = Vec::from_iter(builders);
        candidates.retain(|builder| !self.mismatched_builders.contains(&builder.key));
        // Only a build that must wait tries a builder again, and only if all others have failed too.
        let min_failure_count = candidates
            .iter()
            .map(|builder| count_failures(builder))
            .min();
        let accepted_count = min_failure_count.filter(|_| self.must_wait).unwrap_or(0);
        candidates.retain(|builder| {
            count_failures(builder) == accepted_count && !self.busy_builders.contains(&builder.key)
        });
        let max_slot_count =
            (candidates.iter().map(|builder| builder.free_slot_count)).fold(1, u32::max);
        candidates.retain(|builder| builder.free_slot_count == max_slot_count);

        if self.failed_builders.len() >= MAX_FAILURE_COUNT {
            Choice::BuildLocally
        } else if !candidates.is_empty() {
            Choice::Builder(candidates[(seed % candidates.len() as u64) as usize])
        } else if !self.must_wait {
            Choice::BuildLocally
        } else if min_failure_count.is_none() && !builders.is_empty() {
            Choice::Refuse
        } else {
            self.busy_builders.clear();
            Choice::Wait
        }
    }
}

/// Returns whether the table's rows cause an error with this SQLSTATE, so that the primary would
/// raise it too. Any other error counts as the builder's, and a local build has the last word.
pub fn is_data_error(sql_state: [u8; 5]) -> bool {
    // Data exceptions, constraint violations, exceeded limits, and PL/pgSQL's RAISE.
    matches!(&sql_state[..2], b"22" | b"23" | b"54" | b"P0")
}

/// Returns whether the builder should insert `row_count` rows, for which it must first replay
/// `wal_bytes`. The primary would otherwise read one index page from the store for each.
pub fn should_run_remote_round(
    previous_row_count: Option<u64>,
    row_count: u64,
    wal_bytes: u64,
) -> bool {
    should_run_round(previous_row_count, row_count)
        && row_count >= wal_bytes / WAL_BYTES_PER_ROUND_TRIP
}

/// Describes the primary's components that the builder lacks or has in another version (B8). A missing
/// one raises an error, but an index function can catch that and return another value.
///
/// The builder need not have mapped every library of the primary's session, such as a preloaded one.
/// Equal modules need the same libraries.
pub fn find_version_mismatch(primary: &[Version], builder: &[Version]) -> Option<String> {
    let describe_difference = |expected: &Version| {
        let component = &expected.component;
        let Some(actual) = builder.iter().find(|actual| actual.component == *component) else {
            return (!component.starts_with(Version::LIBRARY_PREFIX))
                .then(|| format!("{component} is missing on the builder"));
        };
        (actual.version != expected.version).then(|| {
            format!(
                "{} has version {:?} on the builder, and {:?} on the primary",
                expected.component, actual.version, expected.version
            )
        })
    };
    let mut differences = Vec::from_iter(primary.iter().filter_map(describe_difference));
    if differences.len() > MAX_LISTED_DIFFERENCE_COUNT {
        let omitted_count = differences.drain(MAX_LISTED_DIFFERENCE_COUNT..).count();
        differences.push(format!("{omitted_count} more components differ"));
    }
    (!differences.is_empty()).then(|| differences.join("; "))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    #[derive(Debug, Clone, Copy, PartialEq, Eq)]
    enum Behavior {
        Succeeds,
        Fails,
        HasOtherVersion,
        /// The pool lists a free slot that another database has taken.
        AnswersBusy,
        IsListedAsBusy,
    }

    fn generate_pool() -> impl Strategy<Value = Vec<Behavior>> {
        use Behavior::*;
        let behaviors = vec![
            Succeeds,
            Fails,
            HasOtherVersion,
            AnswersBusy,
            IsListedAsBusy,
        ];
        prop::collection::vec(prop::sample::select(behaviors), 0..6)
    }

    proptest! {
        #[test]
        fn selection_ends_and_uses_a_working_builder_unless_too_many_fail(
            pool in generate_pool(),
            must_wait: bool,
            seed: u64,
        ) {
            use Behavior::*;
            let builders = Vec::from_iter((0..).zip(&pool).map(|(key, behavior)| BuilderStatus {
                key: BuilderKey(key),
                name: String::new(),
                slot_count: 1,
                free_slot_count: (*behavior != IsListedAsBusy).into(),
            }));
            let (mut selector, mut offers) = (Selector::new(must_wait), Vec::new());
            let outcome = loop {
                prop_assert!(offers.len() <= pool.len() + MAX_FAILURE_COUNT);
                let choice = selector.choose_builder(&builders, seed);
                let Choice::Builder(builder) = choice else { break choice };
                let behavior = pool[builder.key.0 as usize];
                prop_assert!(must_wait && behavior == Fails || !offers.contains(&builder.key));
                offers.push(builder.key);
                match behavior {
                    Succeeds => break choice,
                    Fails => selector.record_failure(builder.key),
                    HasOtherVersion => selector.record_mismatch(builder.key),
                    AnswersBusy => selector.record_busy(builder.key),
                    IsListedAsBusy => prop_assert!(false, "chose a builder without a free slot"),
                }
            };
            let has_given_up = selector.failed_builders.len() == MAX_FAILURE_COUNT;
            let is_all_mismatched = pool.iter().all(|behavior| *behavior == HasOtherVersion);
            match outcome {
                Choice::Builder(_) => prop_assert!(!has_given_up),
                _ if has_given_up => prop_assert_eq!(outcome, Choice::BuildLocally),
                _ if pool.contains(&Succeeds) => prop_assert!(false, "{outcome:?}"),
                Choice::BuildLocally => prop_assert!(!must_wait),
                Choice::Refuse => prop_assert!(must_wait && is_all_mismatched && !pool.is_empty()),
                Choice::Wait => {
                    let has_busy = pool.contains(&AnswersBusy) || pool.contains(&IsListedAsBusy);
                    prop_assert!(must_wait && (has_busy || pool.is_empty()));
                    prop_assert!(selector.busy_builders.is_empty());
                }
            }
        }
    }

    #[test]
    fn mismatch_names_each_component_except_an_unmapped_library() {
        let create_versions = |pairs: &[(&str, &str)]| {
            Vec::from_iter(pairs.iter().map(|(component, version)| Version {
                component: (*component).into(),
                version: (*version).into(),
            }))
        };
        let primary = create_versions(&[
            ("server", "17.1"),
            ("collation de", "2.36"),
            ("library a", "1"),
        ]);
        assert_eq!(find_version_mismatch(&primary, &primary[..2]), None);
        assert_eq!(
            find_version_mismatch(&primary, &primary[..1]).unwrap(),
            "collation de is missing on the builder"
        );
        let builder = create_versions(&[("server", "17.2"), ("collation de", "2.41")]);
        assert_eq!(
            find_version_mismatch(&primary, &builder).unwrap(),
            "server has version \"17.2\" on the builder, and \"17.1\" on the primary; \
             collation de has version \"2.41\" on the builder, and \"2.36\" on the primary"
        );
    }

    #[test]
    fn few_rows_do_not_justify_a_long_replay() {
        assert!(should_run_remote_round(None, 1, 1000));
        assert!(should_run_remote_round(None, 100_000, 1 << 30));
        assert!(!should_run_remote_round(None, 100, 1 << 30));
        assert!(!should_run_remote_round(Some(100_000), 60_000, 1000));
    }
}
