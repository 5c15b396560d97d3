# A failed allocation reset the server

Found by an independent test by a model. A backend at its memory limit aborted in a scan of a table in the store, where PostgreSQL reports SQLSTATE 53200.

**Cause.** Rust aborts the process when an allocation fails.

**Fix.** Each process that uses the store keeps an untouched mapping of 4 MiB. The allocator releases parts of it until a failed allocation succeeds. An attach,
read or prefetch first restores the mapping, or raises 53200. `try_reserve` for the large buffers was rejected: small allocations fail too.

**Test.** `failed_allocation_in_a_scan_is_an_ordinary_error`.

**Cost.** 4 MiB of committed address space per process.

**Limits.** None of these loses data or gives a wrong answer. The process still aborts if one callback allocates more than the 4 MiB, or if another process takes the
released memory first. The server then resets and recovers, as after the kernel's out-of-memory killer, or after a failed allocation in one of PostgreSQL's own critical
sections. A failed allocation in the service is the documented death of the service. One inside zstd is an ordinary error, with XX000 instead of 53200.
