# A rewrite fails after a concurrent rebuild of the TOAST index

**Symptom.** In the differential schedule with seed 510016 and `--backups`, `CLUSTER` failed with `missing chunk number 0 for toast value`, and succeeded on the reference.
The schedule had `hot_standby_feedback`, and had run a `DELETE` and a `REINDEX TABLE CONCURRENTLY` a second earlier. Seed 500051 failed likewise, with an `UPDATE` and `VACUUM FULL`.

**Cause.** A concurrent build indexes only the rows of its snapshot, so the new TOAST index lacks the chunks of deleted rows. The build waits for older snapshots on the primary, but not for a standby's.
The standby's horizon keeps the deleted row "recently dead", so a rewrite copies it, and does not find its chunks. My first guess was a horizon that had moved backwards.

The unpatched PostgreSQL 17.12 gives the same error with a streaming standby that has the setting and an open snapshot: `DELETE`, `REINDEX TABLE CONCURRENTLY`, `VACUUM FULL`.
The differential test's reference has no standby, so a schedule with that sequence disagrees.

**Not fixed.** A rewrite that skipped such a row would hide it from the standby's snapshot without an error. A rebuild that waited for the standbys would let one query there stop the night's job.

**Test.** `known_issue_rewrite_fails_after_a_rebuild_of_the_toast_index`.
