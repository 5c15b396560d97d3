# A prepared transaction kept a crashed transaction's locks on standbys

An independent test by a model found it by reading, and tests reproduced it.

**Symptom.** After a crash of the primary or a promotion, a standby kept the `AccessExclusiveLock` of a transaction that had been running.

**Cause.** A crashed transaction has no abort record. PostgreSQL releases its locks only once no older transaction runs, and a prepared one does.

**Fix.** At a shutdown checkpoint or an end-of-recovery record, patch 0151 releases all locks except those of prepared transactions and their subtransactions.

**Tests.** `crash_releases_locks_behind_a_prepared_transaction` and `promotion_releases_locks_behind_a_prepared_transaction`.

**Cost.** None.
