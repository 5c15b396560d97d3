# A restart on a full disk stalls a database that was created meanwhile

**Found by** an independent test by a model. One node's disk is completely full, a database is created, and a second node dies. The first node stops cleanly, gets space,
and starts. Older databases continue, but the new one has no leader.

**Cause.** From reading the code: the full node could not create its replica, so it [left no witness](full-disk-lost-witness.md) for that group. Its next process cannot tell a replica that
never existed from one that its disk has lost, and waits for all other voters.

**Open.** No fix was written. Skipping the quarantine for a missing replica is unsafe, because an older disk looks the same. A safe fix needs a witness for a group of which the stopping node has no replica, and
may not know. No data is lost. Free the disk before the restart, or start the dead node.

**Test.** The scenario `full-disk-restart-stalls-new-database` is expected to fail.
