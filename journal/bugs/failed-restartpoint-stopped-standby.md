# A failed restartpoint stopped a standby

**Symptom.** Seed 24 of the differential test failed once in CI: a standby's startup process ended with `checkpoint request failed`, and the postmaster shut down. No answer was wrong.

**Cause.** The disk stalled for 18 s, and the standby lost its reader lease, which stops its node and should reset the server. The startup process waits for that reset when it meets the stopped node itself.
Here it waited for a restartpoint, in the redo of `CREATE DATABASE ... STRATEGY FILE_COPY`. The checkpointer met the stopped node, and the startup process failed with a generic error before the service's next health check.

**Options.** The exit callback could ask whether the node has stopped. That misses a checkpointer that fails on a full disk, whose error code the startup process does not see either.
The fix therefore treats each failure of `RequestCheckpoint` as transient, and resets after a second.

**Test.** `failed_restartpoint_that_replay_waits_for_resets_the_standby` makes a restartpoint fail with an unreadable directory. It failed without the fix.
