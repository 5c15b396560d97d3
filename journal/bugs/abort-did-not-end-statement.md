# An aborted build kept computing

**Found by** independent tests by models. `pagestage build abort` reported success, and the backend of an HNSW build ran for another 61 s.

**Cause.** A builder learned of an abort only from its next extension or read of the index. HNSW builds its graph in memory first, and a sorted build first scans and sorts.

**Fix.** While the access method runs, a timer of the builder checks the build's state in shared memory every 100 ms, and requests a cancel.
An error callback replaces the message and the SQLSTATE of that cancel by the cause of the abort, so a failed eviction is still an `io_error`.
The builder withdraws an unhandled request when it stops the timer.

**Rejected.** The service could send `SIGINT` to the builder. That signal can arrive after the statement has ended, and cancel the next one. Excluding that needs a handshake with a process that can die.

**Tests.** `abort_ends_a_computing_build_and_no_later_statement` and `failed_eviction_ends_a_computing_build_with_its_cause`.
