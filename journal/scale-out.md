# Scale-out on separate machines

Until these runs, all nodes had shared one machine, one disk and loopback. The questions were whether
the publish rate grows with the store, and whether the promises survive real power loss.
[earlier-scaling-runs.md](earlier-scaling-runs.md) has the setup and later figures. Those of the first three sections
are each from one run, not from three alternating ones.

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

## The repeat with relays and compute-side pacing

The idle rates with `fan_out` were 202, 407, 816 and 1,622 MB/s. Relays cost up to 5% of that.

**The 585 MB/s above is suspect.** Before 6e5ce25, a machine whose warm-up was extended shifted its time 0, so the
publishes may have overlapped less than the reports said. The capacity table used 70% of the roofline under load
because of that run, and now uses 46%.

| Commit; 40 x 64 processes, 12 store nodes | Rate, MB/s | Median node's write p99 ratio during the publish |
|---|---|---|
| Before 87a4d55; the reports were lost | 490 | 1.6 to 1.9 |
| 997ea92, the warm-up run | 424 | 1.58 |
| 64e8bf0 | 379, 401, 357 | 1.41, 1.52, 1.60 |

The rows did not alternate. The worst of 40 nodes stayed far outside the bound. With about 290 commits per node in
the control interval, the worst node's control p99 was itself 2.2 to 4.6 times the median node's.

## Slow disks

| Experiment | Result |
|---|---|
| One follower capped, 5987556 with a looser latency ratio; the reports were lost | Worst ratios 1.33, 1.33, 0.93. With the leader capped instead: 1.7, 1.8, 12. |
| One follower capped at 20 MiB/s, 87a4d55 | 1.12, 1.14, 1.12, at 26, 27 and 30 MB/s; all inside the bound |
| The same on other machines, 64e8bf0 | 1.39, 1.43, 1.82, at 28, 30 and 27 MB/s; one inside the bound. The commits did not alternate, so the cause may be the machines or the pacing changes 209d928 and 64e8bf0. |
| One of 12 disks drops to 10 MiB/s at peak, 64e8bf0 | Requests stall for up to 641 ms, longer than when the node dies. It keeps its leaderships for 2 to 7 s, presumably because it reports the least of ten latency samples. Not changed. |
| All disks capped at 50 MiB/s, 2 GiB index, 997ea92 | In the quietest run, commits took 30 to 58 ms about every 3 s, probably when the controller probed the disk's limit. The warm-up run had ratios of 1.96 during the publish and 4.7 after it. |

