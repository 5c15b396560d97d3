//! Messages of the bulk channel.
