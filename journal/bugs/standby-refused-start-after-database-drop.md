# A standby refused to start after a database drop and a power loss

An independent test by a model found this bug. It lost no data.

**Symptom.** A standby replayed `DROP DATABASE` and lost power 7 s later. The store reclaimed that WAL before the standby returned. Each start then failed with `database 16388 has no file "16388/PG_VERSION"`.

**Cause.** The removal of the directory was durable, but the standby's WAL and its `pg_database` page were not. Before the refresh from the base copy, `check_databases` found no drop in the local WAL, and reported a missing disk.

**Fix.** A standby syncs `pg_wal` before the redo of each `RM_DBASE_ID` record. Skipping the check when the minimum recovery point is past the local WAL was rejected: a standby whose disk is really missing could then start.

**Test.** The scenario `standby-power-loss-after-database-drop`.

**Cost.** A standby's replay waits for one sync of `pg_wal` per record that creates, moves or drops a database. It was not measured. No format or protocol changes.
