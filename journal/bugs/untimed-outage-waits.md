# Two new waits ignored `statement_timeout`

**Found by** an independent test by a model.

**Symptom.** In an outage, `COMMIT` with a deferred foreign key or a deferred call of `txid_current()` waited beyond `statement_timeout`. So did the error
for a missing prepared statement or an invalid encoding.

**Cause.** PostgreSQL stops the timer before deferred triggers, and has not started it for those errors.

**Fix.** The waits for the read lease and for WAL start the timer themselves if it is not running. Each gets the whole timeout, because a deferred trigger may
run for longer than that without a fault.

**Tests.** `statement_timeout_ends_the_lease_wait_of_a_deferred_trigger_and_an_early_error` and `wait_for_an_id_ends_at_a_cancel_a_timeout_and_an_exit`.

**Cost.** None. A page read in a deferred trigger is part of the commit and has no timer, as in PostgreSQL; a cancel request ends it.

**Two smaller waits** came from the same test. A superuser's login to a missing database outlasted `authentication_timeout`, and now gets that timer in the same way
(`authentication_timeout_ends_a_login_to_a_missing_database`). The exit of a session with a temporary range type waited for the store, because the type's cast counted as a
permanent object. A cast now has the schema of its source type (`exit_with_a_temporary_range_type_does_not_wait_for_the_store`).
