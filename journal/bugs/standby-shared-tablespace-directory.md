# A standby put two tablespaces into one directory

**Found by** a review by a model, in the fix for [stale links](stale-tablespace-link.md).

**Symptom.** The primary moved a tablespace by its link, and created another at the old location. The standby linked both to one directory. The redo of a database's move between
them deleted its files. Conversely, a standby refused its promotion for the missing directory of a tablespace whose creation had never committed.

**Cause.** The checks did not know the outcome of a creation. They took it for uncommitted if the WAL reused its location, and otherwise for committed.

**Fix.** Redo and the scan of the WAL follow each creation to its commit record. Only a creation without one gives up its location, and a promotion needs no directory for it.

**Tests.** `standby_refuses_the_reused_location_of_a_moved_tablespace` and `running_standby_accepts_the_reused_location_of_an_uncommitted_tablespace`. The tests of uncommitted
tablespaces now kill the server before the commit; they used to delete the committed row.

**Cost.** In the first case the standby stops until its operator moves the tablespace too.

A [later fix](restore-misses-moved-tablespace.md) covers restores, and standbys without a `--tablespace-mapping`.
