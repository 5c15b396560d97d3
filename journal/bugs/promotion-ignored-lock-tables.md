# A promotion fenced the primary, and could not recover a prepared transaction's locks

**Found by** a review by a model.

**Symptom.** The primary had raised `max_pred_locks_per_transaction` or `autovacuum_max_workers`, and prepared a transaction with many locks. After the promotion's fence, each start
of the standby failed with "out of shared memory", and the old primary could not start.

**Cause.** The promotion compared only the settings that the WAL has. These two also determine the size of a lock table.

**Fix.** Redo and the scan of the remaining WAL keep the locks of each prepared transaction, beginning with the state files. A promotion is refused if they exceed one of the two
tables, whichever setting is the reason. The other structures that their recovery needs have one entry per transaction, which the check of `max_prepared_transactions` covers.
This replaces the comparison of settings, which also refused promotions whose locks would fit. Rejected: logging more settings, for the same reason.

**Tests.** `promotion_counts_the_locks_of_replayed_prepared_transactions` and `promotion_that_needs_a_larger_lock_table_leaves_the_primary_running`.

**Cost.** The startup process keeps a hash set entry of 17 bytes per lock. The regular lock table's capacity [includes spare shared memory](promotion-refused-locks-that-fit.md).
