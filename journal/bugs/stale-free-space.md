# A full store node kept reporting free space

**Found by** an independent test by a model, of the fix for a full follower. `cluster status` showed 225 MiB free on a disk with none, and the follower
never freed its dropped relations.

**Cause.** The thread that purges the Raft log also measured the free space, and a purge waits while the disk is full.

**Fix.** The measurement has its own thread.

**Test.** `check_space_is_measured_while_the_log_compaction_waits` in `disk_faults.rs`.

**Cost.** One more thread.

**Open.** A disk that is too small for the live data, the log and `min_free_space` can stay full, because the purge's copies take the freed space
(`small-follower-stays-full`). The follower stops no commit, and moves to a spare node if there is one.
The appends that a full follower accepts into memory, up to twice `max_unapplied_log`, take that space too. A fix would have to abandon a log write or a purge's copy in its middle, or to drop appends before the disk is full.
Neither was built: the first risks the Raft log, and the second can delay the commit of a drop on a full store.
That scenario requires 30 MiB of free space, so it also reports a follower that has caught up with 24 to 30 MiB.

**One unexplained failure.** The regression scenario [`full-follower-cannot-reach-drop`](full-follower-cannot-reach-drop.md) showed its bug once in about 115 runs. That run's log is lost, and 124 further runs passed, so the cause is not established.
It may be the issue above: in 31 of those 124 runs, the disk of 200 MiB was smaller than the live data, the Raft log and twice `max_unapplied_log`, which the manual requires.
On a disk of 125 MiB, 4 of 35 runs stalled with the default `max_unapplied_log` of 32 MiB, and none of 42 with 4 MiB. On 200 MiB, none of 54 stalled with 4 MiB.
The scenario keeps the default, because a lower limit makes it weaker. It can therefore fail again.
