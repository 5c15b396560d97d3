# Windows instead of a latency controller

## Problem

[The controller](one-scheduler.md) set one rate for background work from foreground latency. It stretched 40 table scans from 1 s to
[12 to 43 s](where-the-night-goes.md) with most cores idle, and a loaded publish ran at 12 to 20% of the roofline. A rate is the wrong variable: a request waits for the
queue ahead of it, and a slow stream of bursts makes the same queue as a fast one.

Scans also escaped it. A connection forgot its debt after 500 ms, so with a cap of 101 MB/s, 40 builds read 87, 283 and 484 MB/s with 1, 3 and 5 processes each. Validation, `VACUUM` and
`ANALYZE` counted as queries.

## Design

Under load, work passes through a window on the disk, the link and the cores, each shared by the existing fair queue (I1 to I5). Only the link's size is unknown. Its window is the measured rate times
the shortest round trip plus a target delay, and `TCP_INFO` gives the bytes in flight.

| Other option for the link | Why not |
|---|---|
| A fixed window | It would have to differ a hundredfold between a slow local link and a fast one between zones. |
| A small `SO_SNDBUF` | It bounds a socket and not a node, and turns off autotuning for good. Not built. |
| An acknowledgement per chunk in the protocol | It would include the receiver's run queue, which is the controller's noise again. Not built. |
| `SO_PRIORITY` in addition | No gain below. It helps only in the sender's own queue, which the window already keeps short, and strict priority has no floor. |

**`SCHED_IDLE` is not used.** A thread cannot leave it without a privilege or a raised `RLIMIT_NICE`, so no guard can rescue one that is starved while it holds a lock. The window of half the cores replaces it.

## Measurements

`workloads/measure-isolation NAME run.cycles=3` ran on an otherwise idle 32-core VM, two or three scenarios at once on disjoint cores. The pages are generated ones, with zstd.
A ratio is the worst of the four median p99 ratios: reads and commits, on the bystander and on the builder's node. Each value is one run. **Three pairs give no verdict on the bound,** and the null ratios were not recorded.
In several runs of `link` and `delay`, mostly the controller's, the control's p99 was 2 to 12 times its usual value, which flatters the ratio. The cause may be the verifying scan; I did not check.

### The first version against the controller

This version had two disk writes in flight, and a link window of 64 KiB and 0.5 ms. The sides alternated.

| Scenario | Version | Publish, MB/s | Ratio | Scan, MB/s | Ratio during the scan | Slowest request, ms |
|---|---|---|---|---|---|---|
| `cores` | Controller | 193, 327, 213 | 2.1, 1.6, 1.3 | 516, 676, 674 | 1.4, 1.6, 1.8 | 219, 19, 19 |
| | Windows | 540, 529, 529 | 2.4, 2.4, 2.2 | 585, 614, 628 | 1.6, 1.7, 1.6 | 23, 59, 31 |
| `link` | Controller | 40, 54, 45 | 1.5, 4.3, 2.0 | 135, 104, 117 | 18, 87, 63 | 171, 412, 270 |
| | Windows | 107, 115, 112 | 5.3, 3.5, 5.0 | 196, 181, 194 | 6.6, 9.9, 12 | 28, 37, 43 |
| | The same without the link's window | 143, 144, 153 | 36, 16, 29 | 158, 222, 214 | 37, 8.6, 122 | 281, 418, 424 |
| `delay` | Controller | 27, 27, 26 | 5.9, 3.2, 2.7 | 87, 82, 67 | 9.0, 7.4, 4.8 | 306, 315, 339 |
| | Windows | 51, 48, 52 | 2.7, 2.6, 2.8 | 72, 81, 79 | 3.3, 1.7, 3.4 | 102, 99, 126 |
| `disk` | Controller | 91, 82, 109 | 1.3, 1.1, 2.1 | 202, 261, 344 | 3.7, 5.6, 3.8 | 395, 146, 233 |
| | Windows | 132, 148, 94 | 5.0, 1.5, 1.3 | 233, 266, 166 | 3.9, 2.9, 3.9 | 183, 161, 159 |

I expected these windows to keep the bound, and they did not. Three nodes on one disk had six writes in flight. On the link, one segment per socket was not counted, because its acknowledgement can be delayed, and
16 sockets hid more than the whole window that way. Now only a socket with a single segment is left out.

### Each window alone

This was a second VM, whose control p99 in `cores` was about a quarter higher, and the controller did not run on it. `cores` had a link window of 32 KiB and 0.25 ms.

| `cores` | Publish, MB/s | Ratio |
|---|---|---|
| No window on the disk | 330, 424 | 1.86, 2.87 |
| **One write of 256 KiB** | 368, 406 | 1.55, 1.45 |
| One write of 128 KiB | 371, 381 | 1.48, 1.61 |
| The same without the window on the cores | 422, 462 | 1.52, 1.89 |
| The same with that window, and `SCHED_IDLE` | 306, 300 | 1.27, 4.94 |
| One write of 64 KiB, and a quarter of the cores | 293, 326 | 1.38, 1.42 |

