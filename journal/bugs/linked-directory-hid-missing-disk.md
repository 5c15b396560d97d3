# A standby refreshed through a link whose disk was missing

**Found by** an independent test by a model.

**Symptom.** A standby's `pg_xact` was a link to a subdirectory of a disk, and each boot created that path. The standby continued from the base copy without the disk.
With the disk, and after its promotion, it had 1000 of 2000 rows.

**Cause.** The [record of mount points](changed-mount-points.md) had a link's target only if that was a mount point itself.

**Fix.** The record has the inode and birth time of each link's target, by the link's path. Another target refuses a start or promotion. A new link and a renamed target need no step.
Rejected: recording the mount that contains the target, because the record would then accept the root file system after one start without the disk.

**Tests.** The scenarios `linked-directory-hides-missing-disk` and `copied-link-target-passes-for-original`, and `record_of_version_1_keeps_its_mounts`.

**Cost.** `pagestage/mount-points` has version 2; version 1 is still read. After copying a link's target, the operator deletes the file.

**Scope.** The first start with a link records the target that it sees, and a later start with another is refused. The links in `pg_tblspc` are not recorded: a location without its disk
lacks `PG_17_*`, and the creation of that directory is the documented way to give up its files.
