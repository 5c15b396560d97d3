# One scheduler for all background work

## Problem

Pacing had six controllers per compute node and three per store node, separate fixed rates for compaction, scrubs, snapshots, write-back and three kinds of
deletion, and pauses that the system clock aligned ([foreground-bound.md](foreground-bound.md)). Few parts had a measured gain of
their own. It had been tuned against a test that runs without builds also failed, and builds under load took several times as long as without it.

## Design

One token bucket per node is shared in weighted fair order. One loop sets its rate from the root mean square of foreground latency. The
loop keeps one rate per kind of request, and the least applies. The costs per byte are estimates from the bytes that each kind of work
writes or sends; they were not measured.

| Removed | Instead |
|---|---|
| Aligned pauses, 9.5% of the time | A node's own probes, about 4% of the time in long work |
| Waits during congestion, the saturation ceiling, the pull towards the average rate, separate allowances | Nothing |
| Throttling of builders | [Their scans are background work](#builders) |
| Nine keys for fixed rates and priority | Multiples of `pacing.min_rate` for work that can wait |
| Four ways to truncate a file | `truncate_step` |
| A credit request per MiB of a paced read | The node delays the connection's next response |
| The leader's cached copy of new extents | The compute node's own page cache |

A node's probe does not stop the work of other nodes, so during long work its baseline includes their effect. Nodes that share one disk
can therefore each add their allowance. See [the slow store](#a-slow-store).

## Moving the curve

An experimental build changed a setting every 0.9 s, in shuffled order, during one long upload of `spatial` pages at a fixed rate. A
bystander sent open-loop reads and commits. Each p99 is the median over about ten slots.

### Separate machines

Three store nodes, the publisher and the bystander each had an 8-core VM, with TLS, 3,000 reads and 600 commits per second. The network's
tunnels limited an unpaced upload to about 440 MB/s. Each row but the first uploads 300 MB/s. The columns are two runs.

| An extent is sent at this multiple of the node's rate | Read p99, ms | Commit p99, ms |
|---|---|---|
| No upload | 4.9; 5.3 | 6.6; 7.0 |
| Unspaced | 8.8 | 13.2 |
| 2 (before) | 14.0; 9.0 | 15.1; 11.4 |
| 0.4 (kept) | 6.2; 6.9 | 9.8; 8.4 |
| 0.25, in chunks of 256 KiB; of 64 KiB (second run, unsplit disk writes) | 6.7; 6.1 | 8.3; 8.3 |

The guess was that an extent should leave quickly. But a few slow transfers overlap to a steady stream, and one fast one fills the link's
queue. A credit now carries the node's rate, because a builder without queries had no rate of its own and sent unspaced. A factor below 0.4
would make the 16 workers of a publish its limit.

### One machine

Each of five 8-core VMs ran the whole topology on disjoint cores, with 4,000 reads and 800 commits per second. The table has each VM's commit
p99 in ms. The same setting differed by up to 30% between runs, so only a consistent direction counts.

| Setting, at 200 MB/s | VM 1 | VM 2 | VM 3 | VM 4 | VM 5 | Kept |
|---|---|---|---|---|---|---|
| Nice 5 and yields | 5.2 | 4.6 | 8.8 | 8.4 | 10.2 | Yes |
| `SCHED_IDLE` for bulk threads | 11.3 | 5.8 | 6.6 | 9.6 | 8.2 | No |
| Bulk threads on half of the cores | 7.4 | 4.6 | 11.4 | 8.9 | 6.5 | No |
| Nice 5 without yields | 8.5 | 4.6 | 7.5 | 8.3 | 6.6 | No |
| The committing thread applies entries itself (one wake-up less) | 7.3 | 4.7 | 6.5 | 8.1 | 6.3 | No |
| The leader writes extents directly, not through the page cache | 7.2 | 4.9 | 5.3 | 5.2 | 5.3 | Yes |

No CPU setting was distinguishable; the yields rest on [the earlier model](adaptive-credits.md#cpu-priority), in which the cores were saturated.
Applying on the committing thread changed the median commit by -8% to +13%, and a blocked apply would stall every group on that peer
connection, so the Raft loop is unchanged. Direct writes lowered the median commit by 11 to 29% on three VMs, and left it on the others.

| Disk writes, at 260 MB/s | VM 1 | VM 2 | VM 3 | VM 4 | VM 5 |
|---|---|---|---|---|---|
| No upload | 6.7 | 4.0 | 3.0 | 5.3 | 9.5 |
| Spaced chunks of 256 KiB, two at once (kept) | 7.9 | 4.0 | 3.6 | 7.6 | 10.6 |
| Spaced chunks of 1 MiB | 8.8 | 6.1 | 4.6 | 8.3 | 13.0 |
| Whole extents | 9.2 | 5.0 | 5.2 | 5.7 | 11.6 |

A log on tmpfs is the upper bound for a log on its own device. It is the one large gain, and became [`log_directory`](log-device.md).
These are two runs per VM, at 490 to 710 MB/s.

| Commit p99 in ms beside an unpaced upload (without it) | VM 1 | VM 2 | VM 3 | VM 4 | VM 5 |
|---|---|---|---|---|---|
| Log beside the extents | 14.3 (4.1) | 14.4 (6.8) | 15.8 (3.8) | 10.7 (8.3) | 13.4 (6.5) |
| Log on tmpfs | 3.3 (2.3) | 3.0 (1.7) | 4.9 (5.2) | 7.2 (2.8) | 7.4 (2.9) |

## Errors of the first version

| Error | Evidence | Change |
|---|---|---|
| A compute node took the latency beside its writing builder for the baseline. | A read baseline of 6.4 ms instead of 2.8; the node's p99 ratio was 5.2 during publishes. | What it measured meanwhile is discarded at `finish`. |
| An unused rate returned to the initial 256 MiB/s, and deletion raised it to 850 MB/s. | Each publish began with 0.4 s at three times the baseline. | It returns to the last rate that was used, which starts at 128 MiB/s. Deletion does not count. |
| Only ticks at the floor updated the baseline, and the increment kept the rate just above it. | After a drift from 2.1 to 2.8 ms, a publish ran at 20 to 40 MB/s for 15 s. | A probe follows when the rate has halved. |
| A store node's windows covered only ticks with an extent in flight. | From the trace: latency did not fall with the rate. | Work lasts 250 ms beyond its last step. |
| The estimator of a throttled disk's limit had been removed. | See below. | A smaller one is back. |

Except for the last, these were not measured alone. With all store disks capped at 50 MiB/s and three publishes of 1 GiB, the loop alone
went from the floor to a stall every 2.4 s:

| One run each | Publish, MB/s | Bystander p99 ratio: reads; commits |
|---|---|---|
| Loop alone | 55 | 2.71; 3.18 |
| With the disk's limit | 60 | 1.37; 1.73 |

## Builders

The throttled side is c32b392, whose pacing is that of b8b6a62, so its scheduler differs too. The ratio is the p99 of the builder's node while
the index is written; bystanders stayed at 0.84 to 1.17 in the unthrottled runs.

| Runs of the next section | Write time, s: throttled; not | p99 ratio: throttled; not |
|---|---|---|
| One machine, 10 and 30% load | 3.6 to 4.4; 0.7 to 1.0 | 1.04 to 1.74; 1.14 to 1.64 |
| Separate machines, 10 to 50% load | 3.5 to 8.9; 0.7 to 0.8 | 1.05 to 1.22; 1.48 to 1.71 |

In earlier runs on separate machines, with 512 MiB, the scan filled the builder's own link and the ratio reached 5.4. Throttling costs four
to eleven times the write time, so no switch was kept. A host can limit its own builders, by their number or by a cgroup.

## Results

These are single runs of `bench run` without the local page cache, with `latency_ratio = 1.25`. The ratios are the range over both groups
and both request classes during the publish. **T2 is missed:** no run reached a quarter of the roofline, where one was probed.

On one 32-core VM, two nodes published 256 MiB each. The roofline was 990 to 1,190 MB/s. The old side ran one pair, and the new one (74bb896) eight.
Its null ratios were 0.97 to 1.13, but its verdict was `inconclusive` for a reason that was not recorded; `run.post_commit` had been shortened to 1.8 s.

| Load | Publish, MB/s: old; new | Whole build, s: old; new | p99 ratio: old; new |
|---|---|---|---|
| 10% | 139; 215 | 6.3; 3.0 | 0.72-1.15; 1.22-1.37 |
| 30% | 205; 218 | 5.3; 3.1 | 1.07-1.19; 1.21-1.30 |
| 50% | 93; not completed in 190 s | 7.9 | 1.32-1.45 |

On a second VM, whose host took much of its CPU time, 10% load gave 101 and 160 MB/s. At 50% the old side had 45 MB/s and ratios of 1.4 to 1.7, and
the new one did not complete in 140 s. With `latency_ratio = 1.18` it had 111 MB/s and 1.9 to 2.3, in an inconclusive run.
The new side there included the change to periodic probes that is described below and was dropped.

On five 8-core VMs, one node published 320 MiB, in eight pairs per run (ad6ec46). Their hosts were busy: the control p99 was up to three times that of
the runs above. The load is an estimate from a calibration with half as many writes.

| Load | Publish, MB/s: old; new | Whole build, s: old; new | p99 ratio: old; new | Verdict: old; new |
|---|---|---|---|---|
| 10% | 66; 86 | 8.4; 4.6 | 1.33-1.54; 1.44-1.68 | inconclusive; fail |
| 30% | 60; 85 | 14.9; 4.4 | 1.04-1.44; 1.09-1.32 | pass; inconclusive |
| 50% | 52; 80 | 12.4; 5.2 | 1.31-1.44; 1.27-1.63 | inconclusive; fail |

At 50%, a `latency_ratio` of 1.15 gave 66 MB/s and 1.30-1.52, and one of 1.4 had bystander ratios of 2.6 to 2.8. So 1.25 is at or slightly past the
bound on such machines, and no quiet run at 50% exists to choose a better value. Unpaced `fenced` mode had ratios of 61 to 96.

### A slow store

All three store disks were capped at 50 MiB/s. **The bystander's p99 is not the same for both sizes.** A row of 128 MiB is the median of ten
publishes, which hides their rare stalls, and one of 8 GiB is a single pair.

| Index | Publish, MB/s | Read p99 ratio | Commit p99 ratio |
|---|---|---|---|
| 128 MiB, two runs | 48, 41 | 1.13, 1.08 | 1.31, 1.13 |
| 8 GiB, two runs | 61, 68 | 1.92, 2.66 | 2.41, 3.16 |
| 8 GiB, where periodic probes cannot raise the baseline | 64 | 1.90 | 2.47 |

In the long publishes, the baseline crept from 3.5 to between 4.2 and 5.0 ms, and up to 1% of the windows had a stall. The guess was that the creep caused
the miss, but the last row gained nothing, so that change was dropped. The stalls remain the suspect. The benchmark also hurries the deletion of the 8 GiB, during which
the builder's own node had ratios of 5 to 10.

### The last measurement

[The earlier benchmarks](earlier-benchmarks.md#publishes-on-separate-machines) have it. Under load the roofline was 770 to 970 MB/s, set by the network, and the scheduler admitted 112 to 168. The builder's
own node reaches the bound first, at ratios of 1.0 to 2.1 against the bystander's 0.8 to 1.4. There, compression, TLS and the network's tunnel share four cores with the queries.

On the idle VMs, the write phase of 2 GiB took 3.1 to 5.9 s against the release's 0.8 to 5.3, and the spatial publish was slower in two of three pairs. One guess is that the page
cache keeps the previous files, so each build touches memory that the VM's host must first provide. It was not examined.
