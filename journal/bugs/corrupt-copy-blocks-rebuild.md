# A corrupt replica's copy left no room for its replacement

**Found by** an independent test by a model: after one flipped bit in a checkpoint, a node with 365 MiB used and 150 MiB free never caught up.

**Cause.** Only a ready node deleted `*.corrupt-*`, and the node could not become ready beside the copy.

**Fix.** A node deletes the copies at once if it is full, or would be with replicas as large as its peers report, and [the copy's group](old-corrupt-copy-without-leader.md)
has a reachable leader. Without a leader the copy may be all that is left of a record, so it stays. Deleting after a failed installation
was rejected: a replica can also be rebuilt from the log, and each attempt fills the disk of the node's other databases.

**Test.** `a_full_node_deletes_a_corrupt_copy_only_once_its_groups_have_leaders`.

**Cost.** On such a node an operator has no time to inspect the copy.
