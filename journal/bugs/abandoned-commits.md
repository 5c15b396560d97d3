# A cancelled or fenced commit became visible

Found by an independent test by a model. In an outage, a client cancelled a waiting `INSERT ... ON CONFLICT DO NOTHING` and repeated it. The
repetition was acknowledged at once, and a failover lost the row. Without a fault, readers of a fenced primary saw a commit that the store had refused.

**Cause.** After a cancel or an error, the commit's wait returned, so the transaction left the process array and released its locks. The inner commits of
index statements did not wait at all.

**Fix.** The wait returns only once the store has the WAL. A cancel closes the socket, and the backend keeps waiting. A failed attach is repeated. If the
node has stopped, the backend exits as in a crash, and recovery decides. Inner commits wait like any other. A barrier at later commits was rejected: rows and
notifications would already have left.

**Tests.** `abandoned_commit_is_invisible_until_the_store_has_it`, `commit_on_a_stopped_node_stays_invisible` and
`statement_that_commits_several_times_waits_for_the_store_at_each_commit`. Three tests that asserted the old behavior now assert the new one.

**Cost.** An abandoned commit holds its locks and its connection slot through an outage. `REINDEX` and concurrent index statements take one round trip
to the store per inner commit.
