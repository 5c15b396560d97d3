# A promotion was refused for locks that fit

**Found by** a review by a model.

**Symptom.** A prepared transaction had 10,000 locks. A standby with the primary's settings was refused its promotion.

**Cause.** [The check](promotion-ignored-lock-tables.md) used the lock table's nominal size, but that table grows into spare shared memory. Its real capacity was not predictable:
each of a table's 32 freelists allocated its own entries, and so did those of the buffer table.

**Fix.** With patch 0200, the startup process uses the entries of all freelists before it allocates more. The memory that a crash recovery needs then follows from the numbers of
locks and holders, and the check compares it with the memory that was free at the server's start. It adds 256 locks, because a primary with a full table refuses
every connection. If a standby's sessions have taken that memory, the promotion fails after the fence,
resets the server, and ends with that crash recovery. Rejected: a margin for the freelists, which still refuses locks that fit; and taking as many locks as a test, which depends
on their hash values and fails the standby's queries meanwhile.

**Tests.** `promotion_accepts_locks_beyond_the_nominal_size_of_the_lock_table` and `promotion_at_the_limit_of_the_lock_table_ends_with_a_primary`.

**Cost.** Redo inspects up to 31 other freelists when one is empty; this was not measured. The value that a refusal names is sufficient, but not the lowest possible.
