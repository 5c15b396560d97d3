# amcheck reported false corruption on a standby

An independent test by a model suspected it, and tests reproduced two causes.

**Symptom.** `bt_index_check` with `heapallindexed` raised `data_corrupted` for a sound index.

**Cause.** It skipped the entries that the primary had marked as dead, although the standby's snapshot saw their rows. It also checked an index that was built
after its snapshot, and so lacked rows of it.

**Fix.** With patch 0153, it counts dead entries under a standby's snapshot, and raises the same recovery conflicts as a scan of the index.

**Tests.** `amcheck_ignores_the_dead_entry_hints_of_the_primary` and `amcheck_refuses_an_index_that_is_newer_than_its_snapshot`.

**Cost.** None.
