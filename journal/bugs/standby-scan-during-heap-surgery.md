# A standby's scan read garbage after `heap_force_kill`

**Found by** a review by a model. The new test reproduced it.

**Symptom.** A cursor had read the first row of a page when the primary removed the second with `pg_surgery`. It failed with "invalid memory alloc request size".

**Cause.** `pg_surgery` takes a cleanup lock on the primary, but logs a page image, whose redo takes none. The scan then followed a dead line pointer to the
page's header. The code is PostgreSQL's.

**Fix.** Patch 0121 logs an exclusive lock of the table before the first change, and the build installs the patched `pg_surgery`. Rejected: a snapshot conflict, after
which a new scan can pin the page. An older snapshot that reads the table later sees the change, as on the primary.

**Test.** `heap_surgery_waits_for_a_scan_of_the_page`.

**Cost.** Replay waits for the transactions that have used the table, and a standby's queries of it wait until the primary's transaction ends.
