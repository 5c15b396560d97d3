# A base copy without a lost tablespace replaced the copy that had it

**Found by** an independent test by a model.

**Symptom.** A server started while a tablespace's disk was empty or not mounted. Its next base copy lacked the tablespace, and the store dropped the only copy of its tables.

**Cause.** The copy took every missing or unreadable file for one that the server does not need.

**Fix.** A copy fails if a tablespace's link has no version directory, before or after its files are read, and on a dangling link or an unreadable file in one of the server's
directories. A start is refused in the first case too, because redo would recreate the directory and hide the loss. A tablespace that the pending WAL creates or drops is exempt.

**Tests.** `missing_files_fail_the_base_copy_and_the_previous_one_remains`, `unmounted_tablespace_is_refused_after_a_crash_and_after_a_shutdown`.

**Cost.** A server no longer starts without one of its tablespaces, until the operator creates the directory. While copies fail, the store keeps the WAL.

[Later checks](start-on-empty-mount-point.md) cover a database's directory, and narrow the exemption.
