# A history has a name

An override of the quarantine can lose the end of a log. The group then used the lost terms, indexes, LSNs and epochs again, and each component that kept one of these numbers took the new entry for the lost one.
Each case had its own check: a list of WAL record types in two server patches, a comparison of the log's end after a silence, and a rule for operators.
[Three](bugs/returning-node-mixes-histories.md) [more](bugs/override-kept-lost-checkpoint.md) [cases](bugs/standby-kept-lost-tablespace.md) were then reproduced. This design replaces those checks.

## The rule for replicas

A replica of another history is turned into either an old disk or an empty disk of the current one. The restart quarantine already handles both, so no new catch-up path exists.
`History::includes_log` decides. A property test builds random trees of histories, and checks every state that a replica can have against Raft's two assumptions.

| Question | Options | Choice |
|---|---|---|
| How to tell entries apart | A large step of the term, or an identifier | The step [was tried](bugs/returning-node-mixes-histories.md), and `raft` does not compare terms below the commit index. An identifier in each message needs no help from `raft`. |
| What a replica beyond the fork keeps | Truncate its uncommitted entries, or discard the log | Discard. `raft-engine` can bring overwritten entries back after a purge, and a truncation would need the same care. The cost is a snapshot for a former leader with one entry more. Its checkpoint stays if it is before the fork, so that snapshot is a difference. |
| Whether every returning replica is rebuilt | Always, or only beyond the fork | Only beyond it. Otherwise an override without a loss would leave one copy of the log during a snapshot. |
| Where the state machine's history is | In the checkpoint, or in a file beside it | A file. The checkpoint gets the history with the first entry of the new leader. Until then, a participant's checkpoint would look like one of the lost history, also on the source. |
| Who coordinates | The command, in three phases, or the replica with the newest log | The replica. A replica has forgotten nothing of a history that is new, so it needs no release, and Raft itself needs the majority. The command keeps its form, and the operator still vouches for each restarted disk. |
| How a running participant is kept from losing entries | Freeze it first, or compare and swap | It joins only with the incarnation and the last position of its summary. A frozen replica would need a timeout for a coordinator that has died. |
| Whether a replica may return to an ancestor | Never, or for a confirmed leader | For a confirmed leader. Otherwise a source that crashed after its own write would stay outside a group that had continued without it. The confirmation must follow the replica's last Raft message, so that the two quorums intersect in time. |

Two wrong guesses were corrected before the first test. The newest history does not always have the newest log: an interrupted fork has no entry of its own, and its parent may have continued, so logs rank by the author of their last entry.
And a fork must not drop such an empty ancestor from its list: that ancestor can have committed inherited entries, which its parent has not.

## The rule for clients

The first design sent the identifier in each read. A client that has only an LSN, from a script or from another process, would have needed a leader to learn the history, and a read at an LSN needs none today.
Each process of a standby would have needed it from shared memory. Instead, the first attach of a history skips at least 2^40 LSNs and 2^14 epochs, and a fork skips 2^16 rewrites. A replica that has missed the override then lags for every new LSN,
a lost LSN is in a recorded gap, and a lost build's extents belong to an ended epoch, so they are reclaimed. The amounts depend on the identifier, so two forks of one backup differ too.

Ending the writer's epoch at each fork was simpler, and was rejected. The common override, beside one dead node, loses nothing, and it would have reset every primary and aborted every build. The digest of the log tells the writer whether it may continue.

Two more faults were found by reading. A holder took `Reclaimable` from any one replica, so a returning replica could have deleted a live build. And a replica read its local copy of an extent by identifier alone, without the digest.

## What the fault runs found

- A cut-off replica of the lost history answered `HistoryReclaimed` for an LSN that the new history retained, because its own horizon had passed it. A refusal that depends on later records now needs a read index, also on a follower. A successful read needs none, because the state at an inherited LSN is the same in both.
- The first lossy fault restored every node but one, also in clusters of five. A group without that node then returned to the backup as a whole, needed no override, and used its LSNs again. No replica can detect that, so the fault runs in clusters of three only.
- Two checks were wrong: they expected a returning node to refuse at once, and a lost LSN to be below the end of the new log.

## Limits

- A surviving writer first used the LSNs of a lost successor again. [Each attach now decides on its own gap](bugs/surviving-writer-reuses-lsns.md), which replaced the skip of LSNs that is described above.
- A group whose replicas all return to older disks needs no override, so it keeps its history. It skips LSNs, but uses the lost epochs again.
- A cluster that `bootstrap` founds a second time has the same original history as the first. [A founding ID](bugs/second-bootstrap-mixed-logs.md) separates their nodes, and the gap at a database's first attach their LSNs.
- The source first trusted that its checkpoint is a prefix of its log. It now [compares their terms](bugs/checkpoint-outside-its-log.md).
- A node that has missed an override counts as an empty disk until it joins the new history. It first needed a leader for that, and [now does not](even-voter-counts.md#what-the-simulator-found) if the history includes its log.
