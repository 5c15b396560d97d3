# Where the night's time goes

Each section is one measurement of the main job with `postgres/run-bench night`. Add a section after each large change.

## Release a92209c, before any speed work

### One machine first

40 servers with 1 million points each, six store nodes, 100 transactions/s per server, a page cache of a tenth of the table, one 32-core machine that ran
nothing else. Stock and pagestage alternated, three runs each.

| Seconds until the last GiST rebuild had ended | Run 1 | Run 2 | Run 3 |
|---|---|---|---|
| Stock | 5.3 | 5.7 | 5.3 |
| a92209c | 47.4 | 52.8 | 21.2 |
| a92209c, median table scan | 26.1 | 42.9 | 12.1 |
| a92209c, busy cores | 10.6 | 12.9 | 17.2 |

Between 53 and 60% of the time was the wait for the first table scan, with half to two thirds of the cores idle. The validation's scan of the same table, which is
not paced, took 0.4 to 0.5 s. Pacing is therefore the cause. But here the builds share their cores with the store, so they raise the latency that paces them.

**The question for separate machines:** does the scan still dominate when the 40 servers and the 24 store nodes have machines of their own, and which machines make the tail?

### 40 servers and 24 store nodes

| Item | This run | The target |
|---|---|---|
| Machines | 40 servers and 24 store nodes, each a VM with 4 cores, 16 GB and 24 GB of free disk; TLS; at least 3 ms of round trip | The same counts |
| Table per server | 10 million clustered points, 1.35 GB; page cache 128 MB and shared buffers 128 MB | 2 to 8 billion rows, 2 TB; a cache of a tenth |
| Index per server | GiST, 415 MB | 330 GB |
| Traffic per server | 64 clients, 1,000 transactions/s, open-loop, Zipf 1.05; a tenth update the indexed column | 64 processes |

**The data is not at full size.** The store's disks hold 576 GB in all. These tables took about 150 GB of that after the load, and their Raft logs need more during it; twice
the size might have fitted, but was not tried. `database.retention` was 10 s. Stock is conda-forge's unpatched 17 on the same server VMs, with its table in the kernel's cache.
Each configuration ran once, so differences of a fifth mean nothing. Every server checked its count of updates, and its index against a sequential scan.

| | Seconds | Times the limit |
|---|---|---|
| The limit | 10 | 1 |
| Stock on local disk | 49.0 | |
| a92209c | 136.9 | 14 |

The limit is the largest of these, assuming that they overlap:

| Resource | Count | Seconds |
|---|---|---|
| The store's links | The tables once (53.8 GB, at an estimated compression of 1.6) and two relayed copies of the indexes (16.6 GB, compressed to half) are 50 GB. 24 simultaneous pairs of machines carried 5.2 GB/s in all, 60 to 430 MB/s each. | 10 |
| The servers' cores | Stock's scan and build take 32 CPU seconds, divided by 4 cores. This takes stock's algorithm as given; a better one lowers it. | 8 |
| Disks | 1 GB per store node and 0.8 GB per server, at 1.2 GB/s or more of direct writes | 1 |

| Phase | Median duration, s | Half had finished, s | 90% | The last |
|---|---|---|---|---|
| table scan | 25.6 | 25.7 | 29.1 | 34.3 |
| build | 25.0 | 56.6 | 63.2 | 72.8 |
| publish | 8.4 | 58.9 | 63.2 | 72.7 |
| validation: index scan | 5.1 | 64.0 | 72.0 | 92.5 |
| validation: sort | 1.9 | 66.1 | 73.9 | 95.4 |
| validation: table scan | 24.0 | 90.6 | 107.0 | 136.9 |
| waits and commits | 0.1 | 90.6 | 107.3 | 136.9 |
| whole rebuild | 90.6 | 90.6 | 107.3 | 136.9 |

The build's phase ends after the publish because its last moments follow the commit. The long tail, from the 90% to the last, is 29.6 s.

