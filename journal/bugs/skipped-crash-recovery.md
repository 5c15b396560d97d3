# A start accepted a crash recovery by an unpatched server

**Found by** an independent test by a model.

**Symptom.** After a crash during or just after `pg_basebackup`, an unpatched server completed the recovery into local files. The next start accepted that, lacked the last commits, and dropped the WAL that had them.

**Cause.** During a backup, the WAL has no record that stops such a server. The start took the foreign checkpoint for one of `pg_resetwal` after a clean shutdown.

**Fix.** The file `pagestage/running` exists from the end of a start to the shutdown checkpoint. With it and the store's tablespace, a foreign checkpoint refuses the start, and a restore has every commit.
That also covers `pg_resetwal --force` after a crash.

**Test.** `crash_recovery_by_an_unpatched_server_is_refused_and_a_restore_has_all_commits`.

**Cost.** Three syncs per start and stop. To use `pg_resetwal` after a crash, an operator must remove the file.
