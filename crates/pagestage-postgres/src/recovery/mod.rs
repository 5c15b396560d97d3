//! The start of a primary, redo, and the base copy from which a restore begins.

pub mod base_copy;
pub mod directory;
pub mod redo;
pub mod replay;
pub mod startup;
