//! Decides whether a build starts, waits or is refused.

use crate::{Demand, Estimate};

/// The space within one [`Limit`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Budget {
    /// What a build can have now. It is at most `max_bytes`.
    pub available_bytes: u64,
    /// What it can have once all other builds have ended.
    pub max_bytes: u64,
}

#[derive(Debug, Clone, Copy)]
pub struct Budgets {
    pub quota: Budget,
    pub staging_disks: Budget,
    /// `None` if the sort files are on a staging disk.
    pub sort_disks: Option<Budget>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Limit {
    /// Holds the index.
    Quota,
    /// Hold the index, and the sort files unless there are sort disks.
    StagingDisks,
    SortDisks,
}

/// A part of a demand that exceeds its limit even without other builds.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Shortage {
    pub limit: Limit,
    pub demand: Demand,
    pub max_bytes: u64,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Decision {
    /// The lower bound does not fit (A1).
    Refuse(Shortage),
    Admit {
        /// The space to reserve (A2).
        index_bytes: u64,
        sort_bytes: u64,
        /// Whether other builds have a part of that space.
        must_wait: bool,
        /// The expected size does not fit, so the build may fail.
        shortage: Option<Shortage>,
    },
}

pub fn plan_admission(demand: Demand, budgets: Budgets) -> Decision {
    let only_index = Demand {
        sort: Estimate::default(),
        ..demand
    };
    let only_sort = Demand {
        index: Estimate::default(),
        ..demand
    };
    let staged = budgets.sort_disks.map_or(demand, |_| only_index);
    let parts = [
        // First, because raising the quota does not help if the disks are also too small.
        Some((Limit::StagingDisks, staged, budgets.staging_disks)),
        Some((Limit::Quota, only_index, budgets.quota)),
        (budgets.sort_disks).map(|budget| (Limit::SortDisks, only_sort, budget)),
    ];
    let parts = parts.into_iter().flatten();
    let find_shortage = |get_bytes: fn(Estimate) -> u64| {
        parts.clone().find_map(|(limit, demand, budget)| {
            (get_bytes(demand.index + demand.sort) > budget.max_bytes).then_some(Shortage {
                limit,
                demand,
                max_bytes: budget.max_bytes,
            })
        })
    };
    if let Some(shortage) = find_shortage(|estimate| estimate.min_bytes) {
        return Decision::Refuse(shortage);
    }
    let staging_bytes = budgets.staging_disks.max_bytes;
    let index_bytes = (demand.index.expected_bytes)
        .min(budgets.quota.max_bytes)
        .min(staging_bytes - staged.sort.min_bytes);
    let max_sort_bytes =
        (budgets.sort_disks).map_or(staging_bytes - index_bytes, |budget| budget.max_bytes);
    Decision::Admit {
        index_bytes,
        sort_bytes: demand.sort.expected_bytes.min(max_sort_bytes),
        must_wait: parts.clone().any(|(_, demand, budget)| {
            let expected_bytes = (demand.index + demand.sort).expected_bytes;
            expected_bytes.min(budget.max_bytes) > budget.available_bytes
        }),
        shortage: find_shortage(|estimate| estimate.expected_bytes),
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;

    fn generate_estimate() -> impl Strategy<Value = Estimate> {
        (0_u64..30, 0_u64..30).prop_map(|(min, surplus)| Estimate::new(min, min + surplus))
    }

    fn generate_budget() -> impl Strategy<Value = Budget> {
        (0_u64..80, prop_oneof![Just(0), 0_u64..40]).prop_map(|(available_bytes, held_bytes)| {
            Budget {
                available_bytes,
                max_bytes: available_bytes + held_bytes,
            }
        })
    }

    fn fits(index: u64, sort: u64, budgets: Budgets, get_bytes: fn(Budget) -> u64) -> bool {
        index <= get_bytes(budgets.quota)
            && match budgets.sort_disks {
                Some(disks) => {
                    sort <= get_bytes(disks) && index <= get_bytes(budgets.staging_disks)
                }
                None => index + sort <= get_bytes(budgets.staging_disks),
            }
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(10_000))]

        #[test]
        fn build_is_refused_only_by_its_lower_bound_and_waits_only_for_other_builds(
            index in generate_estimate(),
            sort in generate_estimate(),
            quota in generate_budget(),
            staging_disks in generate_budget(),
            sort_disks in proptest::option::of(generate_budget()),
        ) {
            let budgets = Budgets { quota, staging_disks, sort_disks };
            let fits_alone = |index, sort| fits(index, sort, budgets, |budget| budget.max_bytes);
            let fits_now = |index, sort| fits(index, sort, budgets, |budget| budget.available_bytes);
            let can_fit = fits_alone(index.min_bytes, sort.min_bytes);
            let Decision::Admit { index_bytes, sort_bytes, must_wait, shortage } =
                plan_admission(Demand { index, sort }, budgets)
            else {
                prop_assert!(!can_fit);
                return Ok(());
            };
            prop_assert!(can_fit && fits_alone(index_bytes, sort_bytes));
            prop_assert!(index_bytes >= index.min_bytes && sort_bytes >= sort.min_bytes);
            prop_assert_eq!(shortage.is_none(), fits_alone(index.expected_bytes, sort.expected_bytes));
            if shortage.is_none() {
                prop_assert_eq!([index_bytes, sort_bytes], [index.expected_bytes, sort.expected_bytes]);
                prop_assert_eq!(must_wait, !fits_now(index_bytes, sort_bytes));
            }
            prop_assert!(must_wait || fits_now(index_bytes, sort_bytes));
            let is_alone = [Some(quota), Some(staging_disks), sort_disks].iter().flatten()
                .all(|budget| budget.available_bytes == budget.max_bytes);
            prop_assert!(!(is_alone && must_wait));
        }
    }
}
