# A standby refreshed into a container's volume whose disk was missing

**Found by** an independent test by a model.

**Symptom.** A standby's directory was a bind mount of a host directory, and the host had not mounted its disk. The standby continued from the base copy. With the disk, and after
its promotion, it had 1000 of 2000 rows.

**Cause.** The [comparison of mount points](changed-mount-points.md) used only paths, and a volume is a mount point with and without the disk.

**Fix.** The record has the inode and birth time of each mount's root directory. Another root refuses the start of a primary or standby, and a promotion.
Rejected: a stamp file, which `DROP DATABASE` and its redo would delete; and the device number or `f_fsid`, which can change at a reboot.

**Test.** The scenario `container-volume-hides-missing-disk`, with four positions.

**Cost.** After copying a mount's files to another disk, the operator deletes `pagestage/mount-points`. A mount whose inode numbers change at a remount, as with some FUSE
file systems, needs that after each remount.
