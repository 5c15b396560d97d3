# A cursor on a sequence blocked replay, promotion and checkpoints

**Found by** an independent test by a model.

**Symptom.** A cursor had fetched the row of a sequence. After `ALTER SEQUENCE ... RESTART`, a standby's replay and promotion, or a primary's checkpoints, waited until the cursor's end.

**Cause.** `ALTER SEQUENCE` replaced the storage under `ShareRowExclusiveLock`, which admits scans and is not replayed. `InvalidateBuffer` loops while the old page is pinned,
without a recovery conflict. Stock PostgreSQL has the same loop in the altering backend and in redo; here the checkpointer also discards that buffer.

**Fix.** Patch 311: every option except `OWNED BY` takes `AccessExclusiveLock`, as `SET LOGGED` and `TRUNCATE ... RESTART IDENTITY` already do.
Rejected: upgrading the lock at the rewrite, which can deadlock with a reader that calls `nextval`; and a lock on standbys alone. The latter was built and undone. It leaves the checkpoints blocked, and an independent test by a model
showed that a primary's `SELECT` from the sequence then gets no row or an error, as in stock PostgreSQL: 10 times during 968 alterations.

**Tests.** The scenarios `sequence-cursor-blocks-replay` and `sequence-reader-gets-no-row`.

**Cost.** Unlike in stock PostgreSQL, the statement waits for transactions that have selected from the sequence, such as that of `pg_dump`, and `nextval` queues behind it.
Such a `SELECT` waits for the altering transaction, also on a standby, where an earlier one gets a recovery conflict. Two transactions that both select from a sequence and then alter it can deadlock.

**Open.** A review by a model found that `pg_dump` can deadlock with a transaction that alters a sequence and then its table (`alter-sequence-deadlocks-with-dump`). The lock stays, because an error is better than a wrong answer.
