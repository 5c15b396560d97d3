# A standby unpacked a database into an empty mount point

**Found by** two reviews by a model.

**Symptom.** A database's directory was a mount point, and the standby had to continue from the base copy. After one start without the disk, it returned 1000 of 2000 rows with
the disk, also after its promotion. With the disk mounted, every start failed with "Device or resource busy".

**Cause.** The start checked the databases only after it had replaced their files. That step also removed each database's directory itself.

A first fix ran the check of `pg_database` earlier. That missed a database whose creation is in the local WAL, and any database after an interrupted replacement. It also refused
a standby whose base copy had the row of a new database but not its directory, and it kept mount points only in `base`.

A second fix refused an empty directory for which the base copy had a `PG_VERSION`. That missed the directories without such a file, and refused the `base` that a killed replacement had emptied.

**Fix.** Each start [compares the mount points](changed-mount-points.md). The check of `pg_database` still runs before the replacement, but only if the local WAL has the checkpoint
record, no replacement is pending and no disk is new.

**Tests.** `standby_does_not_unpack_a_database_into_an_empty_mount_point`, and the scenarios `standby-refresh-*` and `interrupted-refresh-ignores-database-disk`.

**Cost.** A standby that has really lost a database's directory needs a new restore, even if it is behind the base copy.
