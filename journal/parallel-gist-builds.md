# Parallel GiST builds

## The problem

A rebuild of a PostGIS index took about 3.2 us of CPU per row, in one process. Three quarters of that came after the sort: the server collects four pages of tuples
in Hilbert order, and calls the operator class's picksplit on them until each part fits. A C prototype ran the same steps in 5 workers, and was 3.3 times faster.
It still paid 3.2 us per row, so 11 million rows per second would have needed 35 cores.

## What was chosen

The build does not sort, and does not call picksplit. It divides the entries at the median of their centers until each part fits a page, as a k-d tree does.
The same rule serves three purposes: a sample's medians give the buckets that divide the work, a bucket that exceeds the memory is divided again, and medians in memory give the pages.
The invariants are G1 to G6 in [the design](../docs/internals/design.md#parallel-gist-builds).

| Option | Why it lost |
|---|---|
| The prototype: ranges of the Hilbert order, the server's sort and picksplit in each | It keeps the CPU cost, passes every page through a second temporary file and the leader, and puts equal keys into one range. Its queries read 4% more buffers. |
| A radix sort of the 64-bit abbreviated key, then picksplit | Not built. The sort is at most a quarter of the cost. |
| That sort, with pages cut from the sorted run | Not built. PostGIS left sort support out until PostgreSQL 15 because such pages overlap; its operator class says so. |
| Sorted runs and a merge, with no sample | Not built. It needs the Hilbert order, and a second mechanism for the page boundaries. |
| Any operator class, through its support functions alone | They give no coordinates, so only picksplit can divide. The build recognizes one class by its C symbols, and leaves the rest to the server. |
| Workers that write pages without the bulk writer | It delays checkpoints and registers syncs, which would have been written twice. Reserving the blocks first makes it safe for several writers. |

## Query cost

Index buffers of this build over those of the server's, with the server's count per query in parentheses. Each table has 1.5 million rows, built with 3 workers, before splits by size were added. Those changed the six tables that were repeated by 0.03 at most.
A window at a row has about 2,000 rows; a uniform window has 0.2% of the extent's width.

| Data | Size | Point at a row | Window at a row | Uniform window | 10 nearest, at a row | 10 nearest, uniform |
|---|---|---|---|---|---|---|
| Skewed cities | 0.76 | 0.80 (4.0) | 0.79 (23) | 0.85 | 0.78 | 0.83 |
| The same, in table order | 0.76 | 0.79 (4.0) | 0.77 (24) | 0.81 | 0.79 | 0.83 |
| Uniform points | 0.75 | 0.60 (5.1) | 0.73 (27) | 0.62 | 0.63 | 0.63 |
| Points crowded into a corner | 0.76 | 0.71 (5.0) | 0.75 (26) | 0.92 | 0.72 | 0.91 |
| 5,000 tiny clusters | 0.65 | 0.69 (4.5) | 0.78 (21) | 0.77 | 0.72 | 0.90 |
| One long track | 0.75 | 0.89 (3.5) | 0.80 (22) | 0.96 | 0.89 | 0.94 |
| A grid, 150 rows per point | 1.05 | 0.89 (3.4) | 1.00 (24) | 0.88 | 0.93 | 0.91 |
| Small polygons | 0.76 | 0.77 (4.3) | 0.76 (23) | 0.76 | 0.76 | 0.81 |
| Polygons of heavy-tailed size | 0.74 | 0.82 (16) | 0.79 (40) | 0.84 | 0.82 | 0.80 |
| Lines in any direction | 0.72 | 0.81 (9.4) | 0.78 (38) | 0.80 | 0.81 | 0.79 |
| Horizontal lines | 0.76 | 0.68 (7.9) | 0.71 (32) | 0.66 | 0.68 | 0.66 |

The server's sorted build ignores `fillfactor`, and picksplit leaves its pages 68% full. This build fills them to `fillfactor`, so a quarter fewer bytes are written and published.

The splits were tuned on the grid. These tables were created afterwards; a column shows the worst of the five queries.

| Data | Before splits by size | With them |
|---|---|---|
| Cities in UTM coordinates | 0.72 | not repeated |
| Points on the lines of a street grid | 0.85 | not repeated |
| Points near a diagonal | 0.83 | not repeated |
| Points with Zipf-distributed duplicates | 0.95 | 0.95 |
| Horizontal and vertical lines | 0.67 | 0.67 |
| Points, 30% nulls, 20% empty, 0.1% huge polygons | 1.02 | 0.87 |
| Concentric squares, point queries near the edge | 1.10 | 0.01 |

The cost model assumes square queries. On points in a strip of 1,000,000 by 1, square windows read 0.15 of the server's buffers. A window that is narrow in both
dimensions relative to the extent must read more than with the server's index, whose Hilbert order of float bits ignores the units. That was not measured.

## Speed

`CREATE INDEX` on 20 million clustered points, on a quiet 32-core VM with 256 MB of `maintenance_work_mem`. The table and the index were unlogged, on local disk, with checksums. Three runs each,
before splits by size, yielding and the faster sort of a page were added.

| Processes | Seconds | Million rows per second |
|---|---|---|
| 1 | 7.1, 7.3, 9.8 (the first, cold) | 2.7 |
| 4 | 2.0, 2.0, 2.1 | 10 |
| 8 | 1.3, 1.4, 1.4 | 15 |
| 16 | 1.0, 1.2, 1.5 | 17 |
| 32 | 0.9, 1.0, 2.1 | 20 |

On 5 million uniform points the server took 10.9 s and one process 1.8 s, so **the algorithm alone gains 6.1 times**; 16 processes gained another 5.7 times.
With 16 processes, 5 million rows took 0.31 s for uniform points, 0.27 s for equal points, 0.30 s for extreme skew and 0.28 s for polygons.
One process took 8.1 s with 1 MB of memory, 7.1 s with 16 MB and 7.4 s with 2 GB, so the time per row is flat while the data grows from 0.2 to 460 times the memory.

### A loaded concurrent rebuild

The same VM ran the command below: 20 million points from a new seed, 1,000 transactions per second, 16 processes, and the store on the same machine.
A timeout ended the run before the third pair. Each run compared the index with the table.

```sh
postgres/run-bench --indexes gist-sorted --places 20000000 --seed 0.83 --configurations stock,insertion-log \
    --setting pagestage.parallel_gist_build=on --setting max_parallel_maintenance_workers=15 \
    --setting max_parallel_workers=32 --setting max_worker_processes=32
```

| | Unpatched server | This build, with [validation from a log](validation-from-a-log.md) |
|---|---|---|
| Rebuild, s | 47.8, 46.2 | 3.49, 1.98 |
| Table scan | 12.9, 13.2 | 0.47, 0.45 |
| Sort and pages | 28.9, 26.7 | 1.49, 0.32 |
| Publish | | 1.46, 1.15 |
| Validation | 5.8, 6.1 | not seen in samples 20 ms apart |
| Size, MB | 829 | 630 |
| First queries, ms | 165, 145 | 169, 166 |
| Read p99 during the rebuild, ms | 0.61, 0.63 | 3.7, 0.95 |
| Commit p99 before it, ms | 1.3, 1.6 | 3.0, 4.2 |
| Commit p99 during it, ms | 3.4, 4.4 | 10.9, 7.2 |

The rebuild is 14 and 23 times faster, and the publish is now its largest part. The query p99 misses the target of 1.5 times the server's, although for 2 to 3 s instead of 47.
Why the first run wrote its pages five times more slowly is unknown. A table that exceeds the page cache, and a store on other machines, were not measured.

### The roofline

One process needs 355 ns per row. By its profile:

| Step | ns per row | Bound |
|---|---|---|
| The server's scan, checksums and allocations | 115 | Fixed while G4 holds |
| PostGIS's compress and union functions | 68 | Fixed while G3 holds |
| The kernel: it copies the table's pages, 24 bytes to and from a temporary file, and 31 bytes of index | 83 | Half of it is the copy into new pages of files |
| Buckets, splits and pages | 86 | 8 levels of buckets and 9 of splits, at about 1.5 ns each, are 26 ns |

The floor with the server's scan and PostGIS's functions is thus about 295 ns, and the build is within 1.2 times of it. What remains:

- Decoding a point without PostGIS would save up to 90 ns, most of it in `nextafterf` and in a copy of each short value. It gives up G3, so a change in PostGIS's rounding would give wrong answers silently. Not built.
- Beyond 8 processes the build scales poorly. The likely cause, which was not measured, is that all processes write to one file, whose lock the kernel holds for each write.

## Yielding to queries

16 processes rebuilt that index on 8 cores, which also served 8,000 short queries per second. Query p99 was 0.6 ms without a build. Two runs of 3 s each:

| Workers | Query p99, ms | Build, s |
|---|---|---|
| Default policy | 6.8, 7.1 | 1.5 to 2.2 |
| `SCHED_BATCH` | 6.9, 7.4 | 1.5 to 1.7 |
| The same with a slice of 0.1 ms | 6.8, 5.2 | 1.5 to 1.7 |
| The same with nice 10 | 7.8, 7.3 | 1.6 to 1.9 |
| `SCHED_IDLE` | 8.6, 8.3 | 1.6 to 1.7 |
| `SCHED_BATCH`, and `sched_yield` every 1,024 rows (chosen) | 3.2, 3.8 | 1.5 to 1.7 |

The guess was that a lower priority would help most. It did nothing, probably because each backend calls `setsid`, and the kernel's autogroups then give each its own share.
It could also starve a worker that holds a buffer lock. A yield at a point without locks has neither problem. A server inside a CPU control group was not measured.

## What failed

- **Exact medians.** The first version split at the exact rank. On the grid that divided the rows of one point among pages, and point queries read 1.27 times the server's buffers.
  A split now moves to the nearest boundary between coordinates, unless a side would get less than half a page. That cost 45% in size on the grid, and nothing elsewhere.
- **`array::map` in the comparison.** Without link-time optimization it was not inlined, and took 30% of the build's CPU time.
- **One row at a time.** Each row's descent to its bucket was a chain of dependent loads, and the scan's next atomic instruction waited for the scattered store. Rows now descend in batches of 32, at 16 ns each. The gain was not measured alone.
- **Sorting a page's entries by address** took 23 of the 52 ns of packing. Sorting integers and then moving each entry once takes 14.
- **Concentric boxes** have one center, so every page had the largest extent. A split now separates small from large boxes when the cost model prefers that to both axes.

## Tests that were seen to fail

| Seeded bug | Test that caught it |
|---|---|
| A worker does not report a broken HOT chain | `worker_reports_a_broken_hot_chain` |
| A downlink's key omits a page's last entry; the scan drops its last batch | `index_has_the_servers_tuples_with_any_workers_and_memory` |
| The scan runs inside `pg_guard` | `error_of_an_expression_keeps_its_context` |
| A concurrent build scans with `SnapshotAny` | `concurrent_rebuilds_under_updates_reach_a_standby_and_survive_a_crash`, through an unrelated error |

Each sampled block counts as one sequential scan in `pg_stat_user_tables`, up to 4,092 for a build.
