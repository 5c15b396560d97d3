# A replaced machine voted again, and its replacement got no messages

Found by an independent test by a model. A frozen machine continued after another had taken its node id. Two quorums did not
intersect, and a committed build was lost. A prompt replacement never became ready.

**Cause.** Peers accepted every change of an incarnation, also back to an earlier one. They reopened connections only to silent nodes, and
the replacement's reports ended the silence.

**Fix.** Each node keeps the latest process start time of every node id, and drops the messages of earlier processes. Every link sends a changed
table before its next message, so the quorum that admits a replacement has fenced its predecessor, and a restarted peer learns the order again. A new start
time closes the connections to that node, and a replaced process that learns of it exits. A new process whose clock is behind takes
a higher value. Reports also name the peers that their sender does not hear, which reopens connections that a one-way fault left stale.

A second independent test found that clients and the extent audit kept their connections to the old machine: commits hung, and its extents counted as the replacement's. A client
now replaces a connection whose node has known no leader for 5 s, bulk connections are reused for 10 s at most, and the audit closes them when a process changes. Telling the
old process to exit on its own connection was rejected, because two supervised machines would then restart each other forever.

A review by a model found that the table was only in memory: once all peers had restarted while the replacement was cut off, the old process was heard again. Each node now keeps it on its disk.

Ordering by arrival was rejected, because a restarted peer could then fence the replacement. A counter in the metadata group is circular.

**Tests.** `crates/pagestage-store/tests/cluster/replaced_nodes.rs`, and `connection_to_a_replaced_machine_that_knows_no_leader_is_reopened`.

**Cost.** One more peer message per connection and restart, and one small synced file per node and restart. If the old machine reboots, the replacement exits once.

A copy that the old machine accepts from a client is one holder's, and is lost like any disk of one node, so it breaks no promise.

A new process [waits until a peer has saved the table](unsaved-start-time.md), and two successors of one process [get different start times](equal-start-times.md).
