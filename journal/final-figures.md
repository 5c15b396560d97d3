# The runs behind the manual's figures

[Benchmarks](../docs/reference/benchmarks.md) has the method and the medians. This file has each run in its order, the comparison with the previous release a92209c, and what is known about each miss.
No setting or code was tuned on the seeds of these runs.

## Rebuilds

Commit 0bb9f4e9 alternated with the unpatched server. a92209c ran later on the same VM and with the same seeds, so it did **not** alternate with them. It ran its own benchmark program, whose servers have no data checksums, which favors it.

| Rebuild, s | Seed | Stock | 0bb9f4e9 | a92209c |
|---|---|---|---|---|
| GiST, 20 million | 0.713 | 45.4, 44.5, 46.1 | 1.35, 1.52, 1.76 | 54.8, 54.5, 60.3 |
| B-tree, 20 million | 0.713 | 12.6, 13.3, 13.4 | 2.56, 2.71, 2.73 | 14.7, 15.5, 15.1 |
| SP-GiST, 3 million | 0.727 | 14.7, 14.6, 15.0 | 15.1, 14.8, 15.2 | Not run |
| GIN, 3 million | 0.727 | 15.3, 17.4, 12.5 | 15.6, 9.55, 10.7 | Not run |
| IVFFlat, 1 million | 0.733 | 4.27, 3.78, 3.41 | 4.20, 3.38, 3.26 | Not run |
| HNSW, 200,000 | 0.739 | 7.62, 8.95, 8.52 | 9.73, 8.79, 10.2 | 12.3, 12.6, 10.6, on another VM |
| GiST, 6 million, cache of 150 MB | 0.743 | 14.3, 13.3, 12.8 | 0.63, 0.80, 0.76 | 21.6, 20.7, 27.9 |
| B-tree, the same | 0.743 | 4.18, 4.60, 4.46 | 1.45, 1.52, 1.74 | 9.63, 9.37, 8.19 |

The VM's processors waited 112 s for their host during the 838 s of a92209c's rebuilds, 16 s during the 406 s of HNSW and the small cache, and under 1 s in the other rebuilds.

| Median phase, s | GiST: stock | 0bb9f4e9 | a92209c | B-tree: stock | 0bb9f4e9 | a92209c |
|---|---|---|---|---|---|---|
| Scan, sort and pages | 39.5 | 0.76 | 46.9 | 7.0 | 1.32 | 6.6 |
| Publish | | 0.72 | 1.75 | | 1.33 | 2.49 |
| Validation | 5.8 | Under 0.02 | 6.1 | 5.9 | Under 0.02 | 6.4 |
| WAL, MB | 622 | 3.0 | 73 | 1,088 | 5.5 | 34 |
| Index, MB | 829 | 630 | 829 | 1,181 | 1,183 | 1,181 |

| Read p99 during the rebuild, ms | Stock | 0bb9f4e9 | The same server before it | a92209c |
|---|---|---|---|---|
| GiST | 0.59, 0.64, 0.64 | 1.23, 1.29, 1.13 | 0.83, 0.69, 0.78 | 0.72, 0.70, 0.76 |
| B-tree | 0.60, 0.74, 0.66 | 0.89, 0.92, 1.16 | 0.72, 0.67, 0.67 | 0.77, 0.87, 0.90 |
| SP-GiST | 0.54, 0.67, 0.65 | 0.77, 0.84, 0.89 | 0.64, 0.80, 0.78 | |
| GIN | 0.59, 0.60, 0.53 | 0.77, 0.68, 0.72 | 0.64, 0.64, 0.62 | |
| IVFFlat | 1.03, 0.81, 0.85 | 1.06, 0.75, 0.81 | 0.64, 0.59, 0.53 | |
| HNSW | 3.46, 3.71, 3.65 | 4.17, 3.88, 4.04 | 1.45, 1.34, 1.05 | |
| GiST, small cache | 0.57, 0.54, 0.51 | 5.85, 3.25, 4.40 | 1.04, 0.99, 0.96 | 1.24, 1.24, 6.50 |
| B-tree, small cache | 0.86, 0.93, 0.76 | 3.19, 3.94, 3.71 | 1.19, 1.09, 1.27 | 2.46, 2.99, 2.69 |

