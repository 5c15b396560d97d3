# The differential test read a standby before the replay of an abort

**Symptom.** The schedule with seed 510249 and `--backups` failed on a heavily loaded machine: a query in a standby's old snapshot reached its lock timeout. The previous statement was a `CLUSTER` that had failed after it locked that table.

**Cause, from reading.** The test waited for the replay of the primary's flush position. An abort is not flushed, so that position can lie between the lock's record and the abort that releases it, as on stock PostgreSQL.

**Fix.** The test waits for the insert position, which is never earlier. Its checks are unchanged.
