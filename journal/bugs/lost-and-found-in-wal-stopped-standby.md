# A `lost+found` in `pg_wal` stopped a standby

**Found by** an independent test by a model. A standby's `pg_wal` was the root of an ext4 disk. Its restartpoints failed, its promotion failed after the fence, and the
[sync before a database's record](standby-refused-start-after-database-drop.md) stopped its replay.

**Cause.** `sync_segments` opened every entry of `pg_wal`, and only root may open `lost+found`.

**Fix.** It skips directories.

**Test.** The scenario `lost-and-found-in-wal-stops-standby`.

**Cost.** One `stat` call for each entry.
