# An old snapshot of a standby missed rows

**Found by** an independent test by a model. A review by a model predicted the cases of hash splits and HOT chains, which the new tests then reproduced.

**Symptom.** Without any fault, a standby's query returned too few rows, or later commits. It happened after `REINDEX` with a
cached plan or a large object, after `CREATE INDEX` in a parallel worker, and after a BRIN summarization, a hash split, `VACUUM FULL` or `CLUSTER`.
A TOAST value failed with "missing chunk number".

**Cause.** These operations omit or freeze the row versions that no snapshot of the primary needs, and log no recovery conflict. Stock PostgreSQL
relies on `hot_standby_feedback` there, which these standbys lack. A planner hook covered only index builds, and only the readers that it knew.

**Fix.** One rule: whatever omits or freezes a row version logs a conflict first, unless its index is new.

- Patch 70 logs the newest omitted deleter for `REINDEX` and summarizations, and the cutoff for rewrites. It uses `XLOG_BTREE_REUSE_PAGE`, whose redo only
  resolves a conflict. Hash splits now move dead entries. BRIN summaries include recently dead versions of HOT chains, which an old snapshot of the primary also missed.
- Patch 71 cancels a scan of a valid index whose `pg_index` row the snapshot cannot see, and a read of a TOAST value that such an index lacks. The planner hook avoids
  that cancellation, now also in parallel workers and fast-path calls. Its test of `pg_class` is gone.

Rejected: a check of the catalog rows alone. `REINDEX` of a mapped catalog changes neither row, a rewrite freezes them, and a concurrent rebuild changes those of the old index.

**Tests.** `standbys::old_snapshots`, and the snapshots that the differential test now keeps on a standby across replay and a promotion.

**Cost.** A plain `REINDEX` or a summarization that omits a row, and every `VACUUM FULL` and `CLUSTER`, delay replay for the older snapshots
of that database, and then cancel them. `CREATE INDEX` and `REINDEX CONCURRENTLY` log no such conflict. No format changed.
