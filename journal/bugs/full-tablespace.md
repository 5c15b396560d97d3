# A full tablespace directory emptied all unlogged tables

Found by an audit and an independent test, both by models.

**Symptoms.** On a full file system, a drop freed nothing and failed every later checkpoint, or could not create its intent. The
shutdown failed, also if an unlogged relation's copy did not fit, and recovery emptied the unlogged tables of all tablespaces.

**Causes.** A drop first created the file that reserves its number. The copy used `md`, whose errors are fatal in a shutdown.

**Fix.** A drop continues without that file, and its intent then reserves the number. An intent that cannot get an inode is a
hard link. The shutdown writes the copies itself, frees each copied relation's staging space, and retries the others until they
fit. Giving up after a timeout was rejected, because it loses a table; the warning tells how to discard one.

**Tests.** `drop_needs_no_new_file_in_the_tablespace`, `shutdown_waits_for_space_in_the_tablespace`.

**Cost.** A shutdown waits for as long as the file system is full. [A reservation](shutdown-without-space.md) keeps that from happening.
