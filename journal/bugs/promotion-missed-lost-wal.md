# A promotion completed with WAL that an override had lost

**Found by** an independent test by a model. A standby had replayed an index build, and its `pg_promote` waited for the store while an override lost that build.
The promotion succeeded, and the table then failed with "does not exist in the store", also after a restore.

**Cause.** [The history check](standby-mixed-two-histories.md) of a promotion assumed that the current run had all received WAL. Only the receiver noticed the loss, and it raced with the promotion.

**Fix.** A promotion compares the received WAL with the end of the store's, before the fence and again after it. The refusal leaves a standby, which its receiver then resets.

**Tests.** `promotion_after_an_override_is_refused` and `promotion_during_an_override_is_refused` failed before.

**Cost.** None: the promotion already read both positions.
