# A power loss left a standby with zeros in its WAL

**Found by** an independent test by a model.

**Symptom.** The standby's logical slot failed on every read, and after a promotion it archived zero-filled segments.

**Cause.** The receiver does not sync, because a start fetches the WAL after the last restartpoint again. A restartpoint moved that position past
unsynced WAL.

**Fix.** A restartpoint syncs the segments before it changes the control file.

**Test.** A script that cuts the power of an ext4 file system, which the Rust harness cannot do.

**Cost.** One `fsync` per segment in `pg_wal` at each restartpoint.
