# A cursor on a sequence blocked replay, promotion and checkpoints

**Found by** an independent test by a model.

**Symptom.** A cursor had fetched the row of a sequence. After `ALTER SEQUENCE ... RESTART`, a standby's replay and promotion, or a primary's checkpoints, waited until the cursor's end.

**Cause.** `ALTER SEQUENCE` replaced the storage under `ShareRowExclusiveLock`, which admits scans and is not replayed. `InvalidateBuffer` loops while the old page is pinned,
without a recovery conflict. Stock PostgreSQL has the same loop in the altering backend and in redo; here the checkpointer also discards that buffer.

**Fix.** Patch 311: every option except `OWNED BY` takes `AccessExclusiveLock`, as `SET LOGGED` and `TRUNCATE ... RESTART IDENTITY` already do.
Rejected: upgrading the lock at the rewrite, which can deadlock with a reader that calls `nextval`; and a lock on standbys alone, which leaves the checkpoints blocked.

**Test.** The scenario `sequence-cursor-blocks-replay`.

**Cost.** Unlike in stock PostgreSQL, the statement waits for transactions that have selected from the sequence, such as that of `pg_dump`, and `nextval` queues behind it.
Such a `SELECT` waits for the altering transaction, also on a standby, where an earlier one gets a recovery conflict. Two transactions that both select from a sequence and then alter it can deadlock.
