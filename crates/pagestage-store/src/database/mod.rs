//! The deterministic state machine of one database.
