# A failover left a gap in the WAL archive

Found by an independent test by a model. The archive was unavailable, the base copy was renewed, and the primary's machine was lost.
The successor archived only the segments from its base copy on, so recovery from an earlier backup ended at the gap, without an error.

**Cause.** The store dropped WAL behind the base copy, whether or not it was archived. A standby likewise removes segments at a restartpoint.

| Option | Verdict |
|---|---|
| Keep `wal_start` at the oldest unarchived segment | A segment that the archive refuses forever would keep all later WAL in the store. That is common: the last segment before a shutdown is archived after the service has stopped, the successor offers it again, and the command in PostgreSQL's manual refuses it. |
| A set of unarchived ranges in the store | Chosen. Such a segment keeps only its own 64 MiB relation. `wal_start` keeps its meaning for restores and standbys, and the control page its format. |
| Fetch the segments during the start | A failover would wait for the whole backlog, and need disk space for it. |
| Fetch them in a thread of the service | The archiver could store newer segments first, and a recovery in that time would end at the gap. |
| Fetch them in the archiver, before it selects a file | Chosen. The order is that of the WAL, and at most 16 fetched segments wait on disk. |

The archiver reports each success through a hook. Status files alone are not enough: a checkpoint removes them, and a segment without
any file is then either archived or not yet fetched. A removal from the set may be lost in a crash, which only offers a segment twice.

The set also tells a successor which of its inherited segments the archive already has, so it no longer offers those.

## The limit

At first the store grew like `pg_wal` while the archive was unavailable, and nothing showed why. Other databases share those disks, and no `DROP` frees that space.

| Option | Verdict |
|---|---|
| Stop the writes at a limit | It keeps every segment, but a failed archive would stop the database long before `pg_wal` is full. |
| Drop the oldest segments | A failover would lose the whole backlog, because a recovery ends at the first gap. |
| Drop the segments beyond a limit, if they wait in `pg_wal` | Chosen. That is stock PostgreSQL's protection for them, and the store's for the first 16 GB. A successor never drops what only the store has. |

The statistic `unarchived_wal_bytes` comes from one number in shared memory, which the archiver updates, so it also answers during an outage of the store.

**Tests.** `restored_server_archives_the_segments_behind_its_base_copy`, `promoted_standby_archives_the_segments_that_it_has_removed`,
`store_keeps_no_wal_for_a_server_that_has_stopped_archiving`, `store_keeps_only_the_oldest_unarchived_wal_and_the_server_reports_all`,
`lower_limit_keeps_the_segments_that_only_the_store_has`, and a property test of the set.
