//! Tests of the log without a store.
