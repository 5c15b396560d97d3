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

## The manual's figures up to release a92209c

These figures are of a92209c and older commits. Their targets are those of their time. They predate the layout codec, the pacing by windows,
the parallel builds and the validation from a log.

### Publishes

Nodes have default settings except where stated. The versions ran alternately, each value is one run, and every run verified every page.
The first table compares commit 6de83dd with the release d935cb3. The other tables of this section compare b127790, which has the product code of d935cb3, with the earlier release b8b6a62.
[Workload files](../docs/reference/workloads.md#method) defines the publish time, the roofline and [the foreground bound](../docs/reference/workloads.md#the-foreground-bound).

```sh
pagestage bench run workloads/smoke.toml                  # seconds, on any machine
workloads/measure-targets rate overlapped failure fence calls disk_bytes memory   # on one machine
```

#### Publishes on one machine

An otherwise idle VM with 32 cores and one disk for three store nodes, without TLS.

| Measure | Target | 6de83dd | d935cb3 | Result |
|---|---|---|---|---|
| Idle publish of 4 GiB, spatial pages, MB/s | 90% of the roofline | 1452, 1242, 1193 | 1760, 1329, 1130 | **Missed:** 49 to 55% |
| The same, vector pages | | 525, 528, 646 | 552, 546, 573 | **Missed:** 28 to 45% |
| Publish time of an appending 4 GiB build in [overlapped mode](../docs/internals/design.md#overlapped-mode), s | Under 1 | 0.11, 0.11, 0.13 | 0.10, 0.10, 0.12 | Met |
| Slowest request while a store node is killed; paused, at 30,000 requests/s, ms | Under 200 | 93, 83, 101; 79, 77, 85 | 83, 92, 100; 65, 80, 76 | Met |
| Fence hold of 100 builds under 64 evictors: p99; maximum, ms | 1; 5 | 0.44, 0.24, 0.25; 0.58 | 0.20, 0.18, 0.20; 0.27 | Met |
| Staged write; read, over bare calls | 1.25 | 1.07, 1.06, 1.15; 1.05, 1.01, 1.12 | 1.06, 1.02, 1.13; 1.08, 1.01, 1.05 | Met |
| Persistence cache hit, ns | 50 | 43, 47, 40 | 30, 31, 34 | Met |

These ran on another VM of that size with ext4. Only the last row uses TLS.

| Measure | Target | b127790 | b8b6a62 | Result |
|---|---|---|---|---|
| Disk bytes per incompressible byte | 4.2 | 4.01 | 4.01 | Met |
| Service and builder memory at 1 GiB; 48 GiB, MiB | 256 + 16 B per page | 96; 244 | Not run | Met at these sizes |
| Seconds per GB at 1 GiB; 48 GiB, mostly staged on tmpfs | Flat to 150 GB | 3.3; 2.7 | Not run | 150 GB was not run |
| `small-beside-large.toml`: publish of 64 MiB beside 2 GiB; alone, s | Twice the time alone | 0.46, 0.26, 0.23; 0.17, 0.12, 0.12 | Not run | **Missed in two of three** |

#### Publishes on separate machines

VMs with TLS, about 2 ms apart, whose network uses their own cores. Their speeds differ by up to a factor of 2, and their hosts often stole over a third of the CPU time
in a run's worst interval. The network's share of the roofline is plain TCP in the pattern of relayed copies. A cluster has three store machines with a retention
of 1 s, a builder's machine and a bystander, all with 4 cores.

| Idle cluster | Target | b127790 | b8b6a62 | Result |
|---|---|---|---|---|
| Publish of 2 GiB, spatial pages, MB/s | 90% of the roofline | 427, 399, 488 | 540, 541, 342 | **Missed:** 70 to 86% |
| The same, vector pages | | 303, 344, 161 | 327, 260, 368 | **Missed:** at most 85% at the median. One run exceeded the probe by 3%. |
| Overlapped publish time, appending 4 GiB, s | Under 1 | 0.83, 0.20, 0.24 | | Met |

Overlapped mode sends 1.00 bytes per byte of an appending build. Random inserts send up to 1.22, and [a final rewrite of every page 2.0](overlapped-upload.md).

`foreground-bound.toml` ran with one builder of 512 MiB, 8 MiB of buffers and a page cache of 32 MiB. Each load had its own cluster, and is a share of the
capacity of b8b6a62 there. A ratio is the higher median p99 ratio of store reads and durable writes during the publish, and the limit is 1.5.

| Load | Version | MB/s | Whole build, s | Bystander's ratio | Builder's node | Verdicts |
|---|---|---|---|---|---|---|
| 10% | b127790 | 142, 133, 157 | 4.5, 4.9, 4.2 | 1.00, 1.42, 0.79 | 2.06, 1.72, 1.21 | fail, inconclusive, inconclusive |
| | b8b6a62 | 84, 57, 53 | 32, 20, 21 | 0.89, 1.44, 1.11 | 1.12, 1.11, 1.17 | inconclusive, pass, inconclusive |
| 30% | b127790 | 144, 112, 138 | 5.2, 4.5, 5.0 | 1.27, 1.16, 1.17 | 1.76, 1.48, 1.42 | fail, pass, inconclusive |
| | b8b6a62 | 55, 59, 47 | 27, 21, 26 | 1.27, 0.87, 1.13 | 1.14, 1.01, 1.13 | pass, inconclusive, inconclusive |
| 50% | b127790 | 168, 125, 149 | 4.4, 5.3, 4.8 | 1.27, 0.77, 1.18 | 0.99, 1.42, 1.49 | inconclusive, inconclusive, pass |
| | b8b6a62 | 63, 62, 63 | 18, 29, 18 | 0.54, 1.13, 0.78 | 0.82, 0.91, 1.00 | inconclusive, inconclusive, fail |

**The rate is missed at 10 and 30% load,** with 17 to 20% and 12 to 15% of the roofline against targets of 70 and 50%. At 50% load it is twice that of b8b6a62, which is the target.

The whole build should take no longer than with the first version, 2a71342. That comparison ran the whole cluster on one 4-core VM, 15 times per load:

| Seconds, median (worst) | 10% load | 30% | 50% |
|---|---|---|---|
| b127790 | 4.5 (15.4) | 6.4 (8.5) | **8.3 (15.6)** |
| 2a71342 | 5.0 (11.5) | 7.6 (13.1) | 6.8 (13.2) |

#### Publishes of forty machines

All machines have 2 cores. `forty-machines.toml` ran once per row on 12 store machines, with 30 builders of 16 to 192 MiB, 10 bystanders and 115 requests/s
per machine: 15% of the closed-loop rate of b8b6a62. b8b6a62 was not run, and the store's roofline was not probed.

| Store | MB/s | Ratio during the publish: bystanders (90% interval; worst node); builders' nodes | Slowest request | Verdict |
|---|---|---|---|---|
| Healthy | 376 | 2.3 (1.6-3.0; 30); 1.8 | 893 ms | **fail** |
| One disk capped at 10 MiB/s, and another node killed for 6 s during a publish | 208 | 1.9 (1.1-2.0; 5.1); 1.7 | 1,195 ms | **fail** |

All 240 builds of each run committed at their first attempt.

With `scale-out.toml`, all 40 published together into an idle store whose disks were capped at 40 MiB/s. That meets the targets of 95% of linear growth and a Jain index of 0.9.

| Store nodes | Index size | MB/s | b8b6a62 | Jain index |
|---|---|---|---|---|
| 3 | 24 MiB | 80, 76, 77 | 79, 75, 76 | Over 0.99 |
| 24 | 192 MiB | 612, 630, 613 | 611, 633, 637 | Over 0.99 |

### PostgreSQL

`postgres/run-bench` runs one server per configuration and measures them alternately. `stock` is the unpatched server of the same
source and options, in `pg_default`. `standbys` adds two synchronous standbys. `staged` has the extension's defaults, and `uncached` has no
[page cache](../docs/reference/page-cache.md). Without `--cluster`, the store and the standbys run on the same machine.

```sh
postgres/run-bench --cluster site --standby-network 10.0.0.0/16 --configurations stock,standbys,staged \
    --indexes btree,gist-sorted,spgist --places 5000000    # or: --indexes ivfflat,hnsw --dimensions 384
postgres/run-bench --cluster site --first-database 1 --configurations stock,staged,uncached \
    --operations load,scans,toast,partitions,redo --places 4000000
```

`--partitions`, `--partition-rows` and `--partition-methods` select the number, the mean size and the access methods of the small partitions.

A rebuild is a `REINDEX INDEX CONCURRENTLY` under 1,000 transactions/s from 64 open-loop clients. They choose rows of the indexed
table by a Zipf distribution; nine in ten read one, and the rest update its indexed columns. The output has the time of each
phase. 200 index queries follow. Each run checks the count of updates, and compares the index with a sequential scan.

The figures are from an 8-core VM with 128 MB of shared buffers, and three store VMs 2 to 3 ms away, with TLS. The hosts were shared.
Each cell is the median of three runs, with the worst in parentheses. The rebuilds are of commit 3381405, which has zstd as its codec, and PostgreSQL's own validation and GiST build.
Figures marked †, and the third table, are of earlier commits
on slower VMs: nine streams carried 150 to 200 MB/s to the server, and the slowest store VM took 140 to 160 MB/s from it, or 60 MB/s on one stream.
One of the two standbys was on that VM.

| Index | Rebuild, s: stock | staged | of which publish | First queries, ms: stock | staged |
|---|---|---|---|---|---|
| B-tree, 295 MB | 4.0 (4.1) | 5.3 (5.4) | 1.2 | 70 (76) | 72 (79) |
| GiST, 207 MB | 11.2 (12.2) | 12.9 (13.1) | 0.8 | 67 (68) | 62 (63) |
| SP-GiST, 231 MB | 31.4 (33.4) | 35.6 (36.5) | 1.7 | 57 (69) | 66 (70) |
| IVFFlat, 165 MB | 1.5 (1.8) | 2.2 (2.5) | 1.1 | 232 (324) | 233 (371) |
| HNSW, 207 MB | 14.2 (14.8) | 14.9 (14.9) | 2.6 | 283 (314) | 292 (344) |
| B-tree, 1,181 MB † | 23.2 (26.5) | 28.3 (36.7) | 7.8 | 123 (161) | 132 (144) |
| B-tree, 354 MB; cache of 200 MB, a quarter of the table † | 5.0 (5.1) | 13.9 (16.0) | 2.1 | 84 (91) | 1,478 (1,635) |

| p99 during the rebuild, ms | Read: stock | staged | Commit: stock | standbys † | staged |
|---|---|---|---|---|---|
| B-tree, 295 MB | 0.7 (1.6) | 2.4 (2.6) | 3.7 (8.4) | 3,676 (3,873) | 14 (26) |
| GiST | 0.9 (1.5) | 0.5 (2.0) | 2.8 (3.6) | 24 (24) | 10 (16) |
| SP-GiST | 2.1 (3.6) | 3.5 (3.7) | 6.6 (6.7) | 2,512 (2,708) | 25 (29) |
| IVFFlat | 1.7 (1.8) | 0.7 (3.3) | 7.7 (12) | 1,964 (1,986) | 25 (58) |
| HNSW | 2.1 (2.9) | 1.8 (2.1) | 13 (16) | 2,172 (2,235) | 81 (371) |
| B-tree, 1,181 MB † | 2.6 (2.8) | 2.2 (3.6) | 13 (18) | | 36 (60) |
| B-tree with the small cache † | 0.7 (0.8) | 25 (26) | 5.5 (7.1) | | 53 (103) |

| Seconds; tables of 500 MB | Stock | Staged | Uncached |
|---|---|---|---|
| `COPY` | 4.7 (5.7) | 6.4 (6.6) | 4.7 (5.6) |
| First scan, which sets hint bits | 0.68 (0.68) | 0.66 (0.88) | 2.0 (2.0) |
| First `VACUUM` | 0.75 (0.82) | 2.7 (2.7) | 3.4 (3.7) |
| Sequential scan | 0.25 (0.42) | 0.36 (0.41) | 1.25 (1.37) |
| The same with four workers | 0.08 (0.09) | 0.09 (0.10) | 0.87 (0.93) |
| Scan of toasted vectors | 0.46 (0.48) | 0.52 (0.52) | 2.0 (2.2) |
| `ANALYZE` | 0.21 (0.30) | 0.30 (0.32) | 1.15 (1.22) |
| Index scan of 8,000 scattered rows | 0.07 (0.15) | 0.07 (0.11) | 0.61 (0.64) |
| `REINDEX` of 200 small partitions | 0.42 (0.55) | 1.2 (1.3) | 0.74 (0.76) |
| Crash recovery after 120,000 scattered updates | 1.7 (1.8) | 5.3 (5.5) | 8.4 (8.6) |

#### Commits and targets

A single-row commit takes 7 to 8 ms at the median, which is two round trips. Stock takes 0.3 ms, or 4 ms with the standbys. With
`synchronous_commit = local` it takes 0.4 ms. Bulk writes share one TCP stream to the database's leader.

With the store on the same idle 32-core machine, the median single-row commit takes 1.01 to 1.10 ms. It took 0.96 to 1.20 ms with d935cb3, which has no read lease.
Those are three runs of `postgres/run-bench --operations commits`.

| Target | Result |
|---|---|
| Rebuild within 1.1x of stock, plus the least time of the publish | Met by HNSW, and by the large B-tree except in its worst run. Missed with the small cache, and by the others by 2 to 15% if the link carries 490 MB/s, the most that such VMs reached. |
| First queries within 1.25x, if the cache holds table and index | Met. |
| Read p99 within 1.5x | Met, except by the small B-tree (3.4x), by SP-GiST (1.7x) and with the small cache. Without a rebuild, the ratio varied from 0.2 to 6.8. |
| Commit p99 no worse than with two synchronous standbys | Met during a rebuild, where measured. Without one, the two are about equal. |
| Uncached scan at 80% of the link | Met with workers. One process reaches about 80%, and is limited by its CPU. |
| First `VACUUM` within 2x of stock, or at 80% of the link | Missed, at 3.6x. |

Those figures predate the current [pacing](../docs/internals/pacing.md), which has not been measured on separate machines.

### Restores

With 9 GB of tables and 1 GB of WAL from random updates, a server on another machine answered 14 to 24 s after the restore began.
With `full_page_writes = off`, redo reads every page from the store, and 171 MB of WAL took 75 s.

### Standbys

```sh
postgres/run-bench --primary-host p --standby-hosts s1,s2,s3 --step visibility --rows 12000000 --rounds 4
```

The other steps are `reads`, `rebuild` and `promotion`. The primary takes 500 skewed updates per second, and every lookup is checked. The figures
are from VMs 2 to 3 ms apart, with TLS: an 8-core primary, 39 standbys of 2 cores, six store nodes, and 512 MB of shared buffers.

| From the commit of `CREATE INDEX CONCURRENTLY` | Samples | Index valid, median (p99) | First lookup complete |
|---|---|---|---|
| 12 MB, on 8 standbys | 320 | 15 ms (36) | 35 ms (83) |
| 3 GB, on 8 standbys | 32 | 20 ms (80) | 42 ms (125) |
| 12 MB, on all 39 | 390 | 21 ms (41) | 52 ms (96) |

The first lookup reads each level of the index from the store.

| Measure | Result |
|---|---|
| Restore and start of all 39 at once, with 6 GB of tables and indexes | 0.6 to 1.5 s, and 2.3 to 5.3 s |
| Index lookups on all 39, with warm caches | 1.8 million per second; 88% of the sum of each standby alone |
| Rebuild of 250 MB on the primary, with 39 standbys and without | 3.18 s and 2.97 s (medians of nine; worst 5.3 and 6.2 s) |
| Promotion until the first commit, at 800 updates per second, with 0.6 GB of overlay, on three store nodes | 0.45 to 0.48 s in three runs, measured before the read lease |
| Promotion until the first commit, idle, on one loaded 32-core machine: with a running primary, and just after it was killed | 0.15 to 0.26 s, and 10.0 s (three runs each) |

### Store commits and reads

```sh
cargo run --release -p pagestage-store --example measure_replication
cargo run --release -p pagestage-cli --example measure_store -- --cluster D read 2560
cargo test --release -p pagestage-store --lib measure_ten_million -- --ignored --nocapture   # the page index
```

The first command measures three nodes on one disk. These are the ranges of three runs on a shared, loaded 32-core machine.

| Measure | Result |
|---|---|
| One-page commit, median | 1.0 to 2.0 ms |
| Linearizable read, median | 0.2 to 0.4 ms |
| Log throughput of one database | 153 to 198 MiB/s |

On one 8-core virtual machine, the second command gives 71,000 to 79,000 linearizable reads per second with 64 clients, and 87,000 to
99,000 with 2,560, at a p99 of 62 to 71 ms.

### Store failures

[One machine](#publishes-on-one-machine) has the stall when one store node is killed or paused.

When one of three zones, on six virtual machines, was destroyed under load, no query took over 169 ms. A write to the index that was being published waited up to 1.1 s, and the publish stalled for 2.3 s.

With `measure_store write 2048` at about 200 MiB/s on one 8-core virtual machine, a replica that was stopped for a minute caught up in
35 s. The writer kept at least 60 MiB/s, and the leader's log peaked at 2.3 GiB.

### A large table

These figures are from one table of highly compressible pages, on three 4-core virtual machines with TLS and default settings:

| Measure | 10 GiB | 1 TiB |
|---|---|---|
| Memory: peak during a load at 0.9 to 1.2 GB/s | 72 to 145 MiB | 1.3 to 1.5 GiB |
| Memory: settled; after a restart | 32 to 35 MiB; not measured | 893 to 955 MiB; 363 MiB |
| Checkpoint; descriptors | 1 MiB; 31 | 7 MiB; 46 |
| Start after SIGKILL with an empty page cache, until the replica serves | Not measured | 0.7 to 0.9 s |
| Point read p99, seven alternating runs | 4.2 to 8.1 ms | 5.4 to 7.7 ms; median 1.02x, worst 1.33x |
| Commit p99, the same runs | 7.4 to 14.6 ms | 7.4 to 12.2 ms; median 0.92x, worst 1.15x |

A scan after the restarts verified every page of the 1 TiB. A round trip there takes about 2 ms, which hides small differences.
After a start, a node loads the length tables of its extents in the
background, for about 20 s per TiB; a read waits only for those of its own rewrite.

An uncached scan of a 4 GiB table that compresses by 2, with 8 threads and each store disk capped at 30 MiB/s, in three runs:

| Store nodes | Extents per node, MiB | MB/s | MB/s with the reader's link at 1 Gbit/s |
|---|---|---|---|
| 3 | 2,081 | 91 to 109 | 119 (one run) |
| 6 | 1,020 to 1,059 | 220 to 233 | 200 to 204 |
| 12 | 510 to 531 | 370 to 389 | 223 to 228, which fills it |

Two loaded and vacuumed PostgreSQL tables of 5 million rows settled on six nodes at 0.95 store bytes per byte (identifiers, dates, prices and
addresses) and 1.45 (an MD5 string, random coordinates and tags). That omits the Raft log, which stayed at 0.6 GB on each replica's node.

```sh
# Arguments: cluster directory, GiB, random bytes per page, then load, probe or scan, and threads.
# It becomes the writer of database 0.
cargo run --release -p pagestage-cluster --example measure_table -- D 1024 8 load
```

### Page cache

| Measure | Store on the same machine (32 cores) | Store on three other VMs, 2 ms away |
|---|---|---|
| A hit, relative to a bare `preadv`: single pages; a scan | 1.4x; 1.3x | |
| First scan into an empty cache; a scan past a full one | +48%; +6% | +3%; -2% |
| Random misses: empty; full | +2%; +2% | +6%; -6% |
| Logged writes: empty; full | +5%; +13% | 0%; +5% |

The last three rows are the time relative to no cache, when nothing hits. They are medians of 12 and 7 runs, which differ by 10% or more. They were
measured with each process writing the files itself.
[The journal](page-cache.md) has the times, and the gain in SQL.

```sh
pagestage cluster up --dir cluster --compute-nodes 0
cargo run --release --example measure_page_cache -- --cluster cluster --dir node
```
