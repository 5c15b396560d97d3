# A node reported ready before the end of its replay

**Found by** an independent test by a model, of [the start without space for the replay](full-disk-blocks-replay.md). Another program kept the data disks full during a rolling restart.
Each node answered `/ready` with 200, so the operator continued. After the third restart no replica of the database could serve a read.

**Cause.** The readiness compared the applied index only for the metadata group. It assumed that a node which listens has replayed its databases, which that fix had made untrue.

**Fix.** A node is not ready while one of its replicas has not replayed its log. The reason names the replica and the data disk.

**Test.** `check_node_starts_while_its_replay_lacks_space` in `disk_faults.rs`.

**Cost.** None. The node still serves its other replicas while it is not ready.
