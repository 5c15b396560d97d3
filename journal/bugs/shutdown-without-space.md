# A shutdown waited for space, and its kill emptied all unlogged tables

**Found by** an independent test by a model.

**Symptom.** An unlogged table had outgrown the tablespace's directory. The shutdown waited, a service manager's timeout would kill it, and recovery emptied the unlogged tables of all tablespaces.

**Cause.** The space for the shutdown's copy was first requested by the shutdown.

**Fix.** Each extension of an unlogged relation first allocates the blocks in the file of its copy, with `FALLOC_FL_KEEP_SIZE`. A full file system fails that statement, as in
PostgreSQL. The shutdown writes into those blocks, and the start allocates them again.

Rejected: keeping the staged files, because staging need not survive a reboot.

**Tests.** `space_for_the_shutdown_is_reserved_until_the_drop`, and the scenario `full-tablespace-stalls-shutdown`.

**Cost.** An unlogged relation occupies its size twice while the server runs. After a truncation by `VACUUM`, the reservation shrinks at the next start.

**On a full XFS**, another independent test by a model found that a start lost the reservation. It removed the files and created new ones, but XFS frees a removed file in the
background. The start now truncates each file and allocates its blocks again in the next system call (scenario `full-xfs-loses-reservation`). A program that takes the space
between those calls leaves the relation without a reservation, with a warning. [A shutdown without a reservation](unreserved-shutdown.md) covers that, ZFS and a failed disk.
