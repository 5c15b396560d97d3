# A data directory started after the loss of its WAL disk

**Found by** an independent test by a model.

**Symptom.** The server fetched the store's WAL and started, although its local pages had changes from later WAL. A transaction ID was assigned again, and its commit deleted committed rows.

**Cause.** The start treated all missing WAL like the unflushed WAL of a power loss.

**Fix.** It is refused if `pg_wal` lacks the checkpoint record that `pg_control` names, which no power loss causes. A restored directory is exempt, and syncs the fetched WAL before it stops being one.

**Test.** `lost_wal_directory_is_refused_and_a_restore_has_all_commits`. It replaces a test that expected the start.

**Cost.** A lost WAL disk needs a restore even if the store had all WAL.

An [older copy of the WAL disk](older-wal-disk.md) that has the last checkpoint needs another check.