Pacing the deletion separately (209d928) did not remove the [stalls after a commit](extent-reads.md#latency-after-the-commit).
They follow the freeing of memory by two seconds, which is too late for a controller with windows of 100 ms.
A fixed `staging.deletion_rate` of 32 MiB/s lowered the ratio in the measured 10 s to 2.5, but a stall of 668 ms came later.

A first control without pagestage timed direct disk reads after `rm` of a 512 MiB file, and found no stall (5 ms at
most). TCP connections to another machine did stall: 42, 62 and 64 ms, against 16, 9 and 35 ms before the `rm`.

The slow follower was then repeated with both versions alternating on the same machines. The worst ratios were 1.46,
0.91 and 1.62 in the publishes for 87a4d55, and 1.09, 1.51 and 1.23 for 2918ec0. That shows no regression; the
machines' noise is as large as the margin.

## The repeat with windows

The [windows](isolation.md) that replaced the latency controller were tuned on one machine, and each node bounds only what it sends.
One machine cannot show what happens when 30 senders with their own links, cores and clocks meet on the same store nodes. The questions are:

| Question | Smallest cluster that answers it |
|---|---|
| Does the publish rate of 40 compute machines still grow at 95% of linear from 3 to 24 store nodes, with a Jain index of 0.9? | 40 compute and 24 store machines of 2 cores |
| Does the foreground bound hold while 30 of them publish, which a92209c missed at 1.9 to 2.3, and at what publish rate? | The same 40, and 12 of the store machines |
| Do requests stall for less than 200 ms when a store node is killed at that peak? With a92209c they stalled for 1.2 s. | The same |
| What share of its idle rate does one builder keep at 30% load? | 5 of the other store machines |

**The rate still grows linearly. The bound is still missed, and the windows showed no gain over a92209c on these machines.**

### Setup

15c83d2e ran as shipped, and a92209c with fault points that were not armed. The machines were 2-core VMs with TLS, about 2 ms apart, whose network uses their own cores.
Their speeds can differ by a factor of 2. In the worst interval of each run with 40 machines, a host took 45 to 72% of one compute machine's CPU time.
Each run started from empty data directories, with a retention of 1 s and the workload's `[compute]` table in each node's configuration.
The pages were generated, so both versions compressed them by about 1.55. Every run that ended verified every page, and had no violation and no aborted build.

### Forty publishes into an idle store

`scale-out.toml` ran once per row with three cycles, on store disks that were capped at 40 MiB/s.

| Store nodes | Index size | 15c83d2e, MB/s | Jain index |
|---|---|---|---|
| 3 | 24 MiB | 76, 78, 77 | 0.999 or more |
| 24 | 192 MiB | 612, 616, 622 | 1.000 |

That is 100% of linear, and 98% from the best cycle with 3 nodes to the worst with 24. a92209c was not repeated. The figures in its manual, from other machines, are
80, 76 and 77, and 612, 630 and 613 MB/s.

### Thirty publishes under load

`forty-machines.toml` ran on 12 store nodes with uncapped disks, at 115 requests/s per machine. That is 30% of the 383 that a92209c sustained there.

The first run, of 15c83d2e with the workload's sizes of 16 to 192 MiB, reached its time limit of 480 s after six of eight cycles, so it has no latencies and no final verification.
Its cycles published 240, 205, 211, 179, 203 and 193 MB/s. Wrong guess: that a cycle would take 35 s. It took 49 to 112 s, of which the publish was 13 to 19 s.
Most of the rest was presumably the paced verification of the new indexes; that was not timed.

The other runs therefore used indexes of 16 to 32 MiB, and 3 s for `run.control` and `run.post_commit`. Each version ran once, not three times, and the only null runs are each run's own null intervals.
A cell has the median p99 ratio during the publish, with its 90% interval and the worst node.

| | 15c83d2e | a92209c |
|---|---|---|
| MB/s (slowest and fastest cycle) | 151 (116, 183) | 185 (158, 229) |
| MB/s without load, two cycles | 395, 473 | Not run |
| Lowest Jain index of a cycle | 0.94 | 0.97 |
| Bystanders' reads | 2.18 (1.40-3.55; 3.6) | 1.70 (1.19-5.19; 6.2) |
| Bystanders' writes | 1.99 (1.02-3.81; 7.6) | 1.90 (0.78-3.23; 3.0) |
| Reads on builders' nodes | 2.08 (1.35-2.92; 5.1) | 1.84 (1.41-2.34; 3.9) |
| Writes on builders' nodes | 1.92 (1.16-2.94; 18.5) | 1.77 (1.22-3.78; 5.8) |
| Median ratios after the commit | 1.12 to 1.30 | 1.16 to 1.41 |
| Median ratios of the null intervals | 0.97 to 1.16 | 0.96 to 1.02 |
| Slowest request with builds; without | 1,016 ms; 365 ms | 1,028 ms; 546 ms |
| Verdict | Inconclusive: one null ratio is 1.16 | **Fail** |

The intervals overlap, so the runs do not rank the versions' latencies. Neither shows that the bound holds. 15c83d2e kept 35% of its idle rate, where the target is 50%.

### A store node is killed

This was one run of 15c83d2e with two cycles and indexes of 16 to 48 MiB. One store node got SIGKILL about 3 s into the first publish of 7.5 s, and restarted 6 s later.
The trigger was the growth of its extents. It also fired on another node before the first cycle, and that node had restarted about 3 s before the publish. The second publish had no fault.

| Publish | MB/s | Slowest read | Slowest write | Machines with a write of over 200 ms |
|---|---|---|---|---|
| With the kill | 149 | 553 ms | 680 ms | 19 of 40 |
| Without | 185 | 404 ms | 391 ms | 6 of 40 |

All 60 builds committed at their first attempt. The limit of 200 ms is missed, but these machines also miss it without a fault, so the run does not isolate the failover's share.
The 1.2 s of a92209c is from other machines, with a slow disk in addition.

### One builder and one bystander

`foreground-bound.toml` ran with its spatial build of 512 MiB alone, three store machines, 4 s for `run.control`, and 811 requests/s per machine: 30% of the capacity of a92209c there.
Each version ran once, while the forty machines ran their own test on other VMs.

| | 15c83d2e | a92209c |
|---|---|---|
| MB/s without load, three cycles | 179, 198, 149 | 193, 176, 178 |
| MB/s under load (slowest and fastest cycle) | 44 (26, 94) | 63 (44, 87) |
| Share of the idle rate | 25% | 35% |
| Bystander's reads; writes | 2.03 (1.56-3.10); 2.19 (1.78-2.69) | 1.55 (1.26-2.03); 1.77 (1.38-2.13) |
| Reads on the builder's node; writes | 1.64 (1.28-2.41); 1.90 (1.16-2.69) | 2.14 (0.73-5.70); 2.26 (0.87-4.67) |
| Median ratios of the null intervals | 0.95 to 1.03 | 0.80 to 1.08 |
| Slowest request with builds; without | 323 ms; 85 ms | 252 ms; 142 ms |
| Most CPU time that a host took | 15% | 34% |
| Verdict | **Fail** | Inconclusive |

In both loaded comparisons, 15c83d2e published more slowly than a92209c, by 18 and 30%. With one run each, that may be noise or a regression.
The cause was not examined. The tunnels compete with the nodes for two cores, so the test should be repeated on machines with real network devices before the windows are tuned on it.
