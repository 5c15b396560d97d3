# A node that the members lists omitted lost its commits

**Found by** an independent test by a model. Node 3 replaced node 1 while node 2 was down. Node 3 then stopped, node 0 was restored from a backup, node 2 returned, and node 1 started
with an empty disk. Those three served the state of the backup, without an override.

**Cause.** Their disks then equal those of a cluster that never had node 3 and has lost one disk, which must recover by itself. Only something outside the data disks can tell the two apart,
and that is `members` in the configuration. Appending a new node there was a manual step in the manual, and nothing checked it. `cluster init` did it only with zones.

**Options.**

| Option | Outcome |
|---|---|
| Never count an empty disk's answer | Every disk replacement that meets a restart would need an override. |
| The node rewrites its own configuration | It needs write access to `/etc`, and configuration management would revert it. |
| Require the node in every member's file | A dead node could not be replaced. |
| Require a majority, and use only the replica's own list | Enough for one addition, because the listing majority stays isolated. After two additions, the listers of the second node can be a minority of the oldest voters. |
| Require a majority, and wait for the union of all lists | Chosen. |

**Fix.** `add-node` asks each voter of the metadata group to read and sync its file, and is refused without a majority. Each peer connection begins with the sender's list, so the list
precedes every summary; in a report it could arrive after the summary that releases a replica. After an empty answer, the group waits for every listed node that it has not removed.
`cluster init` and `cluster up` append to all files. `cluster status` fails if half of the nodes omit a member, which covers reverted files and nodes that an earlier release added.
The special case that made a sole node restart before it could grow is gone.

A check at each promotion to voter is not needed. Take any old state and the first node added after it: the voters that listed that node are members in the old state, so
their answers and lists are awaited. That node's list, or those of the same voters, then name the next one.

**Tests.** `a_node_is_added_only_once_a_majority_lists_it`, `old_disks_wait_for_a_node_that_only_a_peer_lists` and `reverted_member_lists_refuse_a_new_node_and_fail_the_status`.

**A second hole.** The lists keep retired nodes, because positions in `cluster init` are node ids, so a replica ignores the listed nodes that its state has as removed. If such an id was added again,
a disk from the time between did not wait for it. A test showed that after the first fix: the restored node became the leader. Waiting for removed nodes would stall a cluster with a retired machine whenever a lost disk meets
a restart, and a mark in the files would be another manual step. `add-node` now refuses a removed id (`a_removed_node_is_not_added_again`). The refusal is a new command of the metadata log, because
the entries of earlier releases must replay as they were applied. The seeded fault runs replace their removed node with a new one, which also exercises the first fix.

**Limit.** An id that an earlier release added again stays a member. A backup from between its removal and that addition does not wait for it.
