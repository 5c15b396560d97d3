# `pg_subtrans` on a tmpfs refused each start after a reboot

**Found by** an independent test by a model.

**Symptom.** A primary and a standby failed with "has another disk than at the previous start".

**Cause.** The [record of mount points](changed-mount-points.md) included `pg_subtrans`, and a new tmpfs has a new root.

**Fix.** The scan omits that directory, because each start zeroes the pages that it uses. A saved entry for it refuses no start. The fix has no cost.

**Test.** The scenario `new-tmpfs-refuses-start`.
