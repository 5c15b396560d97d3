# One start without an unused disk stopped a standby at a later tablespace

**Found by** an independent test by a model.

**Symptom.** A dropped tablespace's `PG_17_*` directory was a standby's mount point. The standby started once without that disk. A new tablespace at the location then stopped it
with "tablespace directory ... is in use".

**Cause.** That start deleted the entry that showed the empty mount as the [server's own](recreated-tablespace-stopped-standby-with-mount.md).

**Fix.** The start keeps the entry as a former mount, which refuses no start. If the disk returns empty and outside the server's directories, it is a recorded mount again.
Inside them, it counts as a new disk.

**Test.** The scenario `unused-disk-stops-standby-at-new-tablespace`.

**Cost.** One entry per former mount point.

**Scope.** After the deletion of `pagestage/mount-points`, such a directory cannot be told from that of another server's new tablespace, so its refusal is the documented guard.
