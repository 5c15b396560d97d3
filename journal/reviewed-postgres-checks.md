# Review of the relaxed checks in the PostgreSQL tests

A model that had not written these exceptions compared each with the code. It restored those that could hide a bug.

## The differential test

| Exception | Verdict |
|---|---|
| amcheck's missing TOAST values, while an old transaction runs | Kept. It applies only to rows that a new snapshot cannot see, whose values a concurrent rebuild omits. The standby's old snapshots read the values that they can see. |
| amcheck's "root of chain" on a standby, while an old transaction runs | **Narrowed** to such rows. It is meant for a crashed transaction that the standby takes for running, but also accepted a visible row without its chain. |
| A relation that a standby has locked is not compared while the primary has writers | Kept. No client can read it either. Each schedule ends with a comparison without writers, where a remaining lock fails. |
| The minimum of 1% for an HNSW scan is rounded down | **Restored** for entries. An index that had lost all entries of fewer than 100 rows passed. A scan must now return an entry, if only that of a dead row. |
| Either of two identical indexes is accepted | Kept. The statement that builds the second builds other indexes too, which are scanned. A B-tree also has amcheck. |
| Orphaned local files are removed before database commands | Kept. PostgreSQL leaves them too. The store's tablespace is not cleaned, and each of its relations must be in a catalog. |
| No failing concurrent build on an unlogged table | **Restored.** The bug that it avoided is fixed. |
| No prepared statements on standbys | No longer true: the old snapshots run them. |
| Errors are compared only by their code | **Restored** for the names of the table, the column and the constraint. Messages and schemas contain OIDs, paths and process numbers. |
| The reference always writes full pages | **Restored.** The exception hid [a crash in redo](bugs/brin-redo-of-dropped-index.md) that servers with the extension had too. |

## The kill run's log check

| Exception | Verdict |
|---|---|
| "could not map dynamic shared memory segment" while the node is stopped | Kept. It is the exact message of a worker whose leader has failed, and a test covers its limits. |
| A recovery conflict before a promotion | **Made exact.** It accepted any text after the message; it now accepts only " at character N". See `log_check_permits_only_a_recovery_conflict_before_a_promotion`. |
