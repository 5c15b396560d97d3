# A standby's plan relied on a dropped unique index

**Found by** an audit by a model, and reproduced by an independent test by a model.

**Symptom.** One statement returned one joined row, and two rows of the joined table.

**Cause.** `DROP INDEX CONCURRENTLY` ends the uniqueness check after it has waited for the table's users on the primary. A standby's plan that had removed a join
because of the index could take its snapshot after a duplicate. It scans no index, so the check of scans did not apply.

**Fix.** Patch 72 logs an exclusive lock on the table before a unique index is retired, so replay waits for the same users on each standby. Rejected: a check
at the executor's start, which cannot see an index that is already gone.

**Test.** `cached_plan_does_not_rely_on_a_unique_index_that_was_dropped_before_the_snapshot`, which now expects replay to wait.

**Cost.** The concurrent drop of a unique index delays replay for the transactions that have used its table, and then cancels them. `REINDEX CONCURRENTLY` does not.
