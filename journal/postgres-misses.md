# Reads that miss every cache, with the store on other machines

## Problem

With the store 2 ms away, a loaded `REINDEX CONCURRENTLY` took 1.4 to 21 times as long as on local disk. The local page cache removes
most reads, but not those after a restart or of a table that exceeds it. `postgres/run-bench --cluster` was written first, to see
which phase waits.

All figures are from VMs with TLS, 1.7 to 3.4 ms apart, whose traffic goes through tunnels. One TCP stream carried 130 to 230 MB/s, or 50
to 70 MB/s for one store node in each of three clusters. Nine streams carried 160 to 420 MB/s, less when the host was busy. CUBIC and BBR gave the
same. Unless noted, builds have no LTO, and a figure is one run.

## Steps that waited once per page

The cache did not exist yet in these runs. All changes were measured in one build; the last column names the one that acts on each row.

| Step | Stock, s | Before | After | Change |
|---|---|---|---|---|
| IVFFlat's sampling, 10,000 blocks | 0.57 | 16.1 | 1.07 | A copy of the sampler's state runs ahead (patch 21). pgvector is unmodified. |
| Index scan of 8,000 scattered rows | 0.06 | 17.0 | 0.80 | After a miss, the rest of the index page's rows are prefetched (patch 21). |
| Redo of 120,000 scattered updates | 1.75 | 26.6 | 8.26 | `maintenance_io_concurrency` of 128 instead of 10 |
| `ANALYZE` | 0.25 | 2.98 | 1.62 | The same. Dense prefetches merge into requests of 32 blocks. |
| `VACUUM` after scattered deletions | 0.65 | 6.20 | 2.38 | Both table passes prefetch (patch 21). |
| Scan of 30,000 toasted vectors | 0.21 | 3.75 | 0.90 | A process keeps eight received ranges instead of one, and readahead starts after two reads. |
| Validation's index scan, B-tree | 0.37 | 3.87 | 0.90 | Readahead tolerates gaps, and uses all replicas. |
| Sequential scan, 504 MB | 0.56 | 2.31 | 1.69 | All replicas, and a larger window |
| The same in parallel | 0.10 | 1.23 | 0.66 | All replicas |
| First scan, which sets hint bits | 0.60 | 3.10 | 1.73 | Hints dirty no page while 128 records await the store (patch 22). |

Still one round trip per page: the descent of an index, nearest-neighbor scans (HNSW, ordered GiST), the table pages of hash and pgvector
scans, and the inner side of a nested loop. None of them tells the server its next pages.

Index scans prefetch only after a read that went to the store. Doing it always would add a buffer lookup to every row of a cached scan.

## Spreading a scan

Striping by block number was rejected from the probes: it runs at three times the slowest replica, 180 MB/s, which is less than one good
stream. Each prefetch instead goes to the replica that owes the fewest responses. One stream to each of three replicas carried 78 to 125% of what nine
did, so a process opens no second connection to a node.

Holders used to decompress the pages of an extent. They now send the stored frames, as replicas do for logged pages.

With a retention of 30 s, a table of 505 MB was scanned while it became extents: 1.2 to 1.6 s before, and 1.2 to 1.8 s after. With four workers it
was 1.03 to 1.15 s, and 0.98 to 1.13.

## The window

Alone on a link of 400 MB/s, a scan of 504 MB was limited by its CPU from 8 MB on, at 16 us per page, a third of it zstd:

| Fixed window | Seconds |
|---|---|
| 2 MB | 1.25, 1.15, 1.91, 1.72 |
| 8 MB | 1.33, 1.18, 1.30, 1.29 |
| 16 MB | 1.62, 1.23, 1.06, 0.85 |

So the first choice was a fixed 8 MB, on the guess that a large window costs only unused pages. That was wrong. In a rebuild whose table had four times
the size of the cache, on a link of 160 MB/s, other sessions waited behind the three scanning processes. These builds have LTO. The fixed windows alternated.