| First 200 queries, ms | Stock | 0bb9f4e9 | a92209c |
|---|---|---|---|
| GIN | 72, 103, 78 | 600, 503, 569 | |
| GiST, small cache | 105, 103, 111 | 273, 254, 221 | 259, 268, 778 |
| B-tree, small cache | 125, 107, 125 | 486, 453, 377 | 408, 392, 339 |

Other runs of this release, as the median and the worst of three:

| Commit, seed | Index | Stock, s | Staged, s | Read p99 over stock's | First queries over stock's |
|---|---|---|---|---|---|
| 0bb9f4e9, 0.59 | B-tree, 8 million, cache of 200 MB | 7.14 (8.00) | 2.27 (2.54) | | 4.1 |
| | GiST, 6 million, cache of 150 MB | 13.7 (17.2) | 1.22 (1.42) | | 2.9 |
| 828d4a7, 0.47 | B-tree, 20 million | 14.1 (16.3) | 3.30 (3.32) | 1.8 | |
| 569b4c5, 0.31 | GiST, 8 million | 17.0 (19.3) | 0.99 (1.60) | 5.9 | |
| | SP-GiST, 2 million | 8.7 (9.3) | 8.5 (9.9) | 1.3 | |
| | GIN, 3 million | 16.0 (17.4) | 12.6 (14.6) | 1.4 | |
| | IVFFlat, 300,000 | 1.49 (1.67) | 1.89 (2.13) | 1.1 | |

The B-tree's p99 thus missed its target on one VM and met it on another, and IVFFlat is slower than stock at the smaller size.

### The misses

- **SP-GiST, 3% slower.** Its build is one process of the server's own code: 14.7 s staged and 14.0 s on stock. The publish takes 0.35 s, and the omitted validation saves 0.7 s. Even a free publish would only reach stock's time.
- **HNSW, 14% slower.** pgvector's build phase took 9.1 s against 6.9 s, which is more than the whole difference. That phase now includes the catch-up, which inserts about 530 rows into the graph; stock does such work in its validation, in 1.5 s. The publish adds 0.57 s. The phase was not profiled.
- **GIN's first queries, 7 times slower.** Each takes 2.5 ms more. A guess is that the catch-up leaves its 600 to 900 rows in GIN's pending list, which each query scans, whereas stock's validation first empties that list. That was not checked.
- **The p99 of a GiST rebuild.** About 7 reads exceed 2 ms, and 4 to 10 in the other cached rebuilds but HNSW's. They are 0.5% of the reads in 1.5 s. Stock has six times as many, spread over 45 s.
- **The p99 with a small cache.** In the publish it is 1.2 to 1.4 ms, so the delay is in the build. Its scan reads 650 MB in 0.22 to 0.29 s on 16 processes, from store nodes on the same cores. a92209c's GiST scan was one process, and had the lower p99.

## Small indexes

| Seconds | Stock | 0bb9f4e9 | a92209c |
|---|---|---|---|
| 2,000 partitions: `REINDEX` | 2.41, 4.47, 4.05 | 13.0, 12.4, 11.8 | Its benchmark has only 200 |
| `REINDEX CONCURRENTLY` | 5.33, 8.10, 7.58 | 29.0, 25.9, 24.1 | |
| First `VACUUM` | 0.68, 0.93, 0.85 | 1.81, 2.15, 1.95 | |
| 200 partitions: `REINDEX` | 0.34, 0.34, 0.37 | 1.09, 1.20, 1.35 | 1.30, 1.67, 1.34 |
| `REINDEX CONCURRENTLY` | 0.57, 0.55, 0.61 | 2.53, 2.49, 3.08 | 4.32, 3.16, 2.80 |

The worst pair has a ratio of 5.4. The partitions of a92209c's benchmark have equal sizes. Each index costs 4.2 ms more than stock's, or 9.2 ms if it is concurrent.
It [waits for one commit, or five](small-builds.md), and a commit takes about 1 ms more than stock's. Those waits alone would give ratios of 1.5 and 2.3, so the target needs fewer commits. The rest is not profiled.

