# Adaptive credits

[One scheduler](one-scheduler.md) has since replaced these controllers.

## Problem

A publish should take all of an idle store, and under load as much as leaves the foreground p99 in
bounds, without tuning (R6). A fixed cap cannot do both; it remains as `bulk.max_rate`.

Every figure below is from a shared, loaded machine (32 cores, load average 100 to 330 in the
cluster runs). The cluster runs are single runs of a reduced `workloads/nightly.toml`: four builds of
400 or 480 MiB. They show how the controller behaved, not what it can reach, and none of them met the
foreground bound.

## The controller

**First version: count slow requests.** The baseline was the median p99 of half-second windows
without bulk traffic. Every 25 ms the rate rose by up to 5% if fewer than 1% of the requests
exceeded the threshold, and otherwise fell by up to 22%.

It failed when the first two builds committed. From then on 2 to 9% of the reads exceeded the
threshold of 0.38 ms, which had been learned from cached reads; the new indexes are not in the page
cache. The rate fell from 344 MB/s to the floor of 8 MB/s within a second. The slow reads did not go
away, so it stayed there for 15 s. The first two builds published in 6 s and the other two in 22 s.
The wrong guess was that a latency increase during a publish is caused by the publish.

**Second version: compare like with like, and probe.** Baseline and measurement are the same
statistic, the p99 of a window of 100 to 200 ms, and the step is bounded equally in both directions,
so noise alone does not lower the rate. When the rate has halved, it is held at the floor for four
windows. If the latency stays high, that becomes the baseline for 10 s and the rate is restored.

With the same workload the four builds published in 3.7 to 4.8 s: 344 MB/s in total against 74 MB/s,
or 58% of the run's roofline against 12%. In that run the builds ended close together, so it says
little about the restoring branch; a simulated unit test covers that.

Two later versions replaced this one; see [foreground-bound.md](foreground-bound.md).

The controller sees only the time from a request's arrival at a handler to its response. It sees
neither the wait for a CPU before that, nor a queue in the client, nor load on the compute node.

## Disk writes

The first version allowed one chunk in flight per node, of 1 ms of the rate. With other programs
congesting the disk, a node offered about 160 MB/s of credit and stored about 58 MB/s. The rate, and
with it the chunk size, may grow only while it is used, so it could not recover. Chunks now take 4 ms
of the rate and are spaced by time, whether or not the previous one has completed. The effect of
this change alone was not measured, and starved threads (below) may explain part of that run.

## CPU priority

A C model on four cores: 32 threads wake at random and work 100 µs; 16 bulk threads work in bursts
of 10 ms. The last column adds 32 threads that never sleep, and counts bursts in 2 s. The p99 figures
are from runs that started with the machine at least about half idle.

| Bulk threads | Foreground p99, ms | Bursts when saturated |
|---|---|---|
| none | 1.05, 0.82, 0.77, 0.61 | |
| nice 0 | 5.17 | 120 |
| nice 10 | 3.47 | 37 |
| `SCHED_IDLE` | 1.23 | 3 |
| nice 10, yield every 600 µs | 1.72 | not run |
| nice 10, yield every 150 µs | 1.33, 1.37, 1.41, 1.51 | 2 |
| nice 0, bounded yields | 1.50, 1.45, 1.45 | 79 |
| nice 5, bounded yields | 1.41, 1.24, 1.33 | 83 |
| nice 10, bounded yields | 1.30, 1.23, 1.19 | 17 |

The first guess, nice 10 alone, protects latency poorly and still slows the build. `SCHED_IDLE` and
unconditional yields stop it on a saturated machine. With bounded yields, a thread that waited for
time t in a yield runs for t / 16 before the next. Bulk threads use nice 5 and bounded yields.
