# Four stalls that the simulator found

The [simulator](../consensus-simulation.md) found these in its first 150,000 schedules, each at most a few times. None lost an entry. Each test is in `pagestage-consensus`, and fails without its fix.

## The voters missed the commit of a removal

A group of four voters commits the removal of one, which deletes its replica. The leader then loses its disk before the two others have learned of the commit. They need three of four votes, and a tombstone does not vote. No override applies, because neither is quarantined.

A replica without a leader now takes the commit position from any summary that has a newer configuration, and a tombstone records that position. This also replaces the pre-vote with an empty log that had carried a commit position to a learner.
Trusting the index of the tombstone's configuration was rejected: without a term, it can name another entry of this log.

Test: `a_voter_learns_a_committed_removal_from_the_tombstone_of_the_removed_one`.

## A fork had the majority of a configuration that its source did not know

The plan of a fork uses the newest configuration of any replica, here five voters. Its three participants had the entry but not its commit, so they waited for four of six votes. Further overrides did nothing, because the plan said that the group could elect.

A log that ends at the fork now takes the fork's commit index.

Test: `the_source_of_a_fork_takes_the_commit_index_of_its_peers`.

## An override forked a group after it had recovered

A replica keeps a peer's summary for two election timeouts. If the new leader failed within that time, the summary still said "overridden and isolated". The replica forked the log alone while its peer won an election, and the two histories had no majority.

The first fix cleared those flags when the leader changed. The same seed failed again, because a summary had arrived after that. They are now cleared at each tick with a leader.

Test: `an_override_that_a_leader_has_ended_forks_no_log`.

## An override was refused although the group needed it

Two voters were catching up to the log of a third, which was isolated and needed an override. A fork needs a trusted majority, but the two had all their answers, so they refused the command.

A replica now also waits for a peer that is overridden and still isolated, so it accepts the command. Counting every isolated peer would let an override fork each group during an ordinary restart.

Test: `a_replica_that_needs_the_log_of_an_overridden_peer_accepts_an_override`.
