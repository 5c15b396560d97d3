# A saturated log starved aborts and the retention horizon

**Found by** independent tests by models. While evictions kept the node's log full, a build's abort was not logged for 45 s. While a writer
kept the leader at `max_unapplied_log`, the horizon stayed at LSN 0.

**Cause.** Both tried periodically without waiting, and a waiting writer took all freed capacity first.

**Fix.** The node's log has eight chunks that only aborts use. The bulk capacity was rejected for that, because another build can saturate it.
The leader's periodic commands (horizon, reader leases, end of an epoch) may exceed `max_unapplied_log` by two appends; appends exceed it by at most one.

**Tests.** `abort_finds_capacity_while_writers_and_builds_hold_all_of_theirs`, and `check_saturated_leader_proposes_the_horizon` in `disk_faults.rs`.

**Cost.** 65 KiB of shared memory on a compute node.
