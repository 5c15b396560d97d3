//! Each safety mechanism is necessary, and a test detects its removal.

use pagestage::PublishMode;
use pagestage_fault::Mutation;

use crate::cache::check_cache_churn;
use crate::eviction::{BEFORE_FENCE_POINT, EvictionPath, PausedEviction};
use crate::fencing::{check_diverged_append, check_ended_epoch};
use crate::harness::TestCluster;
use crate::integrity::check_late_attempt;

fn start_mutated_cluster(mutation: Mutation) -> TestCluster {
    TestCluster::builder(PublishMode::default())
        .with_cache_entries(8)
        .with_mutation(mutation)
        .start()
}

#[test]
#[should_panic(expected = "P1 violated")]
fn eviction_is_lost_without_the_state_recheck() {
    let cluster = start_mutated_cluster(Mutation::SkipStateRecheck);
    PausedEviction::start(&cluster, EvictionPath::Direct, BEFORE_FENCE_POINT).check_commit();
}

#[test]
#[should_panic(expected = "P1 violated")]
fn eviction_is_lost_without_the_fence() {
    let cluster = start_mutated_cluster(Mutation::SkipFence);
    PausedEviction::start(
        &cluster,
        EvictionPath::Direct,
        "manager.write.state_rechecked",
    )
    .check_commit();
}

#[test]
#[should_panic(expected = "P3 violated")]
fn write_fails_without_the_cache_pin() {
    check_cache_churn(&start_mutated_cluster(Mutation::SkipCachePin), 40, 7);
}

#[test]
#[should_panic(expected = "violated")]
fn replaced_writer_is_accepted_without_fencing() {
    check_late_attempt(
        &start_mutated_cluster(Mutation::SkipWriterFencing),
        "manager.finish.before_commit",
    );
}

#[test]
#[should_panic(expected = "R1 violated")]
fn record_of_an_ended_epoch_is_applied_without_the_epoch_check() {
    check_ended_epoch(&start_mutated_cluster(Mutation::SkipEpochCheck));
}

#[test]
#[should_panic(expected = "R1 violated")]
fn record_of_another_log_is_applied_without_the_digest_check() {
    check_diverged_append(&start_mutated_cluster(Mutation::SkipDigestCheck));
}
