# A leader's checkpoint was not a state of its own log

**State.** This is a known issue. The [design of histories](../history-identifier.md) named it, and an independent test by a model reproduced it.

**Trigger.** A former leader has a long uncommitted suffix. It installs its successor's snapshot, whose index is inside that suffix, and crashes before it has discarded the log. A log device that is restored alone has the same result.
The two other replicas then return to older backups, so this log is the newest. Its node leads and skips the entries up to its checkpoint, while the followers apply them. The replicas then differ at equal LSNs.

**Cause.** A checkpoint has an index and no term, so it cannot be compared with the entry at that index. With at most one old disk, another replica has the later term and leads, which repairs the log.

**Options.**

- Store the term of the last applied entry in the checkpoint, and discard a log that has another term at that index. This is the likely fix. It covers both triggers, and changes both state machines and their formats.
- Truncate the log durably before a snapshot is installed. That covers only the crash.
- Compact the log up to a checkpoint that is ahead of the stored commit index. That is the usual state after a crash, so lagging followers would often need a snapshot.

**Test.** `known_issue_a_leader_whose_checkpoint_is_not_of_its_log_differs_from_its_followers`.
