# A standby kept the effects of a lost ROLLBACK PREPARED

**Found by** an independent test by a model. A standby replayed `ROLLBACK PREPARED`, a power loss removed that record from its `pg_wal`, and an override removed it from the store.
The standby then lacked the rows that the restored primary committed. After a promotion, it lacked the prepared transaction.

**Cause.** After a power loss, [the history check](standby-mixed-two-histories.md) relies on the minimum recovery point. Redo changed some files without advancing it.

**Fix.** Patch 0330 advances it before the redo of `ROLLBACK PREPARED`, a relation map update, the creation or drop of a database, the drop of a tablespace, and a truncation of
`pg_xact`, `pg_multixact` or `pg_commit_ts`. It does so before a prepared transaction's state file is removed, too.
A refresh of every crashed standby whose run has ended was rejected, because a failover would then remove its slots.

**Tests.** The scenarios `standby-power-loss-keeps-lost-rollback` and `standby-power-loss-keeps-lost-commit` failed before. The other record types were found by reading the code, and have no test.

**Cost.** One sync of `pg_control` for each of these records. `COMMIT PREPARED` needs one only if the transaction has outlived a restartpoint.

A standby's logical slot had [the same defect](standby-slot-kept-lost-position.md).

**Later.** The patch is deleted. A crashed standby now [continues from the base copy](standby-kept-lost-tablespace.md) after any override.
