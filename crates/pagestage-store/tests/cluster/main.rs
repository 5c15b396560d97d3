//! Store clusters on loopback sockets, driven through the client.

mod background_reads;
mod compaction;
mod connections;
mod corruption;
mod empty_disks;
mod harness;
mod log_directory;
mod membership;
mod random_faults;
mod reader_leases;
mod recovery;
mod replaced_nodes;
mod requests;
mod rewrites;
mod slow_links;
mod unfinished_moves;
mod writer_identity;
