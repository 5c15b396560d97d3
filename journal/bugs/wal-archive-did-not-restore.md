# A backup reported success and could not be restored

Found by an independent test by a model. `pg_basebackup`, archiving and `barman check` all succeeded. Recovery then stopped at the first
checkpoint after the backup, even without a build: "resource manager with ID 128 not registered".

**Cause.** The WAL was usable without the extension only while `pg_basebackup` ran. The manual said so, but no tool could know it.

## The rule

An unpatched server skips every record of the extension, except the publication of an index whose pages the WAL lacks. The pages are
copied whenever the WAL has a consumer that may need them.

| Condition for the copy | Verdict |
|---|---|
| Always | Every server would pay for WAL that nothing reads, which is the cost that the project exists to remove. |
| `archive_mode` or a backup | It misses Barman's streaming setup, which has `archive_mode = off`. `barman check` succeeds there, and recovery would stop at the first build. |
| Those, or a physical slot | Chosen. The extension's own standbys use no slot, so only `pg_receivewal` and unpatched standbys have one. |

The other records are skippable in all modes. Making them depend on the condition was simpler, but a successor has no slot at its start,
so its first record would have ended every streamed archive.

The copy waits for the store after each MiB, with one more in flight. Without that, it writes WAL at the speed of the page cache, and each
commit queues behind all of it. It does not wait for the archiver: a broken archive would then block every `CREATE INDEX`.

## What else an unpatched server meets

| Suspect | Finding |
|---|---|
| The 65,536 transaction IDs that a recovery skips | A second bug. With `hot_standby = on`, the default, the next ID makes the server add all skipped ones to its array of running transactions, and recovery fails with "too many KnownAssignedXids". No restore could pass a crash or failover. |
| Its own crash recovery of the primary's directory | Records with ID 128 used to prevent it. It would create files with holes in the store's tablespace, and return wrong rows. |
| `full_page_writes = off` for the store's relations | As in stock PostgreSQL: a backup forces the images while it runs. |
| Discarded hint bits, with checksums | The page stays clean, and the restored server computes its own checksums. |
| Unlogged relations | Their init forks are logged as usual, and recovery empties them. |
| The tablespace's path | It is an ordinary tablespace in the backup, and Barman relocates it. |
| A promotion, which keeps the timeline | Its end-of-recovery record names the same timeline twice, which redo accepts. |

**Skipped IDs.** They are now logged as subtransactions of the first one, 64 per `XLOG_XACT_ASSIGNMENT` record. That record exists to keep
the array small, and changes no commit log. It costs about 300 kB of WAL per recovery. Abort records were rejected: the startup process has no
ID for their header, and `ABORT_PREPARED` reaches logical decoding and advances the minimum recovery point each time.

**Crash recovery.** No record type fails in a crash recovery and succeeds in an archive recovery. So a directory in `pg_replslot` now stops
such a server, which takes it for a slot without a state file. A base backup omits that directory's contents. It also works during a
backup, when the records did not. A `recovery.conf` would have needed no patch, but its error misleads, and the extension would have had to
remove it during each start.

**Not handled.** The primary drops the relations of a crashed transaction without a WAL record, so an unpatched server keeps their files, as
after any crash in stock PostgreSQL. Unlike a stock primary, this one can reuse such a file number once the OID counter has wrapped around.
A single recovery would have to span 2^32 OIDs to meet that.

**Tests.** `archive_restores_any_point_across_rebuilds_and_failovers` and `stream_through_a_slot_restores_every_commit_without_archive_mode`
run Barman 3.20.1 and an unpatched server. `copy_of_an_index_keeps_pace_with_the_store_and_the_rate_cap` covers the pacing.
