# Zones

## Problem

Cutting off 4 of 12 store nodes made a committed 1 GiB index unreadable. Copies went to the least busy nodes, so about
one extent in 55 had all three on any given four. Extents also never moved onto an added node.

## Decisions

These were compared by reasoning; only the chosen options were built.

**A node reports its own zone.** A zone in each `members` entry would have changed the persisted `Initialize` and
`AddNode` commands, and could disagree between files. The metadata leader logs one new command instead. The cost is a
moment in which an added node has no zone; the store's check of a manifest covers an uploader that saw it so.

**A node without a zone is its own failure domain.** If such nodes shared one, naming the second node of a rolling
upgrade would make three zones and move a copy of everything onto each of those two nodes.

**A lost copy waits for an unused zone.** Rebuilding a lost zone's replicas in the other two gives one zone two of
three voters, which then acknowledge alone. `raft`'s commit groups would prevent that, but then one dead node stops
the group, including the change that replaces it. For extents, rebuilding would add half to the other zones' disks
during an outage. `remove-node` is the operator's way to give up a zone.

**Moved copies are deleted in two steps.** A drain deleted a copy once three other nodes confirmed theirs, which is safe
only because draining nodes do not count. When any node can be a source, two sets of holders with different old manifests can
each confirm the other and delete everything. A node therefore hides its copy first. The leader names the copies to
delete, because a node cannot tell a copy that has moved away from one that is not logged yet.

**Extents are balanced per database.** Node totals would have 40 leaders correct the same difference at once, and
include space that is about to be freed. Per-build balance never moves small builds. The two tolerances (a quarter to
start, 4% to stop) are not tuned.

## What went wrong

The founders of the metadata group are the three lowest ids, which a natural host list puts in one zone. That zone,
returning with empty disks, satisfied the restart quarantine among its own nodes and founded a second cluster. The test that
destroys each zone passed anyway, because the real leader's heartbeat usually arrived first; review found it. With zones,
founding now needs an answer from every configured member.

## Destroying a zone

Six store machines formed three zones. A seventh ran three compute nodes: one published 1 GiB indexes under 600 requests per
second, and two ran `fault load` with builds of up to 32 MiB. Both machines of the zone with the metadata leader and two of the
three database leaders were deleted, without closing a connection. Each row is one run; none had a violation.

| Version | Slowest query | Slowest `finish` of a small build | Typical slow `finish` afterwards | Slowest late write |
|---|---|---|---|---|
| Before | 186 ms | 5.0 s | 2.1 to 2.9 s, nearly all of them | 4.9 s |
| The cluster map names silent nodes | 473 ms | 12.7 s | Few above 1 s | 1.2 s |
| And a transfer refreshes the map | 169 ms | 2.3 s | Few above 1 s | 1.1 s |

Each publish had found the dead nodes for itself, by a timeout of 2 s in the upload, the prepare and the log's credits. The last can
be inside the fence. The 12.7 s were not caused by the change: a small build had one transfer in flight when the zone went, and no
other failure to shorten its 10 s. The hint only shortens timeouts, so a wrong one cannot keep a copy from a node that answers promptly.
In the second run the zone went between two large publishes. The remaining slow late writes each lasted as long as their build's
`finish`; that load rewrites pages continuously, which ends in a remainder under the fence.

## A clean restart beside a dead node

The [quarantine](restart-quarantine.md) needed both peers. A marker of a clean shutdown on the node's own disk would prove nothing, because
a backup of a stopped node has it too. The final term and position are therefore left with one peer, in memory. The model finds a lost
entry if that record is used twice, kept under another leader, or given to two peers, and none otherwise with 2 terms and 2 restarts, or 3 and 1.

### Failures under load

The cluster tests ran as concurrent copies on 4 to 6 cores, beside busy loops and `dd conv=fsync`.

| Cause | Fix | Before | After |
|---|---|---|---|
| A node with an empty disk answers probes with incarnation 0 until it has a replica. A witness without a leader probes, took that answer for the next incarnation, and discarded its record at the real one. | Incarnation 0 is no successor. | 9 of 871 runs stalled, all with this cause. | 0 of 1,271 |
| An fsync outlasted the shutdown's 1.2 s timeout, so the final state was never sent. This was the first suspect, and caused none of the 9. | The timeout starts after the node's own writes, which get 10 s. | Stalled with an injected 3 s fsync. | No stall |
| A former leader continued a snapshot at the background rate, and its receiver refused the current leader's. | The transfer ends when another node leads. | 1 of 17 catch-up runs timed out with this symptom, as did a test that forces the cause. | That test takes 3 s. |
| During a [catch-up](catch-up.md) the writer got half of the replica's rate plus 8 MiB/s, so a replica at 10 MiB/s barely gained. | The writer gets the higher of the two. | 42 to 47 s in 6 runs | 21 to 24 s in 5 runs, not alternated; the sixth is in the previous row. |

With only the first fix, the whole test executable failed 2 of 12 runs, both in the catch-up test. With all four it failed 0 of 24.
The model missed the first cause because each of its nodes always has a replica.
