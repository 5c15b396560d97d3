# After the rewrite of a catalog, a standby's slot omitted rows and columns

**Found by** an independent test by a model.

**Symptom.** After `VACUUM FULL` of a catalog, a valid slot decoded a transaction without that transaction's own catalog changes.

**Cause.** Decoding finds a catalog row's command IDs by its TID, and needs the mappings of a rewrite. The primary logged them only if it had a logical slot itself.

**Fix.** Patch 0224: the rewrite logs the mappings of all transactions from its `OldestXmin` on. Its conflict invalidates the older slots. A checkpoint keeps the mapping files of a running rewrite,
which no slot may protect now. Rejected: invalidating every slot of the database.
The checkpoint reads the rewrite's status from the commit log. An independent test by a model found that the first version kept the files while any older transaction ran.

**Tests.** `slot_decodes_a_transaction_whose_catalog_was_rewritten` and `checkpoint_keeps_the_mappings_of_a_rewrite_until_its_transaction_ends`.

**Cost.** With `wal_level = logical`, a catalog's rewrite writes and syncs one file for each transaction since its `OldestXmin` that has changed that catalog, as stock PostgreSQL does for a slot.
With one old transaction and 3,000 later ones that created tables, `VACUUM FULL` of four catalogs took 31 s instead of 0.4 s (one run, on a loaded disk).
