//! Store clusters on loopback sockets, driven through the client.

mod compaction;
mod corruption;
mod harness;
mod membership;
mod random_faults;
mod recovery;
mod requests;
