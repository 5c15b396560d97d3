# The descriptor limit lost evictions and stopped publishes

Found by an independent test by a model, with the usual `ulimit -n 1024` and no fault.

**Symptoms.** With eight attached threads, an eviction got `EMFILE` and was discarded, which aborted the build or lost a
local-only relation. Five concurrent publishes of many segments hung. In PostgreSQL they ended the WAL shipper and reset the
server; a shutdown failed and emptied the unlogged tables; and recovery failed if `max_files_per_process` exceeded the limit.

**Cause.** Each attachment had two caches of `limits.max_open_segments` files, and each publish a third, with its own
connections. A cache grew until `EMFILE`, and could close only its own files. The extension reserved one cache, sized by a setting.

**Fix.**

- `staging/file_cache.rs`: all caches of a process share one budget, at most a quarter of the soft limit. Any open can close any
  unused file. If none exists, the call releases the fence and waits. One cache under one lock was rejected: every page
  access would take that lock, and a `fork` could inherit it. A connection at the limit closes a cached file too.
- `bulk/budget.rs`: one extent per 16 descriptors is read or sent at a time, and an eighth of the limit is for idle connections.
- The extension sizes the budget by the real limit, and takes all of it from the server's `max_safe_fds`. The WAL shipper
  waits for a descriptor.

**Tests.** `crates/pagestage/tests/descriptors.rs`, and `descriptors.rs` of the PostgreSQL tests.

**Cost.** A process keeps half as many files open by default. A hit takes an uncontended lock and a reference count. With a
limit of 1,024, at most 64 extents are in flight per node. Speed was not measured.
