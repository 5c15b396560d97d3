# One unlogged relation without a reservation cost all unlogged tables

**Found by** an independent test by a model.

**Symptom.** The tablespace's directory had failed, or was full on a file system that [reserves nothing](shutdown-without-space.md). The shutdown waited, and a kill then emptied
the unlogged tables of all tablespaces. A kill is no clean restart, but a failed write must affect only its own relation, and must not fail the shutdown.

**Cause.** The copy had one possible destination, and the wait for it preceded the shutdown checkpoint's record.

**Fix.** A relation whose copy fails gets a directory in `pagestage/unlogged`, which invalidates its files in the tablespace. The shutdown checkpoint then completes. Before it
exits, the checkpointer saves the relation in the tablespace or in that directory, and retries until one works. That copy follows the checkpoint, so it cannot take the space
of the checkpoint's WAL. A start after a clean shutdown loads the copy, and any start removes it. Base copies omit it.

Rejected: writing zeros, which reserves nothing on a copy-on-write file system and does not help a failed disk; and ending the shutdown without the relation, which loses it
although the operator could make room.

**Tests.** `shutdown_saves_in_the_data_directory_if_the_tablespace_fails`, `shutdown_that_waits_for_one_relation_has_saved_the_others`, and the scenario
`unreserved-shutdown-empties-unlogged-tables` on a full ext4 without extents. No test uses ZFS or a disk that returns EIO.

**Cost.** After such a shutdown, the data directory holds the relation until the next start.

**Limits.** Both need a kill before the shutdown ends, so neither breaks the promise for a clean restart. PostgreSQL loses all unlogged tables in both.

- If neither directory accepts the copy, a kill leaves that relation unreadable, like any failed write. Its pages have no other durable destination: staging need not survive a
  reboot, and unlogged pages never reach the store.
- If the data directory cannot even take an empty directory, the shutdown waits before its checkpoint. Without that record, a start could not tell a partial copy from a complete one.
