# A lookup at a fixed LSN showed a later expose

**Found by** an independent test by a model. A lookup at `ProvisionalAt(1)` answered `Provisional` at first, and `Public` with
`created_lsn` 2 after an expose record at LSN 2.

**Cause.** The expose record overwrites both fields, and a view returned them for every LSN.

**Fix.** A view before the expose record reports `Provisional`, and takes the creation's LSN from the size history. Pruning keeps that
entry for a relation that was created as provisional. A new field would have changed the checkpoint's format.

**Test.** `provisional_lookup_does_not_change_after_an_expose`.

**Cost.** One entry in memory and in checkpoints per such relation. If an earlier release has pruned the entry, the reported
`created_lsn` is an upper bound.
