# A removal position from a peer was not written

**Found by** a review by a model of a test that failed now and then.

**Cause.** A peer's answer could raise the position in memory, and only the next write of the replica stored it. A crash before that lost it until a peer repeated it.

**Fix.** Each increase is written.

**Test.** `the_position_of_a_removed_voter_survives_restarts`, which now builds the log itself and compares exact positions.

**Cost.** Up to one log write per replica for each removal and peer.
