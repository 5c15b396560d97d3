# The test of the log during a snapshot assumed one leader

**Found by** two test runs on a heavily loaded machine. `check_log_is_kept_during_a_long_snapshot` found that node 0 had compacted its log, both times in term 4.

**Cause.** The test was wrong. A slow fsync makes node 0 transfer its leadership, and it gets it back later. Meanwhile it is a follower, and only the leader keeps entries for a snapshot's receiver.
One fsync that is delayed by 3 s reproduced the failure, also in term 4, in one of four runs.

**Fix.** The test follows the leader, and starts its measurement again if the term changes. Within one term the assertion is the same, and its failure is never retried.
With that delay it passed four of four runs, three of them with a change of leader.

**Cost.** None. The store is unchanged.
