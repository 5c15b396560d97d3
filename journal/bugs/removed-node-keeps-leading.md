# A removed node kept leading

The [simulator](../consensus-simulation.md) found it, in about one of 1,500 schedules. It has not been reproduced with real processes.

**Trigger.** A dead node is removed while one of its databases has no leader, and is then started, as the remedy for a dead node plus a crash says. It is still that database's preferred leader in its own metadata.

**Cause.** The metadata group drops a removed node, so that node never receives the next placement. It leads, sees its own target as reached, and proposes no change. Writes continue, and the replicas stay where they are.
For the same reason its metadata never becomes current, so it accepts no answer of an empty disk and creates no replica.

**Options.**

- Keep a removed node as a learner of the metadata group while any leader reports it as a voter. This removes all three symptoms, but the node would then also delete its replicas and reclaim extents.
- Have a follower that knows of the removal request the leadership. This is the fix. The other two symptoms remain, so a group that needs a removed node after the loss of a disk needs an override.

**Test.** Half of the simulated schedules keep the removed node running. The seeded bug `FollowRemovedLeader` disables the fix.
