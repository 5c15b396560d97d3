# A lost commit kept its timestamp

**Found by** an independent test by a model. After a crash had lost an asynchronous commit, `pg_xact_status` returned `aborted`, and `pg_xact_commit_timestamp` a timestamp.

**Cause.** PostgreSQL writes a page of `pg_commit_ts` without flushing the commit records of its entries.

**Fix.** Patch 0331: `pg_xact_commit_timestamp` and `pg_xact_commit_timestamp_origin` return null unless `pg_xact` has the commit.
A WAL flush before the page's write was rejected, because the store can still lack that WAL.

**Test.** `aborted_transaction_has_no_commit_timestamp` writes such an entry into the file, and failed before.

**Cost.** One lookup in `pg_xact` per call.
