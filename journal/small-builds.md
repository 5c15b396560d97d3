# The fixed cost of a small build

## The problem

`REINDEX` of 2,000 small partitions took 6 to 11 times the time of stock PostgreSQL. The target was 1.5 times, also with a round trip of 1 ms to the store.

## What each index waits for

The counts are from 40 partitions of 360 kB with a B-tree each, by `pg_stat_wal.wal_sync` and `committed_builds`. The waits for the store are read from the code: one for each commit that writes, and two for a staged build.

| For each index | WAL syncs: before | after | Staged builds: before | after | Waits for the store: before | after |
|---|---|---|---|---|---|---|
| `REINDEX` | 4 | 2 | 1 | 0 | 3 | 1 |
| `REINDEX CONCURRENTLY` | 8 | 6 | 1 | 0 | 7 | 5 |

**The indexes of a table below 2 MB are logged.** The limit was 256 kB. A staged build below `publish.min_upload_size`, which is 2 MB, sends its pages through the log anyway.
It saves only their WAL, and waits for its begin record and for its commit record. The rule is the same for every access method.

**Only the intent of a creation is flushed.** A drop or an exposure takes effect after the commit, whose flush covers the intent's record.
The flush was there so that a crash could not leave an intent file whose transaction ID is assigned again. A start removes each intent without a commit before any session connects, and a recovery now skips IDs as well.

## Measurements

A quiet machine with 32 cores ran the server and the store, without added latency and without link-time optimization. Old and new alternated, three times each.
The table has 1,000 partitions of 1,000 to 16,000 rows, so only one in eight was above the old limit. A run with 64 partitions and the other access methods shared the disk during the first part.

| B-tree, s | Stock, six runs | Before | After | Ratio to stock of the same run: before | after |
|---|---|---|---|---|---|
| `CREATE INDEX` | 1.36 to 1.68 | 4.01, 5.30, 4.76 | 3.41, 3.29, 4.31 | 2.9, 3.7, 3.5 | 2.5, 2.0, 2.7 |
| `REINDEX` | 2.21 to 2.77 | 7.60, 9.79, 6.61 | 8.06, 5.80, 7.17 | 3.4, 3.8, 2.4 | 3.1, 2.2, 2.9 |
| `REINDEX CONCURRENTLY` | 3.88 to 5.24 | 16.1, 19.5, 15.9 | 14.2, 12.9, 14.0 | 4.1, 4.0, 3.5 | 3.1, 2.7, 2.7 |
| First `VACUUM` | 0.60 to 0.94 | 1.20, 1.47, 1.36 | 1.17, 1.22, 1.27 | 2.0, 2.3, 1.4 | 1.7, 1.6, 2.1 |

Only the gain of the concurrent rebuild is outside the spread of the runs. The two changes were not timed separately.
The other access methods took 1.7 to 4.2 times as long as stock's for `REINDEX`, and 2.1 to 4.1 times with `CONCURRENTLY`, with no visible gain. BRIN is worst, because its build is almost all fixed cost.
The target is missed. About 4.5 ms remain for each plain index, and have not been profiled. The candidates are the commit's wait, the intent files, and the requests to the service.

## What was not done

**Inner commits still wait for the store.** Without that wait, a plain `REINDEX` would wait once for the whole statement. It was tried [earlier](postgres-misses.md#the-fixed-cost-of-a-build),
and [removed](bugs/abandoned-commits.md), because other sessions saw a commit that a failover could lose (W2). An index expression or an event trigger can write in such a transaction, too.
So each index costs at least one round trip and one sync in the store, or five if it is concurrent. Stock PostgreSQL rebuilds a tiny index in about 2 ms, so the target is out of reach at 1 ms.
A session that accepts the risk can set `synchronous_commit = local` for the statement, and several sessions overlap their waits.

**The creation's flush remains.** The store must get the intent before the relation, and the WAL is shipped once it is written. A write without a sync would do, but the server exports none.

**The first `VACUUM` of a large table is unchanged.** It dirties every page, so [the log's throughput](postgres-misses.md#the-log-under-a-first-vacuum) limits it, and no fixed cost.
