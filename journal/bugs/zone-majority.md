# Overlapping moves gave one zone a majority

Found by an independent test by a model. After two drains, the leader promoted a node in zone b and removed the voter in zone a. Zone b then
committed by itself, and its loss took a build.

**Cause.** `plan_change` did not know zones, and removed a lagging voter or the one with the lowest id.

**Fix.** The leader removes an excess voter before it promotes another, takes it from the zone with the most voters, and skips any step that
gives a zone a majority or leaves too few caught-up voters. Joint consensus was rejected, because the stored configuration has no outgoing voters.

An independent test then found that parallel drains could hang: the leader had to leave, and no voter of the target existed to succeed it. Any caught-up voter now can.

**Tests.** `a_leader_that_must_leave_hands_over_to_a_voter_that_leaves_later`. `overlapping_moves_give_no_zone_a_majority_and_reach_the_last_target` changes the target at random between steps.

**Cost.** A dead voter can stay until its own replacement has caught up.
