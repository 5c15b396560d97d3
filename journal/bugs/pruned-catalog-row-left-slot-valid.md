# The pruning of a catalog row that its creator had deleted left a standby's slot valid

**Found by** an independent test by a model.

**Symptom.** One transaction added a table to a publication, inserted a row, and removed the table again. After `VACUUM`, the valid slot omitted the row. With a dropped table, decoding failed.

**Cause.** The conflict horizon ignored a row version whose `xmin` equals its `xmax`. No MVCC snapshot sees it, but the decoding of that transaction does.

**Fix.** Patch 0223: in a relation that logical decoding reads, such a version advances the horizon of pruning, index deletion and `REINDEX`.
`pg_shdepend` is exempt, because decoding never reads it. An independent test by a model found that otherwise `ON COMMIT DROP` tables invalidated slots and cancelled queries in every database.

**Tests.** `pruning_of_a_catalog_row_that_its_creator_deleted_invalidates_a_slot`, `reindex_without_a_catalog_row_that_its_creator_deleted_invalidates_the_slot`
and `temporary_table_of_another_database_leaves_the_slot_valid`.

**Cost.** With `wal_level = logical`, the removal of such a catalog row conflicts with a standby's slots, but [not with its queries](temporary-table-cancelled-standby-query.md).

**Not fixed.** `ON COMMIT DROP` tables therefore invalidate lagging slots of their own database, although decoding does not need their catalog rows (scenario `temporary-table-invalidates-standby-slot`).
Sparing the slots needs to know that a row belongs to a temporary table, which a row of `pg_attribute` or `pg_type` does not say. A mark in the row's header would change
the page format, and was not built. Without the conflict, a valid slot can omit rows.
