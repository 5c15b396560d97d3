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
| Sequential scan, 504 MB | 0.56 | 2.31 | 1.69 | All replicas, and a window of 8 MB |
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

The plan was a window that follows the measured bandwidth-delay product. Fixed windows, with two scans each in two rounds:

| Window | Scan of 504 MB, s |
|---|---|
| 2 MB | 1.25, 1.15, 1.91, 1.72 |
| 8 MB | 1.33, 1.18, 1.30, 1.29 |
| 16 MB | 1.62, 1.23, 1.06, 0.85 |

From 8 MB the backend is limited by its CPU, at 16 us per page, a third of it zstd. A larger window costs nothing but unused pages, and the window
already grows only with the length of a scan. So it is capped at 8 MB, the product for 1 GB/s and 8 ms, and nothing is estimated.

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
