# A removed node kept leading

**State.** This is a known issue. The [simulator](../consensus-simulation.md) found it, in about one of 1,500 schedules. It has not been reproduced with real processes.

**Trigger.** A dead node is removed while one of its databases has no leader, and is then started, as the remedy for a dead node plus a crash says. It is still that database's preferred leader in its own metadata.

**Cause.** The metadata group drops a removed node, so that node never receives the next placement. It leads, sees its own target as reached, and proposes no change. Writes continue, and the replicas stay where they are.
For the same reason its metadata never becomes current, so it accepts no answer of an empty disk and creates no replica.

**Options.**

- Keep a removed node as a learner of the metadata group while any leader reports it as a voter. This removes all three symptoms, and is the likely fix. The node would then also delete its replicas and reclaim extents, which needs its own tests.
- Have a follower with a newer placement request the leadership. That leaves the other two symptoms.

**Test.** `known_issue_a_removed_node_that_runs_again_prevents_a_move`.
