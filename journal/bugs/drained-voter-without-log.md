# A voter that had lost its log reported itself as drained

**Found by** a model's review of the code, and reproduced by the test.

**Symptom.** `drain-node` would return and `remove-node` succeed while a database still had the node as a voter.

**Cause.** A node was drained when it had no replica. One that starts without its log creates only the replicas that the placement gives it,
and the placement is the target of the move.

**Fix.** The leader of every group must also report voters without the node. Waiting only for the groups that have a directory on the node
was rejected: an empty disk has none.

**Test.** `a_voter_without_its_log_is_drained_only_after_the_move`.

**Cost.** No node counts as drained while any group lacks a leader.
