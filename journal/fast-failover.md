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

## Cost

Shared, loaded machine.

| Measure | Result |
|---|---|
| Idle CPU per store node in % of a core; 24 nodes, 40 databases, 20 s, alternating | 4.0, 3.7, 3.1 without the detector; 5.3, 6.1, 5.2 with it. No suspicion. |
| The whole nightly topology on two shared cores, p99 of 1.1 to 2.0 s, three runs of 60 s | No suspicion and no election. The existing rule for slow log writes made 0, 2 and 6 transfers, returns included. |
| The leader is paused for 120 ms in each of 30 seconds | One election, after which the timeout had adapted |
| Rolling upgrade from 0.1.0, with an import at each step | No election beyond the restarts |

A network with a long round trip or packet loss was not measured.
