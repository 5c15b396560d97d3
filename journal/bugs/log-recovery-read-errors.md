# Recovery of the Raft log took read errors and damage for a torn tail

**Found by** an independent test by a model. One EIO during recovery, on each node after a power loss, left a healthy
cluster with 0 of 20 committed relations. On a node without peers, one flipped bit in an early batch did the same.

**Cause.** `raft-engine` truncates the last file of a queue after any error of its reader. By reading, it also skips a file
whose `stat` fails, and ignores everything before that gap, which the node then deleted.

**Fix.** `RecoveryGuard` watches the engine while it opens. After a failed read, or while a listed file is unopened, every
change of a file fails, and so does the start. A truncation also fails if an intact batch follows it. Without peers, so
does a state machine that is ahead of its log: it would have ignored the new log's entries.

With peers the log is then set aside as corrupt. The first fix let it be truncated, which the quarantine makes safe, but a later test
showed that an override then vouched for the short log, and lost commits. Rewrite files are not searched: their batches
are not synced one by one, so a power loss can leave an intact batch behind a torn one.

**Tests.** `crates/pagestage-cli/tests/commands/log_recovery.rs`, and `an_override_refuses_a_log_with_a_damaged_batch_before_its_last`.

**Cost.** A node with a permanently unreadable sector in its log now exits at each start, until it gets an empty disk. A node
reads its last log file once more after a crash. Damage of the very last batch is [a separate case](shortened-log.md).
