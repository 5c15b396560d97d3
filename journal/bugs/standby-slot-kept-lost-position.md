# A standby's logical slot kept a position in lost WAL

**Found by** a model that read the code. A standby's slot decoded WAL, a power loss removed that WAL from its `pg_wal`, and an override removed it from the store.
The standby started with the slot, which returned one of the restored primary's two insertions. With `restart_lsn` in the lost WAL too, the read failed with "invalid resource manager ID".

**Cause.** After a power loss, [the history check](standby-mixed-two-histories.md) relies on the minimum recovery point. Saving a slot did not advance it.

**Fix.** Patch 0340 advances it to the replay position before a standby saves a logical slot or a decoding snapshot, which is named by its LSN alone.
The start then notices the loss and continues from the base copy, which removes the slots, as it does without a power loss.

**Test.** The scenario `standby-power-loss-keeps-slot-position` failed before. The snapshot's case was found by reading the code, and has no test.

**Cost.** At most one sync of `pg_control` for each such file, which already takes three syncs. Not measured.

**Limit.** By reading, a synchronized slot can be saved with a position that the standby has received but not replayed. That position is in lost WAL only if the primary's subscriber
confirmed that WAL. The procedure for an override already creates such a subscriber again, and the next synchronization drops a slot that the restored primary lacks.

**Later.** The patch is deleted. A crashed standby now [continues from the base copy](standby-kept-lost-tablespace.md) after any override.
