# Scale-out on separate machines

Until these runs, all nodes had shared one machine, one disk and loopback. The questions were whether
the publish rate grows with the store, and whether the promises survive real power loss.
[docs/scaling.md](../docs/scaling.md) has the setup and the figures. Each is from one run, not from three
alternating ones.

## Making the store bind

Uncapped, two 2-core compute machines published 57 and 68 MB/s of incompressible pages into disks that
write 1.2 GB/s or more, so the virtual network and its CPU cost were the likely limit. Store disks were
therefore capped at 100 MiB/s, and the index size grows with the node count so that every run lasts 20 s.
This tests placement, credits and fairness. It does not show that a store node can take in 10 Gbit/s.

Linear scaling needed no change. The runs with 3 and 24 nodes used 663f411; the others used 24ff5df with the
store changes of 271981e and 2c455ad. With one disk at a tenth of the rate, the publishes ended between 20.3
and 24.5 s, where the remaining bandwidth allows 20.2 s. The likely cause is that a node admits 32 extents
whatever its speed, which is 6 s of work for that disk.

## Foreground latency

| Controller; 40 x 64 processes, 12 store nodes | Rate | Write p99, control and publish | Read p99 |
|---|---|---|---|
| 663f411: starts at 256 MiB/s, probes for 4 windows | 541 MB/s | 18, 218 ms | 8.3, 17 ms |
| 271981e: starts at 96 MiB/s, probes for up to 16 windows, 2 writes in flight | 585 MB/s | 16, 30 ms | 6.7, 12 ms |

In the first run, one node's credit rate was 239, 153, 8, 8, 116, 8, 83, 120, 66, 134, 73 and 8 MB/s in
consecutive seconds. From the code: a start above the disk's rate fills all slots, and a short probe then
takes the latency of those extents for a new baseline.

The comparison is not clean. The first run also had 50,000 relations per node and indexes of twice the
size, and machines that had finished verified at full speed while the others still measured.
`--verify-at` removes that error. The new initial rate also happens to be just under this disk cap.

Wrong guess: that deleting the staged files on the compute node's disk caused the high p99 after a commit.
With staging on tmpfs it was still 135 ms for reads. The [cause](extent-reads.md#latency-after-the-commit) was found later.

Not tried: limiting a node's slots to about 100 ms of its rate, starting a probe only after the granted
extents are durable, and pacing the publisher by the latency that its own node observes.

## Other findings

| Observation | Cause | Outcome |
|---|---|---|
| A loaded run took five minutes, mostly after the measurement. | Two threads verified 49,000 tables at one round trip each. | The verifier has at least 16 threads. The later runs used 2,000 relations. |
| Reads stalled for up to 736 ms when a store node failed. | The stall matched that of the writes, and a read queues behind its process's commit. | A load of only reads stalled for 79 ms. |
| `build import` as root aborted with "Permission denied". | Root attached, and created segment files that the node's user could not read. | An attach by another user is refused. |
| A replaced store machine installed five snapshots of two databases, filled its 8 GiB disk, and was not healthy after 150 s (4770dbe). | Presumably the log was compacted during each transfer. | At 44bf776, with less data, it installed one per database and was healthy after 16 s. |
| A page of an extent costs 1.6 logged pages with 12 store nodes. | A second round trip unless the process has cached the extent's location. | Processes now [fetch locations in bulk](extent-reads.md). |

In the first power-loss run, 13 of the 15 losses of a compute machine interrupted a `finish`, and one build
committed without its builder receiving the reply.
