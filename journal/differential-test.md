# The differential test

## Problem

Recovery faults in the PostgreSQL adapter needed particular sequences of DDL and crashes, and hand-written tests had missed five. Restores and
standbys replay far more WAL than a crash does, onto files and pages that are ahead of it.

## Choices

| Question | Options | Choice |
|---|---|---|
| What a standby must show | A stock streaming standby; the reference server | The reference. A stock standby cannot map a tablespace that is created later, so it cannot run on the same machine. The test instead allows for what any standby does: it keeps the locks of a crash or a savepoint while older transactions run. |
| How to find a page from a standby's future | Compare after it has caught up; pause replay | Both. The paused standby must show the old contents after further steps, with 1 MB of buffers and a retention of 1 s. |
| Faults during a statement | In the schedules; in the kill run | The kill run, whose model permits unknown outcomes. It promotes at each crash point, and wakes the old primary. |

## Does it find the known faults?

Each fix was reverted by itself, by a temporary change to redo.

| Reverted | Failed schedules | Symptom |
|---|---|---|
| Redo takes a database's move for a drop | 3 of 39 | "relation does not exist in the store" |
| Redo repeats the drop of a database whose OID is reused | 5 of 38 | Missing relations, and an index without pages |
| Redo recreates a dropped relation | 2 of 249 | The startup process crashes, with BRIN and `full_page_writes = off`. The check of the store was off; with it, 5 of 38 fail on leaked relations. |

The snapshots of a standby were checked on a server without [the conflicts for omitted row versions and newer indexes](bugs/standby-snapshots-missed-rows.md), patches 70 and 71.
Of the seeds 1 to 40, nine failed, all in an old snapshot. The planner hook was not reverted.

| Seeds | Symptom |
|---|---|
| 4, 6, 11, 12, 30, 35 | A prepared statement returns other rows than at the start of the snapshot |
| 18, 24 | A sequential scan does |
| 23 | "missing chunk number 0 for toast value" |

## Results

These runs had restores, standbys and the page cache. Each was on a later commit than the one before.

| Schedules | Failed | Causes |
|--:|--:|---|
| 1,000 | 0 | |
| 800 | 2 | The test: HNSW and TOAST, below |
| 384 | 2 | The last fixed fault below; the test: orphaned files |
| 1,407 | 2 | The test: orphaned files. Both scripts pass since its correction. |
| 2,000 | 14 | 12: a promotion cancelled `pg_promote`. 2: the test, with identical indexes, below. |
| The same seeds, 1 to 2,000 | 0 | |

Kill runs with a standby passed 200 and 120 kills, and then 200 on the version before the last. That version also passed 1,000 schedules of
`fault run` and the 131 points of the sweep.

## Faults found

| Fault | Effect | Fix |
|---|---|---|
| The redo of a database's file copy was repeated after its source had changed | **Lost a database**, if a restore's recovery was interrupted | Restartpoints before and after it (patch 40) |
| A base copy had the state file of a transaction that was prepared after its checkpoint | **Lost the prepared transaction.** The fault is PostgreSQL's, which computes the file's name in the wrong epoch. | Patch 42 |
| Redo kept the link of a dropped tablespace whose location was reused | The restore was refused. With an unlogged table there, no start succeeded. | The restore accepts the second link; patch 41 |
| Redo updated the relation map of a database whose directory was gone | No start succeeded | Redo creates the directory |
| A promoted standby forgot its tablespace mapping before its first checkpoint | After a crash it used the old primary's directory | The mapping lasts until the next base copy |
| A standby kept dirty buffers of a crashed transaction's relations | Checkpoints and evictions failed after a promotion | The server skips forks that do not exist, so the standby scans all buffers |
| A standby whose lease had expired fenced the primary, and then stopped | No primary | A promotion takes a lease first |
| A standby took the orphaned files of a dropped tablespace for another server's | It stopped when the location was reused | It recognizes its own link |
| A promotion cancels conflicting queries at once, and a waiting `pg_promote` holds a snapshot | The caller got an error for a promotion that succeeded | A plain call releases the lock by which replay finds it. [An audit](earlier-promise-audits.md#read-only-nodes-and-standbys) corrected that fix. |
| An invalid unlogged index has no init fork, and so no storage after a start | It cannot be moved or copied | Patch 85 |

The first fix flushed the target's buffers instead of taking a restartpoint. The sync requests of files that an administrator had removed then
outlived their directory, and the checkpointer panicked.

## Faults of the test

[A review](reviewed-postgres-checks.md) has since narrowed or removed some of these exceptions.

- An HNSW scan found none of the live rows when the coordinates formed two clusters, or when 2 rows were among 300 dead ones. The reference did the same
  without any crash. The coordinates are now mixed, and the minimum of 1% is rounded down.
  Seed 600100 can still fail that minimum: a `VACUUM` removes the aborted rows between old dead entries and new live ones. With its statements,
  a server without the extension returned at most 2 of 1,502 rows in 13 of 36 runs. [The check now reads the pages](bugs/hnsw-minimum-failed-at-random.md).
- amcheck missed TOAST values of dead rows, on the reference too, after a concurrent rebuild while a transaction was prepared. That check is now skipped while an old transaction is open.
- The reference crashed once in the redo of BRIN with `full_page_writes = off`. That was [a fault of PostgreSQL](bugs/brin-redo-of-dropped-index.md).
- Database commands inspect directories, whose orphaned files differed: the reference lacked a checkpoint, or a restore lacked the record that removes the source of a move.
- A rebuild made the leftover of a failed `REINDEX CONCURRENTLY` valid, and the planner chose its original, on the reference too. The scan now accepts either, so one of such a pair has only amcheck, if it is a B-tree.
- Killed servers whose directories were deleted leaked System V segments, until no server on the machine could start.
