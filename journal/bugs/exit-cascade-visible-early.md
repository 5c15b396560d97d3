# A session's exit made the drop of a permanent object visible before the store had it

An independent test by a model suspected it in an unreleased change, and scripts confirmed it for a column, and later for a trigger, a default, a constraint and a policy.

**Symptom.** With all store nodes down, a session with a `pg_temp` type or function exited, and other sessions no longer saw the objects of a permanent table that used it.
A restore brought them back.

**Cause.** The commit of an exiting backend did not wait for the store, but its removal of temporary objects cascades to their dependents. Autovacuum's removal of an orphaned
temporary table had the same fault.

**Fix.** Such a commit waits like any other, unless each object that it drops is in a temporary schema or belongs to a relation in one.

**Tests.** `exit_that_drops_a_permanent_column_waits_for_the_store`, `exit_waits_for_the_store_only_if_it_drops_a_permanent_object` and
`autovacuum_waits_for_the_store_if_an_orphan_has_a_permanent_dependent`, and the scenario `exit-drops-trigger-before-store`.

**Cost.** Such an exit or autovacuum worker waits through an outage.
