# A node that lost its log kept the files of replicas that had moved away

Found by a model's review of the code, and reproduced by the test.

**Cause.** Recovery lists the databases in the Raft log, and only a recovered replica was ever removed.

**Fix.** Once its metadata is current, a node deletes the directory of each database that it has not recovered, and whose leader reports the placement's
other nodes as its voters. The first version trusted the placement alone, which is only a move's target: an independent test by a model lost a database to it.
The early deletion of a [corrupt copy](corrupt-copy-blocks-rebuild.md) had the same mistake, and now needs a leader in [the copy's group](old-corrupt-copy-without-leader.md).
Deleting at the start was rejected: the node would have to fetch the databases that are still placed on it.

**Test.** `a_node_without_its_log_deletes_a_replica_that_has_moved_away`; the scenarios `unfinished-move-deletes-last-copies` and
`unfinished-move-deletes-corrupt-copy`.

**Cost.** One failed `open` per database of other nodes, in each round of placement.
