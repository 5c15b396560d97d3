# B-tree builds by key ranges

## The problem

PostgreSQL's workers scan the table and sort their rows. The leader then merges all runs and writes all pages alone. In a loaded rebuild of 8 million MD5 strings with 256 MB of memory,
staged and validated from a log, that serial step took 1.54 of 3.53 s. The planner also gives each process 32 MB, so only 8 of the 16 allowed processes ran.

## What was chosen

A sample divides the keys into buckets. The participants scan the table into those buckets, and each then sorts whole buckets with the server's `tuplesort` and writes their leaves.
The invariants are G7 to G9 in [the design](../docs/internals/design.md#parallel-b-tree-builds). The shared memory, the temporary files and the block reservation are those of the [GiST build](parallel-gist-builds.md).

| Option | Why it lost |
|---|---|
| Export `_bt_buildadd` and `_bt_load`, with hooks for block numbers and for the end of a range | They number blocks from a private counter and write the parents as they go, so the hooks would have been most of the logic, in C. The page rules take 100 lines of Rust, and need no patch. Truncation, posting lists, the size check, the metapage and the sort are the server's functions. |
| Sort by ranges, and let the leader write all pages with the server's code | It passes every tuple through a second temporary file, and keeps a serial step. Not built. |
| The splitters as high keys | A range's last leaf could be written at once, but its sibling links would still need a second write, and a range without rows would need an empty leaf. |
| Check uniqueness at the boundaries | A boundary can have dead rows on either side, and the error would have to be copied. Keeping equal keys in one bucket leaves both to the server's sort. |
| Divide a large bucket again, as the GiST build does | `tuplesort` already spills. |

Each task's last leaf has a block that is fixed before any task starts. A task's first leaf therefore knows its left sibling, and the leader writes the last leaf once the next task's first tuple is known. No page is written twice.

The build needs three workers by default. With fewer, the serial step is a smaller part of the server's build, and the buckets cost an extra pass. Where the two builds are equal was not measured.

`pg_guard` removes the constraint's name from an error, and a client can need that name for a unique violation. The module therefore calls the sort and checks for interrupts without the guard.

## Speed

One otherwise idle 32-core VM ran the server and the store, without link-time optimization, under 1,000 transactions per second. Each value is one run.

| 8 million rows, s | Rebuild | Scan | Sort and pages | Publish | Validation |
|---|---|---|---|---|---|
| Unpatched server | 8.33, 5.75 | 0.68, 0.72 | 5.19, 3.02 | | 2.39, 1.91 |
| Staged, with the server's build | 3.53 | 0.82 | 1.99 | 0.68 | |
| Staged, by key ranges | 3.25, 1.50 | 0.29, 0.26 | 1.89, 0.33 | 1.02, 0.85 | |

The first run of both servers wrote its pages slowly, as the first GiST build on such a VM did. Memory that the VM touches for the first time is the likely cause, which was not checked.

The shipped build then rebuilt 20 million rows from a new seed in 3.14, 3.30 and 3.32 s, against the unpatched server's 16.3, 14.1 and 13.7 s. Its scan took 0.61 to 0.68 s, its pages 0.78 to 0.85 s, and its publish 1.55 to 1.84 s.
The unpatched server scanned, sorted and wrote in 7.4 to 10.3 s with 8 processes, and validated in about 6 s. More memory would have given it 16 processes, which was not measured.

## The roofline

A profile of a build on a loaded machine had about 1.3 us of CPU time per row in all processes together. The sort's comparisons were its largest item, at 11%.
Forming each tuple twice, for its bucket and for the sort, and abbreviating its key twice, took about a quarter. Passing formed tuples to `tuplesort_puttuple_common` would save a part of that, but depends on the sort's private memory accounting. Not built.

The scan and the pages now take less time than the publish. Its roofline on this VM is the one disk that all three store nodes share: three copies of 155 MB take 0.17 to 0.29 s at 1.6 to 2.7 GB/s, and the publish took 0.68 to 1.02 s.

## Why a small publish is slow

An IVFFlat index of 164 MB took 0.7 to 0.9 s to publish, which makes its rebuild slower than the unpatched server's. My guess was the [disk's window](isolation.md) of one write of 256 KiB, because 510 such writes of 1.4 ms would explain all of it.
**That guess was wrong.** A store node recorded the time from its first extent write to its last, and the time inside those writes, with each variant below. Each value is one build.

