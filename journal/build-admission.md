# Admitting a build by an estimate of its size

## The problem

A PostgreSQL build declared no size. It could run for hours and then fail at the quota or on a full disk, often because another build had started meanwhile.
Its sort files, which are 0.7 to 0.9 times the index, were accounted nowhere. The default quota of 256 GB was below one GiST index of 8 billion rows, and changing it needed a restart.
The 65th concurrent build failed, and `reindexdb --concurrently --jobs 65` left invalid indexes.

## One estimate is not enough

An estimate that refuses must never be too high, and one that reserves should not be too low. So there are two: a lower bound, and an expected size.
If only the expected size exceeds the space, the build warns and runs alone.

| Source | Why it lost |
|---|---|
| The size of the old index | `CREATE INDEX` has none, and bloat is the usual reason for a rebuild. |
| `reltuples` and `pg_statistic` | They are missing after a load and too high after a deletion, and know nothing of a predicate or an expression. |
| A multiple of the table's size | It is used for tables below 1 GB and below 1/64 of the space, where it only reserves. A BRIN index is a thousand times smaller, and an HNSW index larger. |
| A sample of blocks through the server's own index scan (chosen) | It sees the rows that the build will see, with the predicate and the expressions applied. |

The first sample has 256 blocks. The lower bound of a sum is four standard errors below the mean, and less 4% for empty blocks that a sample of equal blocks has missed.

## Duplicates

A deduplicated B-tree needs 6 bytes for a row, or 58 for a distinct MD5 text. With 6 bytes as the bound, a quota would never have refused the most common kind of index.
No sample bounds the number of distinct keys from above, but Chao's estimator bounds it from below, from the keys that the sample has once and twice.
Two blocks can share all their keys, as for `id % n`, so the margin counts in steps of a block. The bound is then useful only from about 16 times the square root of the table's blocks,
which is 0.1% of 2 TB. That second sample is taken only if the first cannot decide. It keeps the keys with a low hash, so its memory is constant.
For a simulated table of 2 TB, the bound is above 60% of the true size with distinct keys, and above 50% if each key occurs twice, far apart.
For 60,000 MD5 texts, it is 2.6 of 3.4 MiB.

GIN and unknown access methods have no lower bound, so they can still fail late, after a warning. Their expected size is a guess from the size of the input values.

## Sort files

They count against the disk and not against the quota, because a quota that has admitted an index so far must keep doing so.
Their reservation is in the extension's table of builds and not in the service, which cannot see how much of it has been written: the free space would fall, and the files would count twice.
The extension subtracts the size of each builder's files in `pgsql_tmp`. The reservation therefore delays other builds, but does not stop a temporary table or a query from taking the space.

## The wait

A build waits for any one of several builds. As a lock, that would be a wait for one particular build, and the server would report deadlocks that the end of another build resolves.
It is a poll instead. After `deadlock_timeout`, the waiter follows `pg_blocking_pids` from each holder. If all of them lead to waiting sessions, and one to itself, it builds through the WAL.
An error would also end the deadlock, but stock PostgreSQL runs those statements. The case is real: a concurrent build retains its files while it waits for the table's writers, and a writer can create an index.

There is no queue. A large build can be overtaken for as long as small ones keep arriving. With a queue, every `CREATE TABLE` with a TOAST index could wait for hours behind it.

## The quota

Page hashes take 0.1% of the quota in shared memory, whose size is fixed at the start. The server therefore sizes them for the disks, and the service applies the setting below that.
The limit of 64 times the memory keeps a file system that reports petabytes from preventing the start. The library's default is still 256 GiB, because each of its processes must compute the same layout.
