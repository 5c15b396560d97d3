//! Store clusters on loopback sockets, driven through the client.

mod harness;
mod requests;
