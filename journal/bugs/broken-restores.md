# Restores that succeeded and left a broken server

**Found by** an independent test by a model.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A restore overwrote the tablespace of a running server | A relative link was checked against the working directory, and followed from `pg_tblspc` | The copy has absolute locations. Those of old copies are resolved from `pg_tblspc`. | `restore_does_not_write_through_a_relative_tablespace_link` |
| Two tablespaces were mapped to one directory | The exception for the link of a dropped tablespace compared mapped locations | Refused by the command, or by the start for a tablespace in the WAL | `relative_link_and_shared_directory_are_refused` |
| A second restore deleted the result of the first | No lock | `flock` on the directory | `restore_leaves_the_directory_of_a_running_restore_alone` |
| The link of a dropped tablespace broke `pg_basebackup` | Redo keeps the link of a directory with files, such as an init fork that a start had removed without WAL | The redo of the drop always removes the link | `restore_keeps_no_link_of_a_dropped_tablespace` |
| The start failed after a setting was lowered | Old WAL was replayed with the newest settings | `recovery-settings` has their highest values since the base copy, and the first run uses them | `restored_server_replays_wal_that_needs_higher_settings` |
| An old disk kept a logical slot that could never be read | The fetched WAL had removed its catalog rows | Redo invalidates it, as on a standby | `old_disk_invalidates_the_slot_whose_catalog_rows_are_gone_and_a_crash_does_not` |
| A tablespace inside the data directory failed every restore; a link to a parent inflated the copy; names that are not UTF-8 and a table's file behind a link were omitted | The copy's traversal | Each is copied once, by its exact name | `unusual_layout_of_the_data_directory_is_restored` |

**Cost.** One new file in `$PGDATA/pagestage`. A restored server can run with higher values of two settings until its next start.

**Limit.** A slot that was dropped after a disk's snapshot returns with that disk. No promise is broken: slots are not in the WAL, and no restore or failover claims to
keep their state. The slot only retains WAL until it is dropped again, and redo invalidates it if it cannot be read.
