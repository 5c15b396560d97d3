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

**Cost.** While the archive is unavailable, the store grows like `pg_wal`. A limit would bring the gap back.

**Tests.** `restored_server_archives_the_segments_behind_its_base_copy`, `promoted_standby_archives_the_segments_that_it_has_removed` and
`store_keeps_no_wal_for_a_server_that_has_stopped_archiving`, and a property test of the set.
