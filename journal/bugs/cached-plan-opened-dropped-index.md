# A standby's prepared statement failed with an internal error

**Found by** an independent test by a model.

**Symptom.** A statement waited for the lock of one index while another was rebuilt concurrently. It failed with "could not open relation with OID", which clients do not retry.

**Cause.** A cached plan locks its indexes only when its execution starts. The primary's wait for the table's lockers does not cover a standby.

**Fix.** Patch 0128 reports a recovery conflict if a plan's index is gone.

**Test.** `cached_plan_whose_index_is_dropped_during_a_lock_wait_gets_a_conflict`.

**Cost.** None.
