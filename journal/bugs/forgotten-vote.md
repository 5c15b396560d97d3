# One of five voters voted twice in a term

Found by an independent test by a model. A node voted, lost its disk, was admitted by the leader of the previous term and voted again. The metadata
group had two leaders in one term, and a database got two logs. An old disk does the same.

**Cause.** With up to four voters, the quorum that confirms the admitting leader is all other voters. With five it can exclude the candidate.

**Fix.** A voter moves to a candidate's current term before it grants a pre-vote, and delayed grants no longer count. A campaign in term `t` therefore
starts only after a majority has reached `t - 1`, and a confirmed leader is at most one term behind a forgotten vote. With more than four
voters, an admission carries the next term, in which the replica does not vote.

Abstaining without taking that term is insufficient: the replica would acknowledge entries that the candidate lacks. Requiring the answers of all
voters would leave no voter after a rolling restart beside a dead node.

The model then found the same loss with three voters: a removed voter that missed the commit of its removal campaigns outside every quorum that the
restarted replica asks. The leader now appends an entry after each removal, which that candidate lacks. Until all peers have it, a restarted replica also takes the next term.
Each replica writes that position with its Raft state, under its own key, so it survives a restart of all other voters during the candidacy.

**Tests.** `one_of_five_voters_abstains_from_the_next_term_if_another_is_unreachable`, two tests in `pagestage-consensus`, `the_position_of_a_removed_voter_survives_restarts`, and `quarantine_membership_model.rs`. The
model has one restored node, and no loss with five voters (0.3 million states), one move (0.1 million) and two moves (6.8 million). It finds each of five seeded departures.

**Cost.** While one of five metadata voters is unreachable, each restart of another takes one election timeout longer and causes a metadata election.
