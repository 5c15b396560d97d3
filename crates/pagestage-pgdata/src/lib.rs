//! The copy of a PostgreSQL data directory in the store (W1, W3, W5).
//!
//! The extension writes it, and [`restore_data_directory`] reads it. This crate holds what both
//! need, and does not link to PostgreSQL. `docs/reference/formats.md` lists the formats.

pub mod archive;
mod configuration;
mod configuration_syntax;
mod control;
mod error;
pub mod file_versions;
mod followed_history;
mod followed_run;
mod key_files;
pub mod last_location;
pub mod layout;
mod mark_scan;
pub mod page_lsns;
mod refresh;
pub mod renewal;
mod restore;
mod snapshot;
pub mod stamps;
pub mod standby_report;
pub mod start;
pub mod state_file;
pub mod status_counts;
mod tablespace_mapping;
mod timeline_owner;
mod unarchived_wal;
pub mod unfinished_directory;
mod versioned_page;
pub mod visibility_masks;
mod wal_reader;
mod wal_stream_state;

pub use configuration::{Configuration, normalize_path};
pub use control::{
    Archive, BaseCopy, Control, EndedRun, Fallback, LegacyControl, RunId, StoredControl,
};
pub use error::{Error, PathContext, Result};
pub use followed_history::FollowedHistory;
pub use followed_run::FollowedRun;
pub use mark_scan::{MarkScan, TimedRecord};
pub use refresh::{clear_directory, refresh_data_directory};
pub use restore::{
    RestoreOptions, RestoreReport, format_setting, rehearse_restore, restore_data_directory,
};
pub use snapshot::{Attachment, Snapshot, hold_writer_lease};
pub use tablespace_mapping::{
    TablespaceMapping, create_private_directory, is_incomplete, mark_complete, mark_incomplete,
};
pub use timeline_owner::{CONTINUE_TIMELINE_PATH, ForkCause, TimelineOwner};
pub use unarchived_wal::UnarchivedWal;
pub use wal_reader::{read_control, read_timeline_owner, receive_wal};
pub use wal_stream_state::WalStreamState;
