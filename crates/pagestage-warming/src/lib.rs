//! Selects the pages of a rebuilt PostgreSQL index that take over the cache space of its predecessor.
//!
//! The two indexes share no block numbers, and their keys have no common type, but they point to the
//! same rows. [`HotRows`] collects the rows of the predecessor's cached leaves, and gives each new page
//! a [`Score`] by its share of them. [`select_blocks`] takes the best. A wrong choice costs only misses.

mod page;
mod selection;

pub use selection::{Heat, HotRows, Score, Selection, select_blocks};
