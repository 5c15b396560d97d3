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

Index buffers of this build over those of the server's, with the server's count per query in parentheses. Each table has 1.5 million rows, built with 3 workers.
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

## What failed

- **Exact medians.** The first version split at the exact rank. On the grid that divided the rows of one point among pages, and point queries read 1.27 times the server's buffers.
  A split now moves to the nearest boundary between coordinates, unless a side would get less than half a page. That cost 45% in size on the grid, and nothing elsewhere.
- **`array::map` in the comparison.** Without link-time optimization it was not inlined, and took 30% of the build's CPU time.
