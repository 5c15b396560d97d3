# One stalled data disk hung commits and publishes

Found by an independent test by a model. With `log_directory`, a leader whose data device was frozen, or had no inodes, kept its leadership. A follower's frozen
disk hung the fourth publish. `cluster status` reported health.

**Cause.** A node reported only its log's latency, but an acknowledgement also waits for the apply. Stalled extent writes kept their slots, of the node and of the
build, and an uploader treats `Throttled` as a sign of life.

**Fix.** The reported latency includes the age of the oldest apply, from 100 ms on. A write that is pending for 5 s makes the node unready, and an extent's write
also makes it refuse credits for extents. A slow leader now resigns even while a membership change is pending, which a stalled apply never completes.
Extent writes move no leadership, because a healthy node under a publish always has old ones.

**Tests.** `a_leader_whose_data_disk_stalls_or_refuses_writes_resigns_and_is_unready` and `publish_commits_while_the_disk_of_one_node_stalls`.

**Cost.** Two short locks per applied entry and per extent. With a frozen disk, commits waited 2.1 s; the first publish took 5.3 s, and later ones 0.2 s.
A disk that needs over 5 s for one extent gets no others meanwhile, so these have two copies until their repair.
