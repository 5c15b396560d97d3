# An independent test of the insertion log, the parallel GiST build and the layout codec

The three features were off by default, because a wrong index is silent and only their authors had tested them. A model that had written none of them read their code against
that of PostgreSQL and PostGIS, and tried to break them through SQL. It found no wrong index and no wrong page, and [one needless error](bugs/unique-build-failed-to-re-find-tuple.md). All three are now the default.

## Suspicions that the code refuted

| Suspicion | Why it does not hold |
|---|---|
| A writer of a TOAST table releases its lock early, and escapes the waits. | PostgreSQL 17 keeps that lock until the commit. |
| Pruning frees the line pointer of an aborted root, and another row takes a logged TID. | Only `VACUUM` of a table without indexes does that, and the build's lock excludes it. |
| An early round raises a false duplicate under updates of a primary key. | The index then holds only rows of older snapshots, and those with the same key are dead. |
| A GiST split in staging leaves a child's NSN above its parent's LSN, so that readers return rows twice. | Both get the same constant LSN. |
| A write between the commit and the start of the retention leaves a stale retained page. | The commit holds the fence exclusively until it has set the flag. |
| A worker deletes its buckets while another reads them for the root. | The early return leaves only a closure, and the barrier follows. |
| Retained files hold one of `max_builds` while the build waits for writers. | The commit releases the slot. They do hold quota, so a build that waited for quota without a limit could deadlock with that wait. |

## What ran

"With assertions" means a server that was built with `PAGESTAGE_POSTGRES_ASSERTIONS=1`.

| Test | Result |
|---|---|
| 1,372 concurrent rebuilds by four sessions under eight writers, 554 of them with assertions. The tables were logged, unlogged and local. The indexes included a deferrable constraint, `NULLS NOT DISTINCT`, `INCLUDE`, GiST on two columns and on trigrams, and GIN with a short pending list. The writers used `MERGE`, upserts, savepoints, prepared transactions and 20 hot rows. | No error and no fallback. 1,802 comparisons with a sequential scan agreed, as did amcheck. In 195 more, the planner chose another index than the one on two columns, so that one was not compared. |
| About 50 scripts that build a PostGIS index: `CLUSTER`, rewrites, truncations, savepoints, prepared transactions, exclusion constraints, materialized views, row security, 1,024 workers, 2 TB of memory and false statistics. Then 150 rebuilds with a random `statement_timeout`. Both ran with and without assertions. | No unexpected error, wrong count or leftover temporary file. |
| 11 degenerate data sets, 12 operators and both distances, against a sequential scan and the server's index: after the build, after insertions and after a vacuum | See the next section. |
| PostGIS's core tests, with assertions and with workers for every build | 134 of 136 pass. The other two test concave hulls and use no index. PostGIS runs one only with an older GEOS, and the other only among its slow tests. |
| Up to 34,414 pages of PostgreSQL's regression database, of all access methods, and of vectors with 1 to 1,999 dimensions. 8.3 million inputs were such pages or mutations of them, with spliced contents, shortened items or up to 1,100 overlapping ones. | The codec accepted 6.7 million, with overflow checks on, and each decoded exactly. For one in 16, a new encoder and decoder gave the same bytes as the reused ones. |
| `postgres/run-tests --rebuilds 300 --seed 4101` | Passed, with 487 validations from a log, 58 fallbacks and 39 interrupted statements. |
| Differential schedules from the seeds 41000 and 42000 | All 180 agreed, with the layout codec. The seeds of 90 of them select both build features. |
| `pagestage fault run --seeds 0..24`, and the 139 runs of `fault sweep`, with slotted pages | No violation. The checker still detects each seeded bug. |

The rebuild run cannot use assertions: pgvector 0.8.0's concurrent IVFFlat build fails one in `heapam_index_build_range_scan` with its own arguments.

## Where an index and a sequential scan differ

PostGIS gives an empty geometry a box of NaNs. In a sequential scan, `@` and `~` accept such a box against almost any other, but an index scan finds the row only if its page's key also matches.
The count therefore depends on the tree's shape. For 20,000 empty rows and 3,000 mixed ones, one query counted 20,982 rows by a scan, 8,694 through the server's index and 8,846 through this one.
Rows with NaN coordinates behave alike. With coordinates near 3e38 beside empty rows, the order by `<#>` was wrong through this index and right through the server's; the likely cause is that
PostGIS gives an empty box a finite distance, which can be less than its parent's.

For rows that are finite and not empty, the two indexes never differed. The leaf tuples are the server's in every case, so nothing was changed.

## The defaults

- **`pagestage.codec` is removed.** The layout codec compares itself with zstd and takes the smaller, so no server gains from the other value. `pagestage.staging = off` would get past a defect of the encoder, because a logged page that does not decode is sent raw.
- **`parallel_gist_build` and `validation` stay.** The first helps data whose axes have different units, and `verify` lets a user check the log on their own workload.
- **The library's default changed too.** Otherwise the store's rewriter would have turned layout pages back into zstd's. `upload.adaptive_codec` applied only to `zstd`, so the new default would have lost lz4 for
  pages that are not slotted. It now selects `layout_lz4`. Plain lz4 would more than triple a GiST index. The publish rate was not measured again.

## Slotted pages in the fault runs

The checker finds a page on a store's disk by searching for its 64-byte tag, so the tag must survive compression literally. In a slotted page it is the special space, and all other bytes are columns.
The codec stores a remainder of up to 64 bytes raw. A unit test fails if a change of the codec hides a tag. Both kinds of page compress to about 2 kB, so logs fill as before.
