# A wait for a transaction ID blocked reads

Found by an independent test by a model. On a full store, `SELECT ... FOR UPDATE` [waited for an ID](reused-transaction-id.md), and a plain read of that page waited for it.

**Cause.** `heap_lock_tuple` requested the ID with the page's buffer lock, as did `nextval` and `setval`. A `nextval` that was cancelled there also kept cached values that the sequence had not recorded.

**Fix.** A row lock and `nextval` release the buffer lock, get the ID, and repeat their check. `setval` gets its ID first. Assigning the ID before each row lock was rejected: a poll with `SKIP LOCKED` would use one without a row.

**Tests.** `wait_for_an_id_blocks_no_read` and `wait_for_an_id_ends_at_a_cancel_a_timeout_and_an_exit`.

**Cost.** One more lock of the buffer if such a call is the first write of its transaction, or for a row lock of its subtransaction. It was not measured.
