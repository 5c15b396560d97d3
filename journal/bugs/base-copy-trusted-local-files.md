# A base copy trusted the local files

**Found by** an independent test by a model.

**Symptom.** A restore had all 2,000 rows of a local table. After one of five faults and the next renewal of the base copy, it lacked rows or could not read the table:

- The tablespace's disk was replaced by an older block-level copy while the server was stopped.
- The disk of `PG_17_*` was unmounted under the running server, which uncovered the files from before their move.
- An older copy was mounted over that directory under the running server.
- The table's file was deleted.
- One page was overwritten.

**Cause.** A renewal packed whatever it read, and then dropped the previous copy and its WAL. The [record of mount points](changed-mount-points.md) identified a disk by the inode and birth time of its
root. That shows which disk is mounted, and not how old it is. It had grown by one special case per bug, and a file's deletion bypassed it.

## Decision

There are three parts, and none is enough alone. A verified renewal cannot help once a stale page is in the WAL as a full-page image, and stamps do not see one damaged file.

1. **Stamps (W9).** A checkpoint renames an empty entry in each directory that redo changes, and then its twin in a list in `global`. A start compares them. This replaces `mount-points`, `tablespace-disks` and the bypass.
2. **Mounts of a running server (W9).** Each opened file must have the mount ID that its directory had at the start. The server otherwise resets, and the stamps decide whether redo can continue.
3. **Renewal from the previous copy (W10).** A block that the WAL has not touched comes from the previous copy. A touched block must exist, pass its checksum and have its record's LSN.

### Options for the stamp

| Option | Why not |
|---|---|
| The redo position or a counter | After a crash between a directory and the list, two copies of a disk can get the same value for different contents. A stamp names its writer and its parent instead. A property test runs copies, rollbacks and interrupted checkpoints. |
| A file with contents | `DROP TABLESPACE` fails on it without a patch, and `pg_checksums` reads it as a relation. A name changes atomically, and all renames of a file system share one journal commit. In a tablespace the stamp is an empty directory, which the server removes by itself. |
| An extended attribute | `rsync -a` and `tar` drop it, so a correct move would need a bypass again. |
| One stamp per disk | A directory that was moved to a new disk cannot be told from an older copy that was mounted over it. |
| A stamp in each database's directory | The server creates, copies, tests for emptiness and removes these directories in about ten places, partly before it logs that. Each would need a hook. A mount point or link there is refused instead; a tablespace does the same job. |
| Stamps only in changed directories | It needs a hook in the sync requests, and saves about 1 ms per idle tablespace. |
| The list in `pagestage/` | That directory can be older than the control file. In `global`, an older list comes with an older control file, and redo repeats the difference. |
| A standby refreshes without a stamp too | It would fill the mount point of a missing disk, and lose its slots. Only another stamp leads to a refresh. |
| Polling `/proc/self/mountinfo` instead of a hook | A session can read a stale page before the poll. |

The mount ID is compared without the device number, because overlayfs can report different devices for a file and its directory.

### Options for the renewal

| Option | Why not |
|---|---|
| Verify the checksums of a full copy | It notices neither a deleted file nor an older one, and nothing on a server without checksums. |
| PostgreSQL's WAL summarizer | Its summaries have no LSN per block, and a restored server has none for the WAL before its start. The store has all WAL since the previous copy. |
| Require every named page to reach the record's LSN | `XLOG_HEAP2_VISIBLE` without checksums, the image of a new page and some hash records leave the LSN unchanged. A false alarm would stop all renewals, so only a list of record types counts. |
| Fail on each defect | The files change during the copy. A defect is ignored if the WAL after the new redo position drops, truncates or replaces the block. That also makes `DROP TABLE` the way to give up damaged data. |
| Require the files of every created relation | An abort without a transaction ID has no record, and operators delete the files of crashed transactions. A new relation is verified only once a writer of it has committed. |

## Cost

Six alternating runs of each version, on a 32-core machine with ext4 and three local store nodes, with data checksums. Other jobs kept the load average between 75 and 410, so only the CPU times are stable.
Each cell has the median and the range. A renewal's time includes its wait for as long as the copy took.

| | Before | After |
|---|---|---|
| Idle checkpoint with 1 tablespace, ms | 37 (23 to 46) | 39 (28 to 84) |
| Idle checkpoint with 101 tablespaces, ms | 27 (17 to 42) | 153 (104 to 261) |
| Renewal with a newly written 130 MB table, s | 6.4 (5.3 to 7.5) | 8.1 (7.3 to 143) |
| Its CPU time in the service, s | 1.1 (1.1 to 1.3) | 2.4 (2.3 to 4.4) |
| Renewal with that table unchanged, s | 6.7 (5.4 to 7.3) | 8.2 (7.3 to 170) |
| Its CPU time in the service, s | 1.1 (1.1 to 1.3) | 1.8 (1.5 to 5.7) |

The two slowest renewals are of one run, at a load average above 400. One more took 25 s at 300, where the earlier version took 6.5 s. Their cause was not isolated.
A renewal reads all WAL since the previous copy back from the store, through the page cache, and keeps one map entry for each touched local block. The effect on queries and the `statx` per opened file were not measured.

## Wrong guesses

- The first hook also compared special files, and stopped the server in a test that links a file to `/dev/full`.
- The first layout rule accepted a link to a directory on the same mount. An older copy of its target would have passed, which the earlier record refused.

## Tests

`restores::older_disks` and `restores::damaged_files` in the extension's tests; the scenarios `older_disk_replaces_base_copy`, `changed_mount_replaces_base_copy` and `uncovered_layout_hides_older_disk`; and the property tests
in `stamps/stamp.rs` and `renewal/segment.rs`. Two of the tests renew the copy under a load with all built-in index types, and fail on a false alarm.

## Limits

[A later fix](renewal-lost-transaction-states.md) covers the commits in `pg_xact`, `pg_twophase`, `pg_multixact` and `pg_commit_ts`.

- A renewal does not verify the other forks or the local files of the store's tablespace. A truncation of a status log excuses any missing segment of it in that renewal.
- It does not miss a file that `CREATE DATABASE ... STRATEGY file_copy` has created since the previous copy, unless the WAL has written to it.
- The first copy, the one after offline changes, and the first start after the upgrade take the files as they are.
- Only whole directories have stamps. [Another fix](older-page-enters-wal.md) covers a single replaced file.
- A `DROP TABLESPACE` that fails on a server without the extension can remove the stamp. The next start with the extension is then refused.
