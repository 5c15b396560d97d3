# Three more kinds of drop waited on a full store

**Found by** an independent test by a model. Each statement waited forever, with both [admission budgets](full-store-blocks-drops.md) unspent.

| Statement | Cause | Fix |
|---|---|---|
| `DROP INDEX CONCURRENTLY` | Its first commits drop nothing, and it waits for other transactions' ends | Those commits request admission, and so does a commit whose end a process waits for |
| `DROP SCHEMA` behind a waiting commit | Only a wait for a relation's lock counted | A wait for any object's exclusive lock counts |
| `DROP DATABASE` | Two checkpoints precede its drops, and its commit follows them | None (below) |

**Test.** `full_store_accepts_drops_that_first_commit_or_wait_for_an_object`.

**Cost.** Other sessions' records are admitted with these, from the same budget.

**Open.** `DROP DATABASE` still waits (`full-store-blocks-database-drop`). Admitting the node's log while it runs was tried and undone. An independent
test by a model showed that each admission unblocked a waiting bulk load, which spent the budget. The statement did not complete, and a later `DROP TABLE`
then waited too. Dropping the relations before the checkpoints was rejected.
With their buffers discarded first, a running checkpoint would skip pages that redo needs. With them kept, other sessions' evictions would fail.

**Later.** [Reservations](../space-reservations.md) have fixed what this entry leaves open. The test is `full_store_blocks_database_drop`.
