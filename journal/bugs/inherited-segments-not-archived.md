# A successor left a gap in the WAL archive

Found by an independent test by a model. With `wal_keep_size`, a restored or promoted server archived its own segments, but not the last ones of its predecessor.
An archive that failed, accepted one file and failed again also lost an inherited segment.

**Cause.** Only a checkpoint that was about to remove a segment offered it. The archiver took a refusal after a success as proof that the archive had the segment.

**Fix.** The end of recovery offers every complete segment without a status file (patch 53). A refused one is never given up, because no number of failures
proves anything. It is retried after the next success, every minute and at a shutdown, and blocks no later file.

**Tests.** `inherited_segment_is_archived_despite_wal_keep_size` and `inherited_segment_is_archived_after_repeated_failures`.

**Cost.** If `archive_command` refuses a file that the archive already has, those segments stay in `pg_wal`, with warnings, until the command accepts identical files.

**Limit.** The archive still lacked a segment that the successor never fetched. That was [fixed later](failover-left-archive-gap.md).
