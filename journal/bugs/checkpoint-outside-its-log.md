# A leader's checkpoint was not a state of its own log

The [design of histories](../history-identifier.md) named this fault, and an independent test by a model reproduced it.

**Trigger.** A former leader has a long uncommitted suffix. It installs its successor's snapshot, whose index is inside that suffix, and crashes before it has discarded the log. A log device that is restored alone has the same result.
The two other replicas then return to older backups, so this log is the newest. Its node led and skipped the entries up to its checkpoint, while the followers applied them. The replicas then differed at equal LSNs.

**Cause.** A checkpoint had an index and no term, so it could not be compared with the entry at that index. With at most one old disk, another replica has the later term and leads, which repairs the log.

**Options.**

- Truncate the log durably before a snapshot is installed. That covers only the crash.
- Compact the log up to a checkpoint that is ahead of the stored commit index. That is the usual state after a crash, so lagging followers would often need a snapshot.
- Finish the interrupted snapshot at the next start. The checkpoint lacks the group's configuration at its index.
- Store the term of the last applied entry in both state machines, and compare positions wherever indexes were compared. This was chosen.

**Fix.** The first plan was only to discard a conflicting log at the start. Reading each use of the applied index showed four more:

- No crash is needed. A replica can install a snapshot and then drop its Raft message, so a running replica also checks before it campaigns or offers its log to a fork.
- A summary reported the log as committed up to the checkpoint's index, even if the log ended before it with replaced entries.
- The peers' old logs can be longer than the checkpoint, so "a checkpoint is ahead of every log" must compare terms too.
- The checkpoint can be the wrong half, if the group has committed another entry at its index. The apply thread then has the replica opened again, which sets the files aside. A snapshot of equal index and another term is installed.

Discarding both halves at every conflict would be simpler. It would also discard the only evidence of the loss, and the two old disks would elect a leader without an override.

**Cost.** A replica that has discarded its log counts as an empty disk until it has a snapshot. If another disk is empty just then, the group waits for an override, which loses nothing.

**Limit.** Two entries with an equal term and index cannot be told apart. They arise only if all replicas return to backups, which needs no override.

**Tests.** `a_log_that_conflicts_with_its_checkpoint_is_not_the_source_of_a_fork`, `a_metadata_log_that_conflicts_with_its_file_does_not_lead` and `files_with_an_entry_that_the_log_has_replaced_are_rebuilt`.
