# Commit timestamps reported a commit that a failover lost

**Found by** an independent test by a model. With `track_commit_timestamp = on`, `pg_xact_commit_timestamp` and `pg_last_committed_xact` reported a commit that waited for the store. A promotion aborted it.

**Cause.** A commit records its timestamp before it waits, and these functions did not check whether the transaction had ended.

**Fix.** Patch 0285: `pg_xact_commit_timestamp` and `pg_xact_commit_timestamp_origin` return null for a transaction in progress. `pg_last_committed_xact` waits for its end.
A null result was rejected there, because a busy server would return it often.

**Test.** `commit_has_no_timestamp_until_the_store_has_it`.

**Cost.** `pg_last_committed_xact` can wait as long as the last commit does, also during a store outage. The wait can be cancelled.
