# The failed disk of an idle tablespace failed every checkpoint

**Found by** an independent test by a model, in the fix for [unsynced directories](unsynced-directories.md).

**Symptom.** After the file system of an empty tablespace failed, each checkpoint panicked, including that of the recovery. If its directory was
inaccessible during a shutdown, all unlogged tables were emptied.

**Cause.** Each checkpoint synced the directories of every tablespace, changed or not. It also panicked on `EINVAL` and `EBADF`, with which a file system
reports that it cannot sync a directory.

**Fix.** `CREATE TABLESPACE` and its redo sync the new directories before they create the link (patch 0086). A primary's checkpoint syncs the store's tablespace
only if there are intents, and never a local one. Both errors are ignored, as in PostgreSQL.

**Tests.** `inaccessible_idle_tablespaces_fail_no_checkpoint`, `file_system_without_directory_sync_is_accepted`.

**Cost.** Two directory syncs per `CREATE TABLESPACE`.

**Limit.** A restartpoint and the checkpoint after a recovery always sync the store's tablespace, so the failure of that disk stops the server. No promise is broken: that directory is not idle in
a recovery, which creates init forks in it, and a start needs it. Nothing is lost, and a restore replaces the disk.
