# A promotion fenced the primary, and could not redo the remaining WAL

**Found by** an independent test by a model.

**Symptom.** A standby was behind and was promoted. Its remaining WAL raised `max_prepared_transactions` and prepared a transaction, or created a tablespace at
a location that the standby could not use. Neither server could start. A review by a model added two cases: a prepared transaction whose locks need a raised
`max_locks_per_transaction`, and WAL that the primary writes between the check below and the fence.

**Cause.** After a failure, a promotion continues as a crash recovery, which needs those settings and that directory too.

**Fix.** Before the fence, the promotion receives the store's WAL, and reads it from the replay position. It is refused if a setting is too low, or if a new
tablespace's directory is in use or cannot be created. After the fence it checks the WAL since then, and only then writes the control page. A refusal
there lets the old primary start again. Rejected: raising the setting, which needs a new postmaster; and a fence on the condition of no new WAL, which a busy primary starves.

**Tests.** `promotion_that_needs_more_prepared_transactions_leaves_the_primary_running`, `promotion_that_cannot_create_a_tablespace_leaves_the_primary_running`,
`promotion_that_needs_a_larger_lock_table_leaves_the_primary_running` and `promotion_that_cannot_redo_the_wal_since_its_check_lets_the_primary_restart`.

**Cost.** A promotion reads the remaining WAL twice. A lower `max_prepared_transactions` refuses it even if no transaction was prepared.
The lock tables have [their own check](promotion-ignored-lock-tables.md). A refusal after the fence resets the old primary, which waits for the promotion's leases.
