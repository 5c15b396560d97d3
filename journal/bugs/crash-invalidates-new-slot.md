# An ordinary crash invalidated a new logical slot

**Found by** an independent test by a model. After a crash with an intact disk, the primary reported `can no longer get changes from replication slot`. The release d935cb3 keeps that slot.

**Cause.** Recovery takes a catalog horizon at or after a slot's `catalog_xmin` as proof of an old disk. A new slot's `catalog_xmin` counted the transactions of all databases, and a
catalog's horizon only those of its own. An older session or a running `VACUUM` could therefore log such a horizon, although the slot needed none of the removed rows.

**Fix.** Patch 0280: a new slot's `catalog_xmin` is the next transaction ID, which follows every horizon that was computed without the slot. Its snapshot starts after all earlier transactions have ended.
Rejected: checking only fetched WAL, which would miss an old slot beside a newer `pg_wal`.

**Test.** `crash_keeps_a_slot_that_was_created_during_a_transaction_of_another_database`.

**Cost.** On a busy primary, a slot's creation waits for the running transactions up to three times instead of twice. Not measured.
