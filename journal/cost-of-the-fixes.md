# What the fixes since d935cb3 cost

`workloads/measure-targets rate overlapped calls failure fence` ran alternately on d935cb3 and 6de83dd, three times each, on an otherwise idle 32-core VM.
[The earlier benchmarks](earlier-benchmarks.md#publishes-on-one-machine) have each value.

- The publish rates, the staged calls and the stalls at a node's failure are inside the release's range or overlap it.
- A persistence cache hit takes about 12 ns longer, and the fence's p99 hold about 0.05 ms. Neither was profiled; each checked call now reads the clock for the read lease.
- The whole script takes 181 s instead of 160 s (medians), with 12% more CPU time. That includes its cluster starts and verifications, and was not broken down.

An earlier VM published vector pages at 860 to 920 MB/s with the release's code. This one gives 546 to 573 MB/s for that code, so the lower figure is the machine's.

## PostgreSQL

`postgres/run-bench --configurations staged --repeats 1 --indexes btree --operations commits,load,scans --places 3000000` ran in the same way, with the store
on that machine. Every range overlaps the release's. The median commit is 11% slower with 1 client and 15% slower with 64. Unlogged relations were not measured.

| Measure | d935cb3 | 00509ba |
|---|---|---|
| Rebuild of a 177 MB B-tree under load, s | 3.36, 3.10, 2.85 | 3.12, 3.04, 2.90 |
| Commit with 1 client, p50, ms | 0.96, 1.36, 1.01 | 1.12, 1.20, 1.02 |
| Commit with 64 clients, p50, ms | 2.01, 2.44, 1.98 | 2.32, 2.42, 2.08 |
| The same, p99 | 3.06, 3.87, 2.98 | 3.71, 3.89, 3.26 |
| `COPY` of 379 MB, s | 3.21, 3.20, 2.58 | 2.63, 2.77, 2.23 |
| Sequential scan of it, s | 0.20, 0.23, 0.19 | 0.22, 0.23, 0.22 |

## Commits, standbys and recovery at cc3cb95

By this commit, the Raft log writes one more record per batch. Release builds of d935cb3 and cc3cb95 ran alternately, three times each and without a warmup, on an
otherwise idle 32-core VM. Each value is the median, with the range in parentheses.

| Measure | d935cb3 | cc3cb95 |
|---|---|---|
| Single-row commit with 1 client, mean, ms | 1.08 (1.07 to 1.46) | 1.17 (1.13 to 1.30) |
| The same with 64 clients | 2.47 (2.39 to 4.65) | 2.69 (2.57 to 2.74) |
| Logged `INSERT`, MB of WAL per second | 65 (43 to 65) | 63 (61 to 69) |
| Idle publish of 2 GiB, spatial pages, MB/s | 1563 (1415 to 1656) | 1418 (1320 to 1507) |
| A standby's replay of one `INSERT`, s | 2.68 (2.54 to 4.15) | 2.54 (2.50 to 2.55) |
| A standby's first index-only scan, ms | 295 (270 to 405) | 324 (315 to 412) |
| Its second and third, ms | 171 (145 to 247) | 180 (165 to 242) |
| The primary's second and third, ms | 166 (144 to 200) | 164 (145 to 188) |
| Crash recovery of one `INSERT`, s | 6.58 (6.44 to 7.72) | 6.11 (6.00 to 7.81) |
| `pagestage postgres restore` right after a crash, s | 0.44 (0.38 to 0.52) | **10.20 (10.11 to 10.21)** |
| The restored server's start, with the redo of one `INSERT`, s | 6.74 (5.76 to 9.68) | 5.92 (5.76 to 9.10) |

- A restore right after a crash takes about 10 s longer. That matches its wait for the crashed primary's [read lease](../docs/internals/store.md#read-lease).
- Every other range overlaps the release's, but the host delayed the VM's CPUs by 38 s in total in the release's second run, which has the worst value in most rows. It delayed
  them by 0.3 s in the release's other runs, and by 11, 3 and 1 s in those of cc3cb95.
- The median commit is 9% slower and the median publish rate 9% lower. In both measures, every run of cc3cb95 is worse than the release's two undisturbed runs, so the cost may be real.
  Three runs do not establish it, and the added record was not measured on its own.

Each run used `tests/scenarios/postgres_harness.py` to start a new local store with default settings, and a primary with 128 MB of shared buffers, a page cache of 2 GB,
`max_wal_size = 4GB` and no parallel queries. One `INSERT` adds 2 million rows with an integer primary key and 100 bytes of text, and writes 454 MB of WAL. The steps were:

1. `pgbench` inserts single rows for 5 s per client count. Then the first `INSERT` is timed.
2. After `VACUUM` and a checkpoint, a standby is restored. Each server counts the keys three times with `enable_seqscan = off`; the times include the connection.
   The standby's plan had no heap fetches. A scan whose snapshot is older than the visibility map [reads the table](../docs/guide/standbys.md), and was not measured.
3. The standby's replay is paused during the second `INSERT`, and timed from its resumption until it has caught up. The standby then stops.
4. A checkpoint, an `INSERT` and `SIGKILL` precede the crash recovery, and again the restore. Both starts are timed until the server answers as a primary. Every restored table had the expected row count.
5. `pagestage bench run workloads/idle-publish.toml` runs with `builds.0.size=2GiB`, `builds.0.content=spatial`, `roofline.probe_size=8MiB` and `run.post_commit=0s`.
