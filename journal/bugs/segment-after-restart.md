# A paused worker created a segment after the restart's cleanup

Found by an independent test by a model.

**Symptom.** A worker that was paused before its first open of a segment continued after a restart of the node. The file stayed
until the next restart, outside the quota.

**Cause.** Every extension may create the file, but only one at offset 0 checked for a dead service and removed it.

**Fix.** The check follows every open. A worker that is also killed between the two still leaves an empty file until the next start.

**Test.** `worker_that_outlives_its_service_leaves_no_segment`.

**Cost.** One more check of the service per allocation.
