# The scenario of a full follower did not always give it the required space

**Found by** a test run. `full-follower-cannot-reach-drop` showed its bug once in about 115 runs. That run's log was not available, and 124 further runs passed.

**Cause.** Smaller disks stall more often, and showed the probable cause. While its disk is full, the follower accepts appends into memory, up to twice `max_unapplied_log`. These writes and the copies of a
purge then take the space that the [early reclamation](full-follower-cannot-reach-drop.md) frees. The manual therefore requires room for the live data, the Raft log and twice `max_unapplied_log`.
The scenario scaled down the other limits of the log but not that one, so its 200 MiB were less than that sum in 31 of the 124 runs.

**Fix.** The scenario sets `max_unapplied_log` to 4 MiB. Its disk, workload and check are unchanged, and it still fails on a release without the early reclamation.
On a disk of 125 MiB, 4 of 35 runs stalled with the default limit, and none of 42 with 4 MiB.

The default limit on a disk that is too small remains the known issue `small-follower-stays-full`. That scenario also reported its bug for a follower that had caught up with 24 to 30 MiB free,
so it now requires only 10 MiB.

**Cost.** None. The store is unchanged.
