# Tying visibility in the store to a PostgreSQL transaction

An index must be durable in the store when its build ends, because logged inserts can follow in the
same transaction. The transaction can still roll back, be prepared, or crash. PostgreSQL never
removes the files of a crashed transaction; here each would be up to 150 GB in three copies.

Relations are created provisional and exposed after the commit. The question was how to finish that
after a crash. The first three options were only reasoned about.

| Option | Problem |
|---|---|
| Expose at pre-commit | The commit can still fail, for example on a serialization conflict. |
| After recovery, compare the store with `pg_class` | Needs a connection to every database, and a dirty snapshot for prepared transactions. It races with new sessions, and it drops data because a row is absent. |
| Keep the transaction ID in the store's catalog | Puts a host concept in the protocol, and does not cover drops. |
| An intent per relation, decided by the commit log (chosen) | One WAL flush per created relation, and one per transaction that drops any. |

An intent drops only on positive evidence, needs no catalog, and is resolved before the server
accepts connections. The same code runs at each checkpoint, which lets an abort give up on an
unavailable store.

Cases that shaped the details, each with a test:

- A checkpoint between the commit record and the unlink hides the drop from redo. Stock PostgreSQL
  leaks the file. Drop intents close that window.
- `VACUUM FULL pg_class` takes effect when the relation map is written, before the commit. After a
  crash in between, the aborted transaction's file is the live catalog, so the map is checked first.
- A concurrent build commits its empty relation in an earlier transaction. That transaction's intent
  must not expose the later generation; see [postgres-source-audit.md](postgres-source-audit.md).
- A failed `CREATE DATABASE ... OID n` leaves intents whose relation numbers a retry reuses at once.

The first design wrote the intent's file before its WAL record. A transaction ID that is not in the
WAL is assigned again after a crash, so another transaction's commit could have confirmed a drop.
The record now comes first, and checkpoints are delayed between the two steps.
