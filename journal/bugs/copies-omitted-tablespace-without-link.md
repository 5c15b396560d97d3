# A base copy and a backup omitted a tablespace whose link was missing

**Found by** an independent test by a model.

**Symptom.** A link in `pg_tblspc` was deleted under the running server. The next base copy replaced the good one, and a restore lacked the tables.
Without the link of the store's tablespace, `pg_basebackup` succeeded with none of its relations.

**Cause.** Both checked only the links that existed.

**Fix.** A base copy that would replace another needs a link for each row in the file of `pg_tablespace`. A backup needs the store's link if the store has relations.

**Tests.** `missing_link_fails_the_base_copy` and `missing_link_of_the_store_fails_a_backup`.

**Cost.** The file has a dropped tablespace's row until the next checkpoint, so a copy that overlaps `DROP TABLESPACE` fails with a warning until then.
After a crash inside that statement, copies fail until it is repeated.
