# Waiting login triggers took the reserved connection slots

An independent test by a model suspected it in an unreleased change, and the test below confirmed it.

**Symptom.** From 9 s into an outage, a superuser's login to a database with a login event trigger waited in the trigger's first query. It kept its slot after its client's timeout.
Retries used every slot, and then no operator could connect, not even with `event_triggers=off`.

**Cause.** Only the wait during authentication left the reserved slots free. An operator passes that check, and the trigger runs later.

**Fix.** A login trigger that is about to wait for the read lease makes the same check. It ends the login with 53300, and the message names `event_triggers=off`.
Skipping the trigger was rejected, because it may refuse or audit logins. Running it without the lease was rejected, because its notices and settings could be stale.

**Test.** `login_triggers_that_wait_for_the_read_lease_leave_the_reserved_slots_free`.

**Cost.** Such a login fails instead of waiting if only reserved slots are free.

**Limit.** A trigger that writes or reads an uncached page also waits in the first 9 s, without this check, as a trigger that writes does with an unreachable synchronous standby.
No promise covers a login whose trigger needs the store.
