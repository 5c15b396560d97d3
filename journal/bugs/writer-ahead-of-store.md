# A writer that was ahead of the store hung

**Found by** an independent test by a model. After an override that lost writes, each import or commit waited, and all monitors reported health.

**Cause.** The epoch was still open in the older log, so heartbeats succeeded. Each append failed with `LogGap`, which the appender retried forever.

**Fix.** A gap at an acknowledged LSN is the final error `LogLost`. A writer without appends also compares the log's end with its durable LSN when its heartbeats resume.

**Tests.** `an_appender_fails_after_an_override_has_lost_its_records`, `running_primary_ahead_of_the_store_resets_and_stores_its_wal_again`.

**Cost.** One more request after 1 s without a confirmed heartbeat. `ClientError` has a new variant.