## Loads and updates

On a second VM, the three versions alternated, with 4 million rows. The current benchmark program drove the server and the store of a92209c through `--cluster`, so all had data checksums.

| | Stock | 15c83d2e | a92209c |
|---|---|---|---|
| Parallel `COPY`, MB/s | 264, 270, 294 | 225, 253, 256 | 217, 231, 232 |
| Commit p50 before it, ms | 0.63, 0.50, 0.57 | 1.86, 1.72, 1.90 | 1.89, 1.70, 1.87 |
| Commit p50 during it, ms | 2.92, 2.60, 3.04 | 31.9, 27.6, 29.6 | 29.5, 29.3, 28.2 |
| Updates per second | 27,389, 32,687, 32,895 | 7,819, 8,824, 8,811 | 8,350, 8,937, 7,897 |
| Commit p50 of one client, ms | 0.28, 0.25, 0.27 | 1.25, 1.26, 1.16 | 1.23, 1.19, 1.16 |

**Only `COPY` has changed since a92209c, by 4 to 10%.** An update cost the store 47 kB of writes, or 0.4 GB/s. Its 32 clients each wait 3.6 ms for a commit; that wait was not profiled.

The first VM's processors waited 266 s for their host during the 265 s of these runs of 0bb9f4e9.

| | Stock | 0bb9f4e9 |
|---|---|---|
| Parallel `COPY` of 5 million rows, MB/s | 374, 357, 393 | 277, 293, 294 |
| Commit p50 before it; during it, ms | 0.76, 0.72, 0.59; 2.09, 2.12, 2.40 | 1.55, 1.66, 1.56; 27.3, 27.1, 24.5 |
| Updates per second, on 2 million rows | 18,130, 17,600, 16,369 | 5,470, 5,787, 4,386 |
| Commit p50 of one client, ms | 0.25, 0.29, 0.29 | 1.36, 1.59, 1.73 |
| First `VACUUM` of 630 MB, s | 1.51, 1.38, 1.34 | 2.57, 2.98, 2.81 |

