//! Failures that have hit other systems that stage index builds, reproduced with real processes.
//!
//! Each test starts its own cluster and drives database processes that attach to a compute node.
//! Fault points force the interleavings. An assertion about a promise or invariant names it, as in
//! "P1 violated", so that `mutations` can tell a detected bug from a broken test.

/// Defines a `fenced` and a `streamed` test for each function that takes a publish mode.
macro_rules! test_in_both_modes {
    ($($name:ident),+ $(,)?) => {$(
        mod $name {
            #[test]
            fn fenced() {
                super::$name(pagestage::PublishMode::Fenced);
            }

            #[test]
            fn streamed() {
                super::$name(pagestage::PublishMode::Streamed);
            }
        }
    )+};
}

mod cache;
mod crashes;
mod eviction;
mod extensions;
mod fencing;
mod harness;
mod integrity;
mod mutations;
mod workers;
