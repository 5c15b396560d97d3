# Two incomplete replays blocked the reads of a third replica

**Found by** an independent test by a model, of [the start without space for the replay](full-disk-blocks-replay.md). All three nodes restarted, and two lacked the space for 24 MiB of entries,
with a `max_unapplied_log` of 4 MiB. The third had the whole state, but served no read.

**Cause.** A follower drops appends while its unapplied entries exceed twice `max_unapplied_log`, and the entries of the replay counted. So the new leader could not commit an entry of its term, which a read needs.

**Fix.** That limit counts only the entries after the commit index of the start.

**Test.** `check_leader_resigns_while_its_replay_lacks_space` in `disk_faults.rs`, with two full nodes.

**Cost.** Such a follower can keep twice `max_unapplied_log` in memory in addition to the rest of its replay.
