# A voter that lost its disk during a move never voted again

Found by an independent test by a model. Two draining nodes lost their disks before their successors had a snapshot. The database had no leader, and no override or `add-node` helped, although the third node had all data.

**Cause.** A node created a replica only if the placement named it. The placement is the target of a move, and these nodes were still voters.

**Fix.** A node without a record of a database also creates a replica when a peer without a leader probes it. If the group has left the node, the replica learns that and is removed. An empty voter now waits for the current
placement itself, as its peers do, so a former voter cannot help a stale replica to a majority.

The same test showed a wrong remedy in the manual. After the loss of a zone with two of four voters, one empty disk does not end the stall: it may have forgotten a vote for the other node. Both must start.

**Tests.** The scenario `emptied-old-voters-never-vote`, and `an_old_disk_is_not_released_by_former_voters`.

**Cost.** None measured.
