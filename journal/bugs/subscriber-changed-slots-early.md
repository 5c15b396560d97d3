# A subscriber changed its publisher's slots during a store outage

An independent test by a model found it by reading, and tests reproduced it.

**Symptom.** During an outage, a table synchronization dropped its slot, which the state in the store still needed. `CREATE SUBSCRIPTION` created its
slot, and its repetition after a restore failed with "replication slot already exists".

**Cause.** PostgreSQL changes the slot before the local commit. A crash must come between the two, but here they were a whole outage apart.

**Fix.** Patch 0150 waits until the store has the backend's WAL so far, before `CREATE SUBSCRIPTION`, `DROP SUBSCRIPTION`, `ALTER SUBSCRIPTION` or a synchronization
changes a slot. The wait precedes the drop of a replication origin, which a cancel would not undo. A synchronization flushes its last commit at once.
Committing before the drop was rejected: a crash would leave a slot that nothing removes.

**No safe fix exists for the rest.** If the store fails between that wait and the commit, and the machine is then lost, the slot and the subscription disagree. The scenario
`failover-keeps-dropped-subscription` shows it. The command was never acknowledged, and no commit is lost. Unpatched PostgreSQL 17 has the same result when its backend is killed
after the publisher's drop: the subscription remains, and `DROP SUBSCRIPTION` reports the missing slot until `slot_name = NONE` is set.

The publisher cannot prepare a slot's change, does not know the store's fence, and identifies a slot only by its name. That excludes each design:

| Design | Failure |
|---|---|
| Commit first, then change the slot | The same interval leaves a slot that retains WAL forever, and no subscription reports it. |
| Log an intent; the successor drops the slot to complete a drop or to undo a creation | The slot can be another subscriber's, created under that name after the drop or before the creation. The successor sees the same WAL and slot name either way, and would make that subscriber lose changes. |
| Log an intent; the successor only reads the publisher's slots, and adapts its catalog | The old primary's request can arrive after that read. |
| Let `DROP SUBSCRIPTION` accept a missing slot | The two still disagree until it is repeated. With a wrong connection string it would abandon the real slot, which PostgreSQL refuses. |

**Tests.** `table_synchronization_in_an_outage_continues_after_a_restore`, `subscription_commands_in_an_outage_can_be_repeated_after_a_restore`,
`change_of_failover_waits_for_the_store`, `refresh_drops_the_slot_of_a_synchronization_only_after_the_outage` and `synchronization_creates_its_slot_only_after_the_outage`.

**Cost.** One more wait for the store per command, and two per synchronized table.
