# One full leader expired the reader leases

**Found by** an independent test by a model. An export failed when the leader's disk fell below `min_free_space`, although four other nodes had space.

**Cause.** The leader took its own shortage for that of the store, in the 2 s before it gave up the leadership.

**Fix.** Leases expire early only if every reachable majority of the replicas has a node that is low on space, or the store has no space for extents.

**Test.** The scenario `full-leader-expires-leases`.

**Cost.** The full node keeps the leased history, as a full follower did already.
