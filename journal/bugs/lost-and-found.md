# A restore failed on the root of an ext4 file system

**Found by** an independent test by a model. With a tablespace's location on such a root, a restore failed with `Permission denied`. A standby failed likewise after it
had removed its files for the base copy, and so did each later start.

**Cause.** The final sync opened every directory, and only root can open `lost+found`.

**Fix.** The sync skips that directory, as the base copy does.

**Tests.** The scenarios `restore-fails-on-lost-and-found` and `refresh-fails-on-lost-and-found`.

**Cost.** None.

## The same directory on the primary

**Found by** a model's reading of the fix, and then reproduced. With `base` on such a root on both servers, the base copy has `base/lost+found`. The standby failed with
"failed to set permissions", also at each restart.

**Fix.** The refresh skips those entries, so stored base copies work too. **Test.** The last variant of `refresh-fails-on-lost-and-found`.

**Scope.** `pg_tblspc` itself cannot have root's `lost+found`: PostgreSQL's own recovery takes it for a tablespace, and fails.
