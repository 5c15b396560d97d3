//! Short runs of every fuzz target on seeded random inputs.

use std::panic;
use std::sync::Once;
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

use pagestage_fuzz::*;
use rand::prelude::*;

/// A server's thread can panic without failing the test's thread.
static HAS_PANICKED: AtomicBool = AtomicBool::new(false);

fn run_target(create_target: fn() -> Target, input_count: u64) {
    static INSTALL_HOOK: Once = Once::new();
    INSTALL_HOOK.call_once(|| {
        let default_hook = panic::take_hook();
        panic::set_hook(Box::new(move |info| {
            HAS_PANICKED.store(true, SeqCst);
            default_hook(info);
        }));
    });
    let mut target = create_target();
    for seed in 0..input_count {
        let mut input = [0; 512];
        StdRng::seed_from_u64(seed).fill_bytes(&mut input);
        let _ = panic::catch_unwind(panic::AssertUnwindSafe(|| target(&input)));
        assert!(
            !HAS_PANICKED.load(SeqCst),
            "a thread of this or a concurrent test panicked at seed {seed}"
        );
    }
}

#[test]
fn messages_decode_or_are_refused() {
    run_target(create_messages_target, 20_000);
}

#[test]
fn damaged_frames_end_their_connection() {
    run_target(create_frames_target, 500);
}

#[test]
fn damaged_extents_yield_no_wrong_page() {
    run_target(create_extents_target, 10_000);
}

#[test]
fn damaged_images_yield_no_wrong_page() {
    run_target(create_images_target, 10_000);
}

#[test]
fn layout_codec_survives_damage_and_changes_no_page() {
    run_target(create_layout_target, 20_000);
}

#[test]
fn generated_commands_apply_and_survive_a_snapshot() {
    run_target(create_commands_target, 50);
}

#[test]
fn damaged_snapshots_and_checkpoints_are_refused_or_readable() {
    run_target(create_snapshots_target, 100);
}

#[test]
fn store_keeps_serving_after_requests_with_boundary_values() {
    run_target(create_requests_target, 30);
}

#[test]
fn damaged_data_directory_yields_no_wrong_page() {
    run_target(create_data_directory_target, 20);
}

#[test]
fn configuration_files_are_accepted_or_refused() {
    run_target(create_configuration_target, 1_000);
}