| Window | Build's table scan, s | Validation's table scan, s | Read p99, ms | Commit p99, ms |
|---|---|---|---|---|
| 1 MB | 3.0, 3.2, 6.3 | 5.2, 7.2, 5.4 | 15, 18, 11 | 87, 64, 77 |
| 2 MB | 3.4, 3.1 | 5.6, 3.5 | 30, 15 | 92, 42 |
| 8 MB | 3.2, 2.9, 2.8 | 5.2, 3.7, 3.7 | 35, 38, 43 | 111, 91, 109 |
| What the process reads in two round trips plus 8 ms (chosen) | 4.6, 2.4, 4.6 | 3.7, 3.2, 3.6 | 26, 19, 25 | 53, 53, 103 |

The store paces a builder's scan, which may explain the spread of the first column. Alone, the chosen window scanned 505 MB in 1.14 to 1.37 s, against 1.34 to 1.45.

## The log under a first VACUUM

The guess was the single stream to the leader. The profile showed the log writer at 90% of one core, in zstd. Batches were sized by the
records in flight, so they stayed at 17 pages, below the 32 at which a second thread compresses, while 16 MB of unread records waited.
Counting those, and waking the writer only when it has asked for it, took a `VACUUM` of 504 MB from 3.6 to 2.0 s. The backend's CPU then limits it.

## The fixed cost of a build

200 partitions of 2,000 rows, in seconds:

| | `CREATE INDEX` | `REINDEX` | `REINDEX CONCURRENTLY` |
|---|---|---|---|
| Stock | 0.21 | 0.30 | 0.61 |
| Before | 1.90 | 4.21 | 13.4 |
| Commits inside a statement do not wait for the store | 1.92 | 1.98 | 4.03 |
| And tables under 256 kB are not staged (another cluster, with the cache, median of three) | 0.34 | 0.79 | 1.25 |

A trace of one tiny staged build showed nine requests to the service, a thread, a file and one wait for the store, and no single culprit.
Returning before the build is durable was rejected: after a crash, the local WAL could commit an index that the store never got.
The logged path has no such wait. What remains is two WAL flushes and three empty files per replaced index.

## Entropy

A profile of cached HNSW queries had 70 ms in `jent_*`. AWS-LC gathers CPU jitter before its first random byte, in every process, so each new
session's first miss and each parallel worker paid that. It is now built to seed from the kernel.

## A hang

One run of the tests on these VMs hung in `terminated_parallel_worker_aborts_the_build`, and then 4 of about 350 did on a loaded machine. The leader's
extension failed, because the build had aborted, while it held the extension lock. It terminated its workers and waited for them. One of them waited
for that lock under a buffer lock, which holds off the signal. Releasing the lock earlier would only move the wait to the leader's unfinished buffer.
Patch 23 makes the wait cancellable, as patch 7 did for buffers.

## What the WAL in the store costs

Three alternating rounds of `run-bench --operations commits,load --places 4000000`. Each database has its own leader, and bulk writes depend on the
one stream to it, so those rows are split by that stream's rate.

| | 0.1.0 | Now | Now, `synchronous_commit = local` | Stock |
|---|---|---|---|---|
| Commit p50, 1 client, ms | 0.31, 0.30, 0.31 | 7.7, 7.1, 8.1 | 0.39, 0.32, 0.38 | 0.32, 0.34, 0.34 |
| Commit p50, 64 clients, ms | 1.42, 1.39, 1.36 | 8.1, 7.1, 8.3 | 1.61, 1.49, 1.66 | 1.41, 1.49, 1.52 |
| `COPY` of 505 MB, s; 60 MB/s | 7.7 | 8.0, 7.8, 7.9 | | 4.0, 3.9, 3.3 |
| The same; 200 MB/s | 4.8, 4.2 | 5.7, 5.2, 5.8 without the cache | 4.9, 4.0, 4.6 | |
| First `VACUUM`, s; 60 MB/s | 7.9 | 2.9, 2.4, 2.7 | | 0.5, 0.7, 0.7 |
| The same; 200 MB/s | 4.4, 4.8 | 2.9, 2.7, 2.7 without the cache | 1.7, 2.0, 1.8 | |

