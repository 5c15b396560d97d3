# Overlapping overrides left a group without a leader

The [simulator](../consensus-simulation.md) found it in one of 200,000 schedules, seed 64006 at the commit that added the simulator. No entry was lost.

**Trigger.** The metadata group has six voters during a move, and commits the removal of one. Only the removed node learns of that commit. Interrupted overrides then put three of the voters into a new history, and the removed node stays in the original one.

**Cause.** `plan_fork` takes the newest configuration of any summary, in which those three are a majority, and so concludes that they can elect a leader. They need four of six votes, and ignore the commit position of another history.
The test builds those summaries for four voters. The cause was read from the final state of the schedule. That seed is another schedule now, so only the unit test confirms the fix.

**Options.**

- Let `can_elect_leader` also require a majority of the newest configuration in the candidate's history. The next override then forks again, with all trusted members. This is the fix.
- Take a commit position from another history, if it precedes the forks that separate both.

**Test.** `a_configuration_that_only_another_history_knows_prevents_no_fork`.
