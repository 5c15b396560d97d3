# A cursor on a sequence blocked replay, promotion and checkpoints

**Found by** an independent test by a model.

**Symptom.** A cursor had fetched the row of a sequence. After `ALTER SEQUENCE ... RESTART`, a standby's replay and promotion, or a primary's checkpoints, waited until the cursor's end.

**Cause.** `ALTER SEQUENCE` replaces the storage under `ShareRowExclusiveLock`, which admits scans and is not replayed. `InvalidateBuffer` loops while the old page is pinned,
without a recovery conflict. Stock PostgreSQL has the same loop in the altering backend and in redo; here the checkpointer also discards that buffer.

**Fix.** Patch 311: the primary keeps stock PostgreSQL's lock, and logs an `AccessExclusiveLock` for standbys when it replaces the storage. The transaction's commit or abort record releases it.
Rejected: taking that lock on the primary. It unblocked the checkpoints, but a review by a model showed that `pg_dump` then deadlocks with a migration that alters a sequence and its table.

**Tests.** The scenarios `sequence-cursor-blocks-replay` and `alter-sequence-blocks-reader`.

**Cost.** On a standby, a `SELECT` from the sequence waits for the altering transaction, and an earlier one gets a recovery conflict.

**Known issue.** On a primary, the cursor still blocks the altering backend and the checkpoints, as the scenario `sequence-cursor-blocks-checkpoints` shows.
The lock is also missing from checkpoints' lock lists and from a prepared transaction's state file. A standby whose replay starts between the statement and its commit
therefore lacks it, and its cursor can still block replay and promotion. This follows from the source, and has no test.
