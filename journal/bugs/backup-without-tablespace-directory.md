# A backup silently omitted all relations in the store

**Found by** an independent test by a model. A cleanup job removed the empty `PG_17_*` directory of the store's tablespace. The server continued,
and `pg_basebackup` and `pg_verifybackup` succeeded without those relations.

**Cause.** PostgreSQL takes a missing directory for a dropped tablespace, and returned before it reached the extension's relations.

**Fix.** Patch 140 fails the backup if the store has relations. Sending them anyway was rejected: the directory can also have had the
initial forks of unlogged relations.

**Test.** `backup_fails_without_the_directory_of_the_store_tablespace`.

**Cost.** None.
