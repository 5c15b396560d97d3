//! Tests of the buffer pool over storage in shared memory.

mod operations;
mod processes;
mod support;
