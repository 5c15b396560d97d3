# A standby's new logical slot inherited the `catalog_xmin` of another database's slot

**Found by** a model that read the code.

**Symptom.** A valid slot omitted an inserted row, if replay passed a snapshot record, a catalog change and its pruning during the first steps of the slot's creation.
Without that race, a `VACUUM` could invalidate a new slot for rows that were deleted before its creation.

**Cause.** PostgreSQL assumes that the oldest `catalog_xmin` of its slots has protected the catalogs of all databases. On a standby without feedback, pruning continues and invalidates only the slots of its own database.

**Fix.** Patch 0280: a new slot's `catalog_xmin` is the next transaction ID, as it already was for a standby's first slot. The slot ignores the snapshot records with older transactions.
A copy of a slot keeps the `catalog_xmin` of its source.

**Tests.** The scenario `new-standby-slot-inherits-old-xmin`, and `new_slot_does_not_inherit_the_conflicts_of_a_slot_of_another_database`.

**Cost.** The creation of a standby's further slots can wait for one more snapshot record. Not measured.
