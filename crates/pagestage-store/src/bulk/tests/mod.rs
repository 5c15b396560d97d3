//! Tests of bulk stores with real sockets and files, and a scripted log.

mod cluster;
mod idle;
mod maintenance;
mod protocol;
mod slow_links;
mod upload;
