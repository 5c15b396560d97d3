# The mounts in a renamed data directory counted as new disks

**Found by** an independent test by a model.

**Symptom.** `base` was a mount point, and the data directory got another path. A primary was refused, and a standby refreshed and lost its replication slots.

**Cause.** `pagestage/mount-points` had absolute paths.

**Fix.** Paths in the data directory are relative. A backup would then demand the original's mounts, so the file also identifies its own directory, and a copy ignores it.

**Test.** The scenario `moved-data-directory-counts-as-new-disk`.

**Cost.** The first start of a copy compares no mount points, like the first start after a restore.
