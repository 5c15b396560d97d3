# A promotion fenced the primary, and could not redo the remaining WAL

**Found by** an independent test by a model.

**Symptom.** A standby was behind and was promoted. Its remaining WAL raised `max_prepared_transactions` and prepared a transaction, or created a tablespace at
a location that the standby could not use. Neither server could start.

**Cause.** After a failure, a promotion continues as a crash recovery, which needs that setting and that directory too.

**Fix.** Before the fence, the promotion receives the store's WAL, and reads it from the replay position. It is refused if the setting is too low, or if a new
tablespace's directory is in use or cannot be created. Rejected: raising the setting, which needs a new postmaster.

**Test.** `promotion_that_needs_more_prepared_transactions_leaves_the_primary_running` and `promotion_that_cannot_create_a_tablespace_leaves_the_primary_running`.

**Cost.** A promotion reads the remaining WAL twice. A lower `max_prepared_transactions` refuses it even if no transaction was prepared.

**Limit.** The check misses the WAL that a running primary writes between it and the fence.
