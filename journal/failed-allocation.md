# A failed allocation reset the server

Found by an independent test by a model. A backend at its memory limit aborted in a scan of a table in the store, where PostgreSQL reports SQLSTATE 53200.

**Cause.** Rust aborts the process when an allocation fails.

**Fix.** Each process that uses the store keeps an untouched mapping of 4 MiB. The allocator releases parts of it until a failed allocation succeeds. An attach,
read or prefetch first restores the mapping, or raises 53200. `try_reserve` for the large buffers was rejected: small allocations fail too.

**Test.** `failed_allocation_in_a_scan_is_an_ordinary_error`.

**Cost.** 4 MiB of committed address space per process.

**Not covered.** More than 4 MiB of allocations between two reads, the service's threads, and another process that takes the released memory first.
A failed allocation inside zstd fails the statement with XX000 instead of 53200.
