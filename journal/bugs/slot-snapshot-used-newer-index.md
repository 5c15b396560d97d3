# A slot's exported snapshot missed rows on a standby

**Found by** an independent test by a model, in the fix for [old snapshots](standby-snapshots-missed-rows.md).

**Symptom.** A session imported the snapshot of a standby's new logical slot. Its cached plan used a newer index, and counted 50 of 100 rows.

**Cause.** A slot builds its snapshot without `takenDuringRecovery`. The checks for newer indexes depend on that flag, as do those of the visibility map and of a page's all-visible flag.

**Fix.** Patch 0126 converts the snapshot to a standby's form when a transaction imports or uses it. Rejected: a second condition in each check.

**Tests.** `cached_plan_misses_no_row_with_the_snapshot_of_a_slot` and `index_only_scan_returns_no_deleted_row_with_the_snapshot_of_a_slot`.

**Cost.** Such a transaction plans its cached statements again, and its index-only scans read the table.
