# A standby took the disk of a dropped tablespace for that of its successor

**Found by** an independent test by a model.

**Symptom.** The primary dropped a tablespace and created another at its location. A standby started once without that disk. With the disk, the new table had 1 of 1001 rows.

**Cause.** A start accepts a link without its `PG_17_*` directory if redo or the refresh drops it, because a crash during the drop leaves the same state. The new tablespace
then went into the mount point, and the old directory on the disk later passed for it.

**Fix.** A restore, the redo of a creation and a standby's start record the mount that has each location, in `pagestage/tablespace-disks`. If the directory is missing and the
mount differs, the start of a standby or of a newly restored primary is refused. A location that has the directory is not compared, so copying it to another disk needs no step.

**Test.** The scenario `recreated-tablespace-hides-missing-disk`.

**Cost.** A state file. A standby needs a tablespace's disk until it has replayed the drop, or else an empty `PG_17_*` directory.

**Scope.** A standby of an earlier release has no record until its first start with this one.
