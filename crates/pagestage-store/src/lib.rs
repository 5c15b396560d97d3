//! A node of the pagestage page store.

pub mod bulk;
pub mod database;