The stream rates are inferred from each database's number; the leaders were not logged. A load now sends its WAL too, and compression about pays for
that. A commit takes two round trips, to the leader and on to a follower, plus 1.5 ms as on loopback. Stock with two synchronous standbys takes one: 3.9 to 4.2 ms
against 7.2 to 7.3 on another cluster. Sending each append to all replicas would close that gap, and several streams for the log would double the
rate to a slow leader. Both change the consensus path, and were not built.

## The targets

[The earlier benchmarks](earlier-benchmarks.md#postgresql) have the last run of each case. The least time of a publish is taken as its compressed size over the 145 MB/s of the
slowest store node, with zstd ratios of other indexes of each type: 2.3, 2.0, 1.9, 1.1 and 1.3. An idle publish of the IVFFlat index took 1.2 to 1.4 s against that 1.0.
Heap pages were 3.1 times smaller on the network, so one process's scan in 1.25 s used 131 of 157 to 169 MB/s.

The first complete set, on those VMs, is below. A second on 4-core stores without LTO had rebuild ratios of 1.38, 1.04, 1.79 and 1.18 for B-tree, GiST, IVFFlat and HNSW, and
first queries of 1.23 to 1.47. Which cases meet a target changes with the machines, so none of these differences is a gain of the code.

| Index | Rebuild, s: stock | staged | of which publish | First queries, ms: stock | staged |
|---|---|---|---|---|---|
| B-tree, 295 MB | 5.4 (5.4) | 7.2 (8.2) | 1.4 | 119 (124) | 145 (176) |
| B-tree, 1,181 MB | 23.2 (26.5) | 28.3 (36.7) | 7.8 | 123 (161) | 132 (144) |
| GiST, 207 MB | 19.3 (19.5) | 19.8 (20.0) | 1.9 | 119 (193) | 117 (155) |
| SP-GiST, 232 MB | 57.5 (57.9) | 57.0 (58.6) | 2.9 | 118 (144) | 108 (144) |
| IVFFlat, 165 MB | 1.6 (1.7) | 3.3 (4.0) | 2.0 | 307 (349) | 265 (305) |
| HNSW, 208 MB | 18.2 (19.4) | 23.4 (27.5) | 3.2 | 368 (433) | 466 (484) |
| B-tree, 354 MB; cache of 200 MB, a quarter of the table | 5.0 (5.1) | 13.9 (16.0) | 2.1 | 84 (91) | 1,478 (1,635) |

| p99 during the rebuild, ms | Read: stock | staged | Commit: stock | standbys | staged |
|---|---|---|---|---|---|
| B-tree, 295 MB | 1.8 (1.9) | 2.1 (2.3) | 8.9 (10) | 3,676 (3,873) | 16 (16) |
| B-tree, 1,181 MB | 2.6 (2.8) | 2.2 (3.6) | 13 (18) | | 36 (60) |
| GiST | 2.2 (3.4) | 2.5 (3.0) | 5.6 (11) | 24 (24) | 18 (31) |
| SP-GiST | 2.4 (2.8) | 1.9 (2.9) | 11 (12) | 2,512 (2,708) | 29 (43) |
| IVFFlat | 0.8 (0.8) | 0.7 (0.7) | 8.5 (13) | 1,964 (1,986) | 17 (27) |
| HNSW | 0.7 (1.1) | 2.2 (3.0) | 13 (15) | 2,172 (2,235) | 841 (948) |
| B-tree with the small cache | 0.7 (0.8) | 25 (26) | 5.5 (7.1) | | 53 (103) |

The vector indexes ran three times, each time with three alternating rounds. The cells are medians, staged against stock.

| Run | IVFFlat: rebuild | First queries | HNSW: rebuild | First queries | Read p99 | Commit p99, ms |
|---|---|---|---|---|---|---|
| No LTO, jitter entropy, readahead also for cached pages | 2.3x | 1.29x | 1.19x | 1.33x | 3.2x | 87 |
| Busy hosts, which also caused an election | 2.7x | 0.90x | 1.71x | 1.88x | 13x | 674, once 6,805 |
| Last | 2.0x | 0.86x | 1.29x | 1.27x | 3.0x | 841 |

HNSW's validation inserts the rows that changed during the build, and each insertion dirties many incompressible pages. Commits probably queue behind those in the
node's log. That was not profiled. An IVFFlat index of a gigabyte was not run.
