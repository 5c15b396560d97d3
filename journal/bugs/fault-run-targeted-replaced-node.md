# A fault run targeted a store node that it had replaced

**Found by** the seeded fault runs, seed 749: "the cluster has no store-2". The store was correct, and the driver was wrong.

**Cause.** A restore of all disks first replaces a removed node, which is always the one with the faulty disk. A later `removed_node_returns` chose that node again,
and the driver failed when it tried to stop it at the end of the run.

**Fix.** A fault whose node has left the cluster is skipped, like any other fault without a target. No check has changed.

**Test.** `fault run --seeds 749`.
