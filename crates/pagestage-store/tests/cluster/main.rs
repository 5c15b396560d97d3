//! Store clusters on loopback sockets, driven through the client.

mod harness;
mod membership;
mod random_faults;
mod recovery;
mod requests;
