# A standby that started at a shutdown checkpoint lacked the locks of prepared transactions

**Found by** an independent test by a model.

**Symptom.** A prepared transaction had rewritten a table. A standby's transaction counted 20,000 rows before `COMMIT PREPARED`, and 0 after it. With an open cursor, replay and a promotion hung.

**Cause.** A shutdown checkpoint logs no locks, and `StandbyRecoverPreparedTransactions` restored only `pg_subtrans`. The locks arrived with the primary's next snapshot record.

**Fix.** Patch 0222: that function also acquires the `AccessExclusiveLock`s in each transaction's state. Rejected: a snapshot record at the primary's start, which a standby lacks while the primary is stopped.

**Test.** `start_at_a_shutdown_checkpoint_acquires_the_locks_of_prepared_transactions`.

**Cost.** None: a standby that kept running holds the same locks.
