# The regression suite failed because one test passed

**Symptom.** `regression_suite_passes` failed in one CI run of many. Its output had only the expected differences of `tablespace`, and lacked the expected one of `stats`.

**Cause.** `stats` expects a checkpoint to raise `fsyncs` in `pg_stat_io`. A table in the store has no local file, so the counter stayed, and that difference was listed as expected.
The likely cause of the exception is a local file that the same checkpoint synced, such as a shared catalog. That was inferred from the output, not reproduced.

**Fix.** A checkpoint counts its wait for the store as an fsync, which is also what a DBA expects from that view. The output now equals stock's whether or not a local file is synced.

**Test.** `regression_suite_passes`, which no longer permits a difference in `stats`.
