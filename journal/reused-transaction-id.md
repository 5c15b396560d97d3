# A lost transaction was reported as committed

Found by an independent test by a model. A client recorded `pg_current_xact_id()` and lost its connection during `COMMIT`. After the promotion and ten other commits,
`pg_xact_status` said `committed`, although the row was missing. A synchronous standby without the extension does the same.

**Cause.** A successor assigns the transaction IDs again that the store's WAL lacks.

**Fix.** `pg_current_xact_id`, `pg_current_xact_id_if_assigned` and their `txid_` forms log an empty record with the ID, and wait until the store has it. Redo skips
past that ID. Reserving ranges of IDs, as for OIDs, was rejected: every start after a crash and every promotion would have to skip a range, and a local commit in an outage
could wait for one.

**Test.** `transaction_id_that_a_client_has_seen_is_not_reused_after_a_restore`.

**Cost.** The first such call in a transaction takes as long as a commit, and waits through an outage or on a full store. With `synchronous_commit` at `local` or `off`
it does not wait, and the ID can be reused.

**By design.** The ID of an unacknowledged transaction in `xmin`, `pg_locks`, `pg_stat_activity` or a snapshot can still be reused, as in PostgreSQL. Those describe
this server's running transactions; only the functions above give a client an ID for `pg_xact_status`.
