# The fault runs could not add a node while fsyncs were slow

**Found by** `seeded_schedules_keep_every_promise` at a load average of 450. Seeds 1 and 3 reported `cannot add store-N in 120s`. Both passed in 6 of 6 runs at a lower load.

**Cause.** The harness sent the required addition with the 200 ms timeout of an optional fault. An addition takes several fsyncs, so every attempt timed out before its answer.
The first guess, the new founding ID, was wrong.

**Options.** A repeated addition could skip the log, but the harness would still bound a latency that the store does not promise. Each attempt now has 10 s instead. The limit of the whole step is unchanged.

**Test.** With a temporary delay of 120 ms in each log fsync of that step, seed 3 failed with the same message in 2 of 2 runs before the change, and passed in 2 of 2 after it. No test in CI injects that delay.
