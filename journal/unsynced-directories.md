# A start relied on files and directories that were not synced

**Found by** an independent test by a model.

**Symptom.** After a power loss, a standby that had been continuing from the base copy never started again, or a tablespace's directories were missing. An init fork could return without its intent.

**Cause.** The refresh unpacked two files that the postmaster parses under their final names. PostgreSQL relies on the syncs of relation files for a tablespace's directories, and the store's has none.

**Fix.** The two files get their names after the sync. A checkpoint syncs the directories of the store's tablespace before it removes intents, and a restore and `CREATE TABLESPACE` sync the directories that they create. Redo and a
refresh recreate the target of a dangling link. A failed sync of these directories panics, as in PostgreSQL, because a retry can succeed without the data.

**Tests.** `standby_starts_after_its_refresh_has_lost_the_unsynced_state_files`. The directories need a real file system and a power loss, and are tested by a script.

**Cost.** Per checkpoint with intents, two directory syncs for the store's tablespace and one for each database in it.
