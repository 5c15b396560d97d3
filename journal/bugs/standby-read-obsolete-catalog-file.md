# A standby's session kept reading a rewritten catalog's old file

**Found by** an independent test by a model.

**Symptom.** The primary failed near the end of `VACUUM FULL pg_class`. An open session of a standby never saw a later `RENAME`, and read the wrong table. Stock standbys do the same.

**Cause.** The new relation map takes effect before the commit record, and without it. Only that record invalidates the sessions' open catalogs.

**Fix.** Patch 0127 resets the caches of a standby's sessions after the redo of each relation map.

**Test.** `session_follows_a_catalog_rewrite_that_crashed_before_its_commit`.

**Cost.** Those sessions reload their caches after each rewrite of a mapped catalog and each `CREATE DATABASE` with `WAL_LOG`.