| Requests | Median, ms | p99 | Slowest | p99 of the worst server |
|---|---|---|---|---|
| read, before | 0.53 | 16.4 | 67 | 30.8 |
| read, during | 0.74 | 39.9 | 355 | 106.5 |
| commit, before | 8.93 | 46.4 | 120 | 95.4 |
| commit, during | 13.72 | 125.4 | 625 | 277.2 |

Stock's p99 rose from 3.7 to 5.4 ms for reads, and from 9.5 to 15.9 ms for commits. Here it rose 2.4 and 2.7 times.

| Phase | State of the rebuilding process | Share of the time up to the 90% |
|---|---|---|
| table scan | DataFileRead | 16.1% |
| table scan | running or runnable | 7.6% |
| build | DataFileWrite | 2.0% |
| build | running or runnable | 20.2% |
| publish | running or runnable | 7.3% |
| validation: index scan | DataFileRead | 4.9% |
| validation: index scan | running or runnable | 0.5% |
| validation: sort | running or runnable | 1.7% |
| validation: table scan | DataFileRead | 21.8% |
| validation: table scan | running or runnable | 1.0% |
| | finished | 15.5% |

The publish reports no wait event, so its "running" is the backend's wait for the service. In sum, a rebuilding process computed for 31% of the time, waited for the store's
pages for 43%, for its own upload for 7% and for local writes for 2%, and had finished for 16%.

| Machines, mean (maximum) up to the 90% | cores in user mode | cores in the kernel | cores stolen | MB/s received | MB/s sent | MB/s read from disk | MB/s written to disk | busy disks |
|---|---|---|---|---|---|---|---|---|
| 40 with servers, 4 cores | 0.85 (1.04) | 0.81 (1.04) | 0.10 (1.19) | 21.19 (23.11) | 3.77 (3.91) | 0.02 (0.06) | 2.02 (2.20) | 0.05 (0.18) |
| 24 with only store nodes, 4 cores | 0.56 (0.67) | 1.71 (1.91) | 0.13 (0.74) | 32.46 (35.92) | 61.52 (74.79) | 15.20 (19.24) | 44.34 (48.26) | 0.26 (0.39) |

The kernel's share includes the VMs' network tunnels.

| Rank | Database | Rebuild, s | On a CPU | In the run queue | table scan | build | publish | validation: index scan | validation: sort | validation: table scan | waits and commits |
|---|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 25 | 71.2 | 36.0 | 1.3 | 22.3 | 20.5 | 5.4 | 2.5 | 1.3 | 19.1 | 0.0 |
| 20 | 12 | 90.6 | 49.9 | 2.6 | 25.9 | 27.8 | 8.9 | 4.5 | 2.3 | 21.2 | 0.1 |
| 37 | 16 | 113.8 | 44.7 | 10.7 | 25.7 | 19.7 | 7.1 | 9.2 | 2.3 | 49.7 | 0.3 |
| 38 | 9 | 117.4 | 51.9 | 3.9 | 28.9 | 28.5 | 5.7 | 9.2 | 2.2 | 42.4 | 0.5 |
| 39 | 26 | 118.1 | 52.9 | 4.7 | 33.9 | 28.7 | 4.8 | 9.0 | 2.3 | 39.1 | 0.2 |
| 40 | 28 | 136.9 | 57.0 | 19.4 | 30.3 | 36.1 | 6.3 | 19.6 | 2.9 | 41.4 | 0.2 |


Stock, for comparison:

| Phase | Median duration, s | Half had finished, s | 90% | The last |
|---|---|---|---|---|
| table scan | 8.3 | 8.3 | 10.5 | 11.7 |
| build | 24.0 | 32.3 | 37.4 | 44.7 |
| validation: index scan | 0.5 | 32.8 | 38.1 | 45.5 |
| validation: sort | 1.8 | 34.7 | 40.1 | 47.6 |
| validation: table scan | 0.8 | 35.5 | 41.2 | 48.7 |
| waits and commits | 0.1 | 35.6 | 41.2 | 49.0 |
| whole rebuild | 35.6 | 35.6 | 41.2 | 49.0 |

