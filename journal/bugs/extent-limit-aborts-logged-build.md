# Two replicas at their extent limit abort a logged build

**Found by** an independent test by a model. Two of a database's three replicas were at `bulk.quota`, in a store of six nodes. A `fenced` import failed after
`upload.store_full_timeout`, and a streamed one committed. No data is lost.

**Cause.** `acquire_write_credit` applies the extent limits to credit for logged pages, and `CreditPacer` aborts if a majority of the replicas refuses.
Placement moves replicas only below `replication.min_free_space`.

**Why it is open.** Two changes were considered, and neither was implemented:

- Checking only the log's limit lets a build use the space between the two limits. The database's other writes are then refused, where now only the build fails.
  A logged build would also no longer abort on a store whose nodes are all at their quota.
- `BulkStore::is_store_full` tells a full node from a full store, but only on a node that leads a database with builds.

A fix probably has to move replicas away from nodes at their extent limit.

**Later.** [Reservations](../space-reservations.md) have fixed what this entry leaves open. The test is `extent_quota_aborts_logged_build`.
