# On a full store, the wait for a transaction ID blocked a drop

**Found by** an independent test by a model, in the first fix for [reused transaction IDs](reused-transaction-id.md).

**Symptom.** An `INSERT` whose trigger called `txid_current()` waited for the full store with its table's lock, and `DROP TABLE` waited for that lock.
A `DROP TABLE` whose event trigger made the call waited too.

**Cause.** Only a commit asked a full store to admit the node's log ahead of a drop.

**Fix.** Every wait for WAL in a transaction with an ID does, if a process waits for an exclusive lock, or if the transaction itself drops or truncates a relation.

**Test.** `full_store_gives_a_drop_an_id`, for the wait that has replaced that of `txid_current()`.

**Cost.** As for a commit, the store admits the log although the drop may free less.
