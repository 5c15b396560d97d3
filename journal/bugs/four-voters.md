# A second failure during a move found four voters

Reproduced by an independent test by a model. A failure between the promotion of a new replica and the removal of the old one left two of four voters, and stalled the group.

**Cause.** The leader planned the removal only in its next placement round, up to a third of `election_timeout` later.

**Fix, in part.** It now plans each change when the previous one is applied, so the group has four voters for one commit. A leader that must leave first transfers its leadership.

Two alternatives were rejected. Removing a silent voter before the promotion also takes two commits, and if that voter continues, it and the leader can commit the removal and
leave one complete copy. Joint consensus still needs the old majority, and a stored configuration with outgoing voters.

**Test.** `each_change_of_a_move_follows_the_apply_of_the_previous_one`. `a_group_recovers_from_a_second_failure_during_the_replacement_of_a_dead_voter` holds the remaining window open.

**Cost.** None.

**Open.** The window of one commit remains (`four-voters`, `zone-loss-during-move`). No data is lost. Every change of voters needs a majority of the old ones until it is committed, and
the dead voter and a second old one are that majority. So only an override can continue without them, at the risk of acknowledged entries. Joint consensus would survive
the loss of the old replica and the new one, as in one zone. It was not built: it changes the stored configuration, and the quarantine and the witness assume one set of voters.

**Later.** [Joint consensus](../even-voter-counts.md) closed the window for a zone. Two dead nodes of three old voters remain a limit, which six voters survive (`second_failure_during_move` runs both).
