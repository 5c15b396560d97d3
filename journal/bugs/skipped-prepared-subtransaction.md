# A standby reported a prepared subtransaction as aborted

Found by an independent test by a model. The last subtransaction of a prepared transaction wrote no WAL, and the primary crashed. On the standby, `pg_xact_status` said `aborted`, and `committed` after `COMMIT PREPARED`.

**Cause.** The redo of a [skip](reused-transaction-id.md) treats all unobserved IDs as completed, and the redo of `PREPARE` did not observe the subtransactions' IDs.

**Fix.** It observes them, as the redo of a commit does. That has no cost.

**Test.** `standby_skips_no_subtransaction_of_a_prepared_transaction`.
