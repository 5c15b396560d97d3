# Two audits of PostgreSQL's source

Several faults had one of two causes: the server looks at files where the store has the data, or the
extension raises an error where the server cannot handle one. The regression suite had found none of
them. The source of 17.12 was searched for both kinds. Each fix has a test; rows that say "no change"
were only read. Rejected options were only reasoned about.

## Code that inspects files

Searched in `src/backend` and `contrib`: `GetDatabasePath`, `relpath*`, `GetRelationPath`,
`TABLESPACE_VERSION_DIRECTORY`, `pg_tblspc`, `directory_is_empty`, `copydir`, the parsers of relation
file names, and direct `md*` calls.

| Code | Finding |
|---|---|
| `createdb`, check of the new default tablespace | Fixed: took the template's empty directory for no tables. |
| `pg_tablespace_databases` | Fixed. It asks for each row of `pg_database`, because no fsync covers an empty directory. |
| `DROP TABLESPACE` against `RelationCreateStorage` | Fixed: stock relies on `rmdir` or the file's creation failing. Here a table could commit in a dropped tablespace. |
| `GetNewRelFileNumber` | Fixed: a temporary relation has another file name, so it could take the number of a dropped relation, whose intent would drop it. Needs an OID wraparound. |
| `check_db_file_conflict` | No change: without the directory, a conflict fails at the first `create`, and only relations without a database can conflict. |
| `FILE_COPY`, `movedb`, `remove_dbtablespaces`, `destroy_tablespace_directories`, `dbsize.c` | No change: patches 1 and 2 cover them. |
| `ResetUnloggedRelations` | No change: init forks are local files. |
| `RemovePgTempFiles` | No change: a node start empties staging (C6). |
| Relation maps, `PG_VERSION`, relation cache files, temporary files, `SyncDataDirectory` | No change: they are local. |
| Base backups, incremental backups | See [physical-backups.md](physical-backups.md). |
| `pg_relation_filepath`, error messages, WAL descriptions | No change: they only print a path. |
| `contrib` | No match. |

## Errors at the wrong point

Checked: every caller of an `smgr*` function, every `HOLD_INTERRUPTS`, and every hook of the extension.

| Point | Finding |
|---|---|
| Critical section of `RelationTruncate` | Fixed: PANIC for a local-only relation after a failed write, from `ON COMMIT DELETE ROWS` and from `VACUUM`. |
| Critical section of `pg_truncate_visibility_map` | Fixed: it had no admission, so its wait for log space could not be cancelled. |
| `COMMIT PREPARED`, `ROLLBACK PREPARED` | Fixed: `smgrexists` runs after the outcome is logged, but in a valid transaction state. A session that could not attach raised an error there. |
| Shutdown checkpoint | Fixed: one unreadable unlogged relation failed it, and recovery then emptied all of them. |
| Startup | Fixed: see below. |
| Commit, abort and subtransaction abort: `smgrexists`, unlink, exposure, release of a build | No change: they warn, and a checkpoint completes the work. |
| Pre-commit, `smgrDoPendingSyncs`, parallel pre-commit | No change: an error aborts the transaction. |
| `skip_wal_hook`, `owns_tablespace` | No change: they cannot fail. |
| Process exit | No change: an error in the removal of temporary tables leaves them to autovacuum, as in stock. The exit waits through an outage if their catalogs are in the store. |
| Other checkpoints, background writer | No change: they report the error and run again. |
| Shutdown checkpoint with a full tablespace directory | Not fixed: `md` raises the error, the shutdown fails, and unlogged tables are emptied. |

## Truncating a failed relation

A check before the critical section is not enough, because another process's eviction can fail in
between. So the storage manager truncates a failed relation. It stays unreadable, though, and a table
with `ON COMMIT DELETE ROWS` would then fail every later commit. Clearing the failure at size 0 is
wrong: the server keeps two pages of the free space map, which may be the lost ones. A new callback
replaces the relation by an empty one before the server reads any size.

## Unlogged relations

Startup copied them to staging after the control file said "in production", so any failure counted as a
crash. It now copies them before the control file changes. Three more faults hid behind that one:

- The copy grew each fork page by page. Each grant took a surplus of up to 16 MiB, so later relations
  no longer fitted the quota. The first grant of a local-only fork is now exact, and the copy extends once.
- A write never reports its failure (P3). The copy did not check for one, and deleted its source.
- A relation that cannot be saved must not come back empty, because its indexes would contradict it. It
  now has no storage until it is truncated.

## Barriers

A wait in the storage manager ignored `ProcSignalBarrier`, and so did the waits for that process's
buffers. Calling `CHECK_FOR_INTERRUPTS` does nothing under a buffer lock, and could exit through Rust
frames. Version 17 has one kind of barrier, which closes `md`'s files and resets cached sizes. That is
safe anywhere outside `md` and critical sections, so the waits absorb it directly. A new kind of barrier
needs this argument again.

## Failed concurrent builds

The first suspect was a race between a checkpoint and the abort of a build. The reproducible cause is
simpler: the build's own transaction exposed the index, and the validation or the wait for old snapshots
could fail afterwards. With staging off, the build even wrote to a public relation. Now the creation
has an intent that never exposes, and the transaction that marks the index as valid has one that does.
That removed the rules for the order of two intents of one relation, and the suspected race with them.
