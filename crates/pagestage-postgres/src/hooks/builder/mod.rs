//! Concurrent index builds on a builder (B1-B8). [`pagestage_builder`] has the builder's own process.
//!
//! | Runs on | Files |
//! |---|---|
//! | The primary's session | `dispatch` chooses builders, `job` drives one, and `specification` describes the index |
//! | The builder's private standby | `worker` runs the commands, `replay` pauses the replay, and `link` talks to the builder |
//! | Both | `installation`, `messages`, `session_settings` and `versions` |

pub mod dispatch;
mod installation;
mod job;
mod link;
mod messages;
mod replay;
mod session_settings;
mod specification;
mod versions;
pub mod views;
pub mod worker;