| `link`: base window, target delay | Publish, MB/s | Ratio | Scan, MB/s |
|---|---|---|---|
| 64 KiB, 0.5 ms | 89, 102 | 2.64, 1.74 | 155, 207 |
| 32 KiB, 0.25 ms | 100, 94 | 1.54, 2.98 | 187, 195 |
| The same with `SO_PRIORITY` and `pfifo_fast` | 100, 104 | 2.39, 2.03 | 198, 191 |
| **16 KiB, 0.25 ms** | 96, 103 | 1.70, 1.96 | 199, 182 |
| 16 KiB, 0.1 ms | 103, 109 | 1.32, 1.76 | 198, 202 |

The bold rows are kept; they were not run together. The last row looks better, but its target is no longer than the interval at which the sender polls, so I expect it to close the window of a faster link. That is not measured.

With one write of 128 KiB, `disk` had 84 and 97 MB/s at ratios of 2.3 and 5.9, and no request over 68 ms. **On a throttled disk the windows are no better than the controller, and probably worse.** The estimator of its limit
is still needed, and only a stall informs it.

### Caps

With three nodes capped at 101 MB/s in all, through SQL and on a busy machine:

| Scan | First version, MB/s | With reads spread over the replicas |
|---|---|---|
| One build | 48 | 95 |
| One concurrent build, with its validation | 33 | 94 |
| 40 builds of 1, 3 and 5 processes | 33, 66, not run | 64, 75, 88 |

A slow scan keeps two requests in flight, and a client preferred the leader until it owed three, so the first version mostly used one node.

## Through SQL

Both versions had the layout codec, parallel GiST builds and validation from a log. They alternated on one otherwise idle 32-core VM, without LTO, and on the same data.
Two `postgres/run-bench night` runs started their rebuilds in the same second, on disjoint cores and one disk:

- **Many:** 20 servers of 1 million points and three store nodes shared 16 cores. Each server had 100 transactions/s and a page cache of a tenth of its table. Every index was checked.
- **Large:** one server on 8 cores rebuilt 20 million points (2.7 GB) with 8 processes, 1,000 transactions/s and a page cache of a fifth. Three store nodes shared 6 cores, behind TLS and two
  TUN devices that a program on 2 cores delayed by 0.45 ms each way. Its checks took too long and were skipped. The controller's first run missed its start time.

### Read-ahead closed the link's window

The first comparison went against the windows. *Many* scanned in 10.8, 10.9 and 11.0 s against the controller's 4.5 to 4.8, with most cores idle. So constant a time suggested the window's floor.
A test with two sockets confirmed it: 108 of 120 responses of 140 kB were acknowledged only after about 44 ms. Linux delays an acknowledgement that would shrink the receive window, which it does
whenever the program has not read the data, and read-ahead leaves responses unread on purpose. The scans of `measure-isolation` read at once, and so hid this.

| Option | Decision |
|---|---|
| Make the reader acknowledge at once | `TCP_QUICKACK` does not last, and a large receive buffer needs `rmem_max`. Not built. |
| Retire a socket's bytes when a later write to any socket is acknowledged | Nine of ten acknowledgements are late, so there is rarely such a write. Not built. |
| No window for scans | It leaves the queue on a store node's own link unbounded. Not built. |
| **Count a response until it has left the machine** (`SO_MEMINFO`) | Kept. It needs no acknowledgement, but does not see the queue of a switch. |

The same commit adds the mean of the reserved bytes to the window, because bytes that a thread is still encrypting are in no queue. The two changes were not measured apart.

| | Version | Rebuild, s | Scan, s | Publish, s | Read p99, ms | Commit p99, ms | Slowest request, ms |
|---|---|---|---|---|---|---|---|
| Many | No rebuild | | | | 1.8 to 3.4 | 16 to 22 | |
| | Controller | 4.6, 5.8, 7.3 | 3.1, 4.1, 4.7 | 0.6, 0.8, 1.1 | 33, 12, 9.4 | 156, 82, 75 | 219, 412, 417 |
| | Windows, counting until the acknowledgement (another VM) | 12.0, 11.8, 12.2 | 10.8, 10.9, 11.0 | 0.7, 0.6, 0.8 | 4.4, 3.5, 3.3 | 22, 18, 20 | 509, 312, 382 |
| | **Windows** | 3.5, 2.8, 2.7 | 2.0, 1.7, 1.7 | 0.6, 0.6, 0.6 | 12, 9.4, 15 | 28, 30, 50 | 38, 46, 73 |
| Large | No rebuild | | | | 3.4 to 3.8 | 9.4 to 11 | |
| | Controller | 7.5, 8.4 | 5.9, 6.4 | 1.1, 1.5 | 5.8, 5.2 | 13, 13 | 18, 19 |
| | **Windows** | 3.7, 3.1, 3.1 | 2.0, 1.7, 1.8 | 1.1, 0.8, 0.8 | 24, 31, 34 | 38, 31, 51 | 69, 71, 80 |

