# A standby's slot creation failed after the primary's crash

Found by an independent test by a model. The primary prepared a transaction and crashed while a standby created a slot with a snapshot. The creation failed with "initial slot snapshot too large".

**Cause.** That snapshot listed each uncommitted ID between its bounds as running, and so all 65,536 [skipped IDs](reused-transaction-id.md).

**Fix.** It omits the IDs that are neither running nor committed. They can never become visible.

**Test.** `snapshot_of_a_standby_slot_omits_skipped_ids`.
