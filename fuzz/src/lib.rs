//! Connects a target of `pagestage-fuzz` to libFuzzer.

/// Defines the libFuzzer entry point for the target that `$create_target` returns.
#[macro_export]
macro_rules! define_target {
    ($create_target:ident) => {
        thread_local! {
            static TARGET: std::cell::RefCell<pagestage_fuzz::Target> =
                pagestage_fuzz::$create_target().into();
        }
        libfuzzer_sys::fuzz_target!(|input| TARGET.with_borrow_mut(|target| target(input)));
    };
}
