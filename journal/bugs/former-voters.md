# An old disk was released by former voters

Found by an independent test by a model. A backup named two voters that had since left the group and got new disks. Their empty answers released
the replica, which elected a leader without a committed build.

**Cause.** Only a tombstone recorded that the group had moved, and it is lost with its disk.

**Fix.** After any empty answer, a database's replica also needs the answers of its current placement, read through the metadata group's quorum. A majority of
empty voters releases nobody. The newest reported configuration no longer expires with its summary. A replica that already followed a leader also
accepted an incomplete set of summaries, which could lower its required position; it no longer does.

A second independent test revived the metadata group in the same way, with one empty and one stale former voter. That group has no placement elsewhere, so after an empty
answer it waits for all known members and for the nodes in `members`. It cannot wait for added nodes that are down and that `members` omits.

Silence of former voters was rejected, because a dead voter that returns with an empty disk must be able to end a stall.

**Tests.** `an_old_disk_is_not_released_by_former_voters`, `an_old_disk_and_former_voters_do_not_revive_the_metadata_group` and `quarantine_membership_model.rs`.

**Cost.** A group without a leader that has an empty voter waits for the metadata group's quorum and for its whole placement; the metadata group then waits for all nodes.

**No shorter wait is safe,** not even for one silent member that seems to be a learner. Let nodes 0, 1 and 2 vote. While node 2 is down, node 3 replaces node 1, which is removed and gets an empty disk, and nodes 0
and 3 commit. Then node 3 stops, node 0 is restored from a backup and node 2 returns. The three running nodes have exactly the disks that they would have if node 3 had never voted and node 1 had merely lost its disk. Whatever the
peers persist, one of them has lost it and the other never saw it. `the_only_silent_member_can_hold_the_commits_that_all_known_voters_lack` builds that state.

**Tombstones.** A node with a tombstone creates the replica again when a placement names it, but not for a probe, because that would erase the group's newest known configuration.
A node becomes a voter only with a live replica, so a voter with a tombstone has an old disk. It neither votes nor acknowledges, so nothing is lost, and the group treats it as one failed voter until its move ends.
