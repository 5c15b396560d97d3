# A node that lost its log kept the files of replicas that had moved away

Found by a model's review of the code, and reproduced by the test.

**Cause.** Recovery lists the databases in the Raft log, and only a recovered replica was ever removed.

**Fix.** Once its metadata is current, a node deletes the directory of each database that is placed elsewhere and that it has not recovered.
Deleting at the start was rejected: the node would have to fetch the databases that are still placed on it.

**Test.** `a_node_without_its_log_deletes_a_replica_that_has_moved_away`.

**Cost.** One failed `open` per database of other nodes, once per start. A replica that moves away between that check and its creation stays until the next start.
