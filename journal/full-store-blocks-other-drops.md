# Three more kinds of drop waited on a full store

**Found by** an independent test by a model. Each statement waited forever, with both [admission budgets](full-store-blocks-drops.md) unspent.

| Statement | Cause | Fix |
|---|---|---|
| `DROP INDEX CONCURRENTLY` | Its first commits drop nothing, and it waits for other transactions' ends | Those commits request admission, and so does a commit whose end a process waits for |
| `DROP SCHEMA` behind a waiting commit | Only a wait for a relation's lock counted | A wait for any object's exclusive lock counts |
| `DROP DATABASE` | Two checkpoints precede its drops, and its commit follows them | The service requests admission while the statement runs |

**Test.** `full_store_accepts_drops_that_first_commit_checkpoint_or_wait_for_an_object`.

**Cost.** Other sessions' records are admitted with these, from the same budget. `DROP DATABASE` scans the buffer headers once more.

**Remaining.** `DROP DATABASE` requests nothing if more buffers are dirty than the node's log holds (`full-store-blocks-database-drop`, a known issue).
Its checkpoint could spend the budget that other drops need, and still not complete. Dropping the relations before the checkpoints was rejected.
With their buffers discarded first, a running checkpoint would skip pages that redo needs. With them kept, other sessions' evictions would fail.
