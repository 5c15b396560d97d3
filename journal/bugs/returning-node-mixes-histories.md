# A node that missed an override brings the lost history back

**Found by** a model that followed a tester's lead. Two store nodes were restored from backups and overridden while the third, with the newest log, was down. A restored primary then committed rows.
The third node returned with its disk, and became the leader. `cluster status` reported health, but a table had 1 page instead of 5, and the primary was refused.
The procedure in docs/guide/operations.md forbade that return, and no program enforced it. With one empty disk in place of a backup, the override is refused.

**Cause.** The overridden nodes reuse the terms and indexes of the lost entries. Raft takes entries with an equal term and index for equal, so the returning node appends the new log's end to the lost history.

**First attempt.** An override with a silent voter raised the term by 2^20, so that no new entry equals a lost one. In three runs, the listed relations stayed right: a snapshot replaced the returning
replica in two, and with a longer lost history it stayed in quarantine. The change was not kept, because it is incomplete. `raft` acknowledges an append below a follower's commit index without comparing terms.
By that code, the leader would count the diverged replica in its quorum, and commit entries that only the leader has. A complete fix must also detect and erase a replica whose committed entries conflict.

**Fix.** [A history identifier](../history-identifier.md). The returning node is ignored until a confirmed leader admits it, and then sets aside what it has beyond the fork.

**Tests.** `a_node_that_returns_with_the_lost_history_is_rebuilt` and the scenario `returning_node_mixes_histories`. The fault runs draw `lossy_override`.
