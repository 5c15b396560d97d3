# The removal of an orphaned temporary table dropped a permanent one

Found by an independent test by a model.

**Symptom.** After a crash and an OID wraparound, a permanent table got the file number of an orphaned temporary table. The
orphan's removal dropped it from the store.

**Cause.** Temporary and other relations share their numbers, and the collision check saw only storage, which an orphan lacks.
So does an unlogged relation that lost a write.

**Fix.** Patch 82 also looks the number up in `pg_class`. For collisions that exist already, the drop of a temporary relation
skips a logged or unlogged one. Separate numbers were rejected: all 64 bits are in use.

**Test.** `removal_of_an_orphaned_temporary_table_keeps_permanent_tables`.

**Cost.** One index lookup per new file number.
