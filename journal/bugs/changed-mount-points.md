# A standby took the old files of a returning disk as current

**Found by** an independent test by a model.

**Symptom.** A tablespace's `PG_17_*` directory, or a database's directory in it, was a mount point. A standby continued from the base copy without that disk. With the disk, and
after its promotion, it had 1000 of 2000 rows. If the disk of `PG_17_*` was mounted, the refresh failed with "Device or resource busy".

**Cause.** Each earlier check inferred a missing disk from one expected file, so it covered one position of a mount point. Many directories have no such file, and can be empty.

**Fix.** Each start records its mount points in `pagestage/mount-points`, and compares them with the earlier ones. A missing disk refuses the start. A new disk makes a standby
refresh, and refuses a primary. Both refuse a promotion. The file changes only after the refresh, whose marker makes each start repeat it. The refresh empties a mount point at any
depth, and keeps the link of a tablespace whose disk is missing if the WAL creates it. The search for empty directories and the markers in databases' directories are deleted.

Rejected: refusing empty directories, because a dropped table leaves one; and a stamp file in each directory, because `DROP TABLESPACE` needs them empty and redo creates them without it.

**Tests.** The scenarios `standby-refresh-*`; `changed-mount-points`, with six positions, kills and a promotion; and `refresh_needs_the_disk_of_a_tablespace_that_is_newer_than_the_base_copy`.

**Cost.** Each start and promotion lists those directories; not measured. After a deliberate move of files to or from such a disk, the operator deletes the file. Otherwise a primary
is refused, and a standby is refused or refreshes, which removes its replication slots.

**Scope.** A disk that no start of this release has seen cannot count as missing: its files count as deleted until it returns, which the rule then notices.
An older block-level copy of a disk at the same mount point is not noticed; [another disk is](container-volume-hid-missing-disk.md). That is outside the fault model, which has restored disks only for the store, and for a server its whole data directory or `pg_wal`.
