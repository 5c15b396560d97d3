# A standby filled a former mount without recording it

**Found by** an independent test by a model, in the [fix that keeps former mounts](unused-disk-stopped-standby.md).

**Symptom.** A standby started without the disk of a dropped tablespace, which was mounted afterwards. Redo put a new tablespace on that disk. The next start without the disk was accepted,
and the standby, its promotion and a restore had 1 of 1001 rows.

**Cause.** Redo accepted a former mount as the server's own, but only a start recorded it as a required mount again.

**Fix.** The one function that accepts an empty mount first saves every former mount in that directory as a required one. Redo, a refresh and a promotion all use it.
Rejected: accepting only the mounts of the last start, which stops the standby.

**Test.** The scenario `late-mounted-former-disk-is-not-recorded`.

**Cost.** One write of `pagestage/mount-points` when such a disk is used again.
