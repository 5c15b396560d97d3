# A crash of the primary during a table copy from a standby lost rows

**Found by** an independent test by a model.

**Symptom.** The primary crashed, or another standby was promoted, while a table synchronization created its slot on a standby. The subscriber never got the rows that were
committed just before, and logged no error. A new slot could also return only the later part of a prepared transaction.

**Cause.** At a shutdown checkpoint or the end of recovery, the new slot restored the snapshot that another slot had saved there. That snapshot lists only the commits
that changed catalogs, and does not wait for the transactions that began before the new slot. PostgreSQL excludes this at snapshot records, but not at those two,
which a slot's creation on a primary cannot reach.

**Fix.** Patch 240 moves the check into `SnapBuildRestore`, so it covers all callers.

**Tests.** `table_copy_misses_no_row_if_the_primary_crashes_during_its_slot_creation` and `new_slot_decodes_no_part_of_a_transaction_that_was_prepared_before_a_crash`.

**Cost.** Such a creation waits for the primary's next snapshot records and for its prepared transactions, like any other.
