# A standby's transaction lost a partition after a concurrent detach

**Found by** an independent test by a model.

**Symptom.** A REPEATABLE READ transaction had read one partition through the parent. After `DETACH PARTITION CONCURRENTLY` of the other, it counted 100 of 200 rows.

**Cause.** The detach waits only for the primary's lockers of the parent, and logged no lock of it. Stock PostgreSQL does the same.

**Fix.** Patch 0097: the second phase and `FINALIZE` log an exclusive lock of the parent, in a subtransaction that aborts at once. Rejected: a snapshot conflict, which
cancels the queries of other tables; and holding the lock until the commit, which blocks the standby's queries while the primary waits for the partition's lock.
On the primary, `FINALIZE` also waits for older snapshots that have not used the parent. Patch 0122 logs a conflict with those that precede the first phase.

**Test.** `concurrent_detach_waits_for_the_same_transactions_as_on_the_primary`. It fails without the lock that `FINALIZE` logs, because one of its transactions has a lock but no snapshot.

**Cost.** Replay waits for the transactions that have used the parent, up to `max_standby_streaming_delay`, and new queries of the parent wait behind it.
After `FINALIZE` it also waits for those snapshots of the database.

Without `FINALIZE`, a transaction that first uses the parent after the detach does not see the partition, even with an older snapshot. The primary
gives the same answer, and no promise covers more.
