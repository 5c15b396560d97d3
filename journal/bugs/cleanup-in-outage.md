# Cleanups and truncations ignored a cancel in an outage

Two cases were known from an audit, and an independent test by a model reproduced them and found two more.

| Case | Cause | Fix | Test |
|---|---|---|---|
| An abort took 2 s per created relation | Each drop had its own timeout | After one timeout, the statement leaves its other drops to the checkpoint | `abort_waits_for_the_store_once_and_not_for_each_relation` |
| A cancelled `CREATE DATABASE` did not end | Its cleanup waited for the store and a checkpoint | It waits 2 s, and leaves the rest to its intents. A second attempt with the same OID completes the cleanup first. | `cancelled_create_database_ends_in_an_outage_and_can_be_repeated` |
| A truncation ignored a termination | It flushed other sessions' WAL, and waited for the shipper in its critical section | The admission flushes and ships that WAL first | `truncation_waits_for_earlier_wal_outside_its_critical_section` |
| It still did if other sessions filled the log after its record | It waited for all written WAL | It waits only for the WAL up to its own record | `truncation_does_not_wait_for_wal_that_follows_its_record` |
| A backend with a temporary table did not exit | An exit sets no interrupt flag, and its cleanup reads catalogs and commits | Each wait ends after 2 s, and that commit does not wait for the store | `backend_with_a_temporary_table_exits_in_an_outage` |

**Cost.** One more WAL flush per truncation. Autovacuum removes the temporary tables that an exit has left.

**Open.** A truncation still waits in its critical section if its process is paused between its admission and its record, and other sessions write more WAL meanwhile than the
log's headroom of 12 MB (`paused-truncation-ignores-termination`). The store must get the record before the truncation, and a logged truncation cannot be abandoned.

A prototype inserted the record only within 10 MB of the admission's position, under all WAL insertion locks, and otherwise repeated the admission. The scenario passed. But nothing bounds the repetitions while the
store is healthy and the WAL is written quickly, and the table stays locked during them. Beside eight sessions that committed 8 MB each in a loop, on a loaded machine, a `VACUUM` repeated its admission 1, 7 and 9 times and took
0.9, 3.6 and 3.9 s, against 1.2, 2.3 and 2.6 s without the prototype. A limit on the repetitions would reopen the gap. It was rejected, because it stalls a table without any fault.