### What it shows

- **The machines mostly waited.** Servers used 1.7 of 4 cores, the store 2.3, and the store's links 28% of their probed rate.
- **Validation is the largest part: 31 s of 91, against stock's 3.** It reads the index and the table from the store again, and inserts each changed row into an index that is no longer local. The samples do not tell those two waits apart.
  My guess from one machine was wrong: there, validation took under a second, because loopback has no round trip and few rows changed in a short build.
- **The tail is waiting, and it compounds.** The last four spent 39 to 50 s in the validation's table scan, against a median of 24, and 9 to 20 s in its index scan, against 5.
  Two of them also waited 11 and 19 s for a core, against a median server's 3. None had more rows, and no fault was injected. The cause of the longer scans is not measured; a later
  server has more changed rows to insert, and the link rates differed sevenfold.
- **The first scan takes 26 s against stock's 8.** Pacing no longer stalls it as on one machine, but it is still two thirds waiting.
- **Building pages takes 25 s on one core of four,** as in stock.
- **The publish is 9% of the rebuild,** at 49 MB/s per server.

The order of work follows from that: remove the validation's scans (31 s, and most of the tail), build in parallel (25 s, and the scan's 8 s of CPU), let the scan fill
the link (17 s), and only then the publish (8 s). A codec that also shrinks table pages lowers the limit itself.

### A hard case: vectors with a small cache

A second night rebuilt an HNSW index of 100,000 vectors (89 MB, on a table of 64 MB) per server under the same traffic, whose updates insert into the graph.
The command had not ended 170 s after the start, when its time limit stopped it, so there is no record. On the four servers that I inspected no rebuild was running any more and
the load average was 3.5 to 6.2 on 4 cores, with pgbench still connected until the stop. Either the traffic had a backlog or the checks were slow; I did not find out which.
Repeat it at a lower rate, and with the record written before the checks.

## Costs per row on a builder

`postgres/run-bench pool load` loaded 10 million points in two partitions (683 MB; GiST 315 MB) on three store nodes with TLS. One builder with two processes rebuilt both indexes three times.
A scan alone was a B-tree with the predicate `id < 0`. The CPU times are from `/proc`, on a machine with a load average of 250 to 500; the idle store used 0.055 cores.

| CPU seconds | Rebuild | Scan alone |
|---|---|---|
| Builder | 8.45, 8.62, 8.63 | 3.09, 3.20, 3.11 |
| Store, with its idle time | 2.20, 2.25, 2.25 | 0.97, 0.96, 0.98 |

Dropping each relation freed 201 MB of extents for the GiST index, 18 MB for the B-tree on the IDs, and 479 MB for the table. [The manual](../docs/guide/capacity.md) multiplies these.
The builder's 860 ns per row are 2.4 times those of [a quiet machine with a local table](parallel-gist-builds.md#the-roofline). I did not separate the machine's load from the decoding, TLS and the overlay.

The benchmark's rows have only an ID, a counter and a point, so that 2 billion fit small disks: 70 bytes per row in all copies. While they load, the three log replicas also hold the images
that are not yet rewritten. `COPY FREEZE` writes 47 bytes of WAL per row and each page once. The GiST check is a plain index scan, because a bitmap scan would merge a duplicate entry.

## Ten nights of 40 servers, at 8f55b468

```sh
postgres/run-bench night series --servers 40 --bystanders 8 --store-nodes 6 --nights 10 --kill-nights 3,6,9 --separate-cores --places 1000000 \
    --control-seconds 4 --pause-seconds 8 --setting shared_buffers=16MB --setting pagestage.page_cache_size=12MB \
    --setting max_wal_size=64MB --setting min_wal_size=32MB --setting checkpoint_timeout=30s
```

