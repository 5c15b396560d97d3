# A subscriber that copied a table from a standby lost rows

**Found by** an independent test by a model.

**Symptom.** Under one session's updates, the initial copy had 1 to 31 of 100 rows. The table became synchronized without an error.

**Cause.** A new slot's snapshot is that of a running-transactions record. The WAL sender sets its `xmin` only after it has decoded that record.
Pruning that replay applied in between conflicted with nothing. The same held for a promotion's cancellation of old snapshots.

**Fix.** Patch 0221: before it resolves a snapshot conflict, replay waits until each such WAL sender of the database has decoded the last replayed running-transactions record.
The sender then has an `xmin`, or will get a later snapshot. After `max_standby_streaming_delay`, or in a promotion, replay records the horizon instead, and the sender
raises a conflict if its snapshot is not past it. A standby's sender no longer sleeps until the listed transactions end, which needs replay.
Rejected: only the recorded horizon, with which a copy under load may never succeed; and a wait for the slot's `effective_xmin`, which blocks the record that the slot needs.

**Tests.** `replay_waits_for_the_snapshot_of_a_new_slot`, `snapshot_of_a_new_slot_conflicts_only_if_replay_has_passed_it`, `promotion_cancels_the_outdated_snapshot_of_a_new_slot`
and `replay_does_not_wait_for_a_slot_that_needs_later_records`.

**Cost.** With `wal_level = logical`, each conflicting record scans the slots. During a slot's creation, replay can wait for its decoding.
