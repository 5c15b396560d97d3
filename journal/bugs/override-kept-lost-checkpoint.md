# A node kept its checkpoint of the history that an override had lost

**Found by** an independent test by a model. One node lost its Raft log and kept its checkpoint, a second lost its disk, and the third was behind. The documented override followed, with all nodes running.
The first node later led, without the 40 commits since the override and with the 20 lost ones.

**Cause.** A state machine may be ahead of its log, because a snapshot is installed before the log records it. The node therefore kept a checkpoint with a higher index than the leader's snapshot,
and skipped the new entries up to that index. Nothing in the checkpoint said which log it came from.

**Options.**

- Discard every checkpoint that has no log. That misses a data device that is restored under a current log, and costs a full snapshot after each damaged log.
- Recover from that checkpoint, which has the newest data. It has no term and no configuration, so it cannot be compared with a log. It stays on the disk for 24 hours instead.
- Record the history beside the checkpoint. This was chosen; see [history-identifier.md](../history-identifier.md).

**A second path.** With the identifier, the reproduction still showed the bug in one of two runs. If the emptied node counts as an old disk, as a founder of a new database does, the group needs no override, so nothing forks.
A checkpoint beyond every log proves such a loss, so the group now waits for an override then.

**A third path.** The test still failed in about one of twelve runs. A node without a log opens the replica only once its metadata is current, and until then it answered probes as an empty disk.
Its peers could leave their quarantine on that answer. A node that has a database's files and no log now leaves the answer to the replica.

**Tests.** `a_participant_discards_its_checkpoint_of_the_lost_history` and `old_files_under_a_current_log_are_rebuilt`.

**Cost.** One small file per replica, written only after an override.
