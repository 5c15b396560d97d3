# A standby unpacked a database into an empty mount point

**Found by** two reviews by a model.

**Symptom.** A database's directory was a mount point, and the standby had to continue from the base copy. After one start without the disk, it returned 1000 of 2000 rows with
the disk, also after its promotion. With the disk mounted, every start failed with "Device or resource busy".

**Cause.** The start checked the databases only after it had replaced their files. That step also removed each database's directory itself.

A first fix ran the check of `pg_database` earlier. That missed a database whose creation is in the local WAL, and any database after an interrupted replacement. It also refused
a standby whose base copy had the row of a new database but not its directory, and it kept mount points only in `base`.

**Fix.** Before any change, the replacement is refused if the base copy has a `PG_VERSION` for an empty directory, and the database has none elsewhere. The replacement itself leaves
no directory empty: it renames one before its removal, and a new one or a mount point, also in a tablespace, has a marker file until the copy is unpacked. The check of `pg_database` runs
first, but only if the local WAL has the checkpoint record and no replacement is pending. Rejected: refusing every empty directory, because a dropped table or database can leave one.

**Tests.** `standby_does_not_unpack_a_database_into_an_empty_mount_point`, and the scenarios `standby-refresh-*` and `interrupted-refresh-ignores-database-disk`.

**Cost.** A standby that has really lost a database's directory needs a new restore, even if it is behind the base copy. With an empty directory of a database that has no `PG_VERSION`,
the base copy is read twice. A crash or base copy between the server's creation of a directory and of its first file also causes the refusal, whose message gives the remedy.
