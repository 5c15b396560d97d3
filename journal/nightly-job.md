# The nightly job

The manual used to suggest `reindexdb --concurrently --jobs` from cron. That takes one server, ignores sizes, has no deadline, leaves an invalid index after each failure,
and starts from the beginning after a crash. `pagestage postgres rebuild` replaces it. The invariants are N1 to N5.

## Where a run keeps its progress

A second run must know which indexes are done and which invalid indexes are the job's, also after a failover. PostgreSQL records neither.
These options were compared by reasoning; only the last was built.

| Option | Why it lost |
|---|---|
| A file on the job's machine | A job in a container has no lasting disk, so its invalid indexes would stay forever. Two machines would not see each other's runs. |
| A table that the job creates | `FOR ALL TABLES` publishes it, and the subscriber, which lacks the table, stops. It needs `CREATE`, and a superuser's job would write to a table that another role may have prepared with triggers. |
| A table of the extension | It is published too, and the job would need the extension in each database. |
| A comment on each index | It overwrites the user's comment. |
| `ALTER ROLE ... SET` | It needs a setting that the server knows, and is loaded into each session of the role. |
| Skip what was rebuilt in the last hours | No catalog has that time, and a deliberate second run would do nothing. |
| **Large objects, marked by a comment** | They follow a failover, need no privilege, belong to one role, and are not published. A dump can contain one, so each names its database's identity. |

The run's record is only the set of index OIDs at its start. `REINDEX CONCURRENTLY` replaces the OID in the transaction that swaps the indexes, so "done" needs no write and cannot be lost in a crash.
The first design had one row for each index, which the job updated after each build.

A record is deleted only when all servers have succeeded. Otherwise a second run for one unreachable server would rebuild the other 39. The record expires after 12 hours, so one index that always fails does not freeze the others.
A deadline that was too short every night then always left the same small indexes out. A run that stops at its deadline now counts, for each index, how often in a row it had no attempt, and the next run sorts by that count first.
Sorting the unfinished indexes by ascending size would alternate between two sets and starve a third. Sorting by age would put an index that never fits at the front for ever.

## Which invalid indexes are the job's

The name does not tell: a person's failed `REINDEX` leaves the same `_ccnew`. Reading the new OID from `pg_stat_progress_create_index` misses a crash between two polls.
The first design recorded the table's indexes before each statement, and took the oldest one since then with a derived name.
If the killed job's statement had completed or never begun, that was the index of a user, and the next run dropped it.

| Option | Verdict |
|---|---|
| The exact name and an equal definition | It still drops what a user's failed `REINDEX` has left. |
| The ID of the transaction that creates the index | `REINDEX CONCURRENTLY` shares a transaction with nothing, even in a pipeline. |
| Polling the statement's locks | They are a proof, but a build of a small table can fail between two polls. |
| **Polling while a second session holds a writer's lock** | Chosen. The statement waits for that lock right after it has committed the new index. |

The second session releases the lock if the statement waits for a third one, which might wait for the second. A crash between the creation and the record leaves an invalid index for the operator.

## Two runs at once

One lock for the whole run would have been simplest, but a killed job's statement keeps running, and the second run must wait for exactly that table anyway. So each attempt takes an advisory lock on its table, and runs share the work.
The lock is polled. A blocking `pg_advisory_lock` holds a snapshot, for which the holder's build waits at its end, which is a deadlock.

## Waits for snapshots

A concurrent build ends by waiting for all older snapshots in its database. PostgreSQL exempts other builds only if their index has neither an expression nor a predicate.
One long build of an expression index therefore stalls each other job slot at the end of its next index. Starting those builds last or first does not help, because the stall lasts as long either way.
A build that waits for another build uses no CPU and no staging space, so it gives its slot to the next index. At most 16 wait per server, since each holds a connection.

## Keeping the builders busy

With `auto` alone, the job could not know whether a further session would find a builder or exceed the server's limit. So it reads the view `pagestage_builders` twice a second, and sends each statement with `local` or `builder`.
The server picks the builder, so the job counts slots instead of naming them. The first version keyed the slots by name, which the slots of one builder share, and so used one slot of each builder. A statement with `builder` waits for ever if the pool is empty, so the job cancels it after 10 s without a builder, and the index returns to the queue.
After three failed jobs, such a statement used to build locally, beyond `--jobs`. The job cannot see that in time, so it sets `pagestage.builder_fallback = off`, and the statement fails instead.

## The client library

libpq would have given its conventions for free, but every store host would then need it, and the crate would need `unsafe`. `tokio-postgres` has the protocol, SCRAM and cancellation, but reads no environment, no password file and no `sslrootcert`.
The one parser of connection strings that was examined is under the AGPL. So the crate has its own, in which no error quotes its input: a misplaced quote turns a part of a password into a keyword or a host.
A property test puts unescaped passwords into five forms of connection string and searches the output for them.

rustls refuses a server certificate that is marked as an authority, which `openssl req -x509` writes by default. The job accepts one that is itself in `sslrootcert`. It still needs a subject alternative name and TLS 1.3.
