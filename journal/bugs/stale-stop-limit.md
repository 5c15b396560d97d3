# After a vacuum near wraparound, a crash assigned a transaction ID twice

Found by an independent test by a model. A vacuum advanced the wraparound stop limit, writes continued, and the server crashed before the next checkpoint. `pg_xact_status` then reported a lost transaction as committed.

**Cause.** The [skip](reused-transaction-id.md) ended at the stop limit of the last checkpoint, but the lost run had a later one.

**Fix.** Each record of the next ID also has the oldest unfrozen ID, from which redo computes the limit. A skip ends 262,143 IDs beyond that limit, because each backend can get one ID after it is reached. The server
assigns no ID beyond the end that the store's last record implies, and first waits for a newer record. A skip up to the wrap limit was rejected: a run can pass that stale limit too.

**Test.** `id_beyond_the_stop_limit_of_the_last_checkpoint_is_not_reused`.

**Cost.** Recoveries at the stop limit use at most 262,143 of the 3,000,000 IDs that remain for single-user mode.
