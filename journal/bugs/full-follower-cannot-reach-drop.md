# A completely full follower could not reach the drop that would free it

**Found by** a model's review, and reproduced by an independent test by a model. One small disk does not stop appends. Once it was full,
the follower could apply no entry, so it stayed full and behind after the table was dropped.

**Fix.** A follower that is low on space asks its leader for the relations that it retains. If the leader has applied more, every other
relation of the follower was released by a committed entry, which is the evidence on which holders delete extents (R5). The follower punches holes in
their images. Its catalog stays, so a read of them fails its hash instead of returning another page. An answer applies only at the index for which it was asked.

That alone left 5 of 32 runs stalled: the Raft log took the freed space, and the checkpoint that would shrink it no longer fitted. So for 5 s after
each such step, the node accepts appends only while `disk_reserve` would stay free. Then 44 of 44 runs recovered.

Stopping a follower's appends before it is full was rejected: it gives up a working copy. [Other options](../full-store.md#a-completely-full-follower) lost earlier.

**Tests.** `lagging_replica_frees_only_the_relations_that_its_leader_has_released`, and the scenario `full-follower-cannot-reach-drop`.

**Cost.** A new peer request, twice a second for each database of a node that is low on space. The freed images can be reported as corrupt until
the follower has caught up. If both other disks are lost before that, the follower's older state lacks those relations, as it lacks their extents.

**Remaining.** Only drops and aborts free space this way. A disk that is filled by live data and the Raft log needs more space, as the manual states
for a full node. The scenario first had such a disk, of 140 MiB, which is below `min_free_space` even after the drop; it now has 200 MiB. An independent review found that this also hid [a bug](stale-free-space.md).
The original scenario is therefore kept, as the known issue `small-follower-stays-full`.

**Later.** The follower now [stops before its disk is full](../space-reservations.md#a-follower-with-a-small-disk), and that scenario passes.
