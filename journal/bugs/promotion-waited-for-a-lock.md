# A promotion waited for a lock that replay had requested earlier

**Found by** an independent test by a model.

**Symptom.** A promotion was not noticed until the query ended, or for the rest of `max_standby_streaming_delay`.

**Cause.** The lock wait had computed its limit before the request, and slept on a latch that the request did not set.

**Fix.** Patch 74 sets that latch, and skips the second wait of that function.

**Test.** `promotion_cancels_the_query_for_whose_lock_replay_already_waits`.

**Cost.** None.
