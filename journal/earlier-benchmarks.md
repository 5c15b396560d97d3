# Benchmarks of earlier commits

Figures of earlier commits, by the first method for the foreground bound. Some commands and keys no longer exist.
[docs/benchmarks.md](../docs/benchmarks.md) has the current figures.

```sh
pagestage bench run workloads/smoke.toml                        # seconds, on any machine
pagestage bench run workloads/nightly.toml --report night.html  # 32 cores, 60 GB of free disk
```

`bench run` starts a temporary cluster under `--dir` (default `$TMPDIR`, which should be on the disk to
measure), drives it with real query and builder processes, verifies every page, and removes the cluster.
It exits non-zero if the run fails. [workloads.md](../docs/workloads.md) is the reference for the workload file.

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
