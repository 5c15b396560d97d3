# A standby's logical slot stayed valid without its catalog rows

**Found by** an independent test by a model.

**Symptom.** After a restart of the standby, its slot was valid, and omitted 100 inserts without an error.

**Cause.** A start skips the records whose changes the store has already. Their redo also resolves the snapshot conflict that invalidates such a slot.

**Fix.** Patch 73 resolves the conflict of every skipped record. Rejected: invalidating the slots at any skip, which most restarts would do.

**Test.** `start_invalidates_a_logical_slot_only_if_its_catalog_rows_are_gone`.

**Cost.** None: the slot is invalidated exactly when it would be on a standby that kept running.
