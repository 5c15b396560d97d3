# Starts on an empty mount point that the tablespace check missed

**Found by** an independent test by a model; the last row by reading.

In each case the server wrote into the mount point. The disk later hid those files, or a base copy without the disk's files replaced the good one.

| Trigger | Cause | Fix | Test in `lost_disks.rs` |
|---|---|---|---|
| A standby continues from a new base copy | It unpacked the copy before the check | A link of the copy needs its version directory first | `standby_does_not_unpack_a_base_copy_into_an_empty_mount_point` |
| The pending WAL creates the tablespace | Every tablespace in that WAL was exempt | Only a drop or a reuse of the location exempts it | `tablespace_that_the_pending_wal_creates_needs_its_disk` |
| `GRANT` and `VACUUM` after a standby's last checkpoint | A row's transaction that is newer than the checkpoint counted as aborted | Its outcome is unknown, so the row counts | `tablespace_whose_row_is_newer_than_the_restartpoint_needs_its_disk` |
| A database's directory is a mount point, or has been deleted | Only tablespaces were checked | A start and a base copy need `PG_VERSION` for each valid row of `pg_database`, unless the pending WAL creates, moves or drops that database | `empty_database_directory_refuses_the_start_and_fails_the_base_copy` |

A standby itself lacks a version directory while it creates or replaces one. The file `pagestage-incomplete` in the location then shows that the disk is mounted
(`standby_starts_after_a_crash_between_a_link_and_its_version_directory`).

**Cost.** Two reads of `pg_database` per check. To give up a tablespace that is a database's default, the operator also creates that database's `PG_VERSION`.
A standby that is refused during its refresh has already removed its old files, and repeats the refresh.

**Rows without hint bits.** The first check of databases trusted only hint bits, so it missed a database until a connection and a checkpoint had followed its creation or change.
It now also reads the commit log's files, and the pending WAL for a creation that spans the last checkpoint. The tests are
`database_whose_row_has_no_hint_bit_needs_its_directory` and `database_whose_creation_spans_the_last_checkpoint_needs_its_directory`.