The store's disk is not the limit: 293 MB/s at 3.6 bytes per byte are 1.05 of its 1.8 GB/s. [The leader's connection thread](log-pipeline.md#wrong-guesses) reads, decodes, proposes and sends each batch in sequence, and commits queue behind the batches in its socket.

a92209c's first `VACUUM` of that table took 1.45 s, but without data checksums, so the two are not comparable.

## Idle publishes

The versions alternated. The benchmark of a92209c cannot read pages from a file, so it published the generated pages that have the lz4 and zstd ratios of such indexes.
The VM's processors waited 380 s for their host during the 348 s that include these runs.

| Pages | Version | MB/s | Roofline, MB/s | Stored bytes per byte | Compute CPU, s/GB |
|---|---|---|---|---|---|
| GiST | 15c83d2e | 2,373, 3,075, 2,998 | 7,413, 7,112, 7,067 | 0.54 | 1.79, 1.60, 1.63 |
| | a92209c | 1,282, 1,353, 1,307 | | 1.77 | 3.65, 3.44, 3.53 |
| HNSW | 15c83d2e | 979, 1,169, 1,192 | 1,951, 1,721, 1,721 | 2.05 | 2.55, 2.34, 2.27 |
| | a92209c | 980, 986, 1,029 | | 2.48 | 4.46, 4.46, 4.06 |

The disk's probe wrote 3.5 to 4.1 GB/s on 32 threads, and the CPU's roofline was 11 GB/s. HNSW writes 2.4 GB/s to that disk, and GiST only 1.6.
GiST had [the same rate](layout-codec.md#end-to-end) on a VM whose roofline was 4,990 MB/s, so the disk is probably not its limit. Which stage is, was not measured. The same entry divides the CPU time.

## Publishes beside queries

The four ratios are those of reads and writes on the bystanders, and then on the builder's node, during the publish. a92209c had generated pages, and indexes of 256 and 192 MiB.

| Requests/s | Version, pages | MB/s (slowest cycle) | Ratios | Worst node | Verdict |
|---|---|---|---|---|---|
| 20,458 | 37efe2dc, GiST | 781 (439) | 1.49, 1.49, 1.58, 1.61 | 1.85 | fail |
| | | 967 (833) | 1.51, 1.55, 1.52, 1.44 | 1.59 | fail |
| | 37efe2dc, HNSW | 275 (210) | 1.66, 1.64, 1.84, 1.93 | 1.71 | fail |
| | | 370 (258) | 1.96, 1.91, 1.94, 2.01 | 2.01 | fail |
| 7,773 | 15c83d2e, GiST | 503 (272) | 2.31, 2.29, 2.21, 2.30 | 2.80 | inconclusive |
| | | 1,499 (1,216) | 1.99, 2.01, 1.82, 1.97 | 2.27 | inconclusive |
| | | 1,469 (1,310) | 2.24, 2.37, 2.22, 2.17 | 2.55 | inconclusive |
| | a92209c, spatial | 168 (111) | 1.20, 1.22, 1.27, 1.31 | 1.41 | pass |
| | 15c83d2e, HNSW | 291 (133) | 1.88, 1.87, 1.94, 1.90 | 3.29 | inconclusive |
| | | 460 (421) | 2.15, 2.28, 2.09, 2.36 | 2.37 | inconclusive |
| | | 470 (442) | 2.14, 2.08, 2.42, 2.38 | 2.40 | inconclusive |
| | a92209c, vector | 136 (91) | 1.20, 1.22, 1.21, 1.20 | 1.35 | inconclusive |
| | 15c83d2e, GiST in paced `fenced` mode | 63 (63) | 1.12, 1.15, 1.24, 1.29 | 1.28 | inconclusive |
| 2,591 | 15c83d2e, GiST | 1,391 (812) | 1.99, 2.07, 1.63, 2.02 | 2.30 | inconclusive |
| | 15c83d2e, HNSW | 516 (485) | 1.84, 1.77, 1.54, 1.93 | 2.31 | inconclusive |

The runs at the two lower rates had two faults of mine. I shortened `run.post_commit` to 1.5 s, so the store freed replaced indexes in build-free intervals, which makes a run inconclusive.
And a92209c's capacity was measured as 25,911 requests/s while the host was busy; the next VM gave 68,194. The loads that were meant as 30 and 10% are thus about 11 and 4%.
The host also took a fifth of the CPU time in the worst interval of the first GiST and HNSW runs at 7,773.

At 20,458 requests/s, the pages came from smaller indexes, of 25 and 12 MB. A time limit ended the third GiST run without a result, and a92209c did not run at that rate, so the targets of 5 and 2.5 times its rate are not measured.

**At equal load, the windows publish about 9 and 3.4 times as fast as a92209c's controller, and break the bound that it kept.** The roofline under load was 5,800 MB/s for GiST and 1,300 to 1,600 for HNSW.
A ratio of 1.5 to 2 adds 1.5 to 2.5 ms to a read's p99, although the groups have their own cores. All nodes share one disk, and each store node has its own window on it, which is a likely cause that was not tested.

## Other runs

| 15c83d2e | Runs |
|---|---|
| Slowest request with a killed; a paused store node, ms | 87, 84, 70; 134, 143, 73 |
| Fence hold: p99; maximum, ms | 0.203, 0.217, 0.233; 0.205, 0.236, 0.240 |
| Staged write; read, over bare calls | 1.03, 1.09, 1.13; 1.09, 1.02, 1.01 |
| Cache hit, ns | 46, 39, 44 |
| Overlapped publish, s | 0.086, 0.111, 0.088 |

One backup run of da6c087 had a first snapshot of 10.2 s with a p99 of 6.8 times its usual value, a log of 1.03 times the changed pages, and a restore of 865 MB/s.
The faster of the two later snapshots had the higher p99. It wrote 835 MB/s to the disk of the Raft logs. The restore was not profiled.

[The pool's misses](builders.md#two-billion-points) and [those of forty machines](scale-out.md#the-repeat-with-windows) have their own entries.
