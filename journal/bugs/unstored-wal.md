# WAL that the store lacked left the server

Found by independent tests by models. Logical decoding, WAL senders, the archiver and `pg_basebackup` passed on WAL that a failover then discarded. An incremental
backup combined two histories, and a subscriber skipped acknowledged rows at reused positions.

**Cause.** Only a commit waited for the store. All other exits were limited by the local flush, and a failover continues the same timeline.

**Fix.** One function, `XLogWaitForCopy` (patch 50), precedes each exit. Decoding calls it per record, because a record can cross the flush position that
its caller has read. `pg_prepared_xacts` had the same mistake. The service stops before the shutdown checkpoint's record, so senders end without that record.

**Tests.** `archiver_and_wal_sender_wait_for_the_store_and_finish_at_a_shutdown`, `decoding_waits_for_the_store`,
`base_backup_does_not_complete_before_the_store_has_its_wal` and `prepared_transaction_is_not_listed_before_the_store_has_it`.

**Cost.** All of these stall in an outage. A waiting WAL sender sends no keepalives, so a long outage ends its connection.