The rebuilds take less than half the time, and 20 servers have a shorter tail. **The large rebuild costs its own server's queries more:** their p99 is 3 to 9 times its usual value for 3 s, where the
controller kept it near 1.5 for 8 s by leaving the server's cores idle. The scan now runs at 1.5 GB/s, with as many processes as the server has cores. How much of the delay is its run queue and how much its link was not measured.
`max_parallel_maintenance_workers` and `pacing.max_rate` trade that speed for latency.

## Jitter closed the link's window

Between virtual machines, a loaded publish sent about 25 MB/s over a link that carries several hundred. `ss` showed shortest round trips of about 1 ms, and smoothed ones of 2.5 to 18 ms.
A window of `16 KiB + rate × 1.5 × shortest` has the fixed point `rate = 16 KiB / (usual − 1.5 × shortest)` whenever the usual round trip exceeds 1.5 times the shortest. Constant delays in the earlier runs had hidden that.

An experimental build read its parameters from a file. One 8-core primary rebuilt 20 million points under 1,000 transactions a second, with seven store nodes and TLS. The variants alternated.

| Added to the window | Publish of 630 MB, s | Median read during the rebuild over that before | Behind a link of 400 Mbit/s: publish, s | Smoothed round trip there, ms |
|---|---|---|---|---|
| Nothing | 7.0, 1.7, 5.2 | 0.5, 0.5, 0.8 | 6.7, 6.2 | 18, 14 |
| 240 KiB | 1.1, 1.1, 1.7 | 1.2, 2.3, 1.4 | 3.0, 3.0 | 20, 19 |
| 2 MiB | 0.57, 0.57, 0.90 | 1.3, 0.6, 0.7 | | |
| One mean deviation of the round trip | | | 3.4, 3.1 | 21, 20 |
| **Two mean deviations** | 0.78, 0.94, 1.33 | 0.6, 1.0, 1.1 | 3.1, 3.1 | 26, 24 |
| Four mean deviations | 1.2, 0.84, 1.3 | 2.5, 1.3, 0.9 | | |

The p99 before a rebuild varied from 8 to 61 ms, so these runs cannot rank the variants by latency. A fixed addition would put 2 ms of queue on every link of 1 Gbit/s, also on one without jitter.
The deviation is near zero on such a link, and on the capped one it did not make the queue grow without bound. The committed version also limits it to eight round trips, so that a delayed acknowledgement does not open the window of a short path.

On [the pool with 2 billion rows](builders.md#two-billion-points), in alternating runs of the experimental build:

| Window | Million rows/s | Publish of 315 MB, s | Read p99 during the job, ms | Commit p99, ms |
|---|---|---|---|---|
| Before | 25.4, 26.2, 25.1 | 2.24, 2.17, 2.28 | 50, 49, 62 | 148, 217, 186 |
| Two mean deviations | 29.5, 27.2, 27.7 | 0.67, 0.78, 0.69 | 69, 158, 48 | 213, 417, 187 |

The publish is 3.2 times as fast, but the job only 1.09 times, because other phases dominate. **The p99 was higher in two of three pairs.** The three runs of the committed version had 34 to 52 ms for reads and 142 to 175 ms for commits.
I kept the change for the single large index, whose rebuild was half publish. The scenarios of `measure-isolation` were not repeated with it.

## A missed point of the sweep

One sweep did not reach `manager.finish.write_incomplete`. That point needs a late writer that dies with a page locked, but the fault drew one of four steps, of which two hold the lock. Six sweeps needed 3 to 6 kills for
their two arrivals. An attempt also fails if no late writer starts within 600 ms, and a minute has only about 16 attempts, so a loaded machine can miss. The failed run's logs were not kept, so this cause is inferred.
The sweep now names the step, and crashes twice after `manager.write.page_locked` and twice after `manager.write.file_written`. A first version had dropped the second step.

## Open questions

- Separate machines, 40 servers, links above 1 Gbit/s and the rate of an idle store are not measured.
- A scan's reader has a ratio of 5 to 10 in `link`, where three windows meet on its one link. Its read-ahead allows 8 ms of queue, and could allow less while its node has load.
- Logged build pages share the log's queue with commits, so they have a fixed rate: the controller's initial one. Its effect on `fenced` mode is not measured.
- One write in flight limits a disk with 1 ms of latency to about 250 MB/s under load.
