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
