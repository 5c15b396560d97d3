# A standby's transaction lost a partition after a concurrent detach

**Found by** an independent test by a model.

**Symptom.** A REPEATABLE READ transaction had read one partition through the parent. After `DETACH PARTITION CONCURRENTLY` of the other, it counted 100 of 200 rows.

**Cause.** The detach waits only for the primary's lockers of the parent, and logged no lock of it. Stock PostgreSQL does the same.

**Fix.** Patch 0097: the second phase and `FINALIZE` log an exclusive lock of the parent, in a subtransaction that aborts at once. Rejected: a snapshot conflict, which
cancels the queries of other tables; and holding the lock until the commit, which blocks the standby's queries while the primary waits for the partition's lock.

**Test.** `concurrent_detach_waits_only_for_transactions_that_have_used_the_parent`.

**Cost.** Replay waits for the transactions that have used the parent, up to `max_standby_streaming_delay`, and new queries of the parent wait behind it.

**Limit.** A transaction that first uses the parent after that wait does not see the partition, even with an older snapshot. The same holds on the primary, except
that `FINALIZE` waits for all older snapshots there.
