# Benchmarks of earlier commits

Figures of earlier commits, by the first method for the foreground bound. Some commands and keys no longer exist.
[docs/reference/benchmarks.md](../docs/reference/benchmarks.md) has the current figures.

```sh
pagestage bench run workloads/smoke.toml                        # seconds, on any machine
pagestage bench run workloads/nightly.toml --report night.html  # 32 cores, 60 GB of free disk
```

`bench run` starts a temporary cluster under `--dir` (default `$TMPDIR`, which should be on the disk to
measure), drives it with real query and builder processes, verifies every page, and removes the cluster.
It exits non-zero if the run fails. [workloads.md](../docs/reference/workloads.md) is the reference for the workload file.

| Workload | Measures |
|---|---|
| `nightly` | The headline: four nodes with 64 query processes and 50,000 relations each build, rebuild and replace 1 GiB indexes. |
| `finish-together` | That load on eight nodes that publish at the same moment. |
| `foreground-bound` | Publish rate and p99 ratios in eight pairs, with two builders' nodes and two bystanders. |
| `idle-publish` | Publish rate against the roofline, and disk bytes per index byte. |
| `mixed-sizes` | Nine uneven builds on three nodes, over TLS, with five store nodes. |
| `write-once`, `write-many`, `tiny-index` | Total build time, to compare with `--set mode=logged`. |
| `fence-hold` | Exclusive fence hold times of 400 builds under 64 evictors. |
| `large-segments`, `small-segments` | Correctness of 6 GiB in 1 GiB segments, and of 300 segments, after SIGKILL of every node. |
| `index-150gb`, `index-incompressible`, `forty-nodes` | [The largest runs on one machine](earlier-scaling-runs.md#on-one-machine). |
| `ten-cycles` | Growth of disk use, memory and descriptors. |
| `extent-reads` | First reads of a new index against reads of logged pages, with 12 store nodes. |
| `store-failure` | Stalls when a store node is killed or paused during a publish. |
| `smoke` | Every request type and write pattern, with small limits. |

## Results

One otherwise idle VM with 32 AMD EPYC cores, 125 GiB of memory and one ext4 disk that all nodes share; three store
nodes, no TLS. Its memory was filled once beforehand, because a new VM is slow on memory that it has never used. Its
kernel expires dirty pages after 600 s, so staged files stay in the page cache.

Each cell lists three runs, which alternated between the `baseline` tag (fenced mode) and commit 243a671. They
used the seeds 77 to 79 (`--set run.seed=N`), which no tuning of those commits used. No run had a violation.

| `pagestage bench run workloads/idle-publish.toml` (4 GiB) | Baseline | Streamed |
|---|---|---|
| Vector pages, MB/s | 348, 319, 260 | 1140, 939, 828 |
| Roofline probed in that run | 1132, 1066, 925 | 955, 916, 859 |
| Spatial pages (`--set builds.0.content=spatial`), MB/s | 314, 286, 255 | 1359, 1417, 1230 |
| Roofline probed in that run | 1385, 1505, 1542 | 1193, 1649, 1540 |
| Exclusive fence hold | 12 to 17 s | 0.08 to 0.16 ms |
| Disk bytes written per index byte: vector; spatial | 7.3; 7.3 | 3.4; 2.5 |

The target is 80% of the roofline. The runs reached 79.9 to 119%.

`mixed-sizes` was written after the last change to the publish path. In alternating runs it published 1630, 1422 and
1289 MB/s, against the baseline's 317, 398 and 292. That is 124 to 138% of the probed roofline, so the probe
understates the limit, and fractions of it are optimistic.

### Under foreground load

These runs have one cycle at `--set foreground.rate=60000`, which is **about a third of the capacity, not the
workload's default half**, a retention of 5 min, and a `latency_ratio` of 1.2 instead of 1.15. Latencies are the worst node's p99 in ms, as remote reads / durable writes.

| `nightly --set run.cycles=1` | Baseline, with the same sizes and retention | Streamed |
|---|---|---|
| Inside the foreground bound | no, no, no | yes, yes, **no** |
| Worst p99 ratio | 5705, 8292, 7013 | 1.44, 1.40, 1.93 |
| Publish rate, MB/s | 180, 180, 187 | 119, 146, 186 |
| Roofline, MB/s | 1203, 1100, 1001 | 869, 1272, 1160 |
| Slowest build's write phase, s | 12, 12, 13 | 34, 30, 31 |
| Control | 3.3 / 8.7, 2.2 / 6.1, 2.7 / 8.0 | 2.6 / 5.9, 1.6 / 3.7, 1.9 / 4.8 |
| Write | 11 / 21, 5.9 / 13, 3.1 / 8.3 | 3.1 / 6.8, 1.8 / 4.2, 3.7 / 9.2 |
| Publish | 16 to 17 s | 3.3 / 7.8, 2.1 / 5.1, 2.8 / 6.4 |
| Post-commit | 4.2 to 5.3 s | 2.7 / 6.3, 1.8 / 3.9, 2.8 / 7.2 |

The target rate inside the bound, half of the roofline and four times the baseline, is **missed**: the runs
reached 11 to 16%. [The journal](foreground-bound.md#what-limits-the-rate) explains the limit.

With 512 MiB indexes, `finish-together` was inside the bound in **one of three** runs, with ratios of 1.39, 6.2
and 1.64, at 156, 75 and 114 MB/s.

In `store-failure` at that load and size, the slowest read around the kill took 81, 105 and 109 ms.

**With their default settings, both workloads can pass, but not reliably.** These are all completed runs of commits d963228 and a34e55d, which differ only
on a nearly full disk. The VM's host was shared, but its steal time was under 0.5%.

| Workload | Seed | Requests/s, thousands | Publish, MB/s | Slowest write phase, s | Worst p99 ratio |
|---|---|---|---|---|---|
| `nightly` | 132 | 123 | 78 | 78 | 1.34 (passed) |
| `nightly` | 121 | 109 | 77 | 58 | 2.24; 1.35 in the first cycle |
| `nightly`, with a sampling profiler | 122 | 131 | 71 | 81 | 2.43; 1.64 in the first cycle |
| `finish-together` | 131 | 122 | 96 | 63 | 1.27 (passed) |
| `finish-together` | 133 | 107 | 92 | 46 | 1.61 |

No remote read or durable write in their intervals took over 60 ms.
The p99 on this machine varies by a factor of three without any build. To check yours, run `nightly` with
`--set 'builds=[]' --set run.cycles=3 --set run.post_commit=35s`.

`nightly-paired` cancels most of that drift. With one compute node and only the spatial build, two runs on each of four 8-core
VMs had the median ratios below, at commit 82b7699 with a warm-up of 1 s. Post-commit ratios under 1 show that the controls were too slow, so all three are optimistic.

| Interval | Mean of the eight runs | Range |
|---|---|---|
| Write | 1.11 | 0.87 to 1.32 |
| Publish, at 33 to 83 MB/s | 1.16 | 0.95 to 1.46 |
| Post-commit | 0.87 | 0.71 to 1.13 |

[publish-modes.md](earlier-publish-modes.md) compares the modes on one node.

### Evictions and growth

One run each at 10,000 requests/s, on such a VM while it was shared and loaded. No run had a violation.

| `pagestage bench run workloads/NAME.toml --set foreground.rate=10000`, on tmpfs | `large-segments` | `small-segments` |
|---|---|---|
| Eviction errors | 0 | 0 |
| Evictions of another process's dirty page | 592,897 | 79,718 |
| Pages verified after SIGKILL of every node | 1,642,387 | 146,323 |

| `ten-cycles` with 1 GiB indexes, 4 GiB replaced per cycle; after cycle | 0 | 2 | 4 | 6 | 9 |
|---|---|---|---|---|---|
| Store disk, MB | 8920 | 8950 | 8921 | 9352 | 8926 |
| Memory of 3 store nodes, MB | 109 | 222 | 227 | 219 | 236 |
| Memory of 2 compute services, MB | 45 | 49 | 52 | 54 | 56 |
| Memory of the query processes, MB | 145 | 152 | 153 | 154 | 154 |
| Store descriptors | 536 | 571 | 651 | 601 | 544 |
| Compute descriptors | 1467 | 1469 | 1548 | 1521 | 1467 |

`ten-cycles` fails if a mean over cycles 6 to 9 is more than 10% (`run.max_growth`) above that over cycles 2 to 5.
It passed at this size and at its default size, where the services' memory levelled off at 56 to 57 MB.

## Staged page operations

`pagestage bench micro` has 64 workers of one 1 GiB build read and write random pages, while 50,000 relations
churn through the persistence cache. It alternates with bare `pread` and `pwrite` in the same pattern on
files of the same size, and prints each repetition's ratio and the CPU time of a cache hit.
`--sequential` adds extends, appends and deletion in one process, and `--set` overrides a compute node's key.

`workloads/measure-staging NAME` (Python 3) runs one of the measurements below. The figures are from the
otherwise idle 32-core VM above, with default settings. Lists are separate runs.

| Target | `NAME` and options | Measured | Result |
|---|---|---|---|
| 20 times faster than logged at 50 writes per page | `write-many --size 16MiB --set compute.buffer.size=1MiB` | 0.91, 0.88, 0.93 s against 19.6, 18.0, 19.2 s: 21.5, 20.4, 20.6 times | met, at a quarter of the workload's size |
| Twice as fast at one write per page | `write-once --set run.cycles=1` | 1.53, 1.52, 1.62 s against 3.20, 3.25, 3.51 s: 2.1, 2.1, 2.2 times | met |
| No slower for 1 MiB | `tiny-index` | 10.7, 11.1, 11.5 ms against 10.2, 10.2, 12.0 ms | **missed** in two runs, by 5 and 9% |
| Fence hold p99 under 1 ms, maximum 5 ms | `fence-hold --set run.cycles=20` (40 builds of 1 to 64 MiB), on a shared VM | maximum 0.42, 0.42, 0.20 ms; no attempt timed out | met |
| Staged I/O within 1.25 times bare calls | `calls --size 512MiB` | write 1.17, 1.08, 1.02; read 1.03, 1.00, 1.05 | met |
| Cache hit under 50 ns | the same | 32, 34, 37 ns | met |
| At most 4.2 disk bytes per incompressible byte | `bench run workloads/idle-publish.toml`, 2 GiB, incompressible, `drop_page_cache` | 4.01, 4.01, 4.01 | met |

[scaling.md](earlier-scaling-runs.md#on-one-machine) has the memory and the time per GB of builds up to 150 GB.

| Operation | `NAME` and options | Measured | Reference |
|---|---|---|---|
| Extend by one zero page | `appends --size 512MiB` | 0.11, 0.10, 0.13 us | a bare one-page write takes about 5 us |
| Append one page | the same | 5.7, 5.1, 5.6 us | 1.04, 1.10, 0.95 times bare |
| Append through the buffer pool | the same | 8.3, 5.9, 7.1 us | 1.60, 1.22, 1.51 times bare |
| Append 32 pages | the same | 3.3, 3.6, 2.7 GB/s | 1.17, 1.32, 1.30 times the bare time |
| Delete | the same | 2.06 GB/s | 96% of `staging.deletion_rate` |
| Publish 2 GiB that is not in the page cache | `uncached --size 2GiB` | 1.9 to 2.5 s in six runs | the shared disk needs 2.0 s |
| Stage 2 GiB of cached files | `pagestage build import` | 0.41, 0.40, 0.46 s | |
| Scan a table through the buffer pool, in one process | `scan` | 996, 1019, 1151 MB/s | 499, 465, 583 without read-ahead |

## Commands

`workloads/measure-commands 1 64 1024 4096` times whole commands, in ms, on the otherwise idle VM above. The pages
compress by 2. The first verify reads the store's disk, and the second its page cache.

| Size | `build import` | First `relation verify` | Second | `relation export` | `relation drop` |
|---|---|---|---|---|---|
| 1 MiB | 19, 21, 17 | 11, 11, 11 | 11, 11, 9 | 11, 13, 11 | 5, 6, 5 |
| 64 MiB | 120, 115, 146 | 73, 91, 40 | 31, 34, 31 | 84, 73, 69 | 6, 6, 6 |
| 1 GiB | 1244, 1173, 1289 | 402, 364, 349 | 246, 231, 206 | 851, 652, 641 | 6, 5, 5 |
| 4 GiB, one run | 4114 | 1257 | 519 | 7963 | 5 |

## Commit 07369d2, by the paired method

Figures of commit 07369d2 against the previous release, b8b6a62, built with the same benchmark driver. Those marked † are of its
ancestor 0d7ffb6. Nodes have default settings except where stated. Every completed run verified every page and had no violation.
[workloads.md](../docs/reference/workloads.md#method) defines the publish time, the roofline and [the foreground bound](../docs/reference/workloads.md#the-foreground-bound).

### One machine

A VM with 32 AMD EPYC cores and one ext4 disk for three store nodes, without TLS. Three alternating runs.

| Measure | Target | Now | b8b6a62 | Result |
|---|---|---|---|---|
| Idle publish of 4 GiB, spatial pages, MB/s | 90% of the roofline | 1752, 1440, 958 | 1884, 1610, 1529 | **Missed**; see below |
| The same, vector pages | | 1069, 1173, 860 | 1350, 1312, 1075 | |
| Publish time of an appending 4 GiB build in [overlapped mode](../docs/internals/design.md#overlapped-mode), two runs | Under 1 s | 0.10, 0.10 s | | Met |
| Slowest request while a store node is killed; paused, at 30,000 requests/s, ms | Under 200 | 63, 84, 169; 69, 61, 125 | Not run | Met |
| Fence hold of 100 builds under 64 evictors: p99; maximum, ms † | 1; 5 | 0.30, 0.26, 0.33; 0.47 | 0.29, 0.23, 0.23; 0.30 | Met |
| Staged write; read, over bare calls † | 1.25 | 1.08, 1.04, 1.11; 1.04, 1.03, 1.05 | 1.09, 1.11, 1.07; 1.07, 1.05, 1.06 | Met |
| Persistence cache hit, ns † | 50 | 34, 38, 38 | 31, 34, 34 | Met |
| Disk bytes per incompressible byte † | 4.2 | 4.01 | 4.01 | Met |
| Service and builder memory at 1 GiB; 8 GiB, MiB † | 256 + 16 B per page | 93; 120 | Not completed | Met at these sizes |
| Seconds per GB at 1 GiB; 8 GiB † | Flat | 2.0 to 2.4; 1.3 to 1.6 | Not completed | 150 GB was not run |

The host stole CPU time in the first and third run of the new commit, and in none of the release's. The disk probe of those runs was
too low, so they have no valid roofline. With the corrected probe, two runs on an 8-core VM reached 43 and 50% of the roofline with spatial
pages (875 and 1016 MB/s), and 61 and 44% with vector pages (738 and 728 MB/s). The release reached 914 to 1033 and 780 to 797 MB/s there.

### Separate machines

VMs with TLS, about 2 ms apart, whose network uses their own cores. Their speeds differ by up to a factor of 2, and their hosts stole up to
43% of the CPU time. The network's share of the roofline is plain TCP in the pattern of relayed copies. These builds had no link-time optimization.

Eight clusters each had three store machines, a builder's machine and a bystander, all with 4 cores. Cells give the median and range over the clusters.

| Idle cluster | Target | Now | b8b6a62 | Result |
|---|---|---|---|---|
| Publish of 2 GiB, spatial pages: MB/s; share of the roofline | 90% | 199 (96-366); 55% | 192 (146-299); 53% | **Missed** |
| The same, vector pages | 90% | 139 (106-204); 68% | 141 (104-183); 62% | **Missed** |
| Overlapped publish time, appending 4 GiB | Under 1 s | 0.76 s (0.39-3.6) | | **Met in five of eight** |

Overlapped mode sent 1.00 bytes per byte there. Random inserts send up to 1.22, and [a final rewrite of every page 2.0](overlapped-upload.md).

`workloads/foreground-bound.toml` ran with one builder of 512 MiB, 8 MiB of buffers and a page cache of 32 MiB. The load is a share of the
capacity of b8b6a62 on that cluster. Each value is one cluster. A ratio is the highest median p99 ratio of store reads and durable writes, and the limit is 1.5.

| Load | MB/s | Of the roofline (target) | b8b6a62, MB/s | Bystander's ratio | Builder's node, publish | Builder's node, after the commit | Verdicts |
|---|---|---|---|---|---|---|---|
| 10% | 99, 101 | 41, 24% (70%) | 104, 46 | 1.65, 1.76 | 1.50, 1.19 | 3.0, 4.8 | fail, fail |
| 30% | 72, 129, 104 | 18, 37, 26% (50%) | 50, 85, 63 | 1.03, 1.20, 1.30 | 1.78, 1.38, 1.66 | 3.1, 3.7, 4.6 | fail, inconclusive, inconclusive |
| 50% | 66, 86, 68 | 26, 25, 16% (twice b8b6a62) | 56, 45, 54 | 1.22, 1.28, 1.60 | 2.31, 1.50, 1.61 | 2.2, 2.2, 1.1 | fail, fail, inconclusive |

**The rate and the bound are both missed.** The ratios after the commit came from a truncation that 4faadea removed.
One run with that fix, on 2-core machines at 500 requests/s, had 1.18 after the commit. It still failed, with 2.11 on the builder's node during the publish.
The write phase took 2.4 to 3.0 s, against 7.1 and 7.7 s in the release's two complete runs, whose highest ratios were 1.34 and 1.23.
Its other rates are from the six to eight cycles that it completed before the run was ended. Unpaced `fenced` mode fails, with a ratio of 14.

### Forty compute machines

All machines have 2 cores. `workloads/forty-machines.toml` ran once per row on 12 store machines, with 30 builders, 10 bystanders and 115 requests/s
per machine: 15% of the closed-loop rate of b8b6a62.

| Store | Index sizes | MB/s; of the roofline | Ratio during the publish: bystanders; builders' nodes | Slowest request | Verdict |
|---|---|---|---|---|---|
| Healthy | 16 to 192 MiB | 157; 19% | | | None: the run timed out after seven cycles |
| One disk capped at 10 MiB/s, and another node killed for 6 s during a publish | 16 to 48 MiB | 80; 10% | 3.3 (90% interval 2.2-7.3; worst node 13); 2.8 | 803 ms | Inconclusive: a null ratio was 0.84 |

**The rate and the bound are missed here too.** In the second run all 240 builds committed at their first attempt. The release was not run.

With `workloads/scale-out.toml`, all 40 published together into an idle store whose disks were capped at 40 MiB/s. One run each.

| Store nodes | Index size | MB/s | b8b6a62 | Of the disks' limit | Jain index |
|---|---|---|---|---|---|
| 3 | 24 MiB | 65 | 67 | 79% | 0.999 |
| 24 | 192 MiB | 629 | 628 | 95% | 1.000 |

That meets the targets of 95% of linear growth and a Jain index of 0.9.
On one 4-core machine at e202130, `small-beside-large.toml` published 64 MiB in 0.51 to 0.88 s beside 2 GiB, and in 0.74 to 0.78 s alone
(three runs). The target is twice the time alone.

That last comparison was wrong. A publish directly after the benchmark's setup takes 0.6 s longer, and only the run without the large build began so early. The guess, not
verified, is the scheduler's first probe, after the setup's commits. With a delay of 5 s the ratio is 1.9 to 2.8.
