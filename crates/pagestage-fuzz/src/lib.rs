//! Fuzz targets. `fuzz/` runs them under libFuzzer, and `tests/` on seeded random inputs.
//!
//! Random bytes rarely pass a checksum or name an existing relation. Each target therefore reads
//! its input as a list of choices: which valid value to start from, and how to damage it.

mod configuration;
mod database;
mod extents;
mod fixture;
mod frames;
mod generator;
mod images;
mod input;
mod layout;
mod messages;
mod store;

pub use configuration::create_configuration_target;
pub use database::{create_commands_target, create_snapshots_target};
pub use extents::create_extents_target;
pub use frames::create_frames_target;
pub use images::create_images_target;
pub use layout::create_layout_target;
pub use messages::create_messages_target;
pub use store::{create_data_directory_target, create_requests_target};

/// Runs one input. A panic on any thread is a defect.
pub type Target = Box<dyn FnMut(&[u8])>;
