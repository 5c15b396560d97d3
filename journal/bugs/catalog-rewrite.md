# Catalog rows lost in VACUUM FULL and CLUSTER

Once in 122,000 transactions of a stress run, a table's TOAST relation vanished from `pg_class`
("cache lookup failed for relation"), and its pages stayed in the store. `VACUUM FULL pg_class` had
overlapped a transaction that rewrote the table, also in savepoints that it rolled back.

## Cause

It is a bug in unpatched PostgreSQL. The extension, `wal_level`, checksums and the size of the buffer
pool play no part.

A transaction releases its lock on a catalog before it commits, so a rewrite can meet its row
versions. `rewrite_heap_tuple` holds back a version A whose `t_ctid` points to a version B until it
has seen B. If B is dead, `rewrite_heap_dead_tuple` concludes that A is dead too, and discards it.
That is wrong if B is dead because the update aborted. Usually the hint `HEAP_XMAX_INVALID` on A
prevents it, but it is missing in two cases:

1. A's inserter is still in progress, and rolled back the update to a savepoint.
   `HeapTupleSatisfiesVacuum` then returns without looking at `xmax`. The inserter sets the hint when
   it next reads the row, so only rows that it has not read since are lost.
2. The updater aborts after the scan has passed A, and before it reaches B. This loses a committed row.

The first case on unpatched 17.12 and 17.10, with default settings except `autovacuum = off`:

| Session | Statements |
|---|---|
| 1 | `CREATE TABLE t (id int, v text); INSERT INTO t VALUES (1, 'a'); VACUUM FULL pg_class;` |
| 1 | `BEGIN; ALTER TABLE t SET UNLOGGED; ALTER TABLE t SET LOGGED;` |
| 1 | `SAVEPOINT s; ALTER TABLE t SET UNLOGGED; ALTER TABLE t SET LOGGED; ROLLBACK TO s;` |
| 1 | `SAVEPOINT s; TRUNCATE t; ROLLBACK TO s; CREATE INDEX ON t (id); CREATE INDEX ON t (v);` |
| 2 | `VACUUM FULL pg_class;` |
| 1 | `COMMIT;` |
| new | `VACUUM FULL t;` fails with "cache lookup failed for relation" |

The index builds read the table's own row again, which is why only the TOAST relation vanished.
Without them, the table vanishes too. The tests in `rewrites.rs` have both cases; the second blocks
the scan between A and B with a lock on the catalog's TOAST index.

17.10 also loses a row of an ordinary table when one transaction inserts it, rolls back an update of
it, and runs `CLUSTER` with an index scan. 17.12 sets the hint for the current transaction, which
fixes only that case.

## Why the pages stayed in the store

The transaction that created the relation committed, so its intent exposed the relation, correctly.
Only a drop removes a relation, and a drop needs the catalog row. Unpatched PostgreSQL leaves the file
behind in the same way. Dropping every relation that `pg_class` lacks would have turned this fault
into a loss of the pages as well (see [postgres-visibility.md](../postgres-visibility.md)).

## Options

Only the last one was built.

| Option | Problem |
|---|---|
| Document the limit | `VACUUM FULL` of a whole database includes the catalogs, and the loss is silent. |
| Set the hint in `HeapTupleSatisfiesVacuum` for other backends too | Misses the second case. |
| Discard A only if B's inserter committed | If B comes first, A is written last: out of `CLUSTER` order, without the link from its predecessor, and without a mapping for logical decoding. |
| That, with A written on the normal path, and no wait for B after an aborted update (chosen) | One commit log lookup for each updated version that the rewrite keeps. |

Three pgbench clients ran variants of the transaction above against a loop of `VACUUM FULL pg_class`.
On unpatched 17.12, every client failed on a missing relation in each of three runs, after at most
20 transactions per run. With only this patch and with assertions, three runs of 40 s had 8,815 transactions and 6,486
rewrites, and no error, missing row or orphaned file.

A wrong guess: that the rebuild of the unique indexes of `pg_class` waits for the open transaction.
`VACUUM FULL` skips the uniqueness check, so it commits while that transaction is still open.
