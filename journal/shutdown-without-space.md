# A shutdown waited for space, and its kill emptied all unlogged tables

**Found by** an independent test by a model.

**Symptom.** An unlogged table had outgrown the tablespace's directory. The shutdown waited, a service manager's timeout would kill it, and recovery emptied the unlogged tables of all tablespaces.

**Cause.** The space for the shutdown's copy was first requested by the shutdown.

**Fix.** Each extension of an unlogged relation first allocates the blocks in the file of its copy, with `FALLOC_FL_KEEP_SIZE`. A full file system fails that statement, as in
PostgreSQL. The shutdown writes into those blocks, and the start allocates them again.

Rejected: a copy in another directory, which does not help on a single file system; and keeping the staged files, because staging need not survive a reboot.

**Tests.** `space_for_the_shutdown_is_reserved_until_the_drop`, and the scenario `full-tablespace-stalls-shutdown`.

**Cost.** An unlogged relation occupies its size twice while the server runs. After a truncation by `VACUUM`, the reservation shrinks at the next start.

**On a full XFS**, another independent test by a model found that a start lost the reservation. It removed the files and created new ones, but XFS frees a removed file in the
background. The start now truncates each file and allocates its blocks again in the next system call (scenario `full-xfs-loses-reservation`). A program that takes the space
between those calls leaves the relation without a reservation, with a warning, and the following applies.

**Open.** ZFS and file systems without `fallocate` reserve nothing, and a failed disk accepts no write. The shutdown then still waits, and a kill is a crash. PostgreSQL's own
shutdown checkpoint fails on such a write, with the same loss. The scenario `unreserved-shutdown-empties-unlogged-tables` shows it on ext4 without extents.
Two more fixes were considered, and not built. Writing zeros reserves nothing on a copy-on-write file system, and does not help a failed disk. Completing the shutdown without
the relation would save the other tables, but lose this one even if the operator could have made room.
