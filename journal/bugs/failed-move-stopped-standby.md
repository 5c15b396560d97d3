# A failed move of a database stopped a standby

**Found by** an independent test by a model, with a random load of DDL.

**Symptom.** `ALTER DATABASE ... SET TABLESPACE` was cancelled, the destination was dropped, and a new tablespace reused its location. The standby stopped with "is in use".

**Cause.** The primary removes the failed copy without WAL. The standby's redo of the drop removed only the copy's relations, so `PG_VERSION` and `pg_filenode.map` kept the
version directory, which then looked like that of another server.

**Fix.** That redo empties the databases' directories, under the same condition as before: the server is from a restore, and no other link shares the location.

**Test.** The scenario `cancelled-database-move-stops-standby`.

**Cost.** None.
