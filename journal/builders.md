# Building indexes on other machines

## The problem

A nightly rebuild takes CPU and memory from the primary's queries, its snapshot delays `VACUUM` in the whole database, and one machine limits its speed.
The table is in the store already, so any machine can read it. [The design](../docs/internals/design.md#builders) has the invariants B1 to B8.

## Where the build runs

| Option | Verdict |
|---|---|
| A dedicated standby for each primary | A prototype did this. Forty primaries would need forty idle standbys, and one partitioned table could not use the pool, because a standby can pause at only one position. |
| A pool in which each machine runs a standby of each database | A job would start at once, but each machine would replay the WAL of all databases all day, and hold a reader lease on each. |
| Reading the table without a server | Index expressions, TOAST and visibility need PostgreSQL and its catalogs. |
| **A new private standby for each job** | Chosen. The builder has no state between jobs, so a switch between databases is an ordinary start, and every failure has the same cleanup. It costs a restore of the base copy per job. |

The restore took about 2 s on a loaded machine while it synced its files, and 0.7 to 1.7 s without. A job never survives a crash, so it needs no sync.

The plan had the builder write staging files, as a primary does. A standby has no staging area, but it has an overlay with page hashes and eviction, so the index goes there.
A failed write to the overlay ends the server. That would be wrong on a primary (P3), and is the right result for a server that exists for one job.

## How primaries find builders

| Option | Verdict |
|---|---|
| A list of addresses in each primary | Each change of the pool edits forty configurations, and needs a listening port and another kind of certificate. |
| Jobs as records in the database's log | Only the writer appends, so a builder could not answer. |
| **The leader relays, from memory** | Chosen. Both sides connect to the store already. Each repeats its latest message until it is superseded, so a new leader needs no recovery. |

A session chooses the builder, because only it knows which builders have failed or differ. Two sessions can choose the same one, and the loser gets `Busy`.
A job's id has an assignment number beside the build's id, so that the next offer needs no new build and the history gets no aborted entry.

A retry after a failure is a new build. With the same build, a prepare of the first builder that had timed out could still reach the log, and the second builder's different digest would then end the primary's epoch.

## Who may upload

All builders of a pool share a certificate, so the certificate cannot say which builder a build names. Each builder draws a random key, which the leader shows only to the writer.
A store node asks the leader once whether the running build names that key. The role has no request that appends to the log or takes an epoch.

## Rows that are written during the build

| Option | Verdict |
|---|---|
| The primary inserts all of them after the publish | Its cache has no page of the index, so each row costs a round trip. |
| The primary sends index tuples | A unique check would read table pages beyond the builder's position, and could mark live entries as dead. |
| The builder derives the rows from the WAL | It would be a second implementation of the insertion log, and the WAL does not say which rows got an index entry. |
| **The builder resumes replay, and the primary sends TIDs** | Chosen. It is the same round as on a primary, with one message for each batch. |

A round needs a replay of all WAL since the last one, also that of other tables. The session therefore starts one only if there is at least one row for each 128 kB of that WAL.

The plan assumed that the builder's snapshots are older than the primary's. They are not: a standby replays a commit record while the primary's sessions still see the transaction as running, for example while it waits for a synchronous standby.
The builder then indexed the row, and the primary's round inserted it again. `commit_that_the_builder_sees_before_the_primary_is_indexed_once` found one duplicate entry until `Snapshot::merge` combined all snapshots of a build.

## What must be equal on both machines

The first check compared version numbers. A builder with another `english.stop` passed it, and built a GIN index that omitted rows without an error.

| Option | Verdict |
|---|---|
| More version numbers, such as `postgis_full_version()` | Each library needs its own case, and data files have no version. |
| Only what the index depends on | `pg_depend` has nothing for the body of a PL/pgSQL function, or for a dictionary that an argument names. |
| Digests of the library files | After an upgrade, a running primary still uses the old code. |
| **Digests of the mapped read-only segments, and of the data directories** | Chosen. It compares what a local build in the same session would use. It also refuses a builder for a difference that cannot matter, which costs a local build. |

Both sides open each module of `pg_proc.probin` with `dlopen`, and not with `load_file`, because the `_PG_init` of some extensions ends a session that has not preloaded them.
Text-search files are compared one by one, so a builder may have additional ones. It may [lack none](bugs/builder-indexes-lacked-rows.md). A missing grid or time zone silently changes a result, so those directories are compared as a whole.

The review of the settings found two more faults. The worker connects as the bootstrap superuser, so `ALTER ROLE postgres SET extra_float_digits` applied to the builds of all roles.
And a setting that only the builder rejected had the SQLSTATE of a data exception, so it ended the statement.

## Faults on the way

- The job's worker reported its progress before it had connected to a database, and crashed on a null `MyBEEntry`.
- Replay of an in-place tablespace ended the builder's server with a `PANIC`, until it got `allow_in_place_tablespaces`.
- The query for the versions kept its catalog locks for the whole build. A rolled-back subtransaction released them, but also ended the statement's progress report. The query now has its own resource owner.
- A standby does not accept connections while its primary's snapshot has overflowed subtransactions. The session logs its running transactions each second, and gives up after `builder_timeout`.
- A builder whose disk hung kept its job for ever, because a thread sends the heartbeats. A timeout on the progress would also end a long sort, and the worker's CPU time grows while it polls. The builder therefore times a small synced write every 2 s.
- The benchmark of a pool hung on its third run. Two sessions had chosen the only builder, and the loser's refused offer stayed at the leader, which counted it as a taken slot for as long as the loser waited for that slot. The tests had started their sessions one after another. The loser now assigns its build to a random key, which needs no new request.

## Measurements

Each row has three alternating runs of `REINDEX INDEX CONCURRENTLY` without other traffic, with `maintenance_work_mem = 512MB` and the default of two parallel workers.
The CPU time is that of all processes of the primary, from `/proc`. It includes their idle cost, which was 0.12 s per second directly after the load.
The store, the primary and the builder shared one machine with 32 cores and a load average near 200, so the elapsed times show only the order of magnitude.

| Index | CPU of the primary, local | With a builder | Ratio of the medians | Elapsed, local | With a builder |
|---|---|---|---|---|---|
| B-tree, 3 million integers | 1.19 to 1.42 s | 0.09 to 0.14 s | 0.09 | 0.9 to 1.2 s | 1.7 to 2.1 s |
| GiST, 3 million points | 1.21 to 1.51 s | 0.07 to 0.12 s | 0.07 | 0.7 to 0.9 s | 1.3 to 1.7 s |
| HNSW, 20,000 vectors of 64 dimensions | 6.2 to 8.0 s | 0.18 to 0.20 s | 0.03 | 6.4 to 8.4 s | 7.6 to 8.2 s |

The first job paused its replay 0.5 s after it began, and its cleanup took another 0.55 s after the upload. A switch between databases costs the same.

Not measured: the primary's CPU time under writes, its query latency, and the throughput of a pool on separate machines.

## The default

`pagestage.build_location` was `local` until an independent test had examined builders, because a fault in them gives a wrong index without an error.
That test found the unequal installations above. The default has been `auto` since their fix, and changes nothing until an operator starts a builder.

## The size of the seeded run

Ten seeded rebuilds on builders took over 4 minutes and 7.8 GB. Each job replays all WAL since the last checkpoint, and the writers added a tenth to it during each job, so a job's start grew from 1 s to 19 s.
Checkpoints every 2 s ended that growth, but the writers still added 30 MB a second to the store. A delay of 400 ms in each transaction made the run small, but left it about ten transactions a second, so it was removed again.
A primary could request a checkpoint before a job, but an immediate one would cost its queries an unmeasured amount, so it does not.

One seeded run ended in a deadlock, and its log is lost. The unpatched server reproduces one that fits: `REINDEX` locks the partitions in turn, and a writer has locked them in the other order.
The run had relied on the writer being the victim, but a process checks only once. If a third transaction delays the cycle beyond that check, `REINDEX` fails. The run now repeats the statement after that deadlock, and after no other.

## A pool on separate machines

On one machine, the builders, the primary and the store share 32 cores and the kernel's cache, so a second builder adds no resource.
**The question for separate machines:** does a pool of eight builders reach 80% of eight times one builder, and what limits it: the start of each job, the store's links, or the primary?
The smallest cluster that answers it has one primary, eight builders, and enough store nodes for a table that keeps them busy for several jobs each.

### 480 million points

The programs were those of 1f7523c3 or a little later, with fault points and without link-time optimization. The primary and each builder had 8 cores, and each of the eight store nodes 4,
with TLS and at least 2 ms of round trip. The machines' hosts stole up to 1.5 cores, and their speeds can differ by a factor of 2. The table had 48 partitions of 10 million points: 32.8 GB, and 15.1 GB of GiST indexes.
The traffic was 1,000 transactions a second. **Each row is one run.**

```sh
pagestage postgres builder --cluster site/builder --directory builder --jobs 2 \
    --setting max_parallel_maintenance_workers=3 --setting maintenance_work_mem=2GB
postgres/run-bench pool load --directory primary --cluster site/compute-0 --rows 480000000 --partition-rows 10000000 --jobs 6 --build-jobs 16 \
    --setting shared_buffers=8GB --setting max_wal_size=2GB --setting checkpoint_timeout=30s --setting pagestage.page_cache_size=8GB
postgres/run-bench pool run --directory primary --builder-slots 16 --warm-up-seconds 15 --control-seconds 20 --output run.json
postgres/run-bench pool check --directory standby --cluster site/standby-0 --jobs 6 --shard-count 8 --shard-index 0 --setting shared_buffers=12GB
```

| Where | Rebuilt | Million rows/s | p99 during the job over that before: reads; commits; searches | Slowest request, ms |
|---|---|---|---|---|
| On the primary, with 8 processes | 5 partitions in 30.2 s | 1.66 | 2.08; 1.87; 2.51 | 209 |
| One builder | 10 in 45.2 s | 2.21 | 0.84; 0.92; 0.88 | 50 |
| Eight builders | All in 42.2 s | 11.4 | 1.32; 1.16; 1.08 | 81 |
| The same, with one builder and one store node killed | All in 49.6 s | 9.7 | 1.38; 1.44; 1.24 | 80 |

The first two rows ended at a deadline and omit the unfinished builds, so they understate the rate. After the last run, eight standbys checked all 480 million rows against their indexes, and found all 28,989 acknowledged updates.

**Eight builders reach at most 64% of eight times one, which misses 80%.** The primary spent 17 ns of CPU time per row beside its traffic, against 1,300 ns for a local build.
No resource is near its limit: a builder used 2.2 of its 8 cores and sent 13 MB/s, and a store node used 1 to 2 of its 4 cores and sent 35 to 71 MB/s. The jobs wait.

| Median seconds of a job | One builder | Eight |
|---|---|---|
| Start of the builder's server, and replay of 40 to 90 MB of WAL | 3.4 | 3.4 |
| Table scan | 1.6 | 2.4 |
| Leaf pages | 0.3 | 0.6 |
| Publish of 315 MB | 2.6 | 4.8 |

The next gains are therefore the publish beside queries, which ran at 66 MB/s per job, and the start of each job. The cause of the slow publish was not isolated; the pacing windows over a real round trip are the first suspect.
During the load, at 2.0 million rows a second, the rewriter fell behind: the three nodes with the log held 13.7 GB each before they settled at 4.3 GB. A larger load needs room for that, or a slower loader.

### Two billion points

**The questions for separate machines:** does the rate hold for 2 billion rows, whose 156 GB do not fit one machine's disk, with a builder and a store node killed? Is the link's window what limits the publish over a real network?
And do the time per row and the memory of one index stay flat up to a machine's disk? The smallest cluster has one primary, eight builders, and 20 store nodes with 24 GB each, of which the three with the log need most of theirs during the load.

The table had 200 partitions of 10 million points: 136.5 GB, and 63.0 GB of GiST indexes. The primary and the builders had 8 cores, and the store nodes 4, with TLS. The hosts stole up to 1.3 cores, and their speeds differ.
The programs were the shipped build of 87da7249 with three later fixes and the [window for jitter](isolation.md#jitter-closed-the-links-window) of 15c83d2e. The commands are those above, with `--jobs 4` for each builder,
`--builder-slots 32`, `--warm-up-seconds 10` and `--control-seconds 15`. The traffic was 1,000 transactions a second, and the primary had a page cache of 8 GB.

| Where | Rebuilt | Million rows/s | Read p99, ms: before; during | Commit p99, ms: before; during | Slowest request, ms |
|---|---|---|---|---|---|
| Eight builders | All in 73.0 s | 27.4 | 28.6; 50.6 | 58; 145 | 272 |
| | All in 67.3 s | 29.7 | 11.5; 33.7 | 23; 142 | 312 |
| | All in 75.9 s | 26.3 | 15.6; 51.8 | 39; 175 | 362 |
| The same, with one builder and the leader's store node killed | All in 81.1 s | 24.7 | 12.8; 53.7 | 27; 159 | 401 |
| One builder | 17 partitions in 60.3 s | 2.8 | 18.8; 19.3 | 37; 38 | 79 |
| On the primary, with 8 processes | 9 in 30.2 s | 3.0 | 15.1; 44.2 | 32; 127 | 245 |

The kills ended four jobs, which other builders repeated. Eight standbys then checked all 2 billion rows against their indexes, in 183 to 255 s, and their updates added up to the 105,648 that had been acknowledged.
Without traffic, the first build of these indexes took 40.9 s, or 48.9 million rows a second.

The run with one builder ended at a deadline with three more builds begun, so its rate is 2.8 to 3.3 million. Eight builders reached 100% or more of eight times that, **but this builder was one of the slower machines:**
its scans took 3.3 s against the pool's median of 1.7 to 2.1, and on a median machine the ratio could be below 80%. The primary spent 63 to 80 ns of CPU time per row, against about 950 ns for a local build.

| Median seconds of a job, in the three runs | |
|---|---|
| Start of the builder's server, replay of 48 to 89 MB of WAL, and the check of the installation | 5.1 to 5.3 |
| Table scan | 1.7 to 2.1 |
| Publish of 315 MB | 0.63 to 0.66 |
| Catch-up and the warming of the primary's cache | 1.4 to 2.2 |

**The bottleneck of the rate is each job's start,** at half of its time. It took 3.0 s with the code of 0bb9f4e9, and I did not isolate the increase. A builder used 3.5 of its 8 cores, and a store node 1 to 2.5 of its 4.

**The bottleneck of the latency is probably the primary's link.** It reads each new index once to select the pages for its cache, so it received 190 to 220 MB/s to keep a few percent of them. With one builder it received 24 MB/s, and the p99 did not change.
A builder could make that selection, because it has the pages. That is not built. Until it is, fewer job slots trade the rate for latency.

#### HNSW

The table had 128 partitions of 50,000 vectors with 128 dimensions. Eight builders rebuilt them in 51.0 s, or 125,000 rows a second. The same slow builder alone finished 14 and began 5 more in 60.2 s, or 11,600 to 15,800 a second.
Its graphs took 10.9 s against the pool's median of 6.6. Each is one run, at 50 transactions a second, and the recall was not checked.
A search took 0.5 s even before the job, because the restarted primary read its graphs from the store page by page. A first run at 500 transactions a second overloaded the primary for that reason, and took 82.8 s.

#### One index

One 8-core primary rebuilt an unpartitioned table locally under the same traffic, with `maintenance_work_mem = 1GB`, 2 GB of shared buffers and a page cache of 1 GB. At 320 million rows, the index of 10 GB and its sort files took 17.6 GB of that machine's 24.
The first rows had seven store nodes, and the last rows another primary and the 20 nodes above, so only the [alternating runs](isolation.md#jitter-closed-the-links-window) isolate the window's gain.

| Code | Rows | Seconds | ns per row | Publish, s | Peak memory with shared buffers, MB |
|---|---|---|---|---|---|
| 0bb9f4e9 | 20 million | 6.6, 4.3, 7.7 | 331, 215, 386 | 4.1, 1.8, 4.9 | 582 |
| | 80 million | 22.0, 20.6, 26.0 | 275, 258, 325 | 12.0, 10.2, 14.0 | 883 |
| | 320 million | 155, 162, 166 | 484, 505, 517 | 67, 79, 100 | 2,252 |
| With the window for jitter | 20 million | 3.9, 3.5, 3.5 | 196, 173, 175 | 0.99, 0.78, 0.88 | 650 |
| | 320 million | 78, 77, 69 | 245, 239, 216 | 8.1, 7.9, 7.4 | 1,930 |

The time per row is 1.37 times as high at 16 times the size, where the sort files no longer stay in memory. The memory is within the settings, but I did not separate its parts, so it is not shown to be flat.
In the last run, the commit p99 rose from 72 to 474 ms and one commit took 1.6 s, while the primary wrote 240 MB/s to the disk that also has its WAL.

#### The load

The load took 1,146 s, with the stops below. With the code of 0bb9f4e9, the rewriter moved only 56 MB/s of pages off the three nodes with the log while the load ran, against 900 MB/s when it was paused.
Those nodes filled after 960 million rows. The loader got `disk_full` and retried, and the store moved one replica of the log to an empty node. The leader's link window had closed, as its round trips were 13 to 18 ms behind the log's own traffic.
With 1 MiB added to that window, the rewriter kept up, and the nodes stayed near 6 GB. **The window for jitter was not tried under this load,** and its cap of eight round trips is too low for such a queue.

My restart script then left two of the three voters down for 2.5 minutes. The primary and its loader waited, and continued without an error.
