# A lost transaction was reported as committed

Found by an independent test by a model. A client recorded its transaction's ID and lost its connection during `COMMIT`. After the promotion and ten other commits,
`pg_xact_status` said `committed`, although the row was missing. A synchronous standby without the extension does the same.

**Cause.** Recovery assigns the transaction IDs again that the remaining WAL lacks.

**Fix.** The server logs its next ID once per 32,768 IDs, and only when the store has the previous such record. No ID is therefore 65,536 or more beyond what the store's WAL proves, and
the end of every recovery skips that many. It extends the commit log and the commit timestamps, and logs the skip, so that a standby does not count those IDs as running. The first ID after
each start waits until the store has that run's first record, because a second successor would otherwise [not skip again](repeated-transaction-id-skip.md). A clean restart skips none.

A crash recovery skips too. It also loses IDs, and cannot be told from the start of a disk's snapshot. On a full store, the wait has the node's log admitted if the ID is for an exclusive
lock on a relation, or if the waiter blocks one, and a drop has [reserved IDs](drop-without-transaction-id.md).

An earlier fix made `pg_current_xact_id()` wait for the store. It missed IDs from `xmin`, monitoring views and snapshots, and raised the median of single-row commits from 1.35 to 2.26 ms. It is removed.

**Tests.** The module `outages::transaction_ids`, and the scenario `lost-transaction-reported-committed`.

**Cost.** In an outage or on a full store, transactions that do not wait for their commit can use between 31,744 and 65,536 IDs, subtransactions included, and then wait. So does the first
write after a start or promotion whose WAL has not reached the store. Each recovery brings the next vacuum against wraparound 65,536 IDs closer. The skip ends [262,143 IDs beyond](stale-stop-limit.md) the one where PostgreSQL refuses writes.

**Limit.** A primary of an earlier release does not bound its IDs. Its successor skips 65,536 too, and beyond them behaves as that release did.
