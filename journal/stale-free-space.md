# A full store node kept reporting free space

**Found by** an independent test by a model, of the fix for a full follower. `cluster status` showed 225 MiB free on a disk with none, and the follower
never freed its dropped relations.

**Cause.** The thread that purges the Raft log also measured the free space, and a purge waits while the disk is full.

**Fix.** The measurement has its own thread.

**Test.** `check_space_is_measured_while_the_log_compaction_waits` in `disk_faults.rs`.

**Cost.** One more thread.

**Open.** A disk that is too small for the live data, the log and `min_free_space` can stay full, because the purge's copies take the freed space
(`small-follower-stays-full`). The follower stops no commit, and moves to a spare node if there is one.
[Accepted appends](full-follower-scenario-lacked-space.md) take that space too. A fix would have to abandon a log write or a purge's copy in its middle, or to drop appends before the disk is full.
Neither was built: the first risks the Raft log, and the second can delay the commit of a drop on a full store.
