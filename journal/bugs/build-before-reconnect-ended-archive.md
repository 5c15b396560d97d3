# A build before a stream reconnected ended the archive

**Found by** an independent test by a model, from a caveat in the manual. Barman streamed the WAL through a slot, with `archive_mode = off`. A standby was promoted, and rebuilt an index before
Barman had created the slot again. `barman check` succeeded, and recovery stopped at that index with "resource manager with ID 128 not registered". A `pg_receivewal` without a slot had the same result at every build.

**Cause.** Builds [copied their indexes to the WAL](wal-archive-did-not-restore.md) only while a slot existed. A successor has none, and a client needs none.

| Option | Verdict |
|---|---|
| Copy while a physical WAL sender runs | It misses each reconnect, restart and failover. |
| Copy for a fixed time after the last stream | No time is right for every client. |
| Copy forever after the first stream | One test of `pg_receivewal` would slow down every later build. |
| Copy while `pg_wal` has the end of the streamed WAL | Chosen. Once that segment is gone, the client fails visibly, so no later copy could help it. |

The server keeps that position in shared memory. The store has only a flag, which the service writes within a second of a change, and a successor takes its own first position.
The position itself would need a write every few seconds, and an outdated one would end the copies early. The stream of `pg_basebackup` does not count, because it never continues.

**Cost.** After the last client has left, the copies continue until a checkpoint removes its segment.

**Tests.** `stream_through_a_slot_restores_every_commit_without_archive_mode` now rebuilds before the reconnect, and `builds_copy_their_indexes_while_a_stream_without_a_slot_can_continue`.
