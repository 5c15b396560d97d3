# A node whose replay found no space did not open its port

**Found by** an independent test by a model. Another program filled the data disks and the space of their released reserves, and the nodes were killed and started.
They refused connections until space was freed, so a [full store](full-store-could-not-restart.md) served neither reads nor drops.

**Cause.** A start applies the committed entries after each checkpoint before the node listens, and it waited for space there. Even the empty entry of an election replaces the file `metadata`.

**Fix.** The replay of a replica ends at the first entry that finds the disk full. Its apply thread continues from there, and waits for space as in a running node.
The log, the vote, the commit index and the quarantine are unchanged, and a start with enough space replays everything, as before.
Until its replay is complete, the replica accepts no transfer of leadership, and resigns if it is elected. Without that rule, 3 of 8 runs stalled.
A ban on its campaigns stalled 2 of 10 runs without a leader: after a restart of all nodes, its peers can need the end of its log. With the rule, 12 of 12 runs of four restarts on full disks passed; 4 of 4 stalled before the fix.
Skipping the write of `metadata` for an empty entry was rejected, because it leaves the same stall for every other entry.

**Tests.** `check_node_starts_while_its_replay_lacks_space` and `check_leader_resigns_while_its_replay_lacks_space` in `disk_faults.rs`,
and the scenario `full-disk-blocks-repeated-restart`. The fix first left such a node [ready](ready-before-replay.md), and let it [drop all appends](long-replay-blocks-reads.md).

**Cost.** The remaining entries stay in memory until they are applied. They can exceed `max_unapplied_log`, up to the log after the last checkpoint.
Until then that replica lags, like any replica on a full disk.

**Open.** A start deletes the page images after the last checkpoint, and the replay writes them again. If another program takes that space on every node of a database, no replica can serve it until one has space
(`full-disk-blocks-replay`). A fix would have to keep and verify those images, which a power loss can leave torn, so it was not built. No data is lost.
Four restarts on full disks without a checkpoint still stalled 3 of 44 later runs, probably for this reason: in one, two nodes reported the incomplete replay, and the third had no current copy.
The regression scenario therefore checkpoints its pages first. It then passed 40 of 40 runs, and stalled 4 of 6 before the fix.
