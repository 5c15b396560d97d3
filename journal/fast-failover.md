# Failover in under 200 ms

## Problem

With one store node paused, reads stalled for 736 ms. The hedged read itself took 40 ms. The rest was a
process waiting for its own commit or for a page's last-written LSN, and so for an election timeout.
Reads at "latest" waited for the same election.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Quorum reads without a leader | They help only reads at "latest". A read that queues behind its process's commit still waits. Two followers would also have to commit the entries that they share. |
| `election_timeout = 60ms` | Heartbeats per group instead of per node, ten times as many. The same timer makes a leader step down and aborts transfers, and it cannot adapt. Randomized timeouts of a few fsyncs would split votes. |
| Clients report a silent leader | They cannot tell a slow fsync from a pause, and an idle database has no client. |
| Leaders push a node heartbeat | Half the messages of an echo. But it passes through the send queue and a receiving thread, so a follower's own starvation looks like the leader's. A 0.1.0 node would close its peer connection at the unknown message. |
| Followers poll an echo on a separate connection | Chosen. The thread that measures the silence also reads the socket. A 0.1.0 node refuses only that connection, and is not suspected. |

Any voter that suspects the leader starts a pre-vote at once. The longer log wins, and of equal logs the
earlier in the placement. A successor named in advance would often have the shorter log. The clients
needed changes too: the appender waited 200 ms before it looked for another leader, and a call waited
40 ms for a node that it already knew to be silent. These were not measured separately.

## Measurements

An otherwise idle 32-core VM with one disk. `workloads/store-failure.toml` with 512 MiB indexes, a 3 s
control and a 6 s post-commit interval, at 42,000 to 88,000 requests/s. The first two rows alternated,
both with the new benchmark code; the host was contended in the first three of those six runs.

| Version | Kill: onset | Kill: longest | Pause: onset | Pause: longest |
|---|---|---|---|---|
| d4af706 | 221, 180, 233 | 3269, 500, 646 | 652, 641, 645 | 892, 700, 715 |
| 01634c3: detector, election, clients | 87, 74, 80 | 509, 613, 596 | 71, 61, 99 | 140, 1089, 1203 |
| befbd09: also the apply condition | 50, 100, 78 | 519, 2070, 539 | under 50, 121, 78 | 71, 145, 120 |

"Onset" is the highest p99 of remote reads, in ms, in the 100 ms slots right after the signal.
"Longest" is the slowest remote read until 5 s after the node's return.

**The wrong guess was that the failure is the hard part.** The return was worse than the failure.

- A resumed node received its backlog in half a second, was made leader again, and then acknowledged
  nothing for a second. The transfer looked only at what the node had logged, not at what it had applied.
  A replica with more than 128 entries to apply is now ineligible (6c22165). The cause was inferred
  from the timeline; a test with a stalled apply thread fails without the change.
- Three to five seconds after a restart, all databases were slow for about a second, in both versions.
  The guesses were the purge of the log that was kept for the dead node, extent repair, and the deletion of
  staged files. It was the benchmark: with the shortened post-commit interval, its full-speed verification
  of the first cycle began inside the measured span. In a run at 20,000 requests/s the stall (405 ms) began
  with the verification; the same kill without a verification under load gave 127 ms. The workload's
  post-commit interval now covers the span. No sample is excluded.

The last row is three later runs at 14,000 (contended host), 98,000 and 86,000 requests/s, and includes
unrelated changes to pacing. No run of either new version logged a suspicion without a fault.

## The return on separate machines

With 40 compute and 12 store machines, an earlier run stalled reads for 229 ms at a pause, and for 660 ms
when a restarted node took its leaderships back. Twelve compute and four store machines, with the setup of
[earlier-scaling-runs.md](earlier-scaling-runs.md#method), reproduced it. The guesses were a cold page cache, a disk busy
with repair, and 64 TLS handshakes per database. The node logs, merged with the latency timeline and with
disk counters at 100 ms intervals, showed other causes.

1. **Duplicate appends.** The stalls of 600 ms were leadership transfers that reached their timeout. The
   resumed node lacked fewer than 64 entries and its disk was nearly idle, yet it did not receive them. A new
   leader does not know that node's match index, and in that state `raft` repeats an append of up to 1 MiB
   for each heartbeat response. The node answered all its queued heartbeats at once, and the appends of all
   groups share one connection. This was inferred from the code; a unit test counts 50 appends for 50
   responses. Such an append is now sent once per tick. The last group's transfer began 0.3 to 0.5 s after the
   resume, instead of 2.6 and 1.5 s in the two slow runs.
2. **An early transfer.** After a restart, one group caught up while the others still saturated the
   node's disk. Its transfer then held back appends for 150 ms. The preferred node must now have acknowledged
   the previous tick's commit index at 36 consecutive ticks (1.8 s).
3. **Two waits in a row.** A process waited about 170 ms for its commit, sent its queued read to the paused
   node, and waited 40 ms more for the hedge. The log writer now shares its leader in shared memory.

The table has the slowest remote read of the publish interval in ms. The fault lasted 6 s. The first row ran
first, and the others alternated. Each row includes the changes above it.

| Version | Pause | Kill and restart |
|---|---|---|
| 87a4d55 | 513, 603, 161 | 244, 126, 72 (and 143 in the warm-up run) |
| 4f5e915: one probing append per tick | 144, 74, 136 | not run |
| 14911c8: stabilization period | 141, 132, 103 | not run |
| bb6cb47: shared leader | 61, 84, 84 | 130, 76, 56 |

The stabilization period gains nothing measurable after a pause. It addresses the restart, where it was not
measured alone. In the last row, no transfer raised a latency above 70 ms. The 144 and the 130 were on compute nodes
whose leader had not failed.

With 40 compute and 12 store machines at 64e8bf0, the slowest reads were 78, 96 and 146 ms for a pause, and 79, 79
and 93 ms for a kill. The runs on one machine were not repeated.

| Option that was not built | Reason |
|---|---|
| Resume appends when a transfer takes over 50 ms | The successor may still campaign. With a log that is then too short, it deposes the leader and loses. |
| A node reports when all its groups have caught up | It changes the peer protocol. The leader can observe the effect, slow acknowledgements, by itself. |
| Idle connections to the followers | They would triple a store node's connection threads to save one handshake. |

## Cost

Shared, loaded machine.

| Measure | Result |
|---|---|
| Idle CPU per store node in % of a core; 24 nodes, 40 databases, 20 s, alternating | 4.0, 3.7, 3.1 without the detector; 5.3, 6.1, 5.2 with it. No suspicion. |
| The whole nightly topology on two shared cores, p99 of 1.1 to 2.0 s, three runs of 60 s | No suspicion and no election. The existing rule for slow log writes made 0, 2 and 6 transfers, returns included. |
| The leader is paused for 120 ms in each of 30 seconds | One election, after which the timeout had adapted |
| Rolling upgrade from 0.1.0, with an import at each step | No election beyond the restarts |

A network with a long round trip or packet loss was not measured.