| Variant | First to last write, s | Inside the writes, s |
|---|---|---|
| The default | 0.40 | 0.18 |
| `fallocate` before each extent | 0.34 | 0.17 |
| One extent keeps the window until its end | 0.50, 0.46 | 0.19, 0.18 |
| Both | 0.30, 0.38 | 0.16, 0.18 |
| Writes of 1 MiB, keeping the window | 0.35, 0.37 | 0.09, 0.09 |
| No traffic, and so no window, with `fallocate` | 0.32 | 0.07 |

No variant gains more than the runs differ, so none was kept. The upload is only half of the publish. A B-tree's publish exceeds its upload by 0.1 s, and that of IVFFlat by about 0.4 s.
The difference is probably the flush: pgvector leaves up to `shared_buffers` of dirty pages, which the backend writes one by one before the upload can begin. The unpatched server leaves those to its next checkpoint. The flush was not timed by itself.

| Option | Result |
|---|---|
| Overlapped mode | The publish took 0.63 and 0.97 s. It cannot upload pages that are still in shared buffers. |
| Flush runs of blocks with one call | 128 MB took 0.06 to 0.08 s of CPU time page by page, and 0.033 s in runs of 32, on another machine. That is too little. Not built. |
| Upload while the flush runs | It could hide the flush. It needs to know which extents still have dirty buffers, or else their pages go through the log afterwards. Not built. |

A profile without link-time optimization, in an incremental build, showed `memmove` as 40% of the upload's CPU time for vectors: the codec's copies of four bytes were not inlined. Measure the codec only as it is shipped.

## Query latency

The read p99 during a parallel GiST build was 3.4 ms, against 0.57 ms during the unpatched server's. A p99 over 0.5 s has four or five slower reads, and one over 9 s has 80, so one short stall decides only the first.
The benchmark now also reports the worst second and the count of slow requests. In the runs above:

| | Read p99, ms | In the worst second | Reads over 2 ms |
|---|---|---|---|
| B-tree, unpatched | 0.79, 0.73 | 2.5, 1.3 | 21, 15 |
| B-tree by key ranges | 4.3, 1.2 | 5.7, 1.5 | 134, 9 |
| GiST on 4 million points, unpatched | 0.63 | 0.76 | 3 |
| Parallel GiST | 4.9 | 4.9 | 16 |

I expected the slow reads at the end, where every client plans again. They are at the start, on both servers. In the GiST build, 12 of them fell into the 22 ms in which the workers start.
A worker loads its libraries before it can yield, which may be the cause. That was not confirmed, and nothing was changed.

## Single runs

The B-tree and IVFFlat are of commit 828d4a7. The smaller GiST build had no link-time optimization, and the larger one had zstd as the codec.

| Index | Rebuild, s: stock | staged | of which publish | Read p99, ms: stock | staged | Reads over 2 ms: stock | staged |
|---|---|---|---|---|---|---|---|
| B-tree, 20 million rows | 16.3, 14.1, 13.7 | 3.14, 3.30, 3.32 | 1.55, 1.73, 1.84 | 0.62, 0.67, 0.71 | 1.21, 1.20, 0.91 | 36, 13, 18 | 11, 11, 7 |
| GiST, 4 million points | 9.17 | 0.45 | 0.20 | 0.63 | 4.9 | 3 | 16 |
| GiST, 20 million points | 47.8, 46.2 | 3.49, 1.98 | 1.46, 1.15 | 0.61, 0.63 | 3.7, 0.95 | | |
| IVFFlat, 300,000 vectors | 1.56, 1.55, 2.27 ‡ | 1.77, 4.61 ‡ | 0.66, 2.80 ‡ | 0.88, 1.36, 4.1 ‡ | 0.91, 5.6 ‡ | 5, 8, 152 ‡ | 5, 522 ‡ |

In the runs marked ‡, the VM's host was busy, and the read p99 was five times its usual value before the rebuild. A timeout ended IVFFlat's third staged run.
