# A standby with a linked `pg_wal` could not continue from the base copy

**Found by** an independent test by a model.

**Symptom.** `pg_wal`, `base` or `pg_xact` was a symbolic link. The standby removed its files, and each start failed with "File exists".

**Cause.** The `tar` crate refuses to unpack a directory's entry onto a link.

**Fix.** The refresh skips that entry, and unpacks the files through the link. It has no cost.

**Test.** `refresh_fills_linked_directories`.
