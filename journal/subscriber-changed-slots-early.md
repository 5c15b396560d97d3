# A subscriber changed its publisher's slots during a store outage

An independent test by a model found it by reading, and tests reproduced it.

**Symptom.** During an outage, a table synchronization dropped its slot, which the state in the store still needed. `CREATE SUBSCRIPTION` created its
slot, and its repetition after a restore failed with "replication slot already exists".

**Cause.** PostgreSQL changes the slot before the local commit. A crash must come between the two, but here they were a whole outage apart.

**Fix.** Patch 0150 waits until the store has the backend's WAL so far, before `CREATE SUBSCRIPTION`, `DROP SUBSCRIPTION`, `ALTER SUBSCRIPTION` or a synchronization
changes a slot. The wait precedes the drop of a replication origin, which a cancel would not undo. A synchronization flushes its last commit at once.
Committing before the drop was rejected: a crash would leave a slot that nothing removes.

**Open.** If the store fails between that wait and the commit, and the machine is then lost, the slot and the subscription disagree. A crash of stock PostgreSQL
in the same interval does that too. No acknowledged commit is lost, and the subscription reports the missing or existing slot. The scenario
`failover-keeps-dropped-subscription` shows it. No order of the two steps helps, because the publisher cannot prepare a slot's change. The successor would have to complete
a logged intent on the publisher, where it cannot tell its own slot from a later one with that name. That was not built.

**Tests.** `table_synchronization_in_an_outage_continues_after_a_restore`, `subscription_commands_in_an_outage_can_be_repeated_after_a_restore`,
`change_of_failover_waits_for_the_store`, `refresh_drops_the_slot_of_a_synchronization_only_after_the_outage` and `synchronization_creates_its_slot_only_after_the_outage`.

**Cost.** One more wait for the store per command, and two per synchronized table.
