# A renewal warned of files that were intact

**Symptom.** Two of 40 healthy servers logged "a file is missing, too short or outdated; the base copy keeps its blocks" in a run of nightly rebuilds. Their logs were not kept.

That message loses nothing. It follows only an accepted copy that has more than the disk: a block of the previous copy, or an entry of a status log or a relation map that a restore from the previous copy would have too.

A review of each path to the message found two false alarms, and each is reproduced.

| Cause | Fix |
|---|---|
| A rollback and `DROP DATABASE` remove files before their record is written. A renewal waited up to 5 s for such a record only before an error. | It also waits before a warning. |
| `COPY` and contended insertions extend a file by blocks of zeros, without a record. The previous copy had them and a promoted standby did not, so each of its renewals warned. | A block of zeros causes no warning. |

**Neither is known to be the cause in that run,** whose benchmark has no rollback of a local relation and no promotion. Three servers with about 250 checkpoints each, hot updates, rebuilds, autovacuum and 44 crashes in all did not log the message, and neither did ten nights of six servers in that benchmark.

**Limits.** These cases can still cause the message, by reading of the source:

- A crash loses the record of a rollback whose files are in the previous copy.
- A renewal right after a promotion finds commits in the previous copy that are later than the standby's last restartpoint.

**Tests.** `rollback_whose_record_follows_the_removal_of_a_file_causes_no_warning` and `blocks_that_only_the_former_primary_has_allocated_cause_no_warning`.
