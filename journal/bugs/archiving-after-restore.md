# Archiving stopped after a restore

Found by an independent test by a model. With the `archive_command` of PostgreSQL's manual, a restored server failed forever on the oldest fetched segment.

**Cause.** Fetched segments have no status file, so the first checkpoint offers all of them again. The command refuses an existing file.

**Fix.** Such a segment is marked as inherited (patch 52). If the archive refuses it, the archiver continues with later files. It [retries the segment](inherited-segments-not-archived.md) later.
A stored "last archived" name was rejected: it
lags, and the last segment before a shutdown is archived after the service has stopped. Marking all as done would always leave a gap.

**Test.** `archiving_continues_after_a_restore`.

**Cost.** Inherited segments can be archived out of order.
