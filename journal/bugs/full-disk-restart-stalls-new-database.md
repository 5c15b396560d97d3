# A restart on a full disk stalls a database that was created meanwhile

**Found by** an independent test by a model. One node's disk is completely full, a database is created, and a second node dies. The first node stops cleanly, gets space,
and starts. Older databases continue, but the new one has no leader.

**Cause.** From reading the code: the full node could not create its replica, so it [left no witness](full-disk-lost-witness.md) for that group. Its next process cannot tell a replica that
never existed from one that its disk has lost, and waits for all other voters.

**Open.** No data is lost. Free the disk before the restart, or start the dead node. These fixes were examined, and none was built:

| Option | Why not |
|---|---|
| Skip the quarantine for a missing replica | An older disk looks the same, and its node may have acknowledged entries. |
| Trust the remaining voter, which has never heard from that replica | The dead node and that replica could have elected a leader and committed without it. |
| Trust the placement, which still lists the node as a founder | Founders are removed only after they have a log, so that list can lag behind a vote. |
| Create the replica on the full disk | The node can neither log nor apply the placement, so it does not know the database. |
| Let the metadata group's witness vouch that the stopped process had no other replicas | This could be safe, but it needs a new message and a new way out of the quarantine. The record must expire when any later process takes part in any such group, which that witness may not see. A mistake loses acknowledged entries. |

**Test.** With three voters, this restart counts as a crash. [Four voters](../even-voter-counts.md) survive it, which the scenario `full_disk_restart_stalls_new_database` requires. Its case with three voters is an expected failure,
which passed once on a loaded machine: the node released its reserve, and created the replica before the other program took that space.
