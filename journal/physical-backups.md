# Physical backups, and staged moves of indexes

A restore needs the store, so it is no protection against the loss of the store. `pg_basebackup` was refused: it would
have missed the relations there. Sending them as files is simple, because the store reads each page atomically. Two
things are not. Rejected options were only reasoned about.

## An index that is published during the backup

Its pages are in neither the files, which were listed earlier, nor the WAL.

| Option | Verdict |
|---|---|
| Send late indexes at the end | The tablespace's archive is closed by then, and new builds can prolong the backup without limit. |
| Delay publishes until the backup ends | A backup of hours would block every `CREATE INDEX`. |
| Do not stage builds during a backup | It misses the builds that began earlier, and SP-GiST and HNSW builds took 13 to 14 times as long without staging on 0.1.0. |
| `log_newpage_range` after the publish | It dirties every page, so the index would enter the store a second time, through the log. |
| Log page images from private memory after the publish | Chosen. The primary's pages stay as published. A marker in the records lets standbys and recovery skip them. |

`pg_basebackup` streams WAL until it has learned the backup's end, and the restored server replays all of it. A build
just after `do_pg_backup_stop` could therefore be committed in the backup without its pages. So a backup counts as
running until its process exits, which follows the end of the stream.

## The extension's WAL records

A server without the extension stops at resource manager 128. That is intended elsewhere: it keeps such a server from
replaying the commit of an index that it does not have. During a backup the same text goes into `XLOG_NOOP` records.
Using those always would have turned the replay of archived WAL into a silently empty index. A lock orders the choice
against the start of a backup, and the form of the `PUBLICATION` record decides whether the pages follow. So each
publication is either followed by its pages or stops that server.

## Checks

Without the logged pages, the test's backup has an index with a zero page at block 0.

A one-off script took backups in a loop while pgbench, `REINDEX`, index moves, truncations and `CREATE` and `DROP DATABASE` ran,
with data checksums. Each backup passed `pg_verifybackup`, started on unpatched 17.10, and passed `pg_amcheck
--heapallindexed --parent-check` and pgbench's balance check.

| Settings | Seconds | Backups | Published builds | Failures |
|---|---|---|---|---|
| `full_page_writes = on`, 16 MB of page cache | 150 | 63 | 8,884 | 0 |
| `full_page_writes = off`, no page cache | 100 | 41 | 8,222 | 0 |

A backup of 1.6 GB, mostly empty pages of one table, took 4.1 to 4.8 s from the store without the page cache, and 2.6 to 2.8 s
from the resulting local files. These are three runs each, not alternating, on tmpfs and a busy machine, so they are rough.

## Moving an index

`ALTER INDEX ... SET TABLESPACE` copies blocks, so two callbacks make it a build. The WAL hook alone is not enough: for a
skipped record, `log_newpages` gives each page the lowest LSN. GiST compares a parent's LSN with the position of a child's
last split, and takes old splits for concurrent ones: with that, the test counts 200,098 of 65,001 rows. The copy therefore keeps the source's
LSNs, as with `wal_level = minimal`.
