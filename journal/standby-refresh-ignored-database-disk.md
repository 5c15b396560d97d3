# A standby unpacked a database into an empty mount point

**Found by** a review by a model.

**Symptom.** A database's directory was a mount point, and the standby had to continue from the base copy. After one start without the disk, it returned 1000 of 2000 rows with
the disk, also after its promotion. With the disk mounted, every start failed with "Device or resource busy".

**Cause.** The start checked the databases only after it had replaced their files. That step also removed each database's directory itself.

**Fix.** The check also precedes the replacement. A marker file lets a start repeat an interrupted replacement without it. A directory that is a mount point is only emptied.

**Tests.** `standby_does_not_unpack_a_database_into_an_empty_mount_point`, and the scenario `standby-refresh-keeps-database-mount`.

**Cost.** A standby that has really lost a database's directory needs a new restore, even if it is behind the base copy.

**Remaining.** The check is skipped for a database whose creation, move or drop is in the local WAL, as at any start, and after an interrupted replacement. In that case the disk has
usually been emptied, so the next start with it is refused.