This is one run on an otherwise idle 32-core VM with one disk and no TLS. The store had 12 cores, the 8 bystanders 7, and the 32 rebuilding servers 13. Each server had 64 clients and 200 transactions/s.
All 40 servers ended with their acknowledged updates and a complete index, and no request or rebuild failed.

| Night | Rebuilds, s | Bystanders' read p99 before; during, ms | Commit p99 before; during, ms | Slowest, ms |
|---|---|---|---|---|
| 1 | 15.8 | 2.7; 2.0 | 43.4; 16.6 | 44 |
| 2 | 9.5 | 1.8; 3.2 | 5.1; 16.0 | 49 |
| 3, kill | 6.6 | 1.9; 2.7 | 5.7; 10.2 | 90 |
| 4 | 5.3 | 1.7; 2.2 | 5.5; 10.3 | 17 |
| 5 | 4.2 | 2.1; 2.3 | 7.9; 8.8 | 17 |
| 6, kill | 4.6 | 1.8; 3.0 | 5.6; 14.3 | 75 |
| 7 | 4.9 | 1.8; 3.2 | 6.8; 14.5 | 24 |
| 8 | 5.1 | 2.0; 5.1 | 7.1; 20.6 | 26 |
| 9, kill | 5.5 | 2.0; 13.0 | 6.8; 267.0 | 376 |
| 10 | 4.5 | 2.0; 3.0 | 7.5; 11.8 | 17 |

| Median ratio of the bystanders' p99 (range) | During the rebuilds | In the pause | In another control interval |
|---|---|---|---|
| Reads | 1.52 (0.74 to 6.40) | 1.07 (0.63 to 1.60) | 1.01 (0.97 to 1.22) |
| Commits | 1.88 (0.38 to 39.14) | 1.14 (0.12 to 11.05) | 0.93 (0.51 to 1.56) |

| Level | Before | After night 1 | 5 | 10 | Maximum of nights 6 to 10 over that of 1 to 5 |
|---|---|---|---|---|---|
| Store: disk without Raft logs, MB | 20,263 | 21,379 | 19,645 | 22,147 | 1.01 |
| Store: Raft logs, MB | 5,104 | 5,039 | 4,836 | 4,836 | 0.96 |
| Store: memory of five nodes, MB | 1,979 | 1,942 | 1,943 | 2,147 | 1.01 |
| Store: descriptors of five nodes | 13,239 | 14,609 | 15,116 | 15,478 | 1.01 |
| Servers: disk without `pg_wal`, MB | 1,567 | 1,524 | 1,564 | 1,568 | 1.00 |
| Servers: memory, MB | 11,825 | 12,362 | 13,149 | 13,508 | 1.03 |
| Servers: descriptors | 51,054 | 57,938 | 58,446 | 58,592 | 1.00 |

- **The bystanders miss the bound of 1.5,** narrowly for reads and clearly for commits. The medians of the control intervals are within 0.85 to 1.15, so that is not noise. The nights without a kill give 1.5 and 1.9 too.
  The intervals were not in random order, and a control interval has only about 640 commits. All servers and store nodes shared one disk, which is a likely cause that I did not test.
- **One of the three kills stalled a request for 376 ms,** above the target of 200 ms. The others took 90 and 75 ms.
- **No level grew by more than 3% between the halves, but two had not stopped rising.** The store's disk rose in each of the last five nights, by 2.5 GB in all, after two falls of 1.5 GB in the first five.
  The servers' memory rose every night, at the end by 70 MB, or 26 kB per session. Ten short nights cannot tell either from a slow leak.
- The first two nights took two to three times as long as the later ones. The store was probably still rewriting the load's pages.
- A night of 32 million rows cost the store 17 CPU seconds, and the servers 43, or 1.3 us per row with the traffic's additional cost.

A cap on scans has its own test, `a_scan_obeys_the_cap_however_many_connections_it_has`, with 32 connections. `only_maintenance_reads_are_background_work` shows that it covers PostgreSQL's parallel workers.
