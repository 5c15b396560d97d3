# A session's exit made the drop of a permanent column visible before the store had it

An independent test by a model suspected it in an unreleased change, and a script confirmed it.

**Symptom.** With all store nodes paused, a session with a `pg_temp` type exited, and other sessions no longer saw a permanent table's column of that type. A failover could have undone that.

**Cause.** The commit of an exiting backend did not wait for the store, but its removal of temporary objects cascades to their dependents.

**Fix.** That commit waits like any other if it drops a relation that is not temporary, or a column of one.

**Test.** `exit_that_drops_a_permanent_column_waits_for_the_store`.

**Cost.** Such an exit waits through an outage.

**Not covered.** A cascade that reaches only other objects, such as a trigger, a default, a policy or a function, is still visible before the store has it.
