# A lost transaction was reported as committed

Found by an independent test by a model. A client recorded `pg_current_xact_id()` and lost its connection during `COMMIT`. After the promotion and ten other commits,
`pg_xact_status` said `committed`, although the row was missing. A synchronous standby without the extension does the same.

**Cause.** A successor assigns the transaction IDs again that the store's WAL lacks.

**Fix.** `pg_current_xact_id`, `pg_current_xact_id_if_assigned` and their `txid_` forms log an empty record with the ID, and wait until the store has it. Redo skips
past that ID. Reserving ranges of IDs, as for OIDs, was rejected: every start after a crash and every promotion would have to skip a range, and a local commit in an outage
could wait for one.

**Tests.** `transaction_id_that_a_client_has_seen_is_not_reused_after_a_restore`, and the scenario `lost-transaction-reported-committed`.

**Cost.** The first such call in a transaction takes as long as a commit, and waits through an outage or on a full store. With `synchronous_commit` at `local` or `off`
it does not wait, and the ID can be reused.

**Open.** The ID of a lost transaction that a client has read from `xmin`, `pg_locks`, `pg_stat_activity` or a snapshot can still be reused, as in PostgreSQL.
The scenario `failover-reuses-transaction-id` shows it. Two fixes were designed against the server's source, and neither was built:

- A successor skips a reserved range. The reservation must be in the store before its IDs are assigned. A full store accepts no WAL before a drop, and the drop needs an ID,
  so a server that has used up its range could never free space. A standby also counts every skipped ID as running, and fails with "too many KnownAssignedXids"
  beyond 65 per process.
- Each of those sources waits like the functions. The monitoring views must answer during an outage, and `RETURNING xmin` would double the time of a short transaction.
