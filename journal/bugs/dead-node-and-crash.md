# One dead node and one crash stall a group: no safe fix

Reproduced by an independent test by a model: store-2 is dead, store-1 crashes and restarts with its disk, and their databases wait for store-2.

**Why it stays.** Consider two histories. In both, store-0 is partitioned for a while.

1. Nothing commits meanwhile. store-2 dies, and store-1 crashes.
2. store-1 and store-2 elect a leader and acknowledge a commit. store-2 dies, and store-1 is restored from a backup taken at the start of the partition.

Afterwards store-0 and store-1 have the same memory and the same disks in both, whatever they persist about each other. A rule that proceeds in the first
history proceeds in the second, and loses a commit to a single restored disk, which the fault model permits. Only store-2 or the operator can tell them apart.

A persisted witness record fails likewise if the witness also restarts: it may have committed with store-2 in between, and have been restored.

**Tests.** `an_operator_ends_the_stall_of_one_dead_node_and_one_crash` and `a_witness_vouches_for_one_restart_only` assert the stall and its remedies.

**Later.** The proof holds only for three voters. [Four or six](../even-voter-counts.md) survive these failures, which the scenario `dead_node_and_crash` requires. Its cases with three voters are expected failures.
